package io.fenceline.raft.transport;

import io.fenceline.raft.transport.pb.Sighting;

/** What two nodes tell each other as they connect, before any call. Any thread may call. */
public interface Sightings {
  /** The latest that this node has seen of another. */
  Sighting of(String node);

  /** Whether this node may go on, given what another has seen of it. */
  boolean admits(String by, Sighting ofThisNode);
}
