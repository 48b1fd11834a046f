package io.fenceline.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Where an agent keeps its table for a recovery, if nobody has named a place. */
final class EvidencePlaces {
  private EvidencePlaces() {}

  /**
   * Refuses a default place that cannot be written. After a reboot, the table there may be all that
   * is left of a revoke.
   */
  static void requireLasting(AgentOptions options) throws IOException {
    Path evidence = options.evidence();
    if (evidence == null || !isUsual(options)) {
      return;
    }
    Path existing = evidence;
    while (existing != null && !Files.exists(existing)) {
      existing = existing.getParent();
    }
    if (existing == null || !Files.isDirectory(existing) || !Files.isWritable(existing)) {
      throw new IOException(
          "the agent must keep its table through a reboot, and this user cannot write "
              + evidence.getParent()
              + "; name a directory on a disk with --evidence-dir, or AgentOptions.withEvidence");
    }
  }

  /** The host directory gets a copy too, since a container's home may end with the container. */
  static List<Path> of(AgentOptions options) {
    Path evidence = options.evidence();
    if (evidence == null) {
      return List.of();
    }
    return isUsual(options) ? List.of(options.directory(), evidence) : List.of(evidence);
  }

  private static boolean isUsual(AgentOptions options) {
    return usual(options.directory(), options.credential().name()).equals(options.evidence());
  }

  /**
   * In the user's state directory. Hosts may share a home, and their host directories usually have
   * the same path.
   */
  static Path usual(Path hostDirectory, String host) {
    Path named = Path.of(System.getenv().getOrDefault("XDG_STATE_HOME", ""));
    Path home =
        named.isAbsolute() ? named : Path.of(System.getProperty("user.home"), ".local", "state");
    String agent = host + " " + hostDirectory.toAbsolutePath().normalize();
    return home.resolve("fenceline")
        .resolve("agent-" + Hashing.farmHashFingerprint64().hashString(agent, UTF_8));
  }
}
