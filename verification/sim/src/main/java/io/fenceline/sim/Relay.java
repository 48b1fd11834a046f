package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;

import com.google.protobuf.ByteString;
import io.fenceline.agent.relay.ChunkCache;
import io.fenceline.protocol.Chunk;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.FromRelay;
import java.util.function.Consumer;

/** The hosts' relay: the product's cache, on a machine that may lie or say nothing. */
final class Relay {
  private static final long TEND_NANOS = 50 * MILLIS;

  /** The share of its answers that are lost, changed, or stand for another chunk. */
  double faultShare;

  private final World world;
  private final Machine machine;
  private final ChunkCache cache = new ChunkCache();
  private FromRelay lastAnswer = FromRelay.getDefaultInstance();

  Relay(World world) {
    this.world = world;
    machine = new Machine("relay", world.time);
    tend();
  }

  void want(Machine from, ByteString name, Consumer<FromRelay> reply) {
    ChunkCache.Requester requester =
        frame -> answer(from, Framing.unframe(frame, FromRelay.parser()).getFirst(), reply);
    world.network.post(from, machine, () -> cache.want(requester, name, machine.bootNanos()));
  }

  void add(Machine from, Chunk chunk) {
    world.network.post(from, machine, () -> cache.add(chunk));
  }

  private void answer(Machine to, FromRelay truth, Consumer<FromRelay> reply) {
    FromRelay answer = world.time.chance(faultShare) ? lie(truth) : truth;
    lastAnswer = truth;
    world.network.post(machine, to, () -> reply.accept(answer));
  }

  private FromRelay lie(FromRelay truth) {
    world.judge.tally.add("wrong answers from the relay");
    ByteString content = truth.getChunk();
    return switch (world.time.random.nextInt(3)) {
      case 0 -> FromRelay.getDefaultInstance();
      case 1 -> FromRelay.newBuilder().setChunk(content.substring(0, content.size() / 2)).build();
      default -> lastAnswer;
    };
  }

  private void tend() {
    cache.tend(machine.bootNanos());
    world.time.after(TEND_NANOS, this::tend);
  }
}
