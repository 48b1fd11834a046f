package io.fenceline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RedialTest {
  private static final long MILLIS = 1_000_000;

  /**
   * A connection that was open or dialled during a cut-off stays dead, as if TCP had backed off.
   */
  private static final class Network implements Redial.Dialler {
    final Redial redial;
    final long[] answersAtMillis;
    final List<Long> dialsAtMillis = new ArrayList<>();
    long nowMillis;
    long handshakeMillis = 10;
    boolean cutOff;
    int dead = -1;
    int withoutMajority = -1;

    Network(int nodes, int seed) {
      redial = new Redial(nodes, 0, this, new SplittableRandom(seed));
      answersAtMillis = new long[nodes];
    }

    void cutOff() {
      cutOff = true;
      Arrays.fill(answersAtMillis, Long.MAX_VALUE);
    }

    void run(long millis) {
      for (long end = nowMillis + millis; nowMillis < end; nowMillis += 50) {
        redial.tend(nowMillis * MILLIS);
        for (int node = 0; node < answersAtMillis.length; node++) {
          if (nowMillis >= answersAtMillis[node]) {
            redial.heard(node, nowMillis * MILLIS);
            if (node == withoutMajority) {
              redial.toldInTouch(node, false);
            }
          }
        }
      }
    }

    long up() {
      return Arrays.stream(answersAtMillis).filter(at -> at <= nowMillis).count();
    }

    @Override
    public void dial(int node) {
      dialsAtMillis.add(nowMillis);
      answersAtMillis[node] = cutOff ? Long.MAX_VALUE : nowMillis + handshakeMillis;
      if (node == dead && !cutOff) {
        hangUp(node);
      }
    }

    @Override
    public void hangUp(int node) {
      answersAtMillis[node] = Long.MAX_VALUE;
      redial.ended(node);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void everyAgentIsBackSoonAfterASilentCutOffWithOneHandshake(int nodes) {
    for (int seed = 0; seed < 1_000; seed++) {
      Network network = new Network(nodes, seed);
      network.run(1_000);
      network.cutOff();
      network.run(60_000);
      assertThat(network.dialsAtMillis).hasSizeLessThan(60 * 4);
      network.cutOff = false;
      network.run(500);
      assertThat(network.up()).isPositive();
      network.run(500);
      assertThat(network.up()).isOne();
      network.run(10_000);
      assertThat(network.up()).isEqualTo(nodes);
    }
  }

  @ParameterizedTest
  @CsvSource({"3,true", "3,false", "5,true", "5,false"})
  void aNodeThatDiedOrLostItsMajorityMeanwhileHardlyDelaysTheReturn(int nodes, boolean died) {
    for (int seed = 0; seed < 1_000; seed++) {
      Network network = new Network(nodes, seed);
      network.run(1_000);
      network.cutOff();
      network.run(10_000);
      network.dead = died ? 0 : -1;
      network.withoutMajority = died ? -1 : 0;
      network.cutOff = false;
      network.run(500);
      assertThat(IntStream.range(1, nodes))
          .as("seed %d", seed)
          .anyMatch(node -> network.answersAtMillis[node] <= network.nowMillis);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void networkTooSlowForHastyAttemptsStillConnects(int nodes) {
    Network network = new Network(nodes, 1);
    network.cutOff();
    network.run(10_000);
    network.cutOff = false;
    network.handshakeMillis = 3_000;
    network.run(60_000);
    assertThat(network.up()).isEqualTo(nodes);
  }

  @Test
  void theFirstAnswerEndsTheAttemptsThatTcpWouldRetry() {
    Network network = new Network(5, 1);
    network.run(1_000);
    network.cutOff();
    network.run(20_000);
    network.cutOff = false;
    // Every open attempt repeats its SYN, and they would get through one after another.
    Arrays.setAll(network.answersAtMillis, node -> network.nowMillis + 100L * node);
    network.run(1_000);
    assertThat(network.up()).isOne();
  }

  @Test
  void nodesWithoutTheMajorityDoNotSlowTheSearch() {
    Network network = new Network(5, 1);
    network.run(1_000);
    network.cutOff();
    network.run(20_000);
    network.cutOff = false;
    IntStream.range(0, 5).forEach(node -> network.redial.toldInTouch(node, false));
    network.run(2_500);
    assertThat(network.up()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void ownPauseClosesNoConnection() {
    Network network = new Network(3, 1);
    network.run(1_000);
    network.nowMillis += 10_000;
    network.run(1_000);
    assertThat(network.dialsAtMillis).hasSize(3);
  }
}
