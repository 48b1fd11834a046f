package io.fenceline.agent;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.protocol.LostTable;
import io.fenceline.protocol.pb.Feed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link LostTable} up to date, so that a recovery has it even if the agent dies with the
 * log. No agent takes a cell from it, so an old copy lets nothing out. It has a thread of its own,
 * and a slow or full disk costs only the copy.
 */
final class TableOnDisk implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TableOnDisk.class);
  private static final long PAUSE_NANOS = 200_000_000;
  private static final long WARNING_SPACING_NANOS = 60_000_000_000L;
  private static final Duration CLOSING_PATIENCE = Duration.ofMillis(200);
  private static final long MOST_WAITING_BYTES = 16 << 20;
  private static final long BYTES_BESIDE_A_FEED = 256;

  /** The feeds are folded into the table once they are longer than it, and than this. */
  private static final long LEAST_BYTES_TO_FOLD = 4 << 20;

  /** And than a byte for so many grants, since folding reads them all, however few are revoked. */
  private static final int GRANTS_A_BYTE = 64;

  private final Table table;
  private final Path directory;
  private final Thread thread;
  private final Queue<Feed> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicLong waitingBytes = new AtomicLong();

  /** The table's position, as far as any feed that led there has been offered. */
  private volatile long reached;

  private volatile boolean isClosed;

  // Its own thread owns these.
  private boolean makesDirectory;
  private long savedThrough;
  private long foldAtBytes;

  TableOnDisk(Table table, Path directory, boolean makesDirectory) {
    this.makesDirectory = makesDirectory;
    this.table = table;
    this.directory = directory;
    reached = table.position();
    thread = Thread.ofPlatform().name("fenceline-evidence").daemon().unstarted(this::run);
    thread.start();
  }

  /** Call after each message, with its feed, which may be empty. It never waits. */
  void advanced(long position, Feed feed) {
    if (position > reached) {
      if (feed.getThrough() == position && waitingBytes.get() < MOST_WAITING_BYTES) {
        waitingBytes.addAndGet(bytesOf(feed));
        waiting.add(feed);
      }
      reached = position;
    }
  }

  private static long bytesOf(Feed feed) {
    return BYTES_BESIDE_A_FEED + feed.getSerializedSize();
  }

  private void run() {
    long warnedNanos = System.nanoTime() - WARNING_SPACING_NANOS;
    while (!isClosed) {
      long beganNanos = System.nanoTime();
      // An embedded agent shares its process with a write gate.
      try (Permit.Scope _ = Gate.exempt()) {
        save();
      } catch (IOException e) {
        savedThrough = 0;
        if (!isClosed && beganNanos - warnedNanos >= WARNING_SPACING_NANOS) {
          warnedNanos = beganNanos;
          LOG.warn("Cannot keep the table in {} for a recovery: {}", directory, e.toString());
        }
      }
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  private void save() throws IOException {
    long wanted = reached;
    List<Feed> next = new ArrayList<>();
    for (Feed feed; (feed = waiting.poll()) != null; ) {
      waitingBytes.addAndGet(-bytesOf(feed));
      if (savedThrough > 0 && feed.getAfter() <= savedThrough && savedThrough < feed.getThrough()) {
        next.add(feed);
        savedThrough = feed.getThrough();
      }
    }
    if (makesDirectory && wanted > 0 && table.tags() != null) {
      Files.createDirectories(directory);
      makesDirectory = false;
    }
    Path file = RecoveredLog.fileOf(table, directory);
    boolean isLong = !next.isEmpty() && LostTable.append(file, next) > foldAtBytes;
    if (savedThrough < wanted || isLong) {
      savedThrough = RecoveredLog.write(table, file, savedThrough > 0);
      long leastBytes = Math.max(LEAST_BYTES_TO_FOLD, table.grants() / GRANTS_A_BYTE);
      foldAtBytes = savedThrough == 0 ? 0 : 2 * Files.size(file) + leastBytes;
    }
  }

  /**
   * Waits briefly for a write that is under way, since the caller may remove the directory next.
   */
  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
    Uninterruptibles.joinUninterruptibly(thread, CLOSING_PATIENCE);
  }
}
