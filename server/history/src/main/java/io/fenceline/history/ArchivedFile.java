package io.fenceline.history;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.rocksdb.RocksDBException;

/** A file of the archive that alone holds the receipts from {@code first} to {@code last}. */
public record ArchivedFile(String name, long first, long last) {
  /** An archive may be terabytes. Files that are not read in this time are only opened. */
  private static final Duration READING = Duration.ofMinutes(2);

  /** Lists the archived eras, and throws unless a directory has an intact copy of each. */
  static List<ArchivedFile> check(List<Era> eras, List<Path> directories) throws IOException {
    List<Era> archived = eras.stream().filter(Era::archived).toList();
    List<Era> shuffled = new ArrayList<>(archived);
    Collections.shuffle(shuffled);
    long beganNanos = System.nanoTime();
    for (Era era : shuffled) {
      boolean whole = System.nanoTime() - beganNanos < READING.toNanos();
      if (directories.stream().noneMatch(at -> isSound(era.fileIn(at), era, whole))) {
        throw new IOException(
            "no archive directory has a sound copy of %s, which holds receipts %d to %d"
                .formatted(era.segmentName(), era.revokes().first(), era.revokes().last()));
      }
    }
    return archived.stream()
        .map(
            era -> new ArchivedFile(era.segmentName(), era.revokes().first(), era.revokes().last()))
        .toList();
  }

  private static boolean isSound(Path file, Era era, boolean readWhole) {
    try {
      Segment.open(file, era).close();
      return !readWhole || Segment.isSound(file, era, era.archivedDigest());
    } catch (HistoryException | RocksDBException _) {
      return false;
    }
  }
}
