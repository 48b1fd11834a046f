package io.fenceline.guard.internal.core;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A reentrant lock that the guard's own thread gets next, however many workers want it. The JDK's
 * locks wake their waiters one by one, and each must be scheduled first. A line of thousands then
 * takes seconds, even while the lock is free.
 */
final class LaneLock {
  /** About as long as an effect takes to begin. */
  private static final int SPINS = 256;

  /** Threads queue at its monitor, so that only the first of them waits for the lock itself. */
  private static final class Line {
    final Semaphore bell = new Semaphore(0);
    volatile boolean waiting;
    volatile boolean asleep;
  }

  private final AtomicReference<@Nullable Thread> owner = new AtomicReference<>();
  private final Line urgent = new Line();
  private final Line workers = new Line();
  private int depth;

  /** Fails if another thread has the lock, or is in {@link #lockAhead} and so will have it. */
  boolean tryLock() {
    return tryLock(workers);
  }

  void lock() {
    lock(workers);
  }

  /** Waits for the present holder, and for no other worker. */
  void lockAhead() {
    lock(urgent);
  }

  private boolean tryLock(Line line) {
    boolean mayTake = line.equals(urgent) || !urgent.waiting;
    if (isHeldHere()
        || (mayTake && owner.get() == null && owner.compareAndSet(null, Thread.currentThread()))) {
      depth++;
      return true;
    }
    return false;
  }

  private void lock(Line line) {
    if (tryLock(line)) {
      return;
    }
    synchronized (line) {
      line.waiting = true;
      try {
        for (int tries = 0; !tryLock(line); tries++) {
          if (line.asleep) {
            // Waits knows this call, so an abort does not take it for a wait that it can end.
            line.bell.acquireUninterruptibly();
            line.bell.drainPermits();
          } else if (tries < SPINS) {
            Thread.onSpinWait();
          } else {
            line.asleep = true;
          }
        }
      } finally {
        line.asleep = false;
        line.waiting = false;
      }
    }
  }

  void unlock() {
    assert isHeldHere();
    if (--depth == 0) {
      owner.set(null);
      Line next = urgent.waiting ? urgent : workers;
      if (next.asleep) {
        next.bell.release();
      }
    }
  }

  boolean isHeldHere() {
    return Thread.currentThread().equals(owner.get());
  }
}
