package io.fenceline.data;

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

  /** A revoked copy can turn up with no revoke: it was locked, landed late or has been restored. */
  private static final Duration MAX_PAUSE = Duration.ofSeconds(8);

  private static final Duration MAX_PAUSE_WHILE_FAILING = Duration.ofMinutes(1);

  /** Sweeping takes at most a tenth of the time. */
  private static final int PAUSE_PER_WORK = 9;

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
   * Sweeps now, after revokes and every few seconds between them, on a thread of its own, until it
   * or the guard is closed. A sweep that fails is tried again, after longer and longer pauses.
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
      Duration pause = MIN_PAUSE;
      do {
        long position = guard.position();
        long startNanos = System.nanoTime();
        Duration longest = trySweep() ? MAX_PAUSE : MAX_PAUSE_WHILE_FAILING;
        if (!rest(MIN_PAUSE.plusNanos((System.nanoTime() - startNanos) * PAUSE_PER_WORK))) {
          return;
        }
        pause = Collections.min(List.of(pause, longest));
        boolean isQuiet = guard.awaitPositionAfter(position, pause.minus(MIN_PAUSE)) == position;
        pause = isQuiet ? pause.multipliedBy(2) : MIN_PAUSE;
      } while (rest(Duration.ofMillis(1)));
    } catch (InterruptedException interrupt) {
      LOG.log(Level.DEBUG, "purger closed");
    }
  }

  /** False if it or the guard is closed, since only a closed guard ends this wait early. */
  private boolean rest(Duration time) throws InterruptedException {
    long startNanos = System.nanoTime();
    guard.awaitPositionAfter(Long.MAX_VALUE, closed ? Duration.ZERO : time);
    return !closed && System.nanoTime() - startNanos >= time.toNanos();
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
