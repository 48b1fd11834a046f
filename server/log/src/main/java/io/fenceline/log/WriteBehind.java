package io.fenceline.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import io.fenceline.log.ledger.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a store's writes on another thread, in order, and answers reads as if they were done.
 *
 * <p>Nothing waits for the rows, since the replicated log is what makes an entry durable. So they
 * are written a few times a second, and not while their own entry's receipts need the processors. A
 * write that stalls holds up no renewal.
 */
final class WriteBehind implements Store, AutoCloseable {
  private static final long PERIOD_MILLIS = 100;

  /**
   * The queue counts as full at this size, and has room for as much again. Only an entry that
   * rewrites the whole ledger, as an upgrade or a recovery does, goes beyond that and has to wait.
   */
  static final int MAX_UNWRITTEN_BYTES = 64 << 20;

  /** Roughly what a change costs in memory beside its value. */
  private static final long CHANGE_BYTES = 200;

  private final Store store;
  private final Map<ByteBuffer, RowChange> unwritten = new ConcurrentHashMap<>();
  private final Semaphore capacity = new Semaphore(2 * MAX_UNWRITTEN_BYTES);
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("log-rows").daemon().factory());

  /** Each element is one write, which must not be split. {@link #between} starts a new queue. */
  private Queue<List<Change>> queued = new ConcurrentLinkedQueue<>();

  /** The queue that is being written. Only the writer's thread uses it. */
  private Queue<List<Change>> draining = queued;

  /** Once a write has failed, so does every later one. */
  private volatile @Nullable Throwable failure;

  WriteBehind(Store store) {
    this.store = store;
    var _ = writer.scheduleAtFixedRate(this::drain, PERIOD_MILLIS, PERIOD_MILLIS, MILLISECONDS);
  }

  /** Waits while the queue is full. Any thread may call. */
  void awaitRoom() {
    capacity.acquireUninterruptibly(MAX_UNWRITTEN_BYTES);
    capacity.release(MAX_UNWRITTEN_BYTES);
  }

  /** Completes when the underlying store holds every write so far. */
  CompletableFuture<Void> written() {
    return between(() -> {});
  }

  /** Runs a task after every write so far and before any later one. Its failure is its own. */
  CompletableFuture<Void> between(Runnable task) {
    Queue<List<Change>> next = new ConcurrentLinkedQueue<>();
    queued = next;
    return CompletableFuture.runAsync(
        () -> {
          drain();
          draining = next;
          requireNoFailure();
          task.run();
        },
        writer);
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
    written().join();
    store.scan(family, visitor);
  }

  @Override
  public List<Put> range(byte[] from, byte[] to, int most) {
    NavigableMap<byte[], RowChange> found = unwrittenBetween(from, to);
    if (found.isEmpty()) {
      return store.range(from, to, most);
    }
    int deleted = Iterables.size(Iterables.filter(found.values(), Delete.class));
    store.range(from, to, most + deleted).forEach(put -> found.putIfAbsent(put.key(), put));
    return FluentIterable.from(found.values()).filter(Put.class).limit(most).toList();
  }

  @Override
  public List<Put> page(byte[] from, byte[] to, int most, int mostBytes) {
    NavigableMap<byte[], RowChange> found = unwrittenBetween(from, to);
    List<Put> stored = store.page(from, to, most, mostBytes);
    stored.forEach(put -> found.putIfAbsent(put.key(), put));
    // Beyond its page, the store may have rows that come before an unwritten one.
    var known = stored.isEmpty() ? found : found.headMap(stored.getLast().key(), true);
    List<Put> rows = FluentIterable.from(known.values()).filter(Put.class).limit(most).toList();
    return rows.isEmpty() && !stored.isEmpty()
        ? page(Bytes.concat(stored.getLast().key(), new byte[1]), to, most, mostBytes)
        : Store.within(rows, mostBytes);
  }

  /** Call it before reading the store, as a row leaves the map only after the store has it. */
  private NavigableMap<byte[], RowChange> unwrittenBetween(byte[] from, byte[] to) {
    NavigableMap<byte[], RowChange> found = new TreeMap<>(Arrays::compareUnsigned);
    for (RowChange change : unwritten.values()) {
      if (Arrays.compareUnsigned(change.key(), from) >= 0
          && Arrays.compareUnsigned(change.key(), to) < 0) {
        found.put(change.key(), change);
      }
    }
    return found;
  }

  @Override
  public void write(List<Change> given) {
    requireNoFailure();
    List<Change> changes = List.copyOf(given);
    capacity.acquireUninterruptibly(weight(changes));
    for (Change change : changes) {
      if (change instanceof RowChange row) {
        unwritten.put(ByteBuffer.wrap(row.key()), row);
      }
    }
    queued.add(changes);
  }

  @Override
  public void close() {
    if (!writer.isShutdown()) {
      writer.execute(this::drain);
    }
    writer.close();
  }

  private void requireNoFailure() {
    if (failure != null) {
      throw new CompletionException(failure);
    }
  }

  private static int weight(List<Change> changes) {
    long bytes = CHANGE_BYTES * changes.size();
    for (Change change : changes) {
      bytes += change instanceof Put put ? put.value().length : 0;
    }
    return (int) Math.min(bytes, MAX_UNWRITTEN_BYTES);
  }

  private void drain() {
    List<Change> changes = new ArrayList<>();
    int weight = 0;
    for (List<Change> next; (next = draining.poll()) != null; ) {
      changes.addAll(next);
      weight += weight(next);
    }
    try {
      if (failure == null && !changes.isEmpty()) {
        writeThrough(changes);
      }
    } catch (RuntimeException | Error e) {
      failure = e;
    } finally {
      capacity.release(weight);
    }
  }

  private void writeThrough(List<Change> changes) {
    store.write(changes);
    for (Change change : changes) {
      if (change instanceof RowChange row) {
        unwritten.remove(ByteBuffer.wrap(row.key()), row);
      }
    }
  }
}
