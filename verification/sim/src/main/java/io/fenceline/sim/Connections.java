package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;

import io.fenceline.agent.core.Outbox;
import io.fenceline.protocol.pb.FromAgent;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Keeps an agent or a feeder connected to each of its possible parents. */
final class Connections implements Outbox {
  private static final long DIAL_NANOS = 200 * MILLIS;

  private final World world;
  private final Connection.Child child;
  private final List<Supplier<Connection.Parent>> parents;
  private final Map<Integer, Connection> connections = new TreeMap<>();

  Connections(World world, Connection.Child child, List<Supplier<Connection.Parent>> parents) {
    this.world = world;
    this.child = child;
    this.parents = parents;
    child.program().after(0, this::dial);
  }

  @Override
  public void send(int node, FromAgent message) {
    Connection connection = connections.get(node);
    if (connection != null) {
      connection.sendUp(message);
    }
  }

  @Override
  public void hangUp(int node) {
    Connection connection = connections.get(node);
    if (connection != null) {
      connection.hangUp();
    }
  }

  void hangUpAll() {
    List.copyOf(connections.values()).forEach(Connection::hangUp);
  }

  private void dial() {
    child.program().after(world.time.random.nextLong(2 * DIAL_NANOS), this::dial);
    for (int number = 0; number < parents.size(); number++) {
      Connection connection = connections.get(number);
      Connection.Parent parent = parents.get(number).get();
      if (connection != null && connection.open()) {
        if (world.time.now() - connection.heardNanos > world.hangUpNanos) {
          connection.hangUp();
        }
      } else if (parent.program().awake()
          && world.network.joins(child.program().machine, parent.program().machine)) {
        connection = new Connection(world, child, parent, number);
        connections.put(number, connection);
        connection.sendUp(child.hello());
      }
    }
  }
}
