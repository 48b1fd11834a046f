package io.fenceline.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs receipt/verifier/verify.mjs with the {@link Script}'s key. */
final class SecondVerifier {
  private SecondVerifier() {}

  /** Returns what it says of a file in the directory. */
  static String run(Path directory, String file, String... options) throws IOException {
    Files.writeString(directory.resolve("key"), Script.CLUSTER_KEY.publicKey().toString());
    String verifier = Path.of("../../receipt/verifier/verify.mjs").toAbsolutePath().toString();
    List<String> command = new ArrayList<>(List.of("node", verifier, "key", file));
    command.addAll(List.of(options));
    Process node =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    return new String(node.getInputStream().readAllBytes(), UTF_8);
  }
}
