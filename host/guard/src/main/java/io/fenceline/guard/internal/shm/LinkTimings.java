package io.fenceline.guard.internal.shm;

import io.fenceline.base.LeaseTerms;

/**
 * How often a guard and its agent expect to hear from each other. All follow from the period of
 * renewals. They affect delays only: no deadline depends on them.
 */
public final class LinkTimings {
  public static final int RENEWALS_PER_LEASE = 14;

  private static final long LEASE_NANOS = LeaseTerms.MAX_LEASE_MILLIS * 1_000_000L;

  /** 250 ms. After each of its own renewals, the agent wakes every guard to offer it a lease. */
  private static final long RENEWAL_NANOS = LEASE_NANOS / RENEWALS_PER_LEASE;

  /** The wake-ups of one offer are spread over this long. */
  public static final long OFFER_SPREAD_NANOS = RENEWAL_NANOS / 4;

  /** A woken guard counts as silent after this. It outlasts a pause for garbage collection. */
  public static final long ANSWER_TIMEOUT_NANOS = RENEWAL_NANOS * 4 / 5;

  /** With no offer for this long, the agent wakes a guard only to have it acknowledge. */
  public static final long ROLL_CALL_NANOS = RENEWAL_NANOS * 7 / 5;

  /** With no renewal for this long, a guard looks for a new agent, which cannot wake it yet. */
  public static final long AGENT_TIMEOUT_NANOS = RENEWAL_NANOS + ANSWER_TIMEOUT_NANOS;

  /** How often it then looks. */
  public static final long SUCCESSOR_POLL_NANOS = ANSWER_TIMEOUT_NANOS / 2;

  /** The longest that a guard sleeps when nobody wakes it. */
  public static final long MAX_SLEEP_NANOS = 2 * RENEWAL_NANOS;

  /** With no renewal for this long, a guard checks whether the agent has dropped its slot. */
  public static final long DISMISSAL_CHECK_NANOS = 4 * RENEWAL_NANOS;

  /** How long a new agent waits for a frozen guard to send the fd store. Its lease is then over. */
  public static final long FD_RECOVERY_NANOS = LEASE_NANOS - MAX_SLEEP_NANOS;

  private LinkTimings() {}
}
