package io.fenceline.log;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.fenceline.raft.transport.LendingLoop;
import io.netty.channel.EventLoop;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The one loop that owns a node's core, and the sockets of its agents. A turn reads the sockets
 * that are ready, runs the tasks that wait, and ends with a step. An exception from any of them
 * stops it for good.
 *
 * <p>When there is more than it can do, sockets and tasks share its time equally, in slices of a
 * few milliseconds. So reports cannot hold up commits, nor heavy entries renewals.
 *
 * <p>Callers' tasks wait in a queue of their own, which takes a place among the other tasks for a
 * short turn at a time. So however many callers wait, an entry or a renewal waits behind one turn
 * of theirs.
 *
 * <p>A loop that falls behind must get cheaper, and not dearer. So its steps, each of which makes
 * entries and packets, move apart as they get slower. And it turns away the calls that have waited
 * too long, which their callers will soon repeat (journal/bugs/cold-log-falls-behind.md).
 *
 * <p>Invariant: one thread at a time runs the core. That is the loop's own, or one that has
 * borrowed the loop in {@link #executeHereIfIdle}.
 */
final class CoreThread implements Executor, AutoCloseable {
  /** For what outsiders have waiting in each of the two queues. */
  static final long OFFERED_BYTES = 256 << 20;

  /** Urgent calls may take so much more, so that the others cannot shut them out. */
  static final long URGENT_BYTES = 64 << 20;

  /** What a waiting task holds besides its message, so that a queue takes 100,000 small ones. */
  private static final long TASK_BYTES = 2_500;

  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** While tasks wait, they get this many times as long as a step took, up to a limit. */
  private static final int TASKS_PER_STEP = 4;

  private static final long LONGEST_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Whatever cannot wait for so long must say when it is due. */
  private static final long SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long CALLS_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Half of the time for which a follower waits for the leader's answer. */
  static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** So few calls are soon served, however long a stall has kept them. */
  static final int BACKLOG_CALLS = 128;

  private record Line(String caller, boolean urgent) {}

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> calls = new LinkedBlockingQueue<>();
  private final Multiset<Line> waitingCalls = ConcurrentHashMultiset.create();
  private final AtomicLong taskBytes = new AtomicLong();
  private final AtomicLong callBytes = new AtomicLong();
  private final AtomicBoolean callsHaveTurn = new AtomicBoolean();

  /** Whether a turn is sure to begin, so that a further task need not ask for one. */
  private final AtomicBoolean woken = new AtomicBoolean(true);

  private final LongSupplier step;
  private final Consumer<Throwable> onFatal;
  private final LendingLoop loop = LendingLoop.single("log-core", this::endTurn);
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final StallWatch watch = new StallWatch();
  private volatile boolean running = true;
  private long steppedNanos;
  private long spacingNanos = STEP_NANOS;
  private long idleNanos;

  /** How long the tasks' last slice took, which the sockets are owed. */
  private long sliceNanos;

  /** Whether a message has been read in this turn, and when the first since that slice was. */
  private boolean readInTurn;

  private OptionalLong readingSince = OptionalLong.empty();

  /** The step returns how many nanoseconds it can go without being called again. */
  CoreThread(LongSupplier step, Consumer<Throwable> onFatal) {
    this.step = step;
    this.onFatal = onFatal;
    var _ = loop.terminationFuture().addListener(_ -> stopped.complete(null));
  }

  void start() {
    loop.execute(LoopPriority::raise);
  }

  /** Where the sockets belong whose handlers call {@link #runFromSocket}. */
  EventLoop loop() {
    return loop;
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
      if (!loop.inEventLoop() && woken.compareAndSet(false, true)) {
        loop.wake();
      }
    }
  }

  /**
   * As {@link #execute}, but if the loop sleeps, this thread takes the turn and saves its wake-up.
   * Only for a thread that nothing else waits for, since a turn can be long.
   */
  void executeHereIfIdle(Runnable task) {
    if (!running || !tasks.isEmpty() || !loop.tryBorrow(() -> tasks.add(task))) {
      execute(task);
    }
  }

  /** As {@link #runFromSocket}, for a socket on any loop. One thread's tasks keep their order. */
  void takeFromSocket(Runnable task) {
    if (loop.inEventLoop()) {
      runFromSocket(task);
      return;
    }
    try {
      loop.execute(() -> runFromSocket(task));
    } catch (RejectedExecutionException _) {
      // The node is stopping.
    }
  }

  /** For a handler of one of the loop's sockets. Those that are ready share the next step. */
  void runFromSocket(Runnable task) {
    if (running) {
      watch.watch(Thread.currentThread());
      readInTurn = true;
      if (readingSince.isEmpty()) {
        readingSince = OptionalLong.of(System.nanoTime());
      }
      try {
        task.run();
        if (!isReadingFor(Math.max(STEP_NANOS, sliceNanos))) {
          runSlice();
        }
      } catch (Throwable e) {
        fail(e);
      }
    }
  }

  /** For a task that a message of so many bytes causes. False if there is no room. */
  boolean offer(Runnable task, int bytes) {
    return admit(taskBytes, OFFERED_BYTES, task, bytes, this);
  }

  /**
   * As {@link #offer}, for a caller's request, which other tasks may overtake.
   *
   * @param turnAway runs instead, if the call has grown stale in its own caller's backlog
   * @param urgent whether it has more room, and its backlog is counted apart
   */
  boolean offerCall(Runnable call, Runnable turnAway, int bytes, String caller, boolean urgent) {
    Line line = new Line(caller, urgent);
    long sinceNanos = System.nanoTime();
    Runnable either =
        () -> {
          int backlog = waitingCalls.remove(line, 1) - 1;
          boolean stale = System.nanoTime() - sinceNanos > STALE_NANOS;
          (stale && backlog >= BACKLOG_CALLS ? turnAway : call).run();
        };
    Executor queue =
        admitted -> {
          waitingCalls.add(line);
          calls.add(admitted);
        };
    boolean taken =
        admit(callBytes, OFFERED_BYTES + (urgent ? URGENT_BYTES : 0), either, bytes, queue);
    queueCallsTurn();
    return taken;
  }

  private boolean admit(AtomicLong held, long mostBytes, Runnable task, int bytes, Executor queue) {
    long cost = TASK_BYTES + bytes;
    if (held.addAndGet(cost) > mostBytes || !running) {
      held.addAndGet(-cost);
      return false;
    }
    queue.execute(() -> {
      held.addAndGet(-cost);
      task.run();
    });
    return true;
  }

  private void queueCallsTurn() {
    if (!calls.isEmpty() && callsHaveTurn.compareAndSet(false, true)) {
      execute(this::runCalls);
    }
  }

  private void runCalls() {
    runFor(calls, calls.size(), CALLS_TURN_NANOS);
    callsHaveTurn.set(false);
    queueCallsTurn();
  }

  private void runFor(Queue<Runnable> queue, int most, long nanos) {
    long startNanos = System.nanoTime();
    for (int left = most;
        left > 0 && running && !queue.isEmpty() && System.nanoTime() - startNanos < nanos;
        left--) {
      queue.remove().run();
      stepIfDue();
    }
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

  /** Waits for a submitted task, but not for a loop that has stopped. */
  void await(CompletableFuture<?> result) {
    while (!stopped.isDone()) {
      try {
        result.get(100, TimeUnit.MILLISECONDS);
        return;
      } catch (TimeoutException _) {
        // Look again at whether the loop is alive.
      } catch (ExecutionException | InterruptedException e) {
        throw new CompletionException(e instanceof ExecutionException ? e.getCause() : e);
      }
    }
    throw new IllegalStateException("the node has stopped");
  }

  /** Lets a long task on this loop keep feeds and leases moving. */
  void stepIfDue() {
    if (System.nanoTime() - steppedNanos >= spacingNanos) {
      stepNow();
    }
  }

  /** Returns once nothing more will run. */
  @Override
  public void close() {
    running = false;
    watch.close();
    var _ = loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    stopped.join();
  }

  /** Returns how long the next turn can wait. */
  private long endTurn() {
    if (!running) {
      return Long.MAX_VALUE;
    }
    if (readInTurn && sliceNanos > STEP_NANOS && isReadingFor(sliceNanos)) {
      // More sockets may be ready than one turn takes.
      readInTurn = false;
      return 0;
    }
    readInTurn = false;
    woken.set(false);
    watch.watch(Thread.currentThread());
    try {
      runSlice();
    } catch (Throwable e) {
      fail(e);
    }
    return tasks.isEmpty() ? idleNanos : 0;
  }

  private boolean isReadingFor(long lessThanNanos) {
    return readingSince.isPresent() && System.nanoTime() - readingSince.getAsLong() < lessThanNanos;
  }

  private void runSlice() {
    long startNanos = System.nanoTime();
    // What has come together shares the next step.
    steppedNanos = startNanos;
    runFor(tasks, Integer.MAX_VALUE, spacingNanos);
    stepNow();
    sliceNanos = steppedNanos - startNanos;
    readingSince = OptionalLong.empty();
  }

  /** Stopping the node waits for the threads that may be running this. */
  private void fail(Throwable cause) {
    running = false;
    stopped.complete(null);
    Thread.ofPlatform().name("log-fatal").start(() -> onFatal.accept(cause));
  }

  private void stepNow() {
    long startNanos = System.nanoTime();
    idleNanos = Math.min(SLEEP_NANOS, step.getAsLong());
    steppedNanos = System.nanoTime();
    spacingNanos =
        Math.clamp(TASKS_PER_STEP * (steppedNanos - startNanos), STEP_NANOS, LONGEST_SPACING_NANOS);
    watch.stepped();
  }
}
