package io.fenceline.agent.core;

import io.fenceline.protocol.pb.FromAgent;

/**
 * The agent's connections, numbered like its list of log nodes. Each delivers in order, and loses
 * messages only by ending.
 */
@FunctionalInterface
public interface Outbox {
  void send(int node, FromAgent message);

  /** Ends the connection. {@link AgentCore#disconnected} follows. */
  default void hangUp(int node) {}
}
