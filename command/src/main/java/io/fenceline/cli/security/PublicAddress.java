package io.fenceline.cli.security;

import io.fenceline.client.Issuers;
import io.fenceline.client.Profile;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** How someone with no token finds a cluster. None of it is secret. */
final class PublicAddress {
  @Option(
      names = "--nodes",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The API addresses of the log nodes.")
  List<String> nodes = List.of();

  @Option(
      names = "--authority",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's authority.pem.")
  Path authority = Path.of("");

  Profile profile() {
    return new Profile(nodes, authority, Issuers.NO_TOKEN);
  }
}
