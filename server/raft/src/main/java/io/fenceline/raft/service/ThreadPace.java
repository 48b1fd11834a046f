package io.fenceline.raft.service;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Executor;

/** Watches a thread by way of empty tasks: how long they wait, and how much it works meanwhile. */
public final class ThreadPace {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Several of a scheduler's turns, since a thread that has slept gets its first one at once. */
  private static final long TRIAL_NANOS = 15_000_000;

  private final Executor thread;
  private final Lap task = new Lap();
  private final RecentMean working = new RecentMean();
  private volatile long threadId;
  private long cpuNanos = -1;

  public ThreadPace(Executor thread) {
    this.thread = thread;
  }

  /** Works for a moment, and returns how many times its processor time that took. */
  static float measureSlowdown() {
    long startNanos = System.nanoTime();
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    while (startCpuNanos >= 0 && THREADS.getCurrentThreadCpuTime() - startCpuNanos < TRIAL_NANOS) {
      Thread.onSpinWait();
    }
    return Math.max(1, (float) (System.nanoTime() - startNanos) / TRIAL_NANOS);
  }

  /** One thread calls this often, with the time since its last call. */
  public void look(long gapMillis) {
    long beforeNanos = cpuNanos;
    cpuNanos = threadId == 0 ? -1 : THREADS.getThreadCpuTime(threadId);
    if (beforeNanos >= 0 && gapMillis > 0) {
      working.add(Math.clamp((cpuNanos - beforeNanos) / 1e6 / gapMillis, 0, 1), gapMillis);
    }
    if (task.start()) {
      thread.execute(() -> {
        threadId = Thread.currentThread().threadId();
        task.stop();
      });
    }
  }

  public Lap task() {
    return task;
  }

  /** The share of its recent time that it has spent on a processor. */
  public double workingShare() {
    return working.get();
  }
}
