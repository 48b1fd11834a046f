package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.Moment;
import io.fenceline.raft.time.WallClocks;
import java.util.concurrent.TimeUnit;

/**
 * The questions that the ledger may ask of a request's time. The edges of its {@link Moment} are
 * for receipts, and one wrong clock can move them by any amount. An entry from before version 9 has
 * nothing else, so it is answered by the edge that its release took.
 */
final class RequestTime {
  /** No two machines' clocks can be relied on to order events that are closer than this. */
  private static final long ORDERLESS_MICROS = TimeUnit.MILLISECONDS.toMicros(50);

  private RequestTime() {}

  /** This has passed whichever clocks are right, so it may be a ground for what is final. */
  static long surelyMicros(Moment ordered, long inOlderEntries) {
    return ordered.hasDecided() ? ordered.getDecided().getSurelyMicros() : inOlderEntries;
  }

  /** The latest time that is known to have passed, by the receipt's interval or by the leader. */
  static long passedMicros(Moment ordered) {
    return Math.max(ordered.getEarliestMicros(), surelyMicros(ordered, 0));
  }

  /** Nothing later has passed, so a span of waiting may be counted from it. */
  static long possiblyMicros(Moment ordered, long inOlderEntries) {
    return ordered.hasDecided() ? ordered.getDecided().getPossiblyMicros() : inOlderEntries;
  }

  /** What most nodes' clocks read, for a refusal that the caller can check and loses nothing by. */
  static long wallMicros(Moment ordered) {
    return ordered.hasDecided()
        ? ordered.getDecided().getWallMicros()
        : ordered.getEarliestMicros();
  }

  /**
   * Whether {@link #stampMicros} is ahead of the clocks, and so proves no event to be the earlier.
   */
  static boolean isStampInDoubt(Moment ordered) {
    return stampMicros(ordered) - wallMicros(ordered) > WallClocks.SAME_MICROS;
  }

  /**
   * The time to record for a grant or a hold. A decision that is dated later may end it, so this is
   * the latest that is possible. A narrow moment's early edge stands for that, which keeps a grant
   * in order with the receipt of a hold that follows at once.
   */
  static long stampMicros(Moment ordered) {
    long earliest = ordered.getEarliestMicros();
    long possibly = possiblyMicros(ordered, earliest);
    return Math.abs(possibly - earliest) <= ORDERLESS_MICROS ? earliest : possibly;
  }
}
