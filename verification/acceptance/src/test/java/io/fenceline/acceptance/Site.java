package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.api.ServerConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Profile;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** An operator's machines: processes of bin/fenceline, with a loopback address for each node. */
final class Site {
  static final Path HOME = Path.of(System.getProperty("fenceline.home"));
  static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final ObjectMapper JSON = new ObjectMapper();

  /** These processes live for seconds, too short for the optimising compiler to pay. */
  static final String JVM_OPTIONS = "-Xmx512m -XX:TieredStopAtLevel=1";

  private final Path directory;
  private final Path tmpfs;
  private final String jvmOptions;
  private final String network = "127.%d.%d.".formatted(randomOctet(), randomOctet());
  private final int port = FreePorts.inARow(3);
  private final Map<String, Child> running = new HashMap<>();
  private final Deque<AutoCloseable> owned = new ArrayDeque<>();
  private int started;

  Site(Path directory, Path tmpfs, String jvmOptions) throws IOException {
    this.jvmOptions = jvmOptions;
    this.directory = directory;
    this.tmpfs = tmpfs;
    // A test that opens a guard goes on playing the operator and the callers.
    Gate.declare("code:io.fenceline.acceptance.", "file:" + directory);
  }

  private static int randomOctet() {
    return ThreadLocalRandom.current().nextInt(1, 255);
  }

  Path file(String name) {
    return directory.resolve(name);
  }

  /** Has it closed with the site, before whatever was given earlier. */
  <T extends AutoCloseable> T own(T part) {
    owned.push(part);
    return part;
  }

  void close() throws Exception {
    while (!owned.isEmpty()) {
      owned.pop().close();
    }
  }

  Child start(String label, List<String> command) throws IOException {
    List<String> words = new ArrayList<>(List.of("env", "FENCELINE_JAVA_OPTS=" + jvmOptions));
    words.addAll(command);
    return own(Child.start(file("%03d-%s.log".formatted(++started, label)), words));
  }

  /** Starts the command with these words, which are split at spaces. */
  Child fenceline(String label, String words) throws IOException {
    List<String> command = new ArrayList<>(List.of(HOME.resolve("bin/fenceline").toString()));
    command.addAll(List.of(words.split(" ")));
    return start(label, command);
  }

  /** Runs the command, checks its exit status, and returns what it printed. */
  String run(int status, String words) throws Exception {
    Child child = fenceline("command", words);
    assertThat(child.process().waitFor(3, TimeUnit.MINUTES)).as("%s ends", words).isTrue();
    assertThat(child.process().exitValue()).as("%s:%n%s", words, child.output()).isEqualTo(status);
    return child.output();
  }

  JsonNode ok(String words) throws Exception {
    return JSON.readTree(run(0, words + " --json").lines().toList().getLast());
  }

  void edit(String name, Consumer<ObjectNode> change) throws IOException {
    ObjectNode json = (ObjectNode) JSON.readTree(file(name).toFile());
    change.accept(json);
    JSON.writeValue(file(name).toFile(), json);
  }

  /** Node nX is on machine X. The offset is 0 for peers, 1 for agents and 2 for the API. */
  String address(String node, int offset) {
    return network + node.substring(1) + ":" + (port + offset);
  }

  static String nodeFile(String node) {
    return ".fenceline/nodes/" + node + "/node.json";
  }

  static String agentFile(String host) {
    return ".fenceline/hosts/" + host + "/agent.json";
  }

  Path data(String node) {
    return file(nodeFile(node)).resolveSibling("data");
  }

  Path shared(String host) {
    return tmpfs.resolve(host);
  }

  void found(List<String> nodes, String... options) throws Exception {
    init(nodes, options);
    launch(nodes);
  }

  void init(List<String> nodes, String... options) throws Exception {
    StringBuilder words = new StringBuilder("init");
    List.of(options).forEach(option -> words.append(" " + option));
    nodes.forEach(node -> words.append(" --node " + node + "=" + address(node, 0)));
    ok(words.toString());
  }

  /** Starts the nodes without waiting for them. */
  void launch(List<String> nodes) throws IOException {
    for (String node : nodes) {
      running.put(node, fenceline(node, "log --config " + nodeFile(node)));
    }
  }

  /** Starts the nodes, and waits until each has caught up. */
  void startNodes(List<String> nodes) throws Exception {
    launch(nodes);
    awaitHealthy(nodes);
  }

  void awaitHealthy(List<String> nodes) throws Exception {
    for (String node : nodes) {
      process(node).awaitOutput("the start gate is open");
      try (FencelineClient client = client(List.of(node))) {
        FencelineClient.await(client.checkpoint());
      }
    }
  }

  void addHost(String host) throws Exception {
    ok("credential issue " + host + " --shared " + shared(host));
    startAgent(host);
  }

  void startAgent(String host) throws Exception {
    running.put(host, fenceline(host, "agent --config " + agentFile(host)));
  }

  /** Replaces a host's agent with one that has got ready beside it. */
  void handOver(String host) throws Exception {
    Child next = fenceline(host, "agent --standby --config " + agentFile(host));
    next.awaitOutput("Ready to take over");
    stop(List.of(host));
    running.put(host, next);
    next.awaitOutput("serves the guards");
  }

  Child process(String name) {
    return Objects.requireNonNull(running.get(name), name);
  }

  /** Sends SIGTERM, and expects each to end by it. */
  void stop(List<String> names) throws Exception {
    names.forEach(name -> process(name).process().destroy());
    for (String name : names) {
      Process process = process(name).process();
      assertThat(process.waitFor(PATIENCE)).as("%s stops on SIGTERM", name).isTrue();
      assertThat(process.exitValue()).as(process(name).output()).isEqualTo(128 + 15);
    }
  }

  void kill(List<String> names) {
    names.forEach(name -> process(name).close());
  }

  /** What a reboot or a power cut does to nodes that are not running. */
  void loseMemory(List<String> nodes) throws IOException {
    for (String node : nodes) {
      Files.deleteIfExists(ServerConfig.read(file(nodeFile(node))).restartMark());
    }
  }

  /** An administrator's client of these nodes alone. */
  FencelineClient client(List<String> nodes) throws IOException {
    return FencelineClient.open(
        Profile.read(file(".fenceline/client.json"))
            .withNodes(nodes.stream().map(node -> address(node, 2)).toList())
            .withPatience(PATIENCE));
  }

  /** Opens a guard in this process, and waits for its lease. */
  Guard guard(String host) throws Exception {
    process(host).awaitOutput("serves the guards");
    Guard guard = own(Guard.open(GuardOptions.of(shared(host), "on-" + host, "importer", "test")));
    assertThat(guard.awaitLease(PATIENCE)).as("a lease on %s", host).isTrue();
    return guard;
  }

  static String leader(FencelineClient client) throws Exception {
    return Objects.requireNonNull(client.status().get().leader(), "a leader");
  }
}
