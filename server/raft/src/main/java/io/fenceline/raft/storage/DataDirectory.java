package io.fenceline.raft.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.protocol.DurableFiles;
import io.fenceline.raft.startup.TrustRequest;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A node's directory, held by one process at a time.
 *
 * <pre>
 * lock
 * run          names this run, for a {@link TrustRequest}
 * stopped      the {@link RestartMark} of an orderly stop, until the node next takes part
 * repairing    there from when damage or an empty disk was found until the node has caught up
 * damaged-N/   data that was set aside; never read or deleted
 * data/        format, vote, entries/, snapshots/
 * </pre>
 */
public final class DataDirectory implements AutoCloseable {
  private static final int VERSION = 1;
  private static final Pattern FORMAT = Pattern.compile("fenceline log ([0-9]{1,6})\n");

  private final Path root;
  private final FileChannel lock;
  private volatile boolean repairing;

  public DataDirectory(Path directory) throws IOException {
    root = Files.createDirectories(directory).toRealPath();
    lock = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
    if (!tryLock()) {
      lock.close();
      throw new IOException(root + " is in use by another log node");
    }
    repairing = Files.exists(repairMarker());
  }

  public Path stopMark() {
    return root.resolve("stopped");
  }

  public Path vote() {
    return data().resolve("vote");
  }

  public Path entries() {
    return data().resolve("entries");
  }

  public Path snapshots() {
    return data().resolve("snapshots");
  }

  /** Where a snapshot that does not come from the library is put together. */
  Path nextSnapshot() {
    return data().resolve("next-snapshot");
  }

  /** Checks the format's version, or writes it if there is no data yet. */
  void prepare() throws IOException {
    Path file = data().resolve("format");
    if (Files.notExists(file) && Files.notExists(entries())) {
      Files.createDirectories(snapshots());
      DurableFiles.replace(file, ("fenceline log " + VERSION + "\n").getBytes(ISO_8859_1));
      for (Path directory = root; directory != null; directory = directory.getParent()) {
        if (Files.isWritable(directory) && Files.isReadable(directory)) {
          DurableFiles.sync(directory);
        }
      }
    }
    Matcher format =
        FORMAT.matcher(Files.notExists(file) ? "" : Files.readString(file, ISO_8859_1));
    if (!format.matches()) {
      throw new CorruptionException(file + " is missing or unreadable");
    }
    if (Integer.parseInt(format.group(1)) != VERSION) {
      throw new IOException(
          "%s holds version %s of the log's format, and this program reads version %d"
              .formatted(root, format.group(1), VERSION));
    }
  }

  /** Moves all data out of the way, and returns where it is now. */
  Path setAside() throws IOException {
    beginRepair();
    Path aside = Files.move(data(), nextAside(), ATOMIC_MOVE);
    DurableFiles.sync(root);
    return aside;
  }

  /** Moves only the snapshots out of the way, and returns where they are now. */
  Path setSnapshotsAside() throws IOException {
    Path aside = Files.move(snapshots(), nextAside(), ATOMIC_MOVE);
    Files.createDirectories(snapshots());
    DurableFiles.sync(data());
    DurableFiles.sync(root);
    return aside;
  }

  private Path nextAside() {
    int number = 1;
    while (Files.exists(root.resolve("damaged-" + number))) {
      number++;
    }
    return root.resolve("damaged-" + number);
  }

  public void beginRepair() throws IOException {
    DurableFiles.replace(repairMarker(), new byte[0]);
    repairing = true;
  }

  public boolean isRepairing() {
    return repairing;
  }

  public void repaired() throws IOException {
    if (Files.deleteIfExists(repairMarker())) {
      DurableFiles.sync(root);
    }
    repairing = false;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  private Path data() {
    return root.resolve("data");
  }

  private Path repairMarker() {
    return root.resolve("repairing");
  }
}
