package io.fenceline.client;

/**
 * One node's word on itself.
 *
 * @param state {@link #HEALTHY} or {@link #CANNOT_CONFIRM}
 */
public record Readiness(String node, String state, boolean leads) {
  /** It has caught up, and leads or hears from the leader. */
  public static final String HEALTHY = "healthy";

  /** It runs, but is starting, cut off or without a leader. */
  public static final String CANNOT_CONFIRM = "cannot-confirm";

  public boolean healthy() {
    return state.equals(HEALTHY);
  }
}
