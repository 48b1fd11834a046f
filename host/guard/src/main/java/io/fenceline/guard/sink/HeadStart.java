package io.fenceline.guard.sink;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Lets the first of a crowd of blocked writers fail alone. The code that they then run may never
 * have run before, and threads that arrive together file one by one through the loading of each
 * class and the linking of each lambda. A thousand that are woken together can take longer than the
 * abort lead.
 */
final class HeadStart {
  static final long NANOS = 80_000_000;

  /** Resets within this time of the first belong to its crowd. */
  private static final long WAVE_NANOS = 2_000_000_000;

  private final AtomicLong firstNanos;

  HeadStart(long nowNanos) {
    firstNanos = new AtomicLong(nowNanos - WAVE_NANOS);
  }

  /** How much longer a writer should be left blocked. */
  long delayNanos(long nowNanos) {
    long first = firstNanos.get();
    if (nowNanos - first >= WAVE_NANOS && firstNanos.compareAndSet(first, nowNanos)) {
      return 0;
    }
    return Math.max(0, firstNanos.get() + NANOS - nowNanos);
  }
}
