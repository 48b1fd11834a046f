package io.fenceline.protocol;

import io.fenceline.protocol.pb.Moment;
import java.util.concurrent.TimeUnit;

/** One wrong clock can put a moment's late edge ahead by any amount, but not the leader's time. */
public final class DecidedTime {
  /** Right clocks, and the delays of reading them, widen a moment by less than this. */
  private static final long SLACK_MICROS = TimeUnit.SECONDS.toMicros(1);

  private DecidedTime() {}

  /** The request was in order by then. It is the late edge, unless a clock has put that ahead. */
  public static long latestMicros(Moment ordered) {
    long edge = ordered.getLatestMicros();
    // If most hosts are against them, it may be the nodes' clocks that are behind.
    if (!ordered.hasDecided() || ordered.getDisputed()) {
      return edge;
    }
    long decided = ordered.getDecided().getPossiblyMicros() + SLACK_MICROS;
    return Math.min(edge, Math.max(ordered.getEarliestMicros(), decided));
  }
}
