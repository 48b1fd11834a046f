package io.fenceline.sim;

import io.fenceline.agent.core.FeederCore;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.HostTerms;
import io.fenceline.protocol.pb.ToAgent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** One run of a feeder: the product's core, between simulated connections. */
final class FeederRun implements Connection.Parent, Connection.Child {
  private final World world;
  private final Program program;
  private final Connections toNodes;
  private final FeederCore core;
  private final List<Connection> fromAgents = new ArrayList<>();
  private long timerNanos = Long.MAX_VALUE;

  FeederRun(Machine machine, World world) {
    this.world = world;
    program = new Program(machine.name, machine, world.time);
    toNodes = new Connections(world, this, world.logNodes());
    core =
        new FeederCore(
            toNodes,
            world.consensus.nodes.size(),
            world.time.random.nextLong(),
            world.siteOf(machine),
            program);
  }

  void kill() {
    program.kill();
    toNodes.hangUpAll();
    List.copyOf(fromAgents).forEach(Connection::close);
  }

  private void input(BooleanSupplier wanted, Runnable input) {
    program.run(() -> {
      if (wanted.getAsBoolean()) {
        input.run();
        tickIn(core.tick() + Timeline.MICROS);
      }
    });
  }

  private void tickIn(long nanos) {
    long dueNanos = world.time.now() + nanos;
    if (dueNanos < timerNanos) {
      timerNanos = dueNanos;
      program.after(
          nanos, () -> input(() -> dueNanos == timerNanos, () -> timerNanos = Long.MAX_VALUE));
    }
  }

  @Override
  public Program program() {
    return program;
  }

  @Override
  public List<Connection> connections() {
    return fromAgents;
  }

  @Override
  public void opened(Connection from) {
    HostTerms terms = HostTerms.newBuilder().setName(from.host()).setId(from.credential()).build();
    input(() -> true, () -> core.opened(from, terms));
  }

  @Override
  public void received(Connection from, FromAgent message, BooleanSupplier wanted) {
    world.judge.tally.add(
        message.hasReport() ? "reports through a feeder" : "others through a feeder");
    input(wanted, () -> core.received(from, message));
  }

  @Override
  public void received(int parent, ToAgent message, BooleanSupplier wanted) {
    input(wanted, () -> core.received(parent, message));
  }

  @Override
  public void closed(Connection from) {
    input(() -> true, () -> core.closed(from));
  }

  @Override
  public String certified() {
    return program.machine.name;
  }

  @Override
  public FromAgent hello() {
    return core.hello();
  }

  @Override
  public void disconnected(int parent) {
    world.time.after(0, () -> input(() -> true, () -> core.disconnected(parent)));
  }
}
