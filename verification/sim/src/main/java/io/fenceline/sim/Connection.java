package io.fenceline.sim;

import io.fenceline.agent.core.FeederCore;
import io.fenceline.log.feed.AgentConnection;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.ToAgent;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A connection from an agent to a feeder or a log node, or from a feeder to a log node. Each end
 * hears late that the other has closed.
 */
final class Connection implements AgentConnection, FeederCore.Child {
  private static final int WRITABLE_BACKLOG = 32;

  /** The end that listens. Each input runs on its thread, if it is still wanted by then. */
  interface Parent {
    Program program();

    List<Connection> connections();

    default void opened(Connection from) {}

    void received(Connection from, FromAgent message, BooleanSupplier wanted);

    void closed(Connection from);
  }

  /** The end that dials. */
  interface Child {
    Program program();

    /** The name in its certificate. */
    String certified();

    FromAgent hello();

    void received(int parent, ToAgent message, BooleanSupplier wanted);

    void disconnected(int parent);

    /** How long to hold back a message, while later ones overtake it. */
    default long holdBackNanos(ToAgent message) {
      return 0;
    }
  }

  private final World world;
  private final Child child;
  private final Parent parent;
  private final int number;
  private final Network.Stream up;
  private final Network.Stream down;
  private boolean parentClosed;
  private boolean childClosed;
  long heardNanos;

  Connection(World world, Child child, Parent parent, int number) {
    this.world = world;
    this.child = child;
    this.parent = parent;
    this.number = number;
    up = world.network.new Stream(child.program().machine, parent.program().machine);
    down = world.network.new Stream(parent.program().machine, child.program().machine);
    heardNanos = world.time.now();
    parent.connections().add(this);
    parent.opened(this);
  }

  boolean crossesSites() {
    return !world.siteOf(child.program().machine).equals(world.siteOf(parent.program().machine));
  }

  boolean open() {
    return !childClosed;
  }

  void sendUp(FromAgent message) {
    world.time.trace(() -> child.program() + " to " + parent.program() + ": " + message);
    if (!childClosed) {
      up.send(() -> parent.received(this, message, () -> !parentClosed));
    }
  }

  /** The child's end closes. */
  void hangUp() {
    if (!childClosed) {
      childClosed = true;
      up.send(this::close);
      child.disconnected(number);
    }
  }

  @Override
  public String host() {
    return child.certified();
  }

  @Override
  public String credential() {
    return host();
  }

  @Override
  public boolean isFeeder() {
    return child instanceof FeederRun;
  }

  @Override
  public void send(byte[] frames) {
    Framing.unframe(frames, ToAgent.parser()).forEach(this::send);
  }

  @Override
  public void send(ToAgent message) {
    if (!parentClosed) {
      world.onSent.accept(this, message);
      down.send(() -> arrive(message));
    }
  }

  @Override
  public boolean writable() {
    return down.backlog() < WRITABLE_BACKLOG;
  }

  @Override
  public void close() {
    if (!parentClosed) {
      parentClosed = true;
      parent.connections().remove(this);
      down.send(() -> child.program().run(this::hangUp));
      world.time.after(0, () -> parent.closed(this));
    }
  }

  private void arrive(ToAgent message) {
    long heldNanos = child.holdBackNanos(message);
    if (heldNanos > 0) {
      world.time.after(heldNanos, () -> deliver(message));
    } else {
      deliver(message);
      world.network.mayReplay(() -> deliver(message));
    }
  }

  private void deliver(ToAgent message) {
    child.received(
        number,
        message,
        () -> {
          if (!childClosed) {
            heardNanos = world.time.now();
            world.time.trace(() -> parent.program() + " to " + child.program() + ": " + message);
          }
          return !childClosed;
        });
  }
}
