package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;

import io.fenceline.base.LeaseTerms;

/**
 * Says when one host may refuse valid jobs, although no fault excuses that. An agent must turn down
 * a whole table that lifts a hold while a guard may have a lease, and it gets no new lease without
 * that table. This excuses nothing but the refusal of a job as "lease expired".
 *
 * <p>It belongs to the host, so a new agent inherits it. Invariant: between two excuses, the host
 * has caught up and been given a lease.
 */
final class TableExcuse {
  /** The 2 s between two tries for a table, and a renewal. */
  private static final long RETURN_NANOS = 2_500 * MILLIS;

  /** For an agent to share a new lease with its guards. */
  private static final long SHARING_NANOS = 50 * MILLIS;

  private final LeaseTerms terms;

  /** Every lease that the agent has to allow for began by then. */
  private long leasedByNanos;

  /** The position of the table that was turned down, until a lease with it comes. Otherwise 0. */
  private long awaitedPosition;

  private long untilNanos = Long.MIN_VALUE;

  TableExcuse(LeaseTerms terms) {
    this.terms = terms;
  }

  /** A new agent cannot know what the last one has leased. */
  void agentStarted(long nowNanos) {
    leasedByNanos = nowNanos;
  }

  /** The agent has been sent a lease that needs one position, and its table has another. */
  void leased(long position, long tablePosition, long nowNanos) {
    leasedByNanos = nowNanos;
    if (0 < awaitedPosition && awaitedPosition <= position && position <= tablePosition) {
      awaitedPosition = 0;
      untilNanos = Math.min(untilNanos, nowNanos + SHARING_NANOS);
    }
  }

  /** The agent has turned down a table of that position, which truly lifts a hold. */
  void refusedTable(long position, long nowNanos) {
    boolean leaseMayRun = nowNanos - leasedByNanos < terms.leaseNanos() / LeaseTerms.SLOWEST_RATE;
    if (awaitedPosition == 0 && leaseMayRun) {
      awaitedPosition = position;
      untilNanos = leasedByNanos + terms.leaseNanos() + RETURN_NANOS;
    }
  }

  boolean holdsAt(long nowNanos) {
    return nowNanos < untilNanos;
  }
}
