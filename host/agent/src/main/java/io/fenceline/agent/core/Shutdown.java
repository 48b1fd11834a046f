package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.MILLIS;
import static io.fenceline.agent.core.Times.NEVER;

import io.fenceline.base.LeaseTerms;
import io.fenceline.guard.internal.shm.DamagedFileException;
import java.util.function.BooleanSupplier;

/**
 * An agent's orderly stop. It recalls the guards' leases, waits until nothing can land, and gives
 * the host's lease back to the log, so that no receipt waits for it. It reports all the while.
 *
 * <p>It cannot know whether another agent will follow, so it aborts nothing. If an effect outlasts
 * the recall, it leases again and tries once that has ended. It goes on for as long as the host's
 * components are stopping too, and otherwise until a frozen effect would be over. Its last recall
 * is final: nothing more can start, so it leaves with a list of the cells that still have effects
 * open. If it cannot make that list, it stops as it is. So it does if a standby is waiting, which
 * serves long before the leases are out: a final recall would only hold up the jobs.
 */
final class Shutdown implements Leaving {
  /** The longest that one try holds up the host's jobs. */
  private static final long DRAIN_NANOS = 1_000 * MILLIS;

  /** After a try, the guards get this long to take their new leases and catch up. */
  private static final long REST_NANOS = 300 * MILLIS;

  /** Beyond the fence wait, which is how long a frozen guard's effect may take to be over. */
  private static final long SPARE_NANOS = 1_000 * MILLIS;

  /** Within the 30 s that Kubernetes allows a pod by default. */
  static final long LONGEST_NANOS = 25_000 * MILLIS;

  private enum Phase {
    SERVING,
    DRAINING,
    LISTING,
    LEAVING,
    OVER
  }

  private final GuardSet guards;
  private final BooleanSupplier hasStandby;
  private final long patienceNanos;
  private final long beganNanos;
  private Phase phase = Phase.SERVING;
  private long sinceNanos;
  private long inTouchNanos;
  private boolean triedListing;

  Shutdown(GuardSet guards, LeaseTerms terms, BooleanSupplier hasStandby, long nowNanos) {
    this.hasStandby = hasStandby;
    this.guards = guards;
    patienceNanos = terms.fenceWaitNanos() + SPARE_NANOS;
    beganNanos = nowNanos;
    inTouchNanos = nowNanos;
    sinceNanos = nowNanos - REST_NANOS;
  }

  @Override
  public long step(long nowNanos, boolean joined, boolean inTouch) throws DamagedFileException {
    inTouchNanos = inTouch ? nowNanos : inTouchNanos;
    Phase next = next(nowNanos, joined, inTouch);
    if (next != phase) {
      triedListing |= next == Phase.LISTING;
      if (next == Phase.DRAINING || next == Phase.LISTING) {
        guards.recallLeases(next == Phase.LISTING, nowNanos);
      } else if (next == Phase.SERVING) {
        guards.resumeLeases(nowNanos);
      }
      phase = next;
      sinceNanos = nowNanos;
      return nowNanos;
    }
    return phase == Phase.DRAINING ? nowNanos + MILLIS : NEVER;
  }

  private Phase next(long nowNanos, boolean joined, boolean inTouch) {
    long spentNanos = nowNanos - sinceNanos;
    return switch (phase) {
      case SERVING -> {
        if (spentNanos < REST_NANOS) {
          yield Phase.SERVING;
        }
        if (!joined || triedListing || nowNanos - inTouchNanos >= LOG_PATIENCE_NANOS) {
          yield Phase.OVER;
        }
        if (inTouch && nowNanos >= lastTryNanos()) {
          yield hasStandby.getAsBoolean() ? Phase.OVER : Phase.LISTING;
        }
        yield inTouch && guards.areDrained() ? Phase.DRAINING : Phase.SERVING;
      }
      case DRAINING -> {
        if (guards.areDrained()) {
          yield Phase.LEAVING;
        }
        yield spentNanos < DRAIN_NANOS ? Phase.DRAINING : Phase.SERVING;
      }
      case LISTING -> guards.openCells().isPresent() ? Phase.LEAVING : Phase.SERVING;
      case LEAVING -> joined && spentNanos < 2 * LOG_PATIENCE_NANOS ? Phase.LEAVING : Phase.OVER;
      case OVER -> Phase.OVER;
    };
  }

  /** A component that ends inside an effect is drained only when its last lease is out. */
  private long lastTryNanos() {
    return Math.min(
        Math.max(beganNanos, guards.lastEndedNanos()) + patienceNanos, beganNanos + LONGEST_NANOS);
  }

  @Override
  public boolean isLeaving() {
    return phase == Phase.LEAVING;
  }

  @Override
  public boolean isOver() {
    return phase == Phase.OVER;
  }
}
