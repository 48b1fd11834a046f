package io.fenceline.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to reach a cluster.
 *
 * @param nodes the API addresses of some or all log nodes, as {@code host:port}
 * @param authority the PEM certificate of the cluster's authority
 * @param token says who is asking, and what they may do
 * @param patience how long a call goes on trying before it fails
 * @param tokenFile where the token came from. A client follows it, and saves renewals there.
 */
public record Profile(
    List<String> nodes, Path authority, String token, Duration patience, @Nullable Path tokenFile) {
  public static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(30);

  public Profile {
    nodes = List.copyOf(nodes);
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException("'nodes' must name at least one log node");
    }
    nodes.forEach(Address::parse);
    if (!token.matches("[!-~]+")) {
      throw new IllegalArgumentException("the token is empty, or holds spaces or other damage");
    }
  }

  public Profile(List<String> nodes, Path authority, String token, Duration patience) {
    this(nodes, authority, token, patience, null);
  }

  public Profile(List<String> nodes, Path authority, String token) {
    this(nodes, authority, token, DEFAULT_PATIENCE);
  }

  /**
   * Reads a profile file, and the token file that it names.
   *
   * @throws IllegalArgumentException naming what is wrong in the file
   */
  public static Profile read(Path file) throws IOException {
    record Named(List<String> nodes, Path authority, Path token) {}
    Named named =
        ConfigFile.read(
            file,
            List.of("nodes", "authority", "token_file"),
            keys ->
                new Named(keys.texts("nodes"), keys.path("authority"), keys.path("token_file")));
    return new Profile(
        named.nodes(),
        named.authority(),
        UsersFiles.read(named.token()).strip(),
        DEFAULT_PATIENCE,
        named.token());
  }

  public Profile withNodes(List<String> nodes) {
    return new Profile(nodes, authority, token, patience, tokenFile);
  }

  public Profile withToken(String token) {
    return new Profile(nodes, authority, token, patience);
  }

  public Profile withPatience(Duration patience) {
    return new Profile(nodes, authority, token, patience, tokenFile);
  }

  /** Leaves the token out, so that a profile is safe to log. */
  @Override
  public String toString() {
    return "Profile" + nodes;
  }
}
