package io.fenceline.guard.host;

import java.nio.file.Path;

/**
 * The names by which an agent and its guards find each other. None holds anything that an effect or
 * a receipt depends on: the table and the slots are memory that is in no directory.
 */
public record HostDirectory(Path root) {
  public Path lock() {
    return root.resolve("agent.lock");
  }

  /** Holds the {@link Notice}. Each guard has a shared lock on it. */
  public Path notice() {
    return root.resolve("table");
  }

  /** Where release 0.1.0 kept its slots. */
  public Path oldSlots() {
    return root.resolve("slots");
  }

  /** Whoever connects gets a {@link Handout}. */
  public Path door() {
    return root.resolve("agent.sock");
  }

  /** Takes each {@link SocketLoan}. */
  public Path watchdog() {
    return root.resolve("watchdog.sock");
  }

  /** Exists while an agent that starts is waiting for a guard to send it the vault. */
  public Path heir() {
    return root.resolve("heir.sock");
  }
}
