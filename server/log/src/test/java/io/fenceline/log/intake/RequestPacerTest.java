package io.fenceline.log.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestPacerTest {
  private static final long MILLIS = 1_000_000;
  private static final int SINGLE = RequestWeigher.ENTRY_WEIGHT + 1;
  private static final int BURST = RequestWeigher.ENTRY_WEIGHT + 64;

  private final RequestPacer pacer = new RequestPacer(0);
  private final List<Integer> released = new ArrayList<>();
  private long roundNanos = 1_000 * MILLIS;

  @ParameterizedTest
  @CsvSource({"4, 1", "40, 2", "200, 10", "10000, 10"})
  void aStormGoesInOrderAndOnceAnInterval(int hosts, int intervalMillis) {
    for (int millis = 0; millis <= 100; millis++) {
      offer(millis, SINGLE, hosts);

      assertThat(released).hasSize(millis - millis % intervalMillis + 1);
    }
    assertThat(released).isEqualTo(IntStream.rangeClosed(0, 100).boxed().toList());
  }

  @Test
  void quickRoundsShortenTheInterval() {
    roundNanos = 4 * MILLIS;
    aStormGoesInOrderAndOnceAnInterval(200, 4);
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "5, 5"})
  void aRushSharesItsCommitsHoweverFewTheHosts(int eachMillisecond, int mostWaiting) {
    int waiting = 0;
    for (int i = 0; i < 300 * eachMillisecond; i++) {
      pacer.add(SINGLE, () -> released.add(0));
      if ((i + 1) % eachMillisecond == 0) {
        pacer.step(1, roundNanos, i / eachMillisecond * MILLIS);
        waiting = Math.max(waiting, i + 1 - released.size());
      }
    }
    assertThat(waiting).isEqualTo(mostWaiting);
  }

  @Test
  void aRequestAfterAPauseGoesAtOnce() {
    offer(0, SINGLE, 200);
    pacer.step(200, roundNanos, 12 * MILLIS);

    offer(13, SINGLE, 200);

    assertThat(released).containsExactly(0, 13);
  }

  @Test
  void aBurstAndItsLightEndWaitForNothingAndOvertakeNothing() {
    offer(0, SINGLE, 200);
    offer(1, SINGLE, 200);
    assertThat(pacer.nanosUntilDue(MILLIS)).isEqualTo(9 * MILLIS);

    offer(2, BURST, 200);
    offer(3, SINGLE, 200);

    assertThat(released).containsExactly(0, 1, 2, 3);
  }

  private void offer(int millis, int weight, int hosts) {
    pacer.add(weight, () -> released.add(millis));
    pacer.step(hosts, roundNanos, millis * MILLIS);
  }
}
