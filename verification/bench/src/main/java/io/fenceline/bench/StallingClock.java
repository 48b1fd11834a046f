package io.fenceline.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fenceline.base.Clock;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Stalls one agent of many in a process. An agent reads its clock at each step, and this one does
 * not answer during a stall. It always tells the true time.
 *
 * @param stalls from each stall's start to its end, in the milliseconds of {@code nowMillis}
 */
record StallingClock(NavigableMap<Long, Long> stalls, LongSupplier nowMillis) implements Clock {
  private static final double MEDIAN_MILLIS = 50;

  /** Puts the 99th percentile, which is 2.326 deviations out, at 300 ms. */
  private static final double SIGMA = Math.log(300 / MEDIAN_MILLIS) / 2.326;

  /** One host's stalls in a run of that length, which come at random with that mean gap. */
  static NavigableMap<Long, Long> draw(RandomGenerator random, double gapMillis, long runMillis) {
    NavigableMap<Long, Long> stalls = new TreeMap<>();
    for (double at = gapMillis * random.nextExponential(); at < runMillis; ) {
      double end = at + MEDIAN_MILLIS * Math.exp(SIGMA * random.nextGaussian());
      stalls.put((long) at, (long) end);
      at = end + gapMillis * random.nextExponential();
    }
    return stalls;
  }

  @Override
  public long bootNanos() {
    long now = nowMillis.getAsLong();
    Map.Entry<Long, Long> stall = stalls.floorEntry(now);
    if (stall != null && now < stall.getValue()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(stall.getValue() - now));
    }
    return Clock.system().bootNanos();
  }

  @Override
  public long wallMicros() {
    return Clock.system().wallMicros();
  }

  @Override
  public long kernelNanosAt(long bootNanos) {
    return Clock.system().kernelNanosAt(bootNanos);
  }
}
