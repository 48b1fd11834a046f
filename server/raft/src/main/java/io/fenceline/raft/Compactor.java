package io.fenceline.raft;

import io.fenceline.raft.jraft.JRaftNode;
import io.fenceline.raft.jraft.SnapshotSender;
import io.fenceline.raft.storage.LogStore;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to take a snapshot, which bounds what a start must replay, and how long to keep the
 * entries that snapshots cover, which spares a node that was away from copying one.
 */
final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

  /** Entries are kept for so many intervals, which by default is 15 minutes. */
  private static final int RETAINED_INTERVALS = 60;

  /** And up to so many times the size that starts a snapshot, which by default is 4 GiB. */
  private static final int RETAINED_SIZES = 16;

  /** This share of the size, by default 2 MiB, takes about a second to replay. */
  private static final int BUSY_SIZE_DIVISOR = 128;

  /** However small an entry is, replaying it costs about as much as this many more bytes. */
  private static final int BYTES_PER_ENTRY = 400;

  /** A busy log takes a snapshot so many times as often, which by default is every 3 s. */
  private static final int BUSY_INTERVAL_DIVISOR = 5;

  /** But it first rests for so many times as long as the last one took. */
  private static final int BUSY_REST_FACTOR = 5;

  private final RaftOptions options;
  private final JRaftNode jraft;
  private final ReplicaDriver driver;
  private final SnapshotSender sender;
  private final LogStore store;
  private @Nullable CompletableFuture<Void> requested;
  private boolean stopped;
  private long dueNanos;
  private long dueIfBusyNanos;

  /** What had been applied when the last snapshot began, or was loaded. */
  private long savedIndex;

  Compactor(
      RaftOptions options,
      JRaftNode jraft,
      ReplicaDriver driver,
      SnapshotSender sender,
      LogStore store) {
    this.store = store;
    this.options = options;
    this.jraft = jraft;
    this.driver = driver;
    this.sender = sender;
    schedule(0);
  }

  /** Asks for a snapshot that begins after this call, and for all it covers to be dropped. */
  synchronized CompletableFuture<Void> request() {
    if (stopped) {
      return CompletableFuture.failedFuture(new IllegalStateException("the node has stopped"));
    }
    if (requested == null) {
      requested = new CompletableFuture<>();
    }
    return requested.copy();
  }

  synchronized void stop() {
    stopped = true;
    if (requested != null) {
      requested.completeExceptionally(new IllegalStateException("the node has stopped"));
    }
  }

  /** One thread calls this, often. It blocks while a snapshot is taken. */
  void poll() throws InterruptedException {
    CompletableFuture<Void> request = takeRequest();
    if (request == null && !isDue()) {
      return;
    }
    long startNanos = System.nanoTime();
    savedIndex = driver.appliedIndex();
    try {
      JRaftNode.await("take a snapshot", jraft.node()::snapshot).get();
      if (request != null) {
        // The library drops what a snapshot covers when it is asked for the next.
        JRaftNode.await("take a snapshot", jraft.node()::snapshot).get();
        store.forgetCovered();
        request.complete(null);
      }
    } catch (ExecutionException e) {
      // It was installing one. A failure of the disk or the replica is reported where it happens.
      LOG.debug("no snapshot was taken", e);
      if (request != null) {
        request.completeExceptionally(Objects.requireNonNullElse(e.getCause(), e));
      }
    } finally {
      if (request != null) {
        request.completeExceptionally(new IllegalStateException("the node has stopped"));
      }
      schedule(System.nanoTime() - startNanos);
    }
  }

  /** One thread calls this, about once a second. */
  void dropOldEntries() throws IOException {
    sender.offeredIndexes().forEach(store.retained()::want);
    store.compact(
        options.snapshotInterval().multipliedBy(RETAINED_INTERVALS),
        options.snapshotBytes() * RETAINED_SIZES);
  }

  private synchronized @Nullable CompletableFuture<Void> takeRequest() {
    CompletableFuture<Void> request = requested;
    requested = null;
    return request;
  }

  private boolean isDue() {
    long bytes = driver.unsavedBytes();
    savedIndex = bytes == 0 ? driver.appliedIndex() : savedIndex;
    long work = bytes + BYTES_PER_ENTRY * (driver.appliedIndex() - savedIndex);
    long nowNanos = System.nanoTime();
    return bytes >= options.snapshotBytes()
        || (bytes > 0 && nowNanos - dueNanos >= 0)
        || (work > options.snapshotBytes() / BUSY_SIZE_DIVISOR && nowNanos - dueIfBusyNanos >= 0);
  }

  /** Spread out, so that a majority of disks are seldom busy at once. */
  private void schedule(long tookNanos) {
    double share = ThreadLocalRandom.current().nextDouble(0.75, 1.0);
    long intervalNanos = (long) (options.snapshotInterval().toNanos() * share);
    long nowNanos = System.nanoTime();
    dueNanos = nowNanos + intervalNanos;
    dueIfBusyNanos =
        nowNanos + Math.max(intervalNanos / BUSY_INTERVAL_DIVISOR, BUSY_REST_FACTOR * tookNanos);
  }
}
