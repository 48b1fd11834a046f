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
 * A cloud's notice has a file of its own, so that its end never undoes an operator's request.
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
    if (operatorsStage() == Stage.NONE) {
      Files.write(draining(), new byte[0]);
    }
  }

  /** Returns whether, in that time, the log has recorded that no receipt need wait for the host. */
  public boolean awaitDrained(Duration timeout) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (operatorsStage() == Stage.DRAINING
        && System.nanoTime() - startNanos < timeout.toNanos()) {
      Thread.sleep(POLL_MILLIS);
    }
    return stage() == Stage.DRAINED;
  }

  /** Lets the host serve again. Returns whether there was a request. */
  public boolean withdraw() throws IOException {
    boolean hadNotice = withdrawNotice();
    boolean wasDraining = Files.deleteIfExists(draining());
    return Files.deleteIfExists(drained()) || wasDraining || hadNotice;
  }

  /** Drains the host for an event that its cloud has announced. Returns whether that is news. */
  public boolean placeNotice() throws IOException {
    return notice().toFile().createNewFile();
  }

  /** Takes back {@link #placeNotice} alone. Returns whether it stood. */
  public boolean withdrawNotice() throws IOException {
    return Files.deleteIfExists(notice());
  }

  Stage stage() {
    Stage stage = operatorsStage();
    return stage == Stage.NONE && Files.exists(notice()) ? Stage.DRAINING : stage;
  }

  /** In this order, a rename in between cannot hide both files. */
  private Stage operatorsStage() {
    return Files.exists(draining())
        ? Stage.DRAINING
        : Files.exists(drained()) ? Stage.DRAINED : Stage.NONE;
  }

  /** Nobody waits to hear it of a notice. It throws if the request is withdrawn meanwhile. */
  void markDrained() throws IOException {
    if (Files.exists(draining())) {
      Files.move(draining(), drained(), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private Path notice() {
    return directory.resolve("notice");
  }

  private Path draining() {
    return directory.resolve("draining");
  }

  private Path drained() {
    return directory.resolve("drained");
  }
}
