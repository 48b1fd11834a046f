package io.fenceline.log;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import io.fenceline.log.ledger.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a store's writes on another thread, in order, and answers reads as if they were done.
 * Writing is half the cost of a batch, and a write that stalls must not hold up renewals.
 */
final class WriteBehind implements Store, AutoCloseable {
  private static final int MAX_UNWRITTEN_BYTES = 64 << 20;

  /** Roughly what a change costs in memory beside its value. */
  private static final long CHANGE_BYTES = 200;

  private final Store store;
  private final Map<ByteBuffer, RowChange> unwritten = new ConcurrentHashMap<>();
  private final Semaphore capacity = new Semaphore(MAX_UNWRITTEN_BYTES);
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log-rows").daemon().factory());

  /** Once a write has failed, so does every later one. */
  private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

  /** Writes that may be merged into one, so that a backlog gets cheaper as it grows. */
  private Queue<List<Change>> queued = new ConcurrentLinkedQueue<>();

  WriteBehind(Store store) {
    this.store = store;
  }

  /** Completes when the underlying store holds every write so far. */
  CompletableFuture<Void> written() {
    return written;
  }

  /** Runs a task after every write so far and before any later one. Its failure is its own. */
  CompletableFuture<Void> between(Runnable task) {
    queued = new ConcurrentLinkedQueue<>();
    CompletableFuture<Void> done = written.thenRunAsync(task, writer);
    written = written.thenCompose(_ -> done.exceptionally(_ -> null));
    return done;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    // A row leaves the map only after the store has it.
    return unwritten.get(ByteBuffer.wrap(key)) instanceof Put newer
        ? newer.value()
        : store.get(key);
  }

  @Override
  public void scan(byte family, BiConsumer<byte[], byte[]> visitor) {
    written.join();
    store.scan(family, visitor);
  }

  @Override
  public List<Put> range(byte[] from, byte[] to, int most) {
    // The map comes first, as a row leaves it only after the store has it.
    Map<byte[], RowChange> found = new TreeMap<>(Arrays::compareUnsigned);
    for (RowChange change : unwritten.values()) {
      if (Arrays.compareUnsigned(change.key(), from) >= 0
          && Arrays.compareUnsigned(change.key(), to) < 0) {
        found.put(change.key(), change);
      }
    }
    if (found.isEmpty()) {
      return store.range(from, to, most);
    }
    int deleted = Iterables.size(Iterables.filter(found.values(), Delete.class));
    store.range(from, to, most + deleted).forEach(put -> found.putIfAbsent(put.key(), put));
    return FluentIterable.from(found.values()).filter(Put.class).limit(most).toList();
  }

  @Override
  public void write(List<Change> given) {
    if (written.isCompletedExceptionally()) {
      written.join();
    }
    List<Change> changes = List.copyOf(given);
    int weight =
        (int) Math.min(changes.stream().mapToLong(WriteBehind::bytes).sum(), MAX_UNWRITTEN_BYTES);
    capacity.acquireUninterruptibly(weight);
    for (Change change : changes) {
      if (change instanceof RowChange row) {
        unwritten.put(ByteBuffer.wrap(row.key()), row);
      }
    }
    Queue<List<Change>> queue = queued;
    queue.add(changes);
    written =
        written
            .thenRunAsync(() -> writeThrough(queue), writer)
            .whenComplete((_, _) -> capacity.release(weight));
  }

  @Override
  public void close() {
    written.exceptionally(_ -> null).join();
    writer.close();
  }

  private static long bytes(Change change) {
    return CHANGE_BYTES + (change instanceof Put put ? put.value().length : 0);
  }

  private void writeThrough(Queue<List<Change>> queue) {
    List<Change> changes = new ArrayList<>();
    while (!queue.isEmpty()) {
      changes.addAll(queue.remove());
    }
    if (changes.isEmpty()) {
      return;
    }
    store.write(changes);
    for (Change change : changes) {
      if (change instanceof RowChange row) {
        unwritten.remove(ByteBuffer.wrap(row.key()), row);
      }
    }
  }
}
