package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.agent.relay.ChunkAssembler;
import io.fenceline.protocol.Chunk;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.FromRelay;
import io.fenceline.protocol.pb.ToAgent;
import java.io.IOException;
import java.util.function.Consumer;

/** The agent's end of one connection, where the product's assembler completes named chunks. */
final class RelayedFeed implements ChunkAssembler.Port {
  private static final long TEND_NANOS = 20 * MILLIS;
  private static final long BACK_OFF_NANOS = 30 * SECONDS;

  private final World world;
  private final Relay relay;
  private final AgentRun agent;
  private final Connection connection;
  private final Consumer<ToAgent> toCore;
  private final ChunkAssembler assembler = new ChunkAssembler(this);
  private boolean watching;

  RelayedFeed(
      World world, Relay relay, AgentRun agent, Connection connection, Consumer<ToAgent> toCore) {
    this.world = world;
    this.relay = relay;
    this.agent = agent;
    this.connection = connection;
    this.toCore = toCore;
  }

  FromAgent withRelayNamed(FromAgent message) {
    if (!message.hasSubscribe() || world.time.now() < agent.avoidsRelayUntilNanos) {
      return message;
    }
    return message.toBuilder()
        .setSubscribe(message.getSubscribe().toBuilder().setRelay("relay"))
        .build();
  }

  void fromNode(ToAgent message) throws IOException {
    if (message.hasChunk()) {
      Chunk chunk = new Chunk(message.getChunk());
      relay.add(agent.host.machine, chunk);
      assembler.add(chunk);
    } else {
      assembler.add(message);
    }
    if (!watching) {
      watch();
    }
  }

  @Override
  public void wantFromRelay(ByteString name) {
    relay.want(agent.host.machine, name, answer -> agent.input(_ -> fromRelay(answer)));
  }

  @Override
  public void deliver(ToAgent message) {
    toCore.accept(message);
  }

  private void fromRelay(FromRelay answer) throws IOException {
    if (answer.hasChunk()) {
      world.judge.tally.add("chunks from the relay");
      assembler.add(new Chunk(answer.getChunk()));
    } else if (assembler.startsFetching(answer.getLacks())) {
      connection.sendUp(FromAgent.newBuilder().setFetch(answer.getLacks()).build());
    }
  }

  private void watch() {
    boolean open = connection.open();
    boolean failed =
        open ? assembler.isOverdue(agent.host.machine.bootNanos()) : assembler.isFetching();
    if (failed) {
      agent.avoidsRelayUntilNanos = world.time.now() + BACK_OFF_NANOS;
      connection.hangUp();
    }
    watching = open && !failed && assembler.isWaiting();
    if (watching) {
      agent.program.after(TEND_NANOS, this::watch);
    }
  }
}
