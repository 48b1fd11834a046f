package io.fenceline.dist;

import io.fenceline.client.FencelineClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives a class's tests the cluster of {@code fenceline up}. */
abstract class OnLocalCluster {
  static Shell shell;
  static FencelineClient client;

  @BeforeAll
  static void up(@TempDir Path directory) throws Exception {
    shell = Shell.in(directory);
    shell.ok("up --port 0");
    client = FencelineClient.open(shell.file(".fenceline/client.json"));
  }

  @AfterAll
  static void down() throws Exception {
    client.close();
    shell.ok("down --delete");
  }

  static void write(String name, String text) throws IOException {
    Files.writeString(shell.file(name), text);
  }

  static long position() {
    return FencelineClient.await(client.status()).position();
  }
}
