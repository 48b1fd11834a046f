package io.fenceline.cli;

import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The public key that an auditor trusts. It is never taken from a receipt or a server. */
final class KeyOption {
  @Option(
      names = "--key",
      paramLabel = "FILE",
      description = "The cluster's public key. Default: receipt.pub in the cluster's directory.")
  @Nullable Path path;

  Verifier verifier(DirectoryOption directory) throws IOException {
    Path file = path == null ? directory.layout().publicKeyFile() : path;
    if (path == null && !Files.exists(file)) {
      throw new IllegalArgumentException("name the cluster's public key file with --key");
    }
    try {
      return Verifier.parse(Files.readString(file));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }
}
