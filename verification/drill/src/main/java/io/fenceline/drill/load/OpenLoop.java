package io.fenceline.drill.load;

import java.util.concurrent.locks.LockSupport;

/**
 * A steady schedule of calls, which are made whatever became of the earlier ones. A caller times
 * each from when it was due, so that a stall counts against every call that it delays.
 */
public record OpenLoop(double perSecond, long startNanos) {
  /** Call number 0 is due now. */
  public OpenLoop(double perSecond) {
    this(perSecond, System.nanoTime());
  }

  public long dueNanos(long call) {
    return startNanos + (long) (call * 1e9 / perSecond);
  }

  /** Waits until a call is due, and returns when that was. */
  public long await(long call) {
    long dueNanos = dueNanos(call);
    while (dueNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    }
    return dueNanos;
  }
}
