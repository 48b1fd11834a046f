package io.fenceline.cli.evidence;

import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.client.UsersFiles;
import io.fenceline.receipt.KeyFile;
import io.fenceline.receipt.Verifier;
import io.fenceline.receipt.VerifierKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The public key that an auditor trusts. It is never taken from a receipt or a server. */
final class KeyOption {
  @Option(
      names = "--key",
      paramLabel = "FILE",
      description = "The cluster's key file. Default: receipt.pub in the cluster's directory.")
  @Nullable Path path;

  @Option(
      names = "--witness-key",
      paramLabel = "FILE",
      description = "A witness's public key, whose cosignature is then required. May be repeated.")
  List<Path> witnessKeys = new ArrayList<>();

  Verifier verifier(DirectoryOption directory) throws IOException {
    Path file = path == null ? directory.layout().publicKeyFile() : path;
    if (path == null && !Files.exists(file)) {
      throw new IllegalArgumentException("name the cluster's public key file with --key");
    }
    Verifier verifier = read(file);
    for (Path witness : witnessKeys) {
      verifier = verifier.requiring(parse(witness, VerifierKey::parseWitness));
    }
    return verifier;
  }

  static Verifier read(Path file) throws IOException {
    return new Verifier(KeyFile.read(file));
  }

  private static <T> T parse(Path file, Function<String, T> parser) throws IOException {
    try {
      return parser.apply(UsersFiles.read(file));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }
}
