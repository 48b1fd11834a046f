package io.fenceline.raft.time;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * What the members' wall clocks read at one moment of this node's boot clock.
 *
 * <p>A receipt's interval may be widened at will, and {@link ClusterTime} does so at any
 * disagreement. A decision has no safe side to widen towards, so {@link #majority} allows only for
 * what most members can be reading. It needs no two clocks to agree.
 *
 * @param heard one for each member that counts, this node included
 */
public record WallClocks(long bootNanos, List<Interval> heard, int members) {
  /** Clocks that are closer than this are taken to tell the same time. */
  public static final long SAME_MICROS = TimeUnit.MILLISECONDS.toMicros(300);

  /** A reading that has grown wider than this says too little to go on from. */
  private static final long WIDEST_MICROS = TimeUnit.SECONDS.toMicros(10);

  /**
   * The time if most members' clocks are right, in microseconds since 1970.
   *
   * @param time covers each clock that may be a right one
   * @param likelyMicros the latest of those clocks has passed this
   * @param isSplit whether they tell different times, and are not just read inexactly
   */
  public record Majority(Interval time, long likelyMicros, boolean isSplit) {
    /** The latest of those clocks. */
    public Interval likely() {
      return new Interval(likelyMicros, time.latestMicros());
    }

    /** How far the latest of split clocks is ahead of the earliest, or 0. */
    public long splitMicros() {
      return isSplit ? likelyMicros - time.earliestMicros() : 0;
    }
  }

  /** Whether most members have been heard lately. */
  public boolean areKnown() {
    return heard.stream().filter(clock -> clock.widthMicros() <= WIDEST_MICROS).count()
        > members / 2;
  }

  /**
   * The unheard members may all be right, so the heard ones need not outvote a wrong clock. What
   * was known earlier then takes the place of their votes.
   *
   * @param expected where the time must be by now. It is ignored if no possible clock is near it.
   */
  public Majority majority(Interval expected) {
    long[] starts = heard.stream().mapToLong(Interval::earliestMicros).sorted().toArray();
    long[] ends = heard.stream().mapToLong(Interval::latestMicros).sorted().toArray();
    int right = Math.max(1, members / 2 + 1 - (members - heard.size()));
    Interval voted = Interval.between(starts[right - 1], ends[heard.size() - right]);
    List<Interval> possible =
        heard.stream().filter(voted::overlaps).map(voted::intersection).toList();
    List<Interval> near =
        possible.stream().filter(clock -> clock.gapMicros(expected) <= SAME_MICROS).toList();

    List<Interval> kept = near.isEmpty() ? possible : near;
    long lastStart = kept.stream().mapToLong(Interval::earliestMicros).max().orElseThrow();
    long firstEnd = kept.stream().mapToLong(Interval::latestMicros).min().orElseThrow();
    return new Majority(
        kept.stream().reduce(Interval::span).orElseThrow(),
        lastStart,
        lastStart - firstEnd > SAME_MICROS);
  }
}
