package io.fenceline.api;

import java.io.IOException;
import java.nio.file.Path;

/** A log node in a process of its own, which ends when its parent does. */
record NodeProcess(Process process) implements AutoCloseable {
  static NodeProcess start(Path configFile) throws IOException {
    return start(configFile, "2g");
  }

  static NodeProcess start(Path configFile, String heap) throws IOException {
    return new NodeProcess(
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Xmx" + heap,
                "@../bin/log-node.options",
                "-cp",
                System.getProperty("java.class.path"),
                NodeProcess.class.getName(),
                configFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(configFile.resolveSibling("output.txt").toFile())
            .start());
  }

  NodeProcess signal(String name) throws IOException, InterruptedException {
    if (new ProcessBuilder("kill", "-" + name, "" + process.pid()).start().waitFor() != 0) {
      throw new IOException("cannot send SIG" + name);
    }
    return this;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  static void main(String[] arguments) throws IOException {
    try (Server _ = Server.start(ServerConfig.read(Path.of(arguments[0])))) {
      System.in.readAllBytes();
    }
  }
}
