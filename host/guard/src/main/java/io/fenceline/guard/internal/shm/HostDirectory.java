package io.fenceline.guard.internal.shm;

import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The names by which an agent and its guards find each other. None holds anything that an effect or
 * a receipt depends on: the table and the slots are memory that is in no directory.
 *
 * @param suffix ends each name of an agent that was started beside one of another slot format
 */
public record HostDirectory(Path root, String suffix) {
  public HostDirectory(Path root) {
    this(root, "");
  }

  /** The names that this release's agent and guards use there. */
  public static HostDirectory find(Path root) {
    HostDirectory beside = beside(root);
    return Files.exists(beside.lock()) ? beside : new HostDirectory(root);
  }

  /** The names to take while an agent of another slot format has the plain ones. */
  public static HostDirectory beside(Path root) {
    return new HostDirectory(root, "." + SlotLayout.FORMAT.version());
  }

  public Path lock() {
    return root.resolve("agent.lock" + suffix);
  }

  /** Holds the {@link GenerationFile}. Each guard has a shared lock on it. */
  public Path generationFile() {
    return root.resolve("table" + suffix);
  }

  /** Whoever connects gets a {@link FdBundle}. */
  public Path listener() {
    return root.resolve("agent.sock" + suffix);
  }

  /** Takes each {@link WatchedSocket}. */
  public Path watchdog() {
    return root.resolve("watchdog.sock");
  }

  /** Exists while an agent that starts is waiting for a guard to send it the fd store. */
  public Path successor() {
    return root.resolve("heir.sock" + suffix);
  }
}
