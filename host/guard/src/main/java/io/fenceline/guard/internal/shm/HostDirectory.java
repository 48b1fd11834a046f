package io.fenceline.guard.internal.shm;

import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The names by which an agent and its guards find each other. None holds anything that an effect or
 * a receipt depends on: the table and the slots are memory that is in no directory.
 *
 * @param suffix ends each name where release 0.2.0 was started beside 0.1.0. Its guards go on using
 *     those names, so later agents keep them until the directory is emptied.
 */
public record HostDirectory(Path root, String suffix) {
  public HostDirectory(Path root) {
    this(root, "");
  }

  /** The names that this release's agent and guards use there. */
  public static HostDirectory find(Path root) {
    HostDirectory beside = new HostDirectory(root, ".2");
    return Files.exists(beside.lock()) ? beside : new HostDirectory(root);
  }

  public Path lock() {
    return root.resolve("agent.lock" + suffix);
  }

  /** Each standby has a shared lock on it. */
  public Path standbyLock() {
    return root.resolve("standby.lock");
  }

  /** So has each standby on this one, once the log has admitted it. */
  public Path readyLock() {
    return root.resolve("ready.lock");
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
