package io.fenceline.log.feed;

import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.ToAgent;

/** A connection from an agent. No method blocks. */
public interface AgentConnection {
  /** The host that its certificate names. */
  String host();

  /** The id by which that certificate is withdrawn. */
  String credential();

  /** Sends one or more messages, each made by {@link Framing#frame}. Links may share the array. */
  void send(byte[] frames);

  default void send(ToAgent message) {
    send(Framing.frame(message));
  }

  /** False while earlier messages are backed up. */
  boolean writable();

  /** Ends the connection. {@code Core.closed} follows later. */
  void close();
}
