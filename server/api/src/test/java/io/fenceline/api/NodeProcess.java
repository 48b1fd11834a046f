package io.fenceline.api;

import io.fenceline.harness.Child;
import io.fenceline.harness.JavaCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A log node in a process of its own, which ends when its parent does. */
record NodeProcess(Child child) implements AutoCloseable {
  static NodeProcess start(Path configFile) throws IOException {
    return start(configFile, "2g");
  }

  static NodeProcess start(Path configFile, String heap, String... wrapper) throws IOException {
    List<String> command = new ArrayList<>(List.of(wrapper));
    command.addAll(
        JavaCommand.SERVER
            .with("-Xmx" + heap, "@" + Path.of("../../bin/log-node.options").toAbsolutePath())
            .forMain(NodeProcess.class.getName(), configFile));
    return new NodeProcess(Child.start(configFile.resolveSibling("output.txt"), command));
  }

  Process process() {
    return child.process();
  }

  NodeProcess signal(String name) throws IOException, InterruptedException {
    if (!child.signal(name)) {
      throw new IOException("cannot send SIG" + name);
    }
    return this;
  }

  @Override
  public void close() {
    child.close();
  }

  static void main(String[] arguments) throws IOException {
    try (Server _ = Server.start(ServerConfig.read(Path.of(arguments[0])))) {
      System.in.readAllBytes();
    }
  }
}
