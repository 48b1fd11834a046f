package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.MILLIS;
import static io.fenceline.agent.core.Times.NEVER;

import io.fenceline.agent.shm.AgentSlot;
import io.fenceline.base.LeaseTerms;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.SlotLayout;

/**
 * When a guard's kill timer fires, on the agent's clock. The kernel tells the agent only that a
 * process has ended, so this is what tells a kill from a crash.
 *
 * <p>The two clocks have one rate, but their origins differ between time namespaces. The request
 * that the agent saw soonest after it was made gives the difference, a little too large. The first
 * that it sees may be a lease old, so until the second it takes the clocks for one if the guard's
 * origin fits that.
 */
final class KillDeadline {
  /** Covers that error. */
  private static final long SLACK_NANOS = 50 * MILLIS;

  /** Several of the agent's longest sleeps, so that it sees a crash before the deadline. */
  private static final long WATCH_NANOS = 300 * MILLIS;

  private long askedAtMillis;
  private long firstAskedAtMillis;
  private long killAtMillis;
  private long originNanos = NEVER;

  void read(AgentSlot slot) throws DamagedFileException {
    if (slot.showsTimes()) {
      askedAtMillis = slot.askedAtMillis();
      killAtMillis = slot.killAtMillis();
    }
  }

  /** The clock must have been read after {@link #read}. */
  void compareClocks(long nowNanos) {
    if (askedAtMillis > 0) {
      firstAskedAtMillis = firstAskedAtMillis == 0 ? askedAtMillis : firstAskedAtMillis;
      originNanos = Math.min(originNanos, nowNanos - askedAtMillis * MILLIS);
    }
  }

  boolean isNear(long nowNanos) {
    return hasCome(nowNanos + WATCH_NANOS);
  }

  boolean hasCome(long nowNanos) {
    return killAtMillis > 0
        && originNanos != NEVER
        && nowNanos - likelyOriginNanos() + SLACK_NANOS >= killAtMillis * MILLIS;
  }

  private long likelyOriginNanos() {
    long ageNanos = Math.floorMod(originNanos, SlotLayout.ORIGIN_STEP_NANOS);
    boolean fits = ageNanos <= LeaseTerms.MAX_LEASE_MILLIS * MILLIS;
    return askedAtMillis == firstAskedAtMillis && fits ? originNanos - ageNanos : originNanos;
  }
}
