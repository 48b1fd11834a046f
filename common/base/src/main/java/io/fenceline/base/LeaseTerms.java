package io.fenceline.base;

/**
 * A cluster's lease length and what follows from it. docs/safety.md derives each figure.
 *
 * @param leaseMillis how long a holder may act after it asked, on its own clock
 */
public record LeaseTerms(int leaseMillis) {
  /** Every clock is assumed to run at a rate between this and {@link #FASTEST_RATE}. */
  public static final double SLOWEST_RATE = 0.9;

  public static final double FASTEST_RATE = 1.1;
  public static final int MIN_LEASE_MILLIS = 2_000;

  /** The longest lease with which a silent host is still shown as fenced within 5 s. */
  public static final int MAX_LEASE_MILLIS = 3_500;

  public static final LeaseTerms DEFAULT = new LeaseTerms(MAX_LEASE_MILLIS);

  /** Time left for the kernel to end a process once its timer has fired. */
  private static final int KILL_SLACK_MILLIS = 100;

  public LeaseTerms {
    if (leaseMillis < MIN_LEASE_MILLIS || leaseMillis > MAX_LEASE_MILLIS) {
      throw new IllegalArgumentException(
          "a lease of %d ms is outside %d to %d ms: a longer one breaks the 5 s promise, and a shorter one does not outlast an election and an abort"
              .formatted(leaseMillis, MIN_LEASE_MILLIS, MAX_LEASE_MILLIS));
    }
  }

  public long leaseNanos() {
    return leaseMillis * 1_000_000L;
  }

  /** The published bound, in true time: the lease on the slowest clock, slack, and rounding. */
  public int boundMillis() {
    return (int) Math.ceil((leaseMillis / SLOWEST_RATE + KILL_SLACK_MILLIS) / 100) * 100;
  }

  /** What a grantor counts on its own clock, from a request, before it says "lease expired". */
  public long fenceWaitNanos() {
    return (long) Math.ceil(boundMillis() * 1e6 * FASTEST_RATE);
  }
}
