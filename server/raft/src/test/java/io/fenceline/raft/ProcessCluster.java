package io.fenceline.raft;

import static io.fenceline.raft.TestCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.harness.FreePorts;
import io.fenceline.protocol.Authority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Nodes that each run {@link NodeMain} in a process of their own, on loopback. */
final class ProcessCluster implements AutoCloseable {
  final List<Node> nodes = new ArrayList<>();
  private final List<String> members = new ArrayList<>();

  ProcessCluster(Path root, int size) throws IOException {
    Authority authority = Authority.create();
    for (int i = 1; i <= size; i++) {
      Path home = root.resolve("n" + i);
      authority.issueNode("n" + i, List.of()).save(home.resolve("tls"));
      members.add("n" + i + "=127.0.0.1:" + FreePorts.one());
      nodes.add(new Node(home));
    }
  }

  ProcessCluster start() {
    nodes.forEach(Node::start);
    awaitOpen();
    return this;
  }

  void awaitOpen() {
    await().until(() -> nodes.stream().allMatch(node -> node.is("open")));
  }

  void tellAll(String command) {
    nodes.forEach(node -> node.ask(command));
  }

  Node leader() {
    return leaderAmong(nodes);
  }

  Node leaderAmong(List<Node> among) {
    return await()
        .until(
            () -> among.stream().filter(n -> n.is("leads")).findAny().orElse(null),
            Objects::nonNull);
  }

  List<Node> others(Node except) {
    return nodes.stream().filter(node -> node != except).toList();
  }

  @Override
  public void close() {
    nodes.forEach(Node::kill);
  }

  final class Node {
    final Path home;
    private Process process;

    private Node(Path home) {
      this.home = home;
    }

    void start() {
      List<String> command =
          new ArrayList<>(
              List.of(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "--enable-native-access=ALL-UNNAMED",
                  "--sun-misc-unsafe-memory-access=allow",
                  "-XX:+UseZGC",
                  "-Xmx2g",
                  "-Djava.io.tmpdir=" + home,
                  "-Dtest.log=" + System.getProperty("test.log", "OFF"),
                  "-cp",
                  System.getProperty("java.class.path"),
                  NodeMain.class.getName(),
                  home.toString()));
      command.addAll(members);
      try {
        process =
            new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(home.resolve("stderr").toFile()))
                .start();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    String ask(String command) {
      try {
        process.outputWriter(UTF_8).append(command).append('\n').flush();
        return Objects.requireNonNull(process.inputReader(UTF_8).readLine(), home + " has ended");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    boolean is(String question) {
      return Boolean.parseBoolean(ask(question));
    }

    long number(String question) {
      return Long.parseLong(ask(question));
    }

    void signal(String name) throws IOException, InterruptedException {
      new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor();
    }

    void kill() {
      if (process != null) {
        process.destroyForcibly().onExit().join();
      }
    }

    /** Lets the node close in its own time. */
    void stop() throws IOException {
      process.outputWriter(UTF_8).close();
      process.onExit().join();
    }

    long cpuMillis() {
      return process.info().totalCpuDuration().orElseThrow().toMillis();
    }
  }
}
