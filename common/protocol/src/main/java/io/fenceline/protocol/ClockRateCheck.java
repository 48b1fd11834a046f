package io.fenceline.protocol;

import com.google.common.primitives.Doubles;
import io.fenceline.base.LeaseTerms;
import org.jspecify.annotations.Nullable;

/**
 * Compares the rate of our boot clock with another machine's. That one read its clock between our
 * request and its reply, so two samples bracket the ratio, whatever the network's delay. It reports
 * a fault only if the whole bracket is outside what two permitted clocks can show.
 */
public final class ClockRateCheck {
  /** The thousandth covers rounding in clocks that run at the very limit. */
  private static final double MAX_RATIO = 1.001 * LeaseTerms.FASTEST_RATE / LeaseTerms.SLOWEST_RATE;

  /** A fault is cleared after a window of this length without one. */
  private static final long WINDOW_NANOS = 2_000_000_000;

  private record Sample(long clockId, long askedNanos, long remoteNanos, long answeredNanos) {}

  private @Nullable Sample first;
  private volatile double ratio = 1;
  private double slowness = 1;

  /** Our rate over theirs if one of them is outside the allowance, and otherwise 1. Any thread. */
  public double faultyRatio() {
    return ratio;
  }

  /** Our rate over theirs is at most this, if ours is provably the slower. Otherwise it is 1. */
  public double slowness() {
    return slowness;
  }

  /** Drops all that the samples have shown, if the latest were of this clock. */
  public void forget(long clockId) {
    if (first != null && first.clockId() == clockId) {
      first = null;
      ratio = 1;
      slowness = 1;
    }
  }

  /** {@code clockId} changes whenever the other clock's readings cannot be compared any more. */
  public void sample(long clockId, long askedNanos, long remoteNanos, long answeredNanos) {
    if (first != null && first.clockId() == clockId) {
      long remoteSpan = remoteNanos - first.remoteNanos();
      long atLeast = askedNanos - first.answeredNanos();
      long atMost = answeredNanos - first.askedNanos();
      if (remoteSpan <= 0) {
        return;
      }
      boolean slow = atMost * MAX_RATIO < remoteSpan;
      boolean windowFull = remoteSpan >= WINDOW_NANOS;
      slowness =
          Doubles.constrainToRange(
              (double) atMost / remoteSpan, 1 / MAX_RATIO, windowFull ? 1 : slowness);
      if (slow || atLeast > remoteSpan * MAX_RATIO) {
        ratio = (double) (slow ? atMost : atLeast) / remoteSpan;
      } else if (windowFull) {
        ratio = 1;
      }
      if (!windowFull) {
        return;
      }
    }
    first = new Sample(clockId, askedNanos, remoteNanos, answeredNanos);
  }
}
