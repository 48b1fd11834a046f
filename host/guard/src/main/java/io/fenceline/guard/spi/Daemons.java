package io.fenceline.guard.spi;

import io.fenceline.guard.Permit;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** The guard's helper threads. They start on first use, and never keep a process alive. */
public final class Daemons {
  private record Timed(Runnable task, long dueNanos) {}

  /** The JDK's schedulers have a lock here, at which their thread waits behind all who schedule. */
  private static final Queue<Timed> ARRIVED = new ConcurrentLinkedQueue<>();

  private static final Thread TIMER = named("fenceline-timer").newThread(Daemons::runTimer);
  private static final AtomicBoolean STARTED = new AtomicBoolean();
  private static final long IDLE_NANOS = 3_600_000_000_000L;

  private static volatile long sleepsUntilNanos;

  private Daemons() {}

  public static ThreadFactory named(String name) {
    return task -> {
      Thread thread = new Thread(task, name);
      thread.setDaemon(true);
      return thread;
    };
  }

  /**
   * Runs a short task later, under no permit. All such tasks share one thread, on which deadlines
   * depend, so none may wait for a lock that a crowd of workers may want.
   */
  public static void schedule(Runnable task, long delayNanos) {
    long dueNanos = System.nanoTime() + delayNanos;
    ARRIVED.add(new Timed(task, dueNanos));
    if (!STARTED.get() && STARTED.compareAndSet(false, true)) {
      try (Permit.Scope own = Permit.outside()) {
        TIMER.start();
      } catch (OutOfMemoryError noMoreThreads) {
        STARTED.set(false);
        throw noMoreThreads;
      }
    }
    if (dueNanos - sleepsUntilNanos < 0) {
      LockSupport.unpark(TIMER);
    }
  }

  private static void runTimer() {
    Queue<Timed> waiting = new PriorityQueue<>((a, b) -> Long.signum(a.dueNanos - b.dueNanos));
    while (true) {
      try {
        runNext(waiting);
      } catch (RuntimeException | Error failure) {
        // The other tasks must still run. A permit that this one left open ends at its deadline.
      }
    }
  }

  private static void runNext(Queue<Timed> waiting) {
    for (Timed timed = ARRIVED.peek(); timed != null; timed = ARRIVED.peek()) {
      waiting.add(timed);
      ARRIVED.remove();
    }
    Timed next = waiting.peek();
    long now = System.nanoTime();
    long leftNanos = next == null ? IDLE_NANOS : next.dueNanos - now;
    Thread.interrupted();
    if (leftNanos <= 0) {
      waiting.remove().task.run();
      return;
    }
    // In this order, so that a task that has just arrived either is seen or ends the sleep.
    sleepsUntilNanos = now + leftNanos;
    if (ARRIVED.isEmpty()) {
      LockSupport.parkNanos(leftNanos);
    }
  }
}
