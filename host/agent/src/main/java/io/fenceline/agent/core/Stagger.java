package io.fenceline.agent.core;

import java.util.SplittableRandom;

/**
 * An agent's own place in any span of time. An election or a mended network reaches a whole fleet
 * in one instant, and would otherwise leave it acting in step for good.
 *
 * @param share from 0 to 1
 */
record Stagger(double share) {
  static Stagger of(long generation) {
    return new Stagger(new SplittableRandom(generation).nextDouble());
  }

  long within(long spanNanos) {
    return (long) (share * spanNanos);
  }

  /** This agent's beat that is nearest to one period from now. */
  long nextBeat(long nowNanos, long periodNanos) {
    long earliestNanos = nowNanos + periodNanos / 2;
    return earliestNanos + Math.floorMod(within(periodNanos) - earliestNanos, periodNanos);
  }
}
