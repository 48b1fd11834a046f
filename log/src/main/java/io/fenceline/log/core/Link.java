package io.fenceline.log.core;

import io.fenceline.protocol.pb.ToAgent;

/** A connection from an agent. No method blocks. */
public interface Link {
  /** The host that its certificate names. */
  String host();

  void send(ToAgent message);

  /** False while earlier messages are backed up. */
  boolean writable();

  /** Ends the connection. {@link Core#closed} follows later. */
  void close();
}
