package io.fenceline.log;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The one thread that owns a node's core. An exception from any task stops it for good.
 *
 * <p>Callers' tasks wait in a queue of their own, which takes a place among the other tasks for a
 * short turn at a time. So however many callers wait, an entry or a renewal waits behind one turn
 * of theirs.
 */
final class CoreThread implements Executor, AutoCloseable {
  private static final int OFFER_LIMIT = 100_000;
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Whatever cannot wait for so long must say when it is due. */
  private static final long SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long CALLS_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final BlockingQueue<Runnable> calls = new LinkedBlockingQueue<>(OFFER_LIMIT);
  private final AtomicBoolean callsHaveTurn = new AtomicBoolean();
  private final LongSupplier step;
  private final Consumer<Throwable> onFatal;
  private final Thread thread = Thread.ofPlatform().name("log-core").daemon().unstarted(this::run);
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final StallWatch watch = new StallWatch();
  private volatile boolean running = true;
  private long steppedNanos;
  private long idleNanos;

  /** The step returns how many nanoseconds it can go without being called again. */
  CoreThread(LongSupplier step, Consumer<Throwable> onFatal) {
    this.step = step;
    this.onFatal = onFatal;
  }

  void start() {
    thread.start();
    watch.watch(thread);
  }

  /** Any thread may call. */
  boolean isStalled() {
    return watch.isStalled();
  }

  /** For tasks whose number is already limited by their source. */
  @Override
  public void execute(Runnable task) {
    if (running) {
      tasks.add(task);
    }
  }

  /** For tasks that outsiders cause. False if there is no room. */
  boolean offer(Runnable task) {
    return running && tasks.size() < OFFER_LIMIT && tasks.add(task);
  }

  /** As {@link #offer}, for a caller's request, which other tasks may overtake. */
  boolean offerCall(Runnable call) {
    boolean taken = running && calls.offer(call);
    queueCallsTurn();
    return taken;
  }

  private void queueCallsTurn() {
    if (!calls.isEmpty() && callsHaveTurn.compareAndSet(false, true)) {
      execute(this::runCalls);
    }
  }

  private void runCalls() {
    long startNanos = System.nanoTime();
    for (int left = calls.size();
        left > 0 && System.nanoTime() - startNanos < CALLS_TURN_NANOS;
        left--) {
      calls.remove().run();
      stepIfDue();
    }
    callsHaveTurn.set(false);
    queueCallsTurn();
  }

  /** Runs a task whose failure is the caller's to handle. */
  <T> CompletableFuture<T> submit(Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    execute(() -> {
      try {
        result.complete(task.call());
      } catch (Exception e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }

  /** Waits for a submitted task, but not for a thread that has stopped. */
  void await(CompletableFuture<?> result) {
    while (!stopped.isDone()) {
      try {
        result.get(100, TimeUnit.MILLISECONDS);
        return;
      } catch (TimeoutException _) {
        // Look again at whether the thread is alive.
      } catch (ExecutionException | InterruptedException e) {
        throw new CompletionException(e instanceof ExecutionException ? e.getCause() : e);
      }
    }
    throw new IllegalStateException("the node has stopped");
  }

  /** Lets a long task on this thread keep feeds and leases moving. */
  void stepIfDue() {
    if (System.nanoTime() - steppedNanos >= STEP_NANOS) {
      stepNow();
    }
  }

  @Override
  public void close() {
    running = false;
    watch.close();
    stopped.join();
  }

  private void run() {
    try {
      while (running) {
        Runnable task = tasks.poll(idleNanos, TimeUnit.NANOSECONDS);
        // What has come together shares the next step.
        steppedNanos = System.nanoTime();
        for (; task != null && running; task = tasks.poll()) {
          task.run();
          stepIfDue();
        }
        stepNow();
      }
      stopped.complete(null);
    } catch (Throwable e) {
      running = false;
      stopped.complete(null);
      onFatal.accept(e);
    }
  }

  private void stepNow() {
    idleNanos = Math.min(SLEEP_NANOS, step.getAsLong());
    steppedNanos = System.nanoTime();
    watch.stepped();
  }
}
