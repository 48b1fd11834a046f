package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.log.time.ClockJumps;
import io.fenceline.raft.time.Interval;
import io.fenceline.raft.time.Stamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a leader and a follower make of the clocks, when the leader logs what it finds. */
class ClockJumpsTest {
  private static final long SECOND_MICROS = 1_000_000;

  private final ClockJumps leader = new ClockJumps();
  private final ClockJumps follower = new ClockJumps();
  private long seconds = 100_000;
  private long loggedMicros;

  @ParameterizedTest
  @ValueSource(ints = {-630, 600})
  void aStepThatDiffersAmongTheNodesCountsOnce(int step) {
    tick(0, 0);
    loggedMicros = leader.observe(reading(step, 30), loggedMicros);
    follower.observe(reading(0, 0), loggedMicros);

    for (int i = 0; i < 60; i++) {
      long followers = tick(step, 30);
      assertThat(Math.abs(loggedMicros) / SECOND_MICROS).isBetween(570L, 630L);
      assertThat(followers).isEqualTo(loggedMicros);
    }
    assertThat(tick(0, 0)).isZero();
    assertThat(loggedMicros).isZero();
  }

  /** The follower reaches only the leader, and its own clock is the last to step. */
  @ParameterizedTest
  @ValueSource(ints = {-600, 600})
  void aStepThatAFollowerSeesLateCountsOnce(int step) {
    tick(0, 0);
    for (int i = 0; i < 30; i++) {
      seconds++;
      loggedMicros = leader.observe(reading(step, 0), loggedMicros);
      follower.observe(reading(Math.min(0, step), Math.abs(step)), loggedMicros);
    }

    assertThat(tick(step, 0)).isEqualTo(step * SECOND_MICROS);
    assertThat(tick(0, 0)).isZero();
  }

  @Test
  void aStepBackOnWhichTheNodesNeverAgreeIsInDoubtForADay() {
    tick(0, 0);
    tick(-630, 30);

    seconds += 23 * 3_600;
    assertThat(tick(-630, 30)).isEqualTo(-600 * SECOND_MICROS);
    seconds += 2 * 3_600;
    assertThat(tick(-630, 30)).isZero();
  }

  /** Lets a second pass, and gives the follower's jump. */
  private long tick(int error, int width) {
    seconds++;
    loggedMicros = leader.observe(reading(error, width), loggedMicros);
    return follower.observe(reading(error, width), loggedMicros);
  }

  private Stamp reading(int error, int width) {
    long earliest = (seconds + error) * SECOND_MICROS;
    return new Stamp(
        seconds * 1_000_000_000, new Interval(earliest, earliest + width * SECOND_MICROS));
  }
}
