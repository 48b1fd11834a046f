package io.fenceline.history;

import io.fenceline.protocol.pb.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one thread that changes the history, its bounded queue, and those who wait for it. */
final class HistoryWriter {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryWriter.class);

  private interface Step {
    void run() throws IOException, RocksDBException;
  }

  /**
   * In revokes or components, each of at most {@link #BYTES_PER_WEIGHT}. An event weighs at least
   * {@link #EVENT_WEIGHT}. The queue counts as full at this weight, and has room for as much again.
   */
  private static final int QUEUE_WEIGHT = 1 << 17;

  private static final int EVENT_WEIGHT = 8;
  private static final int BYTES_PER_WEIGHT = 256;

  /** Keeps a seal's waiters from waiting for the large batches that came after it. */
  private static final int MERGED_WEIGHT = 512;

  /** The most positions that one {@link #anySealed} may wait for. */
  static final int LONGEST_RUN = 64;

  final EarlySeals early = new EarlySeals();
  final Waiters forEvents = new Waiters();
  final Waiters forSeals = new Waiters();
  final Waiters forRollCalls = new Waiters();
  private final List<Waiters> waiters = List.of(forEvents, forSeals, forRollCalls);

  private final Path directory;
  private final Consumer<Throwable> fatal;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("history-writer").daemon().factory());
  private final ExecutorService saver =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("history-saver").daemon().factory());
  private final Semaphore capacity = new Semaphore(2 * QUEUE_WEIGHT);
  private final AtomicInteger saving = new AtomicInteger();
  private final AtomicBoolean closed = new AtomicBoolean();

  /** Appends that may share one write, so that a backlog gets cheaper as it grows. */
  private volatile Queue<List<Event>> queued = new ConcurrentLinkedQueue<>();

  /** The events since the checkpoint that is being salvaged. Only the writer's thread uses it. */
  private @Nullable List<Event> sinceSalvage;

  private volatile HistoryStore store;
  private volatile @Nullable HistoryException stopped;

  HistoryWriter(Path directory, HistoryStore store, Consumer<Throwable> fatal) {
    this.directory = directory;
    this.store = store;
    this.fatal = fatal;
  }

  /** For what needs no open database. */
  HistoryStore store() {
    return store;
  }

  Head head() {
    return store.head();
  }

  /** It waits under its first position, so each seal also wakes those that start just before it. */
  CompletableFuture<Void> anySealed(long first, long last) {
    return forSeals.await(() ->
        early.now().stream().anyMatch(seal -> seal.meets(first, last))
                || head().anyComplete(first, last)
            ? 0
            : first);
  }

  /** The current store, which the caller must release. */
  HistoryStore acquire() {
    while (true) {
      requireRunning();
      HistoryStore current = store;
      if (current.acquire()) {
        return current;
      }
    }
  }

  void awaitRoom() {
    capacity.acquireUninterruptibly(QUEUE_WEIGHT);
    capacity.release(QUEUE_WEIGHT);
  }

  void append(List<Event> events) {
    List<Event> own = List.copyOf(events);
    int weight = (int) Math.min(QUEUE_WEIGHT, weight(own));
    capacity.acquireUninterruptibly(weight);
    for (Event event : own) {
      if (early.add(event, head())) {
        wakeForSeals(event);
      }
    }
    Queue<List<Event>> queue = queued;
    queue.add(own);
    var _ =
        submit(() -> orStop(() -> write(queue))).whenComplete((_, _) -> capacity.release(weight));
  }

  CompletableFuture<Void> save(Path snapshot) {
    CompletableFuture<HistoryStore> marked = new CompletableFuture<>();
    return between(
            () -> {
              orStop(store::markSavePoint);
              marked.complete(acquire());
              saving.incrementAndGet();
            })
        .thenComposeAsync(_ -> checkpoint(marked.resultNow(), snapshot), saver);
  }

  CompletableFuture<Void> saveExactly(Path snapshot) {
    return between(() -> {
      orStop(store::markSavePoint);
      store.checkpoint(snapshot);
    });
  }

  /** Completes with whether it has kept records that the snapshot lacks. */
  CompletableFuture<Boolean> load(Path snapshot, boolean salvage, Archives archives) {
    AtomicBoolean kept = new AtomicBoolean();
    early.clear();
    return between(
            () -> {
              HistoryStore next =
                  salvage
                      ? HistoryStore.salvage(directory, snapshot)
                      : HistoryStore.restore(directory, snapshot);
              KeyRanges lost = next.head().lost();
              keepWhatItLacks(next, archives);
              kept.set(!lost.equals(next.head().lost()));
              replace(next);
            })
        .thenApply(_ -> kept.get());
  }

  /** This store may have the last sound copy of what another node's snapshot has lost. */
  private void keepWhatItLacks(HistoryStore next, Archives archives) throws RocksDBException {
    try (HistoryView old = new HistoryView(acquire(), archives)) {
      boolean more = !next.head().lost().isEmpty();
      while (more) {
        more = next.take(Supply.of(old, next.head().lost()));
      }
    } catch (HistoryException e) {
      LOG.warn("cannot keep the records that a snapshot lacks: {}", e.getMessage());
    }
  }

  /**
   * Replaces a damaged store with what can be read of it. The copy is made on the caller's thread,
   * while appends go on, and is then given those too.
   */
  void salvage(HistoryStore damaged) throws IOException {
    Path scratch = HistoryStore.scratch(directory);
    List<Event> since = new ArrayList<>();
    try {
      between(
              () -> {
                orStop(damaged::markSavePoint);
                damaged.checkpoint(scratch);
                sinceSalvage = since;
              })
          .join();
      HistoryStore next = HistoryStore.salvage(directory, scratch);
      AtomicBoolean used = new AtomicBoolean();
      try {
        between(
                () -> {
                  sinceSalvage = null;
                  if (damaged.equals(store)) {
                    next.append(since);
                    used.set(true);
                    replace(next);
                  }
                })
            .join();
      } finally {
        if (!used.get()) {
          next.release();
        }
      }
    } finally {
      HistoryStore.delete(scratch);
    }
  }

  /** Completes with whether the store now lacks less. */
  CompletableFuture<Boolean> take(Supply supply) {
    AtomicBoolean gained = new AtomicBoolean();
    return submit(() -> orStop(() -> gained.set(store.take(supply)))).thenApply(_ -> gained.get());
  }

  private void replace(HistoryStore next) {
    HistoryStore old = store;
    store = next;
    old.release();
    waiters.forEach(each -> each.wake(1, Long.MAX_VALUE));
  }

  /**
   * Drops an era, unless the store has been replaced or a save is under way: that save's state has
   * the era as not archived, so its checkpoint must have the records.
   */
  CompletableFuture<Void> drop(HistoryStore from, int era, Remnant remnant) {
    return submit(() -> {
      if (from == store && saving.get() == 0) {
        orStop(() -> from.drop(era, remnant));
      }
    });
  }

  /** Lets what is queued finish. */
  void close() {
    if (closed.compareAndSet(false, true)) {
      thread.close();
      saver.close();
      stop(isClosed());
      store.release();
    }
  }

  private void write(Queue<List<Event>> queue) throws RocksDBException {
    List<Event> events = new ArrayList<>();
    for (long weight = 0; weight < MERGED_WEIGHT && !queue.isEmpty(); ) {
      weight += weight(queue.element());
      events.addAll(queue.remove());
    }
    if (events.isEmpty()) {
      return;
    }
    store.append(events);
    if (sinceSalvage != null) {
      sinceSalvage.addAll(events);
    }
    events.forEach(this::wakeForSeals);
    forEvents.wake(1, head().event());
    forRollCalls.wake(1, head().calledThrough());
  }

  private void wakeForSeals(Event event) {
    event
        .getSealed()
        .getSealsList()
        .forEach(seal -> forSeals.wake(seal.getFirst() - LONGEST_RUN + 1, seal.getLast()));
  }

  private CompletableFuture<Void> checkpoint(HistoryStore marked, Path snapshot) {
    try {
      marked.checkpoint(snapshot);
      return CompletableFuture.completedFuture(null);
    } catch (IOException | RocksDBException e) {
      return CompletableFuture.failedFuture(
          new IOException("cannot save the history in " + snapshot + ": " + e.getMessage(), e));
    } finally {
      saving.decrementAndGet();
      marked.release();
    }
  }

  /** Runs a step whose failure leaves the history in doubt, so that it must stop answering. */
  private void orStop(Step step) {
    try {
      step.run();
    } catch (IOException | RocksDBException | RuntimeException | Error e) {
      HistoryException failure =
          new HistoryException(HistoryException.Kind.PASSING, "the history has stopped", e);
      stop(failure);
      fatal.accept(failure);
      throw failure;
    }
  }

  /** Runs a step after every append so far and before any later one. */
  private CompletableFuture<Void> between(Step step) {
    queued = new ConcurrentLinkedQueue<>();
    return submit(step);
  }

  private CompletableFuture<Void> submit(Step step) {
    try {
      return CompletableFuture.runAsync(
          () -> {
            requireRunning();
            try {
              step.run();
            } catch (IOException | RocksDBException e) {
              throw new CompletionException(e);
            }
          },
          thread);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(isClosed());
    }
  }

  private static HistoryException isClosed() {
    return new HistoryException(HistoryException.Kind.PASSING, "the history is closed");
  }

  private void requireRunning() {
    HistoryException cause = stopped;
    if (cause != null) {
      throw cause;
    }
  }

  private void stop(HistoryException cause) {
    stopped = cause;
    waiters.forEach(each -> each.fail(cause));
  }

  private static long weight(List<Event> events) {
    return events.stream().mapToLong(HistoryWriter::weightOf).sum();
  }

  private static long weightOf(Event event) {
    long exceptions =
        event.getSealed().getSealsList().stream()
            .mapToLong(seal -> seal.getFencedCount() + seal.getExpiredTablesCount())
            .sum();
    return EVENT_WEIGHT
        + exceptions / EVENT_WEIGHT
        + Math.max(
            event.getRevoked().getItemsCount(),
            event.getRevoked().getSerializedSize() / BYTES_PER_WEIGHT)
        + event.getRegistryChanged().getJoinedCount();
  }
}
