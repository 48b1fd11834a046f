package io.fenceline.history;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A file of the archive that alone holds the receipts from {@code first} to {@code last}.
 *
 * @param sound whether a directory had an intact copy when it was checked
 */
public record ArchivedFile(String name, long first, long last, boolean sound) {
  /** An archive may be terabytes. Files that are not read in this time are only opened. */
  private static final Duration READING = Duration.ofMinutes(2);

  /** Lists the archived eras. */
  static List<ArchivedFile> check(List<Era> eras, Archives archives) {
    List<Era> shuffled = new ArrayList<>(eras.stream().filter(Era::archived).toList());
    Collections.shuffle(shuffled);
    Map<Integer, ArchivedFile> files = new TreeMap<>();
    long beganNanos = System.nanoTime();
    for (Era era : shuffled) {
      boolean whole = System.nanoTime() - beganNanos < READING.toNanos();
      boolean sound =
          archives.directories().stream().anyMatch(at -> isSound(archives, at, era, whole));
      files.put(
          era.number(),
          new ArchivedFile(era.segmentName(), era.revokes().first(), era.revokes().last(), sound));
    }
    return List.copyOf(files.values());
  }

  /** Its name and what it holds, for a message. */
  public String describe() {
    return name + ", with receipts " + first + " to " + last;
  }

  private static boolean isSound(Archives archives, Path directory, Era era, boolean readWhole) {
    try (Archives.Copy copy = archives.new Copy(directory, era)) {
      return readWhole ? copy.isIntact() : copy.read(_ -> true);
    } catch (HistoryException _) {
      return false;
    }
  }
}
