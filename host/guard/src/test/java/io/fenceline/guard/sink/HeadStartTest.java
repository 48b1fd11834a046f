package io.fenceline.guard.sink;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeadStartTest {
  @Test
  void firstOfEachCrowdGoesAtOnceAndTheRestTogetherAfterIt() {
    HeadStart start = new HeadStart(0);
    for (long first : new long[] {0, 5_000_000_000L}) {
      assertThat(start.delayNanos(first)).isZero();
      assertThat(start.delayNanos(first)).isEqualTo(HeadStart.NANOS);
      assertThat(start.delayNanos(first + HeadStart.NANOS - 1)).isOne();
      assertThat(start.delayNanos(first + 2 * HeadStart.NANOS)).isZero();
      assertThat(start.delayNanos(first + 2 * HeadStart.NANOS)).as("a straggler").isZero();
    }
  }
}
