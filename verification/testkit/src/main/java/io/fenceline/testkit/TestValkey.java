package io.fenceline.testkit;

import io.fenceline.harness.Child;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Starts a real Valkey or Redis server on loopback. {@code VALKEY_SERVER} may name its program. */
public final class TestValkey {
  /**
   * The package redis-tools starts no service, and this program of it is the server under that
   * name.
   */
  private static final String DEBIANS = "/usr/bin/redis-check-rdb";

  private TestValkey() {}

  /** Returns once it takes connections. Its dumps go into the directory, and are not compressed. */
  public static Child start(Path directory, int port) throws Exception {
    Path program =
        Files.createSymbolicLink(
            directory.resolve("redis-server"),
            Path.of(System.getenv().getOrDefault("VALKEY_SERVER", DEBIANS)));
    Child server =
        Child.start(
            directory.resolve("server.log"),
            List.of(
                program.toString(),
                "--bind",
                "127.0.0.1",
                "--port",
                "" + port,
                "--dir",
                directory.toString(),
                "--rdbcompression",
                "no"));
    server.awaitOutput("Ready to accept connections");
    return server;
  }
}
