package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.NodeState;
import org.junit.jupiter.api.Test;

/** When a host that has a feeder goes to the log's nodes. */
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
  void afterALongCutOffItDoes() {
    hear(FEEDER, true, 0);
    nodes.lost(FEEDER);
    hear(NODE, true, 10_000);
    assertThat(nodes.primary()).isEqualTo(Nodes.NONE);
  }

  private void hear(int node, boolean inTouch, long millis) {
    nodes.heard(node, millis * MILLIS);
    nodes.introduced(node, NodeState.newBuilder().setInTouch(inTouch).build(), 0);
    nodes.choose(millis * MILLIS, 0);
  }
}
