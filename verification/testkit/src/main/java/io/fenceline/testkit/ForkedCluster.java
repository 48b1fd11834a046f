package io.fenceline.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.guard.Permit;
import io.fenceline.harness.Child;
import io.fenceline.harness.JavaCommand;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link TestCluster} in another JVM, for tests on a Java that is too old for the servers. */
final class ForkedCluster implements AutoCloseable {
  /** The {@code java} that runs the servers. If it is not given, they run in this JVM. */
  static final @Nullable String JAVA = System.getProperty("fenceline.servers.java");

  static final String UNSUPPORTED = "this needs the servers in the test's own JVM";

  private static final String DONE = "fenceline-testkit: done";

  private final Child child;

  ForkedCluster(String java, Path directory, int nodes) throws IOException {
    child =
        Child.interactive(
            JavaCommand.SERVER
                .withJava(java)
                .forMain(ForkedCluster.class.getName(), directory, nodes));
    awaitDone();
  }

  /**
   * Has the other JVM do something to a host, and waits for it. A test may call this in an effect,
   * where the guard would refuse the write and close the pipe, which ends the cluster.
   */
  synchronized void tell(String verb, String host) {
    try (Permit.Scope outside = Permit.outside()) {
      child.tell(verb + " " + host);
      awaitDone();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void awaitDone() throws IOException {
    for (String line = child.reply(); !DONE.equals(line); line = child.reply()) {
      if (line == null) {
        throw new IOException("the cluster's JVM has ended");
      }
    }
  }

  @Override
  public void close() {
    child.endInput();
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
