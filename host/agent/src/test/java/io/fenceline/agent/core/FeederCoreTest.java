package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.HostTerms;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.protocol.pb.ToChildren;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A feeder with one log node and one child. */
class FeederCoreTest implements FeederCore.Child {
  private static final ToAgent PART =
      ToAgent.newBuilder().setTablePart(TablePart.getDefaultInstance()).build();

  private final List<ToAgent> heard = new ArrayList<>();
  private long nanos;
  private final FeederCore core =
      new FeederCore((_, _) -> {}, 1, 1, "", OnMemoryHost.clockOf(() -> nanos));

  @Test
  void aCatchUpThatDelaysTheNodesHeartbeatsGoesOnUntilTheNodeIsReallySilent() {
    var state = NodeState.newBuilder().setNode("n1").setInTouch(true).setPreferred(true);
    core.received(0, ToAgent.newBuilder().setNodeState(state).build());
    pass(1);
    core.opened(this, HostTerms.getDefaultInstance());
    core.received(this, core.hello());

    var part = ToChildren.newBuilder().addFrames(ByteString.copyFrom(Framing.frame(PART)));
    ToAgent toChild = ToAgent.newBuilder().setChildren(part.addChildren(1).addPicks(0)).build();
    for (int i = 0; i < 30; i++) {
      core.received(0, toChild);
      pass(100);
    }
    assertThat(heard).hasSize(30).containsOnly(PART);

    pass(400);
    assertThat(heard.getLast().hasStartOver()).isTrue();
  }

  @Test
  void aHostThatKeepsConnectingLosesOnlyItsOwnOldestLinks() {
    core.opened(this, HostTerms.newBuilder().setName("bystander").build());
    List<Integer> closed = new ArrayList<>();

    for (int i = 0; i < 2_000; i++) {
      core.opened(new Numbered(i, () -> closed), HostTerms.newBuilder().setName("greedy").build());
    }

    assertThat(core.children()).isEqualTo(9);
    assertThat(closed).isEqualTo(IntStream.range(0, 1_992).boxed().toList());
  }

  private record Numbered(int number, Supplier<List<Integer>> closed) implements FeederCore.Child {
    @Override
    public void send(byte[] frame) {}

    @Override
    public void close() {
      closed.get().add(number);
    }
  }

  /** It ticks meanwhile, or it would take the time for a pause of its own. */
  private void pass(int millis) {
    for (int i = 0; i < millis; i++) {
      nanos += MILLIS;
      core.tick();
    }
  }

  @Override
  public void send(byte[] frame) {
    heard.addAll(Framing.unframe(frame, ToAgent.parser()));
  }

  @Override
  public void close() {
    throw new AssertionError("the child was closed");
  }
}
