package io.fenceline.raft.service;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/** Times something that recurs, one occurrence at a time. Any thread may call. */
public final class Lap {
  private static final long REST_NANOS = 100_000_000;

  private boolean running;
  private long changedNanos = System.nanoTime();
  private long lastNanos;

  /** False if another occurrence is being timed. */
  public synchronized boolean start() {
    if (running) {
      return false;
    }
    long nowNanos = System.nanoTime();
    lastNanos = nanosAt(nowNanos);
    changedNanos = nowNanos;
    running = true;
    return true;
  }

  public synchronized void stop() {
    long nowNanos = System.nanoTime();
    lastNanos = nowNanos - changedNanos;
    changedNanos = nowNanos;
    running = false;
  }

  /** The longer of the present one and the last, which is forgotten after a short rest. */
  public synchronized long millis() {
    return NANOSECONDS.toMillis(nanosAt(System.nanoTime()));
  }

  /** How long the present one has run, or 0. */
  public synchronized long runningMillis() {
    return running ? NANOSECONDS.toMillis(System.nanoTime() - changedNanos) : 0;
  }

  private long nanosAt(long nowNanos) {
    long sinceNanos = nowNanos - changedNanos;
    if (running) {
      return Math.max(lastNanos, sinceNanos);
    }
    return sinceNanos < REST_NANOS ? lastNanos : 0;
  }
}
