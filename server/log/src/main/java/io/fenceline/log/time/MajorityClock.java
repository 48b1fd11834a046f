package io.fenceline.log.time;

import io.fenceline.protocol.pb.LogTime;
import io.fenceline.raft.time.ClusterTime.Reading;
import io.fenceline.raft.time.Interval;
import io.fenceline.raft.time.WallClocks;
import io.fenceline.raft.time.WallClocks.Majority;
import org.jspecify.annotations.Nullable;

/**
 * Follows most members' wall clocks from one reading to the next, so that a clock which has been
 * outvoted stays so while other members are away.
 *
 * <p>Invariant: while most members' clocks are right, each result holds the true time.
 */
public final class MajorityClock {
  private @Nullable Reading last;

  /** Takes what an earlier start in this boot had measured. */
  public MajorityClock(LogClock.@Nullable Measured earlier) {
    if (earlier != null) {
      long wallMicros = earlier.time().getWallMicros();
      // Clocks that were too close to count as split are not recorded.
      long spreadMicros = Math.max(earlier.time().getSplitMicros(), WallClocks.SAME_MICROS);
      remember(earlier.bootNanos(), new Interval(wallMicros, wallMicros + spreadMicros));
    }
  }

  /** Takes the last committed time, since a clock that is before that is wrong too. */
  public Majority read(WallClocks clocks, LogTime logged) {
    Interval carried = last == null ? Interval.ANY : last.at(clocks.bootNanos());
    long sinceMicros = Math.max(carried.earliestMicros(), logged.getWallMicros());
    Majority now = clocks.majority(new Interval(sinceMicros, carried.latestMicros()));
    if (clocks.areKnown()) {
      remember(clocks.bootNanos(), now.time());
      return now;
    }
    // Too few clocks prove nothing to have passed.
    long passedMicros = Math.min(sinceMicros, now.time().earliestMicros());
    return new Majority(
        new Interval(passedMicros, now.time().latestMicros()), now.likelyMicros(), false);
  }

  /** The same, where an operator's reading of the time may decide between split clocks. */
  public Majority confirm(WallClocks clocks, LogTime logged, long trueMicros) {
    Majority now = read(clocks, logged);
    Majority chosen =
        clocks.majority(
            new Interval(
                trueMicros - LogClock.TOLERANCE_MICROS, trueMicros + LogClock.TOLERANCE_MICROS));
    if (!now.isSplit() || chosen.isSplit()) {
      return now;
    }
    remember(clocks.bootNanos(), chosen.time());
    return chosen;
  }

  private void remember(long bootNanos, Interval time) {
    last = new Reading(bootNanos, bootNanos, time);
  }
}
