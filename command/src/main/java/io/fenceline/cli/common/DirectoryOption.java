package io.fenceline.cli.common;

import io.fenceline.api.ClusterFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import picocli.CommandLine.Option;

/** Where the cluster's files are. */
public final class DirectoryOption {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      order = 90,
      description = "The cluster's directory. Default: $FENCELINE_DIR, or .fenceline.")
  public Path path =
      Path.of(Objects.requireNonNullElse(System.getenv("FENCELINE_DIR"), ".fenceline"));

  public ClusterFiles open() throws IOException {
    return ClusterFiles.open(path);
  }

  /** The places of its files, whether or not they exist. */
  public ClusterFiles layout() {
    return new ClusterFiles(path);
  }
}
