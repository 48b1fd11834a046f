package io.fenceline.log.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BeatTest {
  private static final long MILLIS = 1_000_000;
  private static final int SINGLE = RequestWeigher.ENTRY_WEIGHT + 1;
  private static final int BURST = RequestWeigher.ENTRY_WEIGHT + 64;

  private final Beat beat = new Beat(0);
  private final List<Integer> released = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"4, 1", "40, 2", "200, 10", "10000, 10"})
  void withNoAnswerAStormGoesInOrderAndOnceALimit(int hosts, int limitMillis) {
    for (int millis = 0; millis <= 100; millis++) {
      offer(millis, SINGLE, hosts);

      assertThat(released).hasSize(millis - millis % limitMillis + 1);
    }
    assertThat(released).isEqualTo(IntStream.rangeClosed(0, 100).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({"1", "4", "7"})
  void theFleetsAnswersClockIt(int roundMillis) {
    for (int millis = 0; millis <= 100; millis++) {
      beat.answered(millis % roundMillis == 0);
      offer(millis, SINGLE, 200);

      assertThat(released).hasSize(millis - millis % roundMillis + 1);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "10, 10"})
  void aRushSharesItsCommitsHoweverQuickTheHosts(int eachMillisecond, int mostWaiting) {
    int waiting = 0;
    for (int i = 0; i < 300 * eachMillisecond; i++) {
      beat.add(SINGLE, () -> released.add(0));
      if ((i + 1) % eachMillisecond == 0) {
        beat.answered(true);
        beat.step(1, i / eachMillisecond * MILLIS);
        waiting = Math.max(waiting, i + 1 - released.size());
      }
    }
    assertThat(waiting).isEqualTo(mostWaiting);
  }

  @Test
  void aRequestAfterAPauseGoesAtOnceThoughAHostIsSilent() {
    offer(0, SINGLE, 200);
    beat.step(200, 12 * MILLIS);

    offer(13, SINGLE, 200);

    assertThat(released).containsExactly(0, 13);
  }

  @Test
  void aBurstAndItsLightEndWaitForNothingAndOvertakeNothing() {
    offer(0, SINGLE, 200);
    offer(1, SINGLE, 200);
    assertThat(beat.nanosUntilDue(MILLIS)).isEqualTo(9 * MILLIS);

    offer(2, BURST, 200);
    offer(3, SINGLE, 200);

    assertThat(released).containsExactly(0, 1, 2, 3);
  }

  private void offer(int millis, int weight, int hosts) {
    beat.add(weight, () -> released.add(millis));
    beat.step(hosts, millis * MILLIS);
  }
}
