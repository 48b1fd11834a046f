package io.fenceline.cli;

import io.fenceline.api.ClusterFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import picocli.CommandLine.Option;

/** Where the cluster's files are. */
final class DirectoryOption {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      order = 90,
      description = "The cluster's directory. Default: $FENCELINE_DIR, or .fenceline.")
  Path path = Path.of(Objects.requireNonNullElse(System.getenv("FENCELINE_DIR"), ".fenceline"));

  ClusterFiles open() throws IOException {
    return ClusterFiles.open(path);
  }

  /** The places of its files, whether or not they exist. */
  ClusterFiles layout() {
    return new ClusterFiles(path);
  }
}
