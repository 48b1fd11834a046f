package io.fenceline.agent;

import java.time.Duration;

/**
 * How an agent treats the few guards that it wakes for a revoke without their having to abort.
 *
 * @param roundSpacing the least time between two wake-ups of a guard that waits for new revokes
 */
public record Pace(Duration roundSpacing) {
  public static final Pace DEFAULT = new Pace(Duration.ofMillis(10));

  public Pace {
    if (roundSpacing.isNegative() || roundSpacing.toMillis() > 100) {
      throw new IllegalArgumentException(
          "a round spacing of " + roundSpacing.toMillis() + " ms is outside 0 to 100 ms");
    }
  }
}
