package io.fenceline.raft;

import static io.fenceline.raft.TestCluster.await;

import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.JavaCommand;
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
    private Child child;

    private Node(Path home) {
      this.home = home;
    }

    void start() {
      List<String> command =
          new ArrayList<>(
              JavaCommand.SERVER
                  .with("-XX:+UseZGC", "-Xmx2g", "-Djava.io.tmpdir=" + home)
                  .with("-Dtest.log=" + System.getProperty("test.log", "OFF"))
                  .forMain(NodeMain.class.getName(), home));
      command.addAll(members);
      try {
        child =
            Child.start(
                new ProcessBuilder(command)
                    .redirectError(
                        ProcessBuilder.Redirect.appendTo(home.resolve("stderr").toFile())));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    String ask(String command) {
      try {
        return Objects.requireNonNull(child.ask(command), home + " has ended");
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
      child.signal(name);
    }

    void kill() {
      if (child != null) {
        child.kill();
      }
    }
  }
}
