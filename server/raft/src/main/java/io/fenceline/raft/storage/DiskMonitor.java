package io.fenceline.raft.storage;

import io.fenceline.raft.service.Lap;
import java.io.IOException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs the writes that Raft waits for, and knows when one has stalled. A failure is fatal. */
public final class DiskMonitor {
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(2);

  interface Write {
    void run() throws IOException;
  }

  private final Runnable beforeSync;
  private final Consumer<Throwable> fatal;
  private final ConcurrentMap<Thread, Long> startedNanos = new ConcurrentHashMap<>();

  private final Lap sample = new Lap();
  private volatile long stallEndedNanos = System.nanoTime() - RECENT_NANOS;

  public DiskMonitor(Runnable beforeSync, Consumer<Throwable> fatal) {
    this.beforeSync = beforeSync;
    this.fatal = fatal;
  }

  /** Returns whether the write is on the disk. */
  public boolean sync(Write write) {
    startedNanos.put(Thread.currentThread(), System.nanoTime());
    boolean sampled = sample.start();
    try {
      beforeSync.run();
      write.run();
      return true;
    } catch (IOException | RuntimeException e) {
      fail(e);
      return false;
    } finally {
      if (isStalled()) {
        stallEndedNanos = System.nanoTime();
      }
      startedNanos.remove(Thread.currentThread());
      if (sampled) {
        sample.stop();
      }
    }
  }

  /** How long writes have lately taken. */
  public long writeMillis() {
    return sample.millis();
  }

  public void fail(Exception cause) {
    fatal.accept(cause);
  }

  public boolean hasStalledRecently() {
    return isStalled() || System.nanoTime() - stallEndedNanos < RECENT_NANOS;
  }

  public boolean isStalled() {
    long nowNanos = System.nanoTime();
    return startedNanos.values().stream().anyMatch(started -> nowNanos - started > STALL_NANOS);
  }
}
