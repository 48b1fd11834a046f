package io.fenceline.raft.service;

/** How long something has waited on a link or in the log, and behind how many bytes. */
public record Wait(long millis, long bytes) {
  public static final Wait NONE = new Wait(0, 0);

  /** For a node that does not answer at all. */
  public static final Wait ENDLESS = new Wait(Integer.MAX_VALUE, 0);

  public Wait longer(Wait other) {
    return other.millis > millis ? other : this;
  }
}
