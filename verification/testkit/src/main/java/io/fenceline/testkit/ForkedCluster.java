package io.fenceline.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link TestCluster} in another JVM, for tests on a Java that is too old for the servers. */
final class ForkedCluster implements AutoCloseable {
  /** The {@code java} that runs the servers. If it is not given, they run in this JVM. */
  static final @Nullable String JAVA = System.getProperty("fenceline.servers.java");

  static final String UNSUPPORTED = "this needs the servers in the test's own JVM";

  private static final String DONE = "fenceline-testkit: done";

  private final Process process;

  ForkedCluster(String java, Path directory, int nodes) throws IOException {
    List<String> command = new ArrayList<>(List.of(java, "--enable-native-access=ALL-UNNAMED"));
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(ForkedCluster.class.getName(), directory.toString(), "" + nodes));
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    awaitDone();
  }

  /** Has the other JVM do something to a host, and waits for it. */
  synchronized void tell(String verb, String host) {
    try {
      process.outputWriter(UTF_8).append(verb + " " + host + "\n").flush();
      awaitDone();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void awaitDone() throws IOException {
    BufferedReader replies = process.inputReader(UTF_8);
    for (String line = replies.readLine(); !DONE.equals(line); line = replies.readLine()) {
      if (line == null) {
        throw new IOException("the cluster's JVM has ended");
      }
    }
  }

  @Override
  public void close() throws IOException {
    process.outputWriter(UTF_8).close();
    process.onExit().join();
  }

  /** Takes the directory and the number of nodes, and serves until its input ends. */
  public static void main(String[] args) throws Exception {
    var replies = System.out;
    System.setOut(System.err);
    int status = 1;
    try (TestCluster cluster = new TestCluster(Path.of(args[0]), Integer.parseInt(args[1]))) {
      var in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      Map<String, TestHost> hosts = new HashMap<>();
      replies.println(DONE);
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        String[] words = line.split(" ", 2);
        switch (words[0]) {
          case "add" -> hosts.put(words[1], cluster.addHost(words[1]));
          case "cut" -> Objects.requireNonNull(hosts.get(words[1])).cutOff();
          case "heal" -> Objects.requireNonNull(hosts.get(words[1])).heal();
          default -> throw new IllegalArgumentException(line);
        }
        replies.println(DONE);
      }
      status = 0;
    } catch (Exception e) {
      e.printStackTrace(System.err);
    } finally {
      System.exit(status);
    }
  }
}
