package io.fenceline.history;

import io.fenceline.receipt.BundleFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Writes bundles of 50,000 revokes, and their key, for the verifiers to be timed on. Takes a
 * directory.
 */
final class BundleBenchmark {
  private BundleBenchmark() {}

  static void main(String[] args) throws IOException {
    Path directory = Files.createDirectories(Path.of(args[0]));
    Files.writeString(directory.resolve("key"), Script.CLUSTER_KEY.publicKey().toString());
    write(directory, "bulk", Incident.large(5_000, 0));
    write(directory, "single", Incident.large(1, 0));
    write(directory, "scattered", Incident.large(1, 40));
  }

  private static void write(Path directory, String name, Incident incident) throws IOException {
    try (History history =
        History.open(directory.resolve(name), "n1", Throwable::printStackTrace)) {
      Nodes.feed(history, incident.script());
      long start = System.nanoTime();
      byte[] file = BundleFile.write(incident.export(history, Incident.BREACH));
      double seconds = (System.nanoTime() - start) / 1e9;
      Files.write(directory.resolve(name + ".bundle"), file);
      System.out.printf("%s: %.1f MB, made in %.1f s%n", name, file.length / 1e6, seconds);
    }
  }
}
