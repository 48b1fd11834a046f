package io.fenceline.log;

import com.google.common.base.Splitter;
import io.fenceline.history.Dropping;
import io.fenceline.history.History;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the history where the replicated settings say that old eras go. */
final class ArchiveSettings {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveSettings.class);

  private String archive = "";
  private String backups = "";

  /** Call it after every step, since a snapshot that was just loaded may lack the archived eras. */
  void follow(Map<String, String> settings, History history) {
    String nextArchive = settings.getOrDefault(LogNode.ARCHIVE, "");
    String nextBackups = settings.getOrDefault(LogNode.BACKUPS, "");
    if (nextArchive.equals(archive) && nextBackups.equals(backups)) {
      return;
    }
    archive = nextArchive;
    backups = nextBackups;
    try {
      history.alsoReadFrom(formerCopies(settings));
      history.archiveTo(directories(settings), dropping());
    } catch (InvalidPathException e) {
      // This process's locale cannot spell it. The entry is committed, and will be replayed.
      LOG.error("cannot use the archive, so this node keeps its history: {}", e.getMessage());
      history.archiveTo(List.of());
    }
    history.archiveSoon();
  }

  static List<Path> directories(Map<String, String> settings) {
    String archive = settings.getOrDefault(LogNode.ARCHIVE, "");
    String backups = settings.getOrDefault(LogNode.BACKUPS, "");
    List<Path> all = new ArrayList<>();
    Splitter.on(',')
        .omitEmptyStrings()
        .trimResults()
        .split(archive)
        .forEach(each -> all.add(Path.of(each)));
    if (!backups.isEmpty()) {
      all.add(ArchiveList.copiesIn(Path.of(backups)));
    }
    return all;
  }

  /** The newest first. This node may not mount the present storage, or that may lack an era. */
  private static List<Path> formerCopies(Map<String, String> settings) {
    return Splitter.on(',')
        .omitEmptyStrings()
        .splitToStream(settings.getOrDefault(LogNode.FORMER_BACKUPS, ""))
        .map(storage -> ArchiveList.copiesIn(Path.of(storage)))
        .toList()
        .reversed();
  }

  private Dropping dropping() {
    if (backups.isEmpty()) {
      return Dropping.NEVER;
    }
    return archive.isEmpty() ? Dropping.ONCE_BACKED_UP : Dropping.ONCE_ARCHIVED;
  }
}
