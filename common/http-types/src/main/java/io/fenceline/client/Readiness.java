package io.fenceline.client;

import java.util.List;

/**
 * One node's report of its own health.
 *
 * @param state {@link #HEALTHY} or {@link #CANNOT_CONFIRM}
 * @param withdrawnNodes the ids of log nodes' certificates that have been withdrawn
 */
public record Readiness(String node, String state, boolean leads, List<String> withdrawnNodes) {
  /** It has caught up, and leads or hears from the leader. */
  public static final String HEALTHY = "healthy";

  /** It runs, but is starting, cut off or without a leader. */
  public static final String CANNOT_CONFIRM = "cannot-confirm";

  public boolean healthy() {
    return state.equals(HEALTHY);
  }
}
