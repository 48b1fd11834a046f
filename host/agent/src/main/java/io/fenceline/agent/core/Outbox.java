package io.fenceline.agent.core;

import io.fenceline.protocol.pb.FromAgent;

/**
 * The agent's connections, numbered like its list of log nodes. Each delivers in order, and loses
 * messages only by ending.
 */
@FunctionalInterface
public interface Outbox {
  void send(int node, FromAgent message);

  /** Sends off what {@link #send} was given, in one packet for each node. */
  default void flush() {}

  /** Ends the connection. {@link AgentCore#disconnected} follows. */
  default void hangUp(int node) {}
}
