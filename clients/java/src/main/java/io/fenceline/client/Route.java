package io.fenceline.client;

/** Which nodes can take a call. */
sealed interface Route {
  Route HEALTHY = new Healthy();
  Route ANY = new Any();

  /** The leader if possible, else a node that has a leader. */
  record Healthy() implements Route {}

  /** The same, or failing that any node that answers. */
  record Any() implements Route {}

  /** The node with this name or API address. */
  record Only(String node) implements Route {}
}
