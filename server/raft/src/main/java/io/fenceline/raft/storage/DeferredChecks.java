package io.fenceline.raft.storage;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.commons.io.FileUtils;

/**
 * Lets a node start before it has read all of a large snapshot.
 *
 * <p>Only tables wait, since each of their blocks is checked when it is used, and only those that
 * have their listed size. Damage to one is then no different from damage that comes while the node
 * runs. They are linked into a directory, as the snapshot is soon replaced. That directory stays if
 * the node stops before all have passed. The next start reads everything first if one has failed,
 * or if several starts in a row have stopped so soon, as they would if their replay met the damage.
 */
public final class DeferredChecks {
  private static final int MOST_UNFINISHED_STARTS = 4;

  /** Reading takes one part in so many of the time, to leave the disk and a core to the replay. */
  private static final int SHARE = 4;

  private final Path directory;
  private final SnapshotFiles snapshots;
  private final Map<String, String> checksums = new TreeMap<>();

  DeferredChecks(Path directory, SnapshotFiles snapshots) {
    this.directory = directory;
    this.snapshots = snapshots;
  }

  /** As {@link SnapshotFiles#verify}, but it reads only so many bytes of tables. */
  void verify(Path snapshot, long mostBytes) throws IOException {
    Map<String, String> later = new TreeMap<>();
    int unfinished = (int) starts().toFile().length();
    if (unfinished < MOST_UNFINISHED_STARTS) {
      long bytes = 0;
      for (Map.Entry<String, String> file : SnapshotFiles.listed(snapshot).entrySet()) {
        if (SnapshotFiles.isTableOfSize(snapshot.resolve(file.getKey()), file.getValue())) {
          bytes += SnapshotFiles.size(file.getValue());
          if (bytes > mostBytes) {
            later.put(file.getKey(), file.getValue());
          }
        }
      }
    }
    snapshots.presume(snapshot, later);
    if (!snapshots.verify(snapshot) && !later.isEmpty()) {
      // A salvage must know of all the damage.
      later.clear();
      snapshots.presume(snapshot, later);
      snapshots.verify(snapshot);
    }
    FileUtils.deleteDirectory(directory.toFile());
    for (String name : later.keySet()) {
      MoreFiles.createParentDirectories(directory.resolve(name));
      Files.createLink(directory.resolve(name), snapshot.resolve(name));
    }
    if (!later.isEmpty()) {
      Files.write(starts(), new byte[unfinished + 1]);
    }
    checksums.putAll(later);
  }

  /** It has a byte for each start that has not finished these checks. */
  private Path starts() {
    return directory.resolve("starts");
  }

  /**
   * Reads the rest, once the node has started.
   *
   * @param mends whether the node can go on in spite of this damaged file
   */
  public void finish(Predicate<Path> mends) throws IOException, InterruptedException {
    for (Map.Entry<String, String> each : checksums.entrySet()) {
      long sinceNanos = System.nanoTime();
      Path file = directory.resolve(each.getKey());
      boolean matches = SnapshotFiles.syncAndRead(file).equals(each.getValue());
      if (snapshots.isSound(file) ? !matches : !mends.test(file)) {
        Files.write(starts(), new byte[MOST_UNFINISHED_STARTS]);
        throw new CorruptionException(file + " is damaged");
      }
      Files.delete(file);
      TimeUnit.NANOSECONDS.sleep((SHARE - 1) * (System.nanoTime() - sinceNanos));
    }
    FileUtils.deleteDirectory(directory.toFile());
  }
}
