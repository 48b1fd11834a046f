package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.MILLIS;
import static io.fenceline.agent.core.Times.NEVER;

import io.fenceline.guard.internal.shm.DamagedFileException;

/**
 * Takes a host out of service. Unlike a {@link Shutdown}, it knows that no agent will follow, so it
 * aborts the effects that do not end soon.
 *
 * <p>Safety rests on the recall alone: the host leaves only once every guard has been seen with
 * nothing open since then, or its lease is out. The abort merely brings that about sooner.
 */
final class Drain implements Leaving {
  /** An effect that ends within this time need not be done again elsewhere. */
  private static final long GRACE_NANOS = 1_000 * MILLIS;

  private enum Phase {
    SERVING,
    FINISHING,
    ABORTING,
    LEAVING,
    LEFT,
    /** The agent has to exit, and cannot reach the log. */
    ABANDONED
  }

  private final GuardSet guards;
  private Phase phase;
  private long sinceNanos;
  private long inTouchNanos;
  private long exitByNanos = NEVER;

  Drain(GuardSet guards, boolean hasLeft, long nowNanos) {
    this.guards = guards;
    phase = hasLeft ? Phase.LEFT : Phase.SERVING;
    inTouchNanos = nowNanos;
  }

  /** Without this, it waits for the log for as long as that takes. */
  void mustExit(long nowNanos) {
    exitByNanos = Math.min(exitByNanos, nowNanos + Shutdown.LONGEST_NANOS);
  }

  @Override
  public long step(long nowNanos, boolean joined, boolean inTouch) throws DamagedFileException {
    inTouchNanos = inTouch ? nowNanos : inTouchNanos;
    Phase before = phase;
    phase = isHopeless(nowNanos) ? Phase.ABANDONED : next(nowNanos, joined);
    if (before == Phase.SERVING) {
      guards.recallLeases(false, nowNanos);
    }
    if (phase != Phase.FINISHING) {
      guards.endService(nowNanos);
    }
    if (phase != before) {
      sinceNanos = nowNanos;
      return nowNanos;
    }
    return isOver() ? NEVER : nowNanos + 5 * MILLIS;
  }

  private Phase next(long nowNanos, boolean joined) {
    return switch (phase) {
      case SERVING -> Phase.FINISHING;
      case FINISHING ->
          guards.areDrained() || nowNanos - sinceNanos >= GRACE_NANOS ? Phase.ABORTING : phase;
      // An agent that has not joined does not know the members, whom its predecessor leased to.
      case ABORTING -> joined && guards.areDrained() ? Phase.LEAVING : phase;
      case LEAVING -> joined ? phase : Phase.LEFT;
      case LEFT, ABANDONED -> phase;
    };
  }

  private boolean isHopeless(long nowNanos) {
    return phase != Phase.LEFT
        && exitByNanos != NEVER
        && (nowNanos >= exitByNanos || nowNanos - inTouchNanos >= LOG_PATIENCE_NANOS);
  }

  @Override
  public boolean isLeaving() {
    return phase == Phase.LEAVING;
  }

  boolean hasLeft() {
    return phase == Phase.LEFT;
  }

  @Override
  public boolean isOver() {
    return phase == Phase.LEFT || phase == Phase.ABANDONED;
  }
}
