package io.fenceline.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Tells when a thread is blocked, as in a read from a disk that has stopped answering.
 *
 * <p>A thread that is only busy, or short of processors, must not count, or a busy machine would
 * lose its leader for nothing. So it must have neither stepped nor used a hundredth of a processor,
 * which allows for a driver that polls. And the time is counted in this watch's own looks, which a
 * pause of the whole process stops too.
 */
final class StallWatch implements AutoCloseable {
  private static final long LOOK_MILLIS = 50;
  private static final int LOOKS = 12;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("log-watch").daemon().factory());
  private final AtomicInteger stillLooks = new AtomicInteger();

  /** The thread's processor time at the first of those looks. */
  private long cpuNanos;

  private volatile @Nullable Thread watched;

  StallWatch() {
    var _ = timer.scheduleWithFixedDelay(this::look, LOOK_MILLIS, LOOK_MILLIS, MILLISECONDS);
  }

  /** Begins anew, with this thread or with none. */
  void watch(@Nullable Thread thread) {
    watched = thread;
    stepped();
  }

  /** The watched thread calls this whenever it has got somewhere. */
  void stepped() {
    stillLooks.set(0);
  }

  boolean isStalled() {
    return stillLooks.get() >= LOOKS;
  }

  private void look() {
    Thread thread = watched;
    if (thread == null) {
      return;
    }
    long nowNanos = threads.getThreadCpuTime(thread.threadId());
    int looks = stillLooks.getAndIncrement();
    boolean working =
        nowNanos - cpuNanos > Math.max(looks, LOOKS) * MILLISECONDS.toNanos(LOOK_MILLIS) / 100;
    if (looks == 0 || working) {
      cpuNanos = nowNanos;
    }
    if (looks > 0 && working) {
      stillLooks.set(0);
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
