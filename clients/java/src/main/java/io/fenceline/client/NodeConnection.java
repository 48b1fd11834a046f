package io.fenceline.client;

import io.vertx.core.Future;
import java.util.function.Consumer;

/** An open connection to one node. It does the I/O, and {@link NodeLink} makes the decisions. */
interface NodeConnection {
  /** Opens connections. */
  interface Connector {
    Future<NodeConnection> connect(Address address, Listener listener);
  }

  /** Hears what a connection learns of its node. */
  interface Listener {
    /** The node has sent something. */
    void heard();

    /** What the latest reply's header says. */
    void leads(boolean leads);

    void closed(NodeConnection connection, String why);
  }

  String certificateId();

  boolean hasRoom();

  /** Whether its call stream takes groups of grants and of lookups. */
  boolean takesGrantGroups();

  void tick();

  Future<Readiness> probe();

  /**
   * Completes at the reply's end, and fails if it is a refusal.
   *
   * @param begun runs when the reply begins or the exchange fails
   */
  Future<Void> send(Exchange exchange, Runnable begun, Consumer<byte[]> reader);

  void close();
}
