package io.fenceline.data;

import io.fenceline.base.LeaseTerms;
import io.fenceline.guard.Guard;
import io.fenceline.guard.spi.Daemons;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Follows revokes, and has a store delete its revoked copies. Safety never depends on it.
 *
 * <p>It keeps no cursor: a sweep asks the guard about everything that is stored, so the first one
 * after a start makes up for any downtime.
 */
public final class Purger implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Purger.class.getName());
  private static final Duration MIN_PAUSE = Duration.ofSeconds(1);
  private static final Duration MOMENT = Duration.ofMillis(1);
  private static final Duration WAIT = Duration.ofMinutes(1);

  /** Sweeping takes at most a tenth of the time. */
  private static final int PAUSE_PER_WORK = 9;

  /** A write that was permitted just before a revoke can land this long after it. */
  private static final long SETTLE_NANOS = LeaseTerms.DEFAULT.fenceWaitNanos();

  private final Guard guard;
  private final Sweep sweep;
  private final Thread thread;

  /** A sweep may swallow the interrupt. */
  private volatile boolean closed;

  /** Deletes whatever is known to be revoked, as the table's and the cache's {@code purge} do. */
  @FunctionalInterface
  public interface Sweep {
    void run() throws Exception;
  }

  private Purger(Guard guard, Sweep sweep) {
    this.guard = guard;
    this.sweep = sweep;
    thread = Daemons.named("fenceline-purger").newThread(this::follow);
  }

  /**
   * Sweeps now and after revokes, on a thread of its own, until it or the guard is closed. A sweep
   * that fails is tried again, after longer and longer pauses.
   */
  public static Purger start(Guard guard, Sweep sweep) {
    Purger purger = new Purger(guard, sweep);
    purger.thread.start();
    return purger;
  }

  /** Waits for a sweep in progress, and starts no more. */
  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void follow() {
    try {
      long position;
      do {
        position = guard.position();
        sweepUntilSettled(position);
      } while (awaitRevoke(position));
    } catch (InterruptedException interrupt) {
      LOG.log(Level.DEBUG, "purger closed");
    }
  }

  /** False once there is nothing to follow. */
  private boolean awaitRevoke(long position) throws InterruptedException {
    while (rest(MOMENT)) {
      if (guard.awaitPositionAfter(position, WAIT) != position) {
        return rest(MOMENT);
      }
    }
    return false;
  }

  /** False if it or the guard is closed, since only a closed guard ends this wait early. */
  private boolean rest(Duration time) throws InterruptedException {
    long startNanos = System.nanoTime();
    guard.awaitPositionAfter(Long.MAX_VALUE, closed ? Duration.ZERO : time);
    return !closed && System.nanoTime() - startNanos >= time.toNanos();
  }

  /** Returns after a sweep that began when no write could still land, or when more is revoked. */
  private void sweepUntilSettled(long position) throws InterruptedException {
    long seenNanos = System.nanoTime();
    Duration pause = MIN_PAUSE;
    while (true) {
      long startNanos = System.nanoTime();
      boolean swept = trySweep();
      long workNanos = System.nanoTime() - startNanos;
      if (!rest((swept ? MIN_PAUSE : pause).plusNanos(workNanos * PAUSE_PER_WORK))
          || (swept && startNanos - seenNanos > SETTLE_NANOS)
          || guard.position() != position) {
        return;
      }
      pause = swept ? MIN_PAUSE : Collections.min(List.of(pause.multipliedBy(2), WAIT));
    }
  }

  private boolean trySweep() throws InterruptedException {
    try {
      sweep.run();
      return true;
    } catch (InterruptedException interrupt) {
      throw interrupt;
    } catch (Exception failure) {
      LOG.log(Level.WARNING, "a purge failed, and will be tried again", failure);
      return false;
    }
  }
}
