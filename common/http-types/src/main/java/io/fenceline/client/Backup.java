package io.fenceline.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A backup that a node has written.
 *
 * @param directory on that node
 * @param archiveFiles the files of the archive that it needs and does not contain. Null from a node
 *     of release 0.1.0.
 * @param lost what a damaged disk had lost of the history, and no node could supply, if anything
 * @param archiveLoss names those of its files that had no intact copy, if there were any
 */
public record Backup(
    String directory,
    @Nullable List<String> archiveFiles,
    @Nullable String lost,
    @Nullable String archiveLoss) {
  public Backup(String directory, @Nullable List<String> archiveFiles) {
    this(directory, archiveFiles, null, null);
  }
}
