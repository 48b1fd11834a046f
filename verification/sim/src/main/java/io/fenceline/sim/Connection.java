package io.fenceline.sim;

import io.fenceline.log.feed.AgentConnection;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.ToAgent;

/** A connection between an agent and a log node. Each end hears late that the other has closed. */
final class Connection implements AgentConnection {
  private static final int WRITABLE_BACKLOG = 32;

  private final World world;
  private final AgentRun agent;
  private final NodeRun node;
  private final int number;
  private final Network.Stream up;
  private final Network.Stream down;
  private boolean nodeClosed;
  private boolean agentClosed;
  long heardNanos;

  Connection(World world, AgentRun agent, NodeRun node, int number) {
    this.world = world;
    this.agent = agent;
    this.node = node;
    this.number = number;
    up = world.network.new Stream(agent.program.machine, node.node.machine);
    down = world.network.new Stream(node.node.machine, agent.program.machine);
    heardNanos = world.time.now();
    node.connections.add(this);
  }

  boolean open() {
    return !agentClosed;
  }

  void sendUp(FromAgent message) {
    world.time.trace(() -> agent.host + " to " + node.node + ": " + message);
    if (!agentClosed) {
      up.send(() ->
          node.input(core -> {
            if (!nodeClosed) {
              core.received(this, message);
            }
          }));
    }
  }

  /** The agent's end closes. */
  void hangUp() {
    if (!agentClosed) {
      agentClosed = true;
      up.send(this::close);
      agent.input(core -> core.disconnected(number));
    }
  }

  @Override
  public String host() {
    return agent.host.certified;
  }

  @Override
  public String credential() {
    return host();
  }

  @Override
  public void send(byte[] frames) {
    Framing.unframe(frames, ToAgent.parser()).forEach(this::send);
  }

  @Override
  public void send(ToAgent message) {
    if (!nodeClosed) {
      down.send(() -> arrive(message));
    }
  }

  @Override
  public boolean writable() {
    return down.backlog() < WRITABLE_BACKLOG;
  }

  @Override
  public void close() {
    if (!nodeClosed) {
      nodeClosed = true;
      node.connections.remove(this);
      down.send(() -> agent.program.run(this::hangUp));
      world.time.after(0, () -> node.input(core -> core.closed(this)));
    }
  }

  private void arrive(ToAgent message) {
    long heldNanos = agent.host.holdBackNanos.applyAsLong(message);
    if (heldNanos > 0) {
      world.time.after(heldNanos, () -> deliver(message));
    } else {
      deliver(message);
      world.network.mayReplay(() -> deliver(message));
    }
  }

  private void deliver(ToAgent message) {
    agent.input(core -> {
      if (!agentClosed) {
        heardNanos = world.time.now();
        world.time.trace(() -> node.node + " to " + agent.host + ": " + message);
        core.received(number, message);
      }
    });
  }
}
