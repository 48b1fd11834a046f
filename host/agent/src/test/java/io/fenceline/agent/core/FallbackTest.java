package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.NodeState;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When a host that has a feeder goes to the log's nodes, and which backup a host keeps. */
class FallbackTest {
  private static final int FEEDER = 0;
  private static final int NODE = 1;
  private static final int OTHER_NODE = 2;

  private final Nodes nodes = new Nodes(3, 1, new Stagger(0));

  @Test
  void aLogThatRegainsItsMajorityIsLeftToTheFeederThatFollowsIt() {
    hear(NODE, false, 0);
    hear(NODE, true, 2_000);
    assertThat(nodes.primary()).isEqualTo(Nodes.NONE);
    hear(FEEDER, true, 2_050);
    assertThat(nodes.primary()).isEqualTo(FEEDER);
  }

  @Test
  void aHostThatDoesWithoutItsFeederWaitsForItOnlyOnce() {
    hear(OTHER_NODE, false, 0);
    hear(NODE, true, 0);
    hear(NODE, true, 500);
    assertThat(nodes.primary()).isEqualTo(NODE);
    nodes.lost(NODE);
    hear(OTHER_NODE, true, 1_000);
    assertThat(nodes.primary()).isEqualTo(OTHER_NODE);
  }

  @Test
  void aHostWhoseFeederHasJustDiedDoesNotWaitForIt() {
    hear(FEEDER, true, 0);
    nodes.lost(FEEDER);
    hear(NODE, true, 100);
    assertThat(nodes.primary()).isEqualTo(NODE);
  }

  @Test
  void aHostWithAFreshLeaseWaitsForAFeederThatStartsOver() {
    hear(FEEDER, true, 0);
    for (long millis = 0; millis <= 1_000; millis += 100) {
      hear(NODE, true, millis);
      hear(FEEDER, true, millis);
    }
    nodes.setLease(false, 3_000 * MILLIS);

    nodes.startedOver(FEEDER, 1_050 * MILLIS);
    hear(NODE, true, 1_060);
    assertThat(nodes.primary()).isEqualTo(Nodes.NONE);

    nodes.setLease(true, 2_400 * MILLIS);
    hear(NODE, true, 1_100);
    assertThat(nodes.primary()).as("once its lease is late").isEqualTo(NODE);
  }

  @Test
  void afterALongCutOffItDoes() {
    hear(FEEDER, true, 0);
    nodes.lost(FEEDER);
    hear(NODE, true, 10_000);
    assertThat(nodes.primary()).isEqualTo(Nodes.NONE);
  }

  @Test
  void aHostThatIsAdvisedToMoveToItsBackupIsNeverWithoutOne() {
    Nodes direct = new Nodes(2, 0, new Stagger(0));
    for (long millis = 0; millis < 2_000; millis += 100) {
      for (int node = 0; node < 2; node++) {
        var state =
            NodeState.newBuilder().setInTouch(true).setPreferred(node == (millis == 0 ? 0 : 1));
        direct.heard(node, millis * MILLIS);
        direct.introduced(node, state.setBackup(node == 1 && millis == 0).build(), 0);
      }
      direct.choose(millis * MILLIS, 0);
      direct.chooseBackup(millis * MILLIS);
      assertThat(direct.backup()).isEqualTo(1 - direct.primary());
    }
    assertThat(direct.primary()).isOne();
  }

  @Test
  void aPausedLeaderIsLeftSoonAfterAnotherNodeTellsOfItsSuccessor() {
    Nodes direct = new Nodes(2, 0, new Stagger(0));
    direct.heard(0, 0);
    direct.introduced(0, NodeState.newBuilder().setInTouch(true).setTerm(1).build(), 0);
    direct.choose(0, 0);
    direct.heard(1, 200 * MILLIS);
    direct.introduced(1, NodeState.newBuilder().setInTouch(true).setTerm(2).build(), 0);

    assertThat(direct.choose(250 * MILLIS, 0)).as("while the news may be on its way").isFalse();
    assertThat(direct.choose(290 * MILLIS, 0)).isTrue();
    assertThat(direct.primary()).isOne();
  }

  @Test
  void aHostDoesNotGoToAndFroAmongNodesThatHaveAllMissedAnElection() {
    Nodes direct = new Nodes(3, 0, new Stagger(0));
    direct.heard(2, 0);
    direct.introduced(2, NodeState.newBuilder().setInTouch(true).setTerm(2).build(), 0);
    for (int node = 0; node < 2; node++) {
      direct.heard(node, 2_000 * MILLIS);
      direct.introduced(node, NodeState.newBuilder().setInTouch(true).setTerm(1).build(), 0);
    }
    assertThat(direct.choose(2_000 * MILLIS, 0)).isTrue();
    assertThat(direct.choose(2_001 * MILLIS, 0)).isFalse();
  }

  @Test
  void aHostTriesEachOfItsParentsOnceWhenEachLagsInTurn() {
    Nodes direct = new Nodes(3, 0, new Stagger(0));
    int choices = 0;
    for (long millis = 1_000; millis < 20_000; millis += 50) {
      long lag = millis < 12_000 ? 0 : 600;
      for (int node = 0; node < 3; node++) {
        long position = node == direct.primary() ? millis - lag : millis;
        direct.heard(node, millis * MILLIS);
        direct.introduced(
            node, NodeState.newBuilder().setInTouch(true).setPosition(position).build(), 0);
      }
      direct.fed(millis * MILLIS, false);
      choices += direct.choose(millis * MILLIS, millis - lag) ? 1 : 0;
    }
    assertThat(choices).isEqualTo(3);
  }

  @Test
  void feedersThatLeftAStalledNodeTogetherReturnOneAfterAnother() {
    int[] returnsInSecond = new int[30];
    for (int feeder = 0; feeder < 100; feeder++) {
      Nodes direct = new Nodes(2, 0, new Stagger(feeder / 100.0));
      for (long millis = 0; millis < 30_000; millis += 100) {
        boolean stalled = millis > 3_000 && millis < 4_000;
        for (int node = stalled ? 1 : 0; node < 2; node++) {
          direct.heard(node, millis * MILLIS);
          direct.introduced(
              node, NodeState.newBuilder().setInTouch(true).setPreferred(node == 0).build(), 0);
        }
        int before = direct.primary();
        direct.chooseForFeeder(millis * MILLIS);
        if (before == 1 && direct.primary() == 0) {
          returnsInSecond[(int) (millis / 1_000)]++;
        }
      }
    }
    assertThat(IntStream.of(returnsInSecond).sum()).isEqualTo(100);
    assertThat(IntStream.of(returnsInSecond).max()).hasValue(10);
  }

  private void hear(int node, boolean inTouch, long millis) {
    nodes.heard(node, millis * MILLIS);
    nodes.introduced(node, NodeState.newBuilder().setInTouch(inTouch).build(), 0);
    nodes.choose(millis * MILLIS, 0);
  }
}
