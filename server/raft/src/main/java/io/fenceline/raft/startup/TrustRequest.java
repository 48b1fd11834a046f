package io.fenceline.raft.startup;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/**
 * An operator's confirmation that the log may start from the nodes that are running. It passes
 * through files in a node's directory, since a node at its start gate cannot tell which tokens are
 * withdrawn. The files are named after one run of the node, so a copy of the directory cannot
 * repeat it.
 */
public final class TrustRequest {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Path request;
  private final Path answer;

  private TrustRequest(Path directory, String run) {
    request = directory.resolve("trust-" + run);
    answer = directory.resolve("trust-" + run + ".answer");
  }

  /** The node's end. */
  public static TrustRequest listen(Path directory, long incarnation) throws IOException {
    String run = Long.toHexString(incarnation);
    Files.writeString(directory.resolve("run"), run);
    return new TrustRequest(directory, run);
  }

  /**
   * Asks the node that runs in a log's directory, and returns once it has agreed.
   *
   * @throws IllegalStateException if it has not, with the reason
   */
  public static void send(Path directory) throws IOException, InterruptedException {
    TrustRequest files = new TrustRequest(directory, Files.readString(directory.resolve("run")));
    Files.deleteIfExists(files.answer);
    Files.write(files.request, new byte[0]);
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (!Files.exists(files.answer)) {
      if (Instant.now().isAfter(deadline) && Files.deleteIfExists(files.request)) {
        throw new IllegalStateException(
            "the node is not running, or is not waiting for other nodes; see 'fenceline status'");
      } else if (Instant.now().isAfter(deadline.plus(TIMEOUT))) {
        throw new IllegalStateException("the node gave no answer; see 'fenceline status'");
      }
      Thread.sleep(20);
    }
    String refusal = Files.readString(files.answer);
    Files.delete(files.answer);
    if (!refusal.isEmpty()) {
      throw new IllegalStateException(refusal);
    }
  }

  /** Whether there is a request, which must then be answered. */
  public boolean take() throws IOException {
    return Files.deleteIfExists(request);
  }

  /** An empty refusal agrees. */
  public void answer(String refusal) throws IOException {
    Path partial = Files.writeString(answer.resolveSibling("trust.partial"), refusal);
    Files.move(partial, answer, ATOMIC_MOVE);
  }
}
