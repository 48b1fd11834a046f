package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.FromChild;
import io.fenceline.protocol.pb.HostTerms;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.ToAgent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What it costs the log when a feeder with two nodes and one child is busy, or changes node. */
class BusyFeederTest implements FeederCore.Child {
  private final List<Integer> openedAt = new ArrayList<>();
  private int startsOver;
  private long nanos;
  private final FeederCore core =
      new FeederCore(this::toNode, 2, 1, "", OnMemoryHost.clockOf(() -> nanos));

  @BeforeEach
  void connect() {
    hear(0);
    hear(1);
    core.tick();
    core.opened(this, HostTerms.getDefaultInstance());
    core.received(this, core.hello());
    pass(10);
    assertThat(openedAt).containsExactly(0);
  }

  @Test
  void itDoesNotBlameItsNodeForALongTurnOfItsOwnLoop() {
    for (int turn = 0; turn < 10; turn++) {
      for (int child = 0; child < 700; child++) {
        nanos += MILLIS;
        core.passOn();
      }
      hear(1);
      hear(0);
      core.tick();
    }
    assertThat(startsOver).isZero();
    assertThat(openedAt).containsExactly(0);
  }

  @Test
  void itLeavesASilentNodeWithinHalfASecondAndOpensEachLinkOnce() {
    for (int i = 0; i < 5; i++) {
      hear(1);
      pass(98);
    }
    assertThat(startsOver).isOne();
    core.received(this, core.hello());
    pass(10);
    assertThat(openedAt).containsExactly(0, 1);
  }

  @Test
  void itOpensEachLinkOnceAfterItsNodeHasHungUp() {
    core.disconnected(0);
    pass(210);
    assertThat(startsOver).isOne();
    core.received(this, core.hello());
    pass(10);
    assertThat(openedAt).containsExactly(0, 1);
  }

  private void hear(int node) {
    var state = NodeState.newBuilder().setNode("n" + node).setInTouch(true).setPreferred(node == 0);
    core.received(node, ToAgent.newBuilder().setNodeState(state).build());
    core.passOn();
  }

  private void pass(int millis) {
    for (int i = 0; i < millis; i++) {
      nanos += MILLIS;
      core.tick();
    }
  }

  private void toNode(int node, FromAgent message) {
    message.getChildren().getItemsList().stream()
        .filter(FromChild::hasOpened)
        .forEach(_ -> openedAt.add(node));
  }

  @Override
  public void send(byte[] frame) {
    startsOver += Framing.unframe(frame, ToAgent.parser()).getLast().hasStartOver() ? 1 : 0;
  }

  @Override
  public void close() {
    throw new AssertionError("the child was closed");
  }
}
