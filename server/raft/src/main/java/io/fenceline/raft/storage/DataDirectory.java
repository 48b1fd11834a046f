package io.fenceline.raft.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.protocol.DurableFiles;
import io.fenceline.raft.startup.TrustRequest;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A node's directory, held by one process at a time.
 *
 * <pre>
 * lock
 * run          names this run, for a {@link TrustRequest}
 * stopped      the {@link RestartMark} of an orderly stop, until the node next takes part
 * repairing    there from when damage or an empty disk was found until the node has caught up
 * damaged-N/   data that was set aside; never read or deleted
 * data/        format, node (whose log it is), vote, entries/, snapshots/, incoming/, unchecked/
 * </pre>
 */
public final class DataDirectory implements AutoCloseable {
  private static final int VERSION = 1;

  /** From a start until an orderly stop. An earlier release would overlook the newest entries. */
  private static final int VERSION_WITH_TAIL = 2;

  /** Any later version must be {@linkplain Checksums#seal sealed}, or it passes for damage. */
  private static final Pattern FORMAT = Pattern.compile("fenceline log ([0-9]{1,6})\n");

  private final Path root;
  private final FileChannel lock;
  private volatile boolean repairing;
  private boolean hasTail;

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

  /** See {@link IncomingFiles}. */
  Path incoming() {
    return data().resolve("incoming");
  }

  /** See {@link DeferredChecks}. */
  Path unchecked() {
    return data().resolve("unchecked");
  }

  /** Where a snapshot that does not come from the library is put together. */
  Path nextSnapshot() {
    return data().resolve("next-snapshot");
  }

  /**
   * Refuses another node's log. A copy would count as a second witness of all that it lacks, and a
   * log that forgets a grant gives its ticket to another patient.
   */
  public void refuseCopy(String node) throws IOException {
    String writer = writer();
    if (writer != null && !writer.equals(node)) {
      throw new IOException(
          "%s is a copy of %s's log, which may lack accepted grants and revokes. Start %s with its own data, or with none. If most nodes have lost theirs, run 'fenceline recover', or restore from a backup"
              .formatted(root, writer, node));
    }
  }

  /** Records whose log this is. Call it before the node takes part. */
  public void claim(String node) throws IOException {
    if (writer() == null) {
      DurableFiles.replace(writerFile(), Checksums.seal(node.getBytes(UTF_8)));
    }
  }

  /** Null if that is not known, as in the data of releases up to 0.4.0. */
  private @Nullable String writer() throws IOException {
    try {
      return new String(Checksums.unseal(Files.readAllBytes(writerFile()), writerFile()), UTF_8);
    } catch (NoSuchFileException | CorruptionException _) {
      return null;
    }
  }

  private Path writerFile() {
    return data().resolve("node");
  }

  /** Checks the format's version, or writes it if there is no data yet. */
  void prepare() throws IOException {
    Path file = data().resolve("format");
    if (Files.notExists(file) && Files.notExists(entries())) {
      Files.createDirectories(snapshots());
      setHasTail(false);
      for (Path directory = root; directory != null; directory = directory.getParent()) {
        if (Files.isWritable(directory) && Files.isReadable(directory)) {
          DurableFiles.sync(directory);
        }
      }
    }
    byte[] stored = Files.notExists(file) ? new byte[0] : Files.readAllBytes(file);
    boolean sealed =
        stored.length > Integer.BYTES
            && Checksums.isSealed(stored, 0, stored.length - Integer.BYTES);
    Matcher format = FORMAT.matcher(new String(stored, ISO_8859_1));
    if (!(sealed ? format.lookingAt() : format.matches())) {
      throw new CorruptionException(file + " is missing or unreadable");
    }
    int version = Integer.parseInt(format.group(1));
    hasTail = version == VERSION_WITH_TAIL;
    if (version != VERSION && !hasTail) {
      String unknown =
          "%s names version %d of the log's format, and this program reads version %d or %d"
              .formatted(file, version, VERSION, VERSION_WITH_TAIL);
      throw sealed
          ? new IOException(unknown)
          : new CorruptionException(
              unknown + ". A later version would have a checksum, so the file is damaged");
    }
  }

  /** Whether some entries may be only in a {@link Tail}. Only after {@link #prepare}. */
  boolean hasTail() {
    return hasTail;
  }

  void setHasTail(boolean now) throws IOException {
    String format = "fenceline log " + (now ? VERSION_WITH_TAIL : VERSION) + "\n";
    DurableFiles.replace(data().resolve("format"), format.getBytes(ISO_8859_1));
    hasTail = now;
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

  /** A crash in between leaves no entries, which the next start takes for damage. */
  Path replaceEntries(Path next) throws IOException {
    Path aside = Files.move(entries(), nextAside(), ATOMIC_MOVE);
    Files.move(next, entries(), ATOMIC_MOVE);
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
