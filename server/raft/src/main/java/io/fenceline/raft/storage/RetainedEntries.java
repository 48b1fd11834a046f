package io.fenceline.raft.storage;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.google.common.primitives.Longs;
import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * The entries that the Raft library has given up, kept a while longer for a node that is away.
 *
 * <p>A snapshot covers them all, so they are committed, and this node can do without them. They
 * stay in the log's database, and the file {@code first} tells a start where the others begin, so
 * that it need not read these.
 */
public final class RetainedEntries {
  static final String END_FILE = "first";

  private static final long WANTED_NANOS = Duration.ofSeconds(30).toNanos();

  /** Entries that were given up together. */
  private static final class Batch {
    /** The index after its last. */
    final long end;

    final long bytes;
    final long givenUpNanos;
    volatile long wantedUntilNanos;

    Batch(long end, long bytes, long nowNanos) {
      this.end = end;
      this.bytes = bytes;
      givenUpNanos = nowNanos;
      wantedUntilNanos = nowNanos;
    }
  }

  private final Entries entries;
  private final Path directory;
  private final Deque<Batch> oldestFirst = new ConcurrentLinkedDeque<>();
  private volatile long forgottenBefore;

  /** The end of the latest batch. */
  private long end = 1;

  RetainedEntries(Entries entries, Path directory) {
    this.entries = entries;
    this.directory = directory;
  }

  /** Null if it is no longer kept. Any thread may call. */
  public @Nullable LogEntry get(long index) throws IOException {
    return index < forgottenBefore ? null : entries.get(index);
  }

  /** Keeps this entry and all later ones for a while, whatever their age. Any thread may call. */
  public void want(long index) {
    oldestFirst.stream()
        .filter(batch -> index < batch.end)
        .findFirst()
        .ifPresent(batch -> batch.wantedUntilNanos = System.nanoTime() + WANTED_NANOS);
  }

  void forgetBefore(long index) {
    forgottenBefore = index;
  }

  /** An index before which the library has given up every entry, or 0 if none is known. */
  long storedEnd() throws IOException {
    return storedEnd(endFile());
  }

  static long storedEnd(Path file) throws IOException {
    try {
      byte[] index = Checksums.unseal(Files.readAllBytes(file), file);
      return index.length == Long.BYTES ? Longs.fromByteArray(index) : 0;
    } catch (NoSuchFileException | CorruptionException _) {
      return 0;
    }
  }

  /** For a start that finds no other entries, after which the log could go on from any index. */
  void deleteAll() throws IOException {
    entries.deleteBefore(storedEnd());
    Files.deleteIfExists(endFile());
    DurableFiles.sync(directory);
  }

  /**
   * Deletes what is too old or too much, and takes over the entries before {@code first}. They last
   * until the next call at least, so that a read which the library began just before it gave them
   * up succeeds: it takes a failed one for damage. One thread calls this.
   */
  void trim(long first, Duration longest, long mostBytes) throws IOException {
    long nowNanos = System.nanoTime();
    long bytes = oldestFirst.stream().mapToLong(batch -> batch.bytes).sum();
    long freeBytes = directory.toFile().getUsableSpace();
    long deleteBefore = 0;
    for (Batch batch : oldestFirst) {
      boolean surplus = nowNanos - batch.givenUpNanos > longest.toNanos() || bytes > mostBytes;
      boolean kept = !surplus || nowNanos - batch.wantedUntilNanos < 0;
      if (kept && bytes <= freeBytes / 2 && batch.end > forgottenBefore) {
        break;
      }
      oldestFirst.removeFirst();
      bytes -= batch.bytes;
      deleteBefore = batch.end;
    }
    if (deleteBefore > 0) {
      entries.deleteBefore(deleteBefore);
      entries.db().reclaim(deleteBefore);
    }
    if (first > end) {
      DurableFiles.replace(endFile(), Checksums.seal(Longs.toByteArray(first)));
      oldestFirst.add(new Batch(first, entries.db().approximateBytes(end, first), nowNanos));
      end = first;
    }
  }

  private Path endFile() {
    return directory.resolve(END_FILE);
  }
}
