package io.fenceline.agent.core;

import io.fenceline.base.LeaseTerms;
import java.util.Locale;

/**
 * Compares this host's clock rate with the granting node's. The node read its clock between our
 * asking and our hearing back, so two leases bracket the ratio, whatever the network's delay. It
 * finds fault only if the whole bracket is outside what two permitted clocks can show.
 */
final class ClockCheck {
  /** The thousandth covers rounding in clocks that run at the very limit. */
  private static final double MAX_RATIO = 1.001 * LeaseTerms.FASTEST_RATE / LeaseTerms.SLOWEST_RATE;

  private static final long WINDOW_NANOS = 2_000 * Times.MILLIS;

  private long clockId;
  private long askedNanos = Times.NEVER;
  private long heardNanos;
  private long remoteNanos;
  private String fault = "";

  /** What is wrong, or empty. */
  String fault() {
    return fault;
  }

  void sample(long id, long asked, long remote, long heard) {
    if (id == clockId && askedNanos != Times.NEVER) {
      long remoteSpan = remote - remoteNanos;
      long atLeast = asked - heardNanos;
      long atMost = heard - askedNanos;
      if (remoteSpan <= 0) {
        return;
      }
      boolean slow = atMost * MAX_RATIO < remoteSpan;
      boolean fast = atLeast > remoteSpan * MAX_RATIO;
      boolean windowFull = remoteSpan >= WINDOW_NANOS;
      if (slow || fast) {
        fault =
            String.format(
                Locale.ROOT,
                "this host's clock runs at %.2f times the rate of the log's",
                (double) (slow ? atMost : atLeast) / remoteSpan);
      } else if (windowFull) {
        fault = "";
      }
      if (!windowFull) {
        return;
      }
    }
    clockId = id;
    askedNanos = asked;
    heardNanos = heard;
    remoteNanos = remote;
  }
}
