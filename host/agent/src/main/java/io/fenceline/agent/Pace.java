package io.fenceline.agent;

import java.time.Duration;

/**
 * How an agent treats the few guards that it wakes for a revoke without their having to abort.
 *
 * @param roundSpacing the least time between two wake-ups of a guard that waits for new revokes
 * @param grace the longest wait for a guard that starts too many effects to be cleared unasked
 */
public record Pace(Duration roundSpacing, Duration grace) {
  public static final Pace DEFAULT = new Pace(Duration.ofMillis(10), Duration.ofMillis(30));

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
