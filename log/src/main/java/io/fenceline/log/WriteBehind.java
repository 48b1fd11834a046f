package io.fenceline.log;

import io.fenceline.log.ledger.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a store's writes on another thread, in order, and answers reads as if they were done.
 * Writing is half the cost of a batch, and a write that stalls must not hold up renewals.
 */
final class WriteBehind implements Store, AutoCloseable {
  private static final int MAX_UNWRITTEN = 200_000;

  private final Store store;
  private final Map<ByteBuffer, Put> unwritten = new ConcurrentHashMap<>();
  private final Semaphore room = new Semaphore(MAX_UNWRITTEN);
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log-rows").daemon().factory());

  /** Once a write has failed, so does every later one. */
  private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

  WriteBehind(Store store) {
    this.store = store;
  }

  /** Completes when the underlying store holds every write so far. */
  CompletableFuture<Void> written() {
    return written;
  }

  /** Runs a task after every write so far and before any later one. Its failure is its own. */
  CompletableFuture<Void> between(Runnable task) {
    CompletableFuture<Void> done = written.thenRunAsync(task, writer);
    written = written.thenCompose(_ -> done.exceptionally(_ -> null));
    return done;
  }

  @Override
  public List<byte @Nullable []> get(List<byte[]> keys) {
    // The order matters: a row leaves the map only after the store has it.
    List<@Nullable Put> newer = new ArrayList<>(keys.size());
    keys.forEach(key -> newer.add(unwritten.get(ByteBuffer.wrap(key))));
    List<byte @Nullable []> values = new ArrayList<>(store.get(keys));
    for (int i = 0; i < keys.size(); i++) {
      Put put = newer.get(i);
      if (put != null) {
        values.set(i, put.value());
      }
    }
    return values;
  }

  @Override
  public void scan(byte family, Consumer<byte[]> visitor) {
    written.join();
    store.scan(family, visitor);
  }

  @Override
  public void write(List<Change> given) {
    if (written.isCompletedExceptionally()) {
      written.join();
    }
    List<Change> changes = List.copyOf(given);
    int weight = Math.min(changes.size(), MAX_UNWRITTEN);
    room.acquireUninterruptibly(weight);
    for (Change change : changes) {
      if (change instanceof Put put) {
        unwritten.put(ByteBuffer.wrap(put.key()), put);
      }
    }
    written =
        written
            .thenRunAsync(() -> writeThrough(changes), writer)
            .whenComplete((_, _) -> room.release(weight));
  }

  @Override
  public void close() {
    written.exceptionally(_ -> null).join();
    writer.close();
  }

  private void writeThrough(List<Change> changes) {
    store.write(changes);
    for (Change change : changes) {
      if (change instanceof Put put) {
        unwritten.remove(ByteBuffer.wrap(put.key()), put);
      }
    }
  }
}
