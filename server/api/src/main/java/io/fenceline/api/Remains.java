package io.fenceline.api;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fenceline.log.ArchiveList;
import io.fenceline.log.Backups;
import io.fenceline.log.LostLog;
import io.fenceline.receipt.KeyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** The backup, or the surviving node's data, that a restore or a recovery starts from. */
final class Remains implements AutoCloseable {
  private final Path source;
  private final Path scratch;

  private Remains(Path source, Path scratch) {
    this.source = source;
    this.scratch = scratch;
  }

  /** Refuses a source that is damaged or another cluster's, and nodes that still have data. */
  static Remains check(ClusterFiles files, Path given) throws IOException {
    Path source = Files.isDirectory(given) ? given.toRealPath() : given;
    Restore.requireEmptyNodes(files);
    Remains remains = new Remains(source, files.directory().resolve("lost-log.partial"));
    if (remains.isSurvivor()) {
      DataOwner.requireAmong(source, files.authorityFiles());
    } else {
      Backups.check(source);
      StringBuilder keys = new StringBuilder(KeyFile.read(files.publicKeyFile()).toString());
      for (Path former : files.formerPublicKeyFiles()) {
        keys.append(KeyFile.read(former));
      }
      Backups.checkOwner(source, keys.toString());
      Backups.checkTables(source);
    }
    remains.close();
    return remains;
  }

  boolean isSurvivor() {
    return Files.isDirectory(raft());
  }

  private Path raft() {
    return source.resolve("raft");
  }

  LostLog open() throws IOException {
    Files.createDirectory(
        scratch,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    return isSurvivor() ? LostLog.ofSurvivor(raft(), scratch) : LostLog.ofBackup(source, scratch);
  }

  /** Only if it is no survivor's. */
  Path asBackup() {
    return source;
  }

  /** The archived files that it needs, given what {@link #open} returned. */
  ArchiveList archiveOf(LostLog opened) throws IOException {
    return isSurvivor() ? opened.archive() : ArchiveList.read(source);
  }

  /** Deletes the working copy, also one that an interrupted run has left. */
  @Override
  public void close() throws IOException {
    if (Files.exists(scratch)) {
      MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
