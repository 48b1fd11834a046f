package io.fenceline.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Where an agent keeps its table for a recovery, if nobody has named a place. */
final class EvidencePlaces {
  private EvidencePlaces() {}

  /** The user's state directory, which outlasts a reboot, if that can be written. */
  static Path usual(Path hostDirectory, String host) {
    Path wanted = inStateHome(hostDirectory, host);
    Path existing = wanted;
    while (existing != null && !Files.exists(existing)) {
      existing = existing.getParent();
    }
    boolean usable =
        wanted.isAbsolute()
            && existing != null
            && Files.isDirectory(existing)
            && Files.isWritable(existing);
    return usable ? wanted : hostDirectory;
  }

  /** The host directory gets a copy too, since a container's home may end with the container. */
  static List<Path> of(AgentOptions options) {
    Path evidence = options.evidence();
    if (evidence == null) {
      return List.of();
    }
    return evidence.equals(inStateHome(options.directory(), options.credential().name()))
        ? List.of(options.directory(), evidence)
        : List.of(evidence);
  }

  /** Hosts may share a home, and their host directories usually have the same path. */
  private static Path inStateHome(Path hostDirectory, String host) {
    Path named = Path.of(System.getenv().getOrDefault("XDG_STATE_HOME", ""));
    Path home =
        named.isAbsolute() ? named : Path.of(System.getProperty("user.home"), ".local", "state");
    String agent = host + " " + hostDirectory.toAbsolutePath().normalize();
    return home.resolve("fenceline")
        .resolve("agent-" + Hashing.farmHashFingerprint64().hashString(agent, UTF_8));
  }
}
