package io.fenceline.agent;

import io.fenceline.guard.internal.shm.HostDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;

/**
 * Takes a host out of service, from any process that may write its host directory. The request is a
 * file there, so it binds whichever agent serves, and each one that follows, until it is withdrawn.
 */
public record DrainRequest(Path directory) {
  private static final long POLL_MILLIS = 10;

  enum Stage {
    NONE,
    DRAINING,
    DRAINED
  }

  /** Makes the request, unless it stands already. */
  public void place() throws IOException {
    if (Files.notExists(HostDirectory.find(directory).lock())) {
      throw new IOException(directory + " is not the host directory of an agent");
    }
    if (stage() == Stage.NONE) {
      Files.write(draining(), new byte[0]);
    }
  }

  /** Returns whether, in that time, the log has recorded that no receipt need wait for the host. */
  public boolean awaitDrained(Duration timeout) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (stage() == Stage.DRAINING && System.nanoTime() - startNanos < timeout.toNanos()) {
      Thread.sleep(POLL_MILLIS);
    }
    return stage() == Stage.DRAINED;
  }

  /** Lets the host serve again. Returns whether there was a request. */
  public boolean withdraw() throws IOException {
    boolean wasDraining = Files.deleteIfExists(draining());
    return Files.deleteIfExists(drained()) || wasDraining;
  }

  /** In this order, a rename in between cannot hide both files. */
  Stage stage() {
    return Files.exists(draining())
        ? Stage.DRAINING
        : Files.exists(drained()) ? Stage.DRAINED : Stage.NONE;
  }

  /** Throws if the request has just been withdrawn. */
  void markDrained() throws IOException {
    Files.move(draining(), drained(), StandardCopyOption.ATOMIC_MOVE);
  }

  private Path draining() {
    return directory.resolve("draining");
  }

  private Path drained() {
    return directory.resolve("drained");
  }
}
