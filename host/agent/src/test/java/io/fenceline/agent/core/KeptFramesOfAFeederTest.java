package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.protocol.pb.ToChildren;
import java.util.LinkedHashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A feeder keeps long frames for each connection, and has one to every node. */
class KeptFramesOfAFeederTest implements Outbox {
  private static final int NODES = 5;

  private final Set<Integer> hungUp = new LinkedHashSet<>();
  private long nanos;
  private final FeederCore core =
      new FeederCore(this, NODES, 1, "", OnMemoryHost.clockOf(() -> nanos));

  @Test
  void itHangsUpOnlyWhereItKeepsManyAndHasNoUseForThem() {
    for (int node = 0; node < NODES; node++) {
      var state = NodeState.newBuilder().setNode("n" + node).setInTouch(true);
      state.setPreferred(node == 0).setBackup(node == 1);
      core.received(node, ToAgent.newBuilder().setNodeState(state).build());
      var frame = ByteString.copyFrom(new byte[node == 4 ? 1 << 20 : 8 << 20]);
      var children = ToChildren.newBuilder().addFrames(frame);
      core.received(node, ToAgent.newBuilder().setChildren(children).build());
    }
    nanos += MILLIS;

    core.tick();

    assertThat(hungUp).containsExactly(2, 3);
  }

  @Override
  public void send(int node, FromAgent message) {}

  @Override
  public void hangUp(int node) {
    hungUp.add(node);
  }
}
