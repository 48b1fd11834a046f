package io.fenceline.log;

import io.fenceline.log.core.Committed;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.raft.Replica;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a follower's entries and reads their rows while they are synced and committed, as the
 * leader does for its proposals. Any thread may call.
 */
final class AppendedEntries implements AutoCloseable {
  /** A smaller entry is prepared in less time than it takes to wake a thread. */
  static final int MIN_BYTES = 512;

  /** A follower that is catching up appends far ahead of what it applies. */
  static final int MAX_HELD_BYTES = 1 << 20;

  private record Appended(ByteBuffer data, CompletableFuture<Committed> prepared) {}

  private final Function<LogEntry, ReadAhead> reader;
  private final Executor workers;
  private final NavigableMap<Long, Appended> byIndex = new TreeMap<>();
  private final StallWatch watch = new StallWatch();
  private long takenIndex;
  private long heldBytes;

  AppendedEntries(Function<LogEntry, ReadAhead> reader, Executor workers) {
    this.reader = reader;
    this.workers = workers;
  }

  synchronized void add(long index, ByteBuffer data) {
    if (data.remaining() >= MIN_BYTES && heldBytes + data.remaining() <= MAX_HELD_BYTES) {
      begin(index, data);
    }
  }

  /**
   * Has the workers share the next part of a backlog, which the caller alone would replay slowly.
   */
  synchronized void addCommitted(List<Replica.Entry> entries) {
    for (Replica.Entry entry : entries) {
      if (entry.proposal() == null) {
        begin(entry.index(), entry.data().duplicate());
      }
    }
  }

  private void begin(long index, ByteBuffer data) {
    if (index > takenIndex && !byIndex.containsKey(index)) {
      Replica.Entry entry = new Replica.Entry(index, data.duplicate(), null);
      var prepared = CompletableFuture.supplyAsync(() -> Committed.decode(entry, reader), workers);
      byIndex.put(index, new Appended(data, prepared));
      heldBytes += data.remaining();
    }
  }

  /** A later leader may have put another entry in the place of the one that was prepared. */
  Committed prepare(Replica.Entry entry) {
    Appended appended = take(entry.index());
    watch.watch(Thread.currentThread());
    try {
      return appended != null && entry.proposal() == null && appended.data.equals(entry.data())
          ? Committed.awaitOrRedo(appended.prepared, () -> Committed.decode(entry, reader))
          : Committed.decode(entry, reader);
    } finally {
      watch.watch(null);
    }
  }

  /** Runs a wait of the applying thread's, which counts as a stall if it lasts. */
  void waitIn(Runnable wait) {
    watch.watch(Thread.currentThread());
    try {
      wait.run();
    } finally {
      watch.watch(null);
    }
  }

  /** Whether the applying thread is blocked by the disk, so that no entry is applied. */
  boolean isStalled() {
    return watch.isStalled();
  }

  @Override
  public void close() {
    watch.close();
  }

  private synchronized @Nullable Appended take(long index) {
    takenIndex = index;
    Appended appended = byIndex.get(index);
    while (!byIndex.isEmpty() && byIndex.firstKey() <= index) {
      heldBytes -= byIndex.pollFirstEntry().getValue().data.remaining();
    }
    return appended;
  }
}
