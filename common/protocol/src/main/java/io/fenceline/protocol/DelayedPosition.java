package io.fenceline.protocol;

import java.util.ArrayDeque;
import java.util.Deque;

/** The log's position as it stood some time ago, which is what a host should have by now. */
public final class DelayedPosition {
  private record Sample(long position, long nanos) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private long sampled;
  private long delayed;

  /** Takes the current position, and lets go of the samples that are older than the delay. */
  public void advance(long position, long delayNanos, long nowNanos) {
    if (position > sampled) {
      sampled = position;
      samples.addLast(new Sample(position, nowNanos));
    }
    while (!samples.isEmpty() && nowNanos - samples.getFirst().nanos() > delayNanos) {
      delayed = samples.removeFirst().position();
    }
  }

  /** Zero until the first sample is old enough. */
  public long get() {
    return delayed;
  }
}
