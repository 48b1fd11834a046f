package io.fenceline.agent;

import java.time.Duration;

/**
 * How an agent trades receipt latency against the host's CPU. Neither figure bears on safety.
 *
 * @param roundSpacing the least time between two wake-ups of the host's guards
 * @param grace the longest that a guard may be silent before it is reported as barred
 */
public record Pace(Duration roundSpacing, Duration grace) {
  public static final Pace DEFAULT = new Pace(Duration.ofMillis(1), Duration.ofMillis(30));

  public Pace {
    if (roundSpacing.isNegative() || roundSpacing.toMillis() > 100) {
      throw new IllegalArgumentException(
          "a round spacing of " + roundSpacing.toMillis() + " ms is outside 0 to 100 ms");
    }
    if (grace.toMillis() < 1 || grace.toMillis() > 1_000) {
      throw new IllegalArgumentException(
          "a grace of " + grace.toMillis() + " ms is outside 1 to 1000 ms");
    }
  }
}
