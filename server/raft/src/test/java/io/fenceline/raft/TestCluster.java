package io.fenceline.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.Latency;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.Credential;
import io.fenceline.raft.storage.MarkFiles;
import io.fenceline.raft.storage.StoredEntries;
import io.fenceline.raft.storage.pb.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.commons.io.FileUtils;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/**
 * Real nodes in this process, with real disks and TLS, and a {@link FaultProxy} between each pair.
 */
final class TestCluster implements AutoCloseable {
  final Authority authority = Authority.create();
  final List<Node> nodes = new CopyOnWriteArrayList<>();
  final Set<String> withdrawn = ConcurrentHashMap.newKeySet();
  private final Path root;
  private final int founders;
  private final Map<List<Node>, FaultProxy> proxies = new ConcurrentHashMap<>();
  private final AtomicInteger written = new AtomicInteger();
  boolean wired = true;

  /** Makes the nodes without starting them. The spares may join later. */
  TestCluster(Path root, int founders, int spares) {
    this.root = root;
    this.founders = founders;
    for (int i = 1; i <= founders + spares; i++) {
      nodes.add(new Node("n" + i, i > founders));
    }
  }

  static ConditionFactory await() {
    return Awaitility.await()
        .atMost(Duration.ofSeconds(30))
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(5));
  }

  TestCluster start() throws IOException {
    for (Node node : nodes.subList(0, founders)) {
      node.start();
    }
    awaitOpen();
    return this;
  }

  List<Node> running() {
    return nodes.stream().filter(node -> node.log != null).toList();
  }

  void awaitOpen() {
    await().until(() -> running().stream().allMatch(node -> node.log.leader().isPresent()));
  }

  Node leader() {
    return leaderAmong(nodes);
  }

  Node leaderAmong(Collection<Node> candidates) {
    return await()
        .until(
            () -> candidates.stream().filter(Node::leads).findAny().orElse(null), Objects::nonNull);
  }

  List<Node> others(Node... except) {
    return running().stream().filter(node -> !List.of(except).contains(node)).toList();
  }

  /** Commits new entries, and returns their texts. */
  List<String> commit(int count) {
    return commitAmong(nodes, count);
  }

  /** An entry whose leader is deposed is not counted, as a client would not count it. */
  List<String> commitAmong(Collection<Node> candidates, int count) {
    List<String> texts = new ArrayList<>();
    await()
        .until(() -> {
          Node leader = leaderAmong(candidates);
          Map<String, CompletableFuture<Void>> open = new LinkedHashMap<>();
          for (int i = texts.size(); i < count; i++) {
            String text = "entry-" + written.incrementAndGet();
            open.put(text, leader.propose(text.getBytes(UTF_8)));
          }
          for (var entry : open.entrySet()) {
            if (entry.getValue().handle((ok, failure) -> failure == null).get(20, SECONDS)) {
              texts.add(entry.getKey());
            }
          }
          return texts.size() == count;
        });
    return texts;
  }

  /** Waits until the nodes have applied the same entries, with the accepted ones among them. */
  void assertAgree(Collection<Node> among, List<String> accepted) {
    await()
        .untilAsserted(() -> {
          List<String> first = among.iterator().next().replica.texts();
          assertThat(among).allMatch(node -> node.replica.texts().equals(first));
          assertThat(first.stream().filter(Set.copyOf(accepted)::contains)).isEqualTo(accepted);
        });
  }

  void cut(Node one, Node other) {
    proxy(one, other).drop();
    proxy(other, one).drop();
  }

  /** For good, between each of some nodes and each of some others. */
  void slow(List<Node> some, List<Node> others, Latency lag) {
    for (Node one : some) {
      for (Node other : others) {
        proxy(one, other).delay(lag);
        proxy(other, one).delay(lag);
      }
    }
  }

  void mend(Node one, Node other) {
    proxy(one, other).heal();
    proxy(other, one).heal();
  }

  void isolate(Node node) {
    nodes.stream().filter(other -> other != node).forEach(other -> cut(node, other));
  }

  void heal() {
    proxies.values().forEach(FaultProxy::heal);
  }

  FaultProxy proxy(Node from, Node to) {
    return proxies.computeIfAbsent(List.of(from, to), _ -> new FaultProxy(to.port));
  }

  @Override
  public void close() throws IOException {
    running().stream().sorted(Comparator.comparing(Node::leads)).forEach(Node::stop);
    proxies.values().forEach(FaultProxy::close);
    for (Node node : nodes) {
      node.loseMemory();
    }
  }

  /** Stops the nodes. None may have stopped by itself, or hold other bytes under an entry's id. */
  void assertStoredAlike() throws IOException {
    List<Node> stopping = running();
    stopping.forEach(node -> assertThat(node.fatal).isNotDone());
    stopping.stream().sorted(Comparator.comparing(Node::leads)).forEach(Node::stop);
    Map<LogId, LogEntry> seen = new HashMap<>();
    for (Node node : stopping) {
      for (LogEntry entry : new StoredEntries(node.directory).withData()) {
        assertThat(entry.hasChecksum() && !entry.isCorrupted())
            .as("%s on %s", entry, node)
            .isTrue();
        assertThat(seen.computeIfAbsent(entry.getId(), _ -> entry)).isEqualTo(entry);
      }
    }
  }

  final class Node {
    final String name;
    final int port = FreePorts.one();
    final Credential credential;
    final Path directory;
    final boolean joining;
    UnaryOperator<RaftOptions.Builder> settings = UnaryOperator.identity();
    Supplier<ListReplica> replicas = ListReplica::new;
    volatile Runnable beforeSync = () -> {};
    volatile RaftLog log;
    volatile ListReplica replica;
    volatile CompletableFuture<Throwable> fatal;

    private Node(String name, boolean joining) {
      this.name = name;
      this.joining = joining;
      credential = authority.issueNode(name, List.of());
      directory = root.resolve(name);
    }

    String address() {
      return "127.0.0.1:" + port;
    }

    RaftOptions options() {
      Map<String, String> members = new HashMap<>(Map.of(name, address()));
      nodes.subList(0, founders).forEach(node -> members.put(node.name, node.address()));
      Map<String, String> routes = new HashMap<>();
      nodes.stream()
          .filter(node -> wired && node != this)
          .forEach(node -> routes.put(node.address(), proxy(this, node).address()));
      fatal = new CompletableFuture<>();
      return settings
          .apply(
              RaftOptions.builder(directory, members, credential)
                  .routes(routes)
                  .joining(joining)
                  .withdrawn(withdrawn::contains)
                  .beforeSync(() -> beforeSync.run())
                  .onFatal(fatal::complete))
          .build();
    }

    void start() throws IOException {
      replica = replicas.get();
      log = RaftLog.start(options(), replica);
    }

    void stop() {
      RaftLog stopping = log;
      log = null;
      stopping.close();
    }

    /** Leaves no mark of an orderly stop, and returns the one that was in memory before it. */
    byte[] stopAsInACrash() throws IOException {
      await()
          .until(() ->
              others(this).stream()
                  .allMatch(
                      other -> other.mark().getPeersOrDefault(name, 0) == mark().getLineage()));
      isolate(this);
      await().until(() -> others(this).stream().noneMatch(other -> viewOf(other).reachable()));
      byte[] memory = Files.readAllBytes(memoryFile());
      stop();
      Files.delete(directory.resolve("stopped"));
      Files.write(memoryFile(), memory);
      heal();
      return memory;
    }

    boolean leads() {
      return log != null && replica.leadingTerm > 0;
    }

    CompletableFuture<Void> propose(byte[] entry) {
      CompletableFuture<Void> done = new CompletableFuture<>();
      long term = replica.leadingTerm;
      RaftLog running = log;
      if (running == null) {
        return CompletableFuture.failedFuture(new IOException("stopped"));
      }
      running.propose(term, entry, done);
      return done;
    }

    /** What this node says about a member. */
    ReplicatedLog.NodeView viewOf(Node member) {
      return log.nodes().stream().filter(v -> v.name().equals(member.name)).findAny().orElseThrow();
    }

    String trouble() {
      return String.valueOf(viewOf(this).trouble());
    }

    /** Restarts the node, and returns a copy of its disk from in between. */
    Path copyDisk() throws IOException {
      stop();
      Path copy = root.resolve(name + "-copy-" + written.incrementAndGet());
      FileUtils.copyDirectory(directory.toFile(), copy.toFile());
      start();
      awaitOpen();
      return copy;
    }

    Path memoryFile() {
      return RaftLog.restartMark(credential);
    }

    Mark mark() {
      // A read that meets a write fails its checksum.
      return await().until(() -> MarkFiles.read(memoryFile()), Objects::nonNull);
    }

    /** What a reboot or a power cut does to a stopped node. */
    void loseMemory() throws IOException {
      Files.deleteIfExists(memoryFile());
    }

    void wipeDisk() throws IOException {
      FileUtils.deleteDirectory(directory.toFile());
    }

    void replaceDisk(Path copy) throws IOException {
      wipeDisk();
      FileUtils.copyDirectory(copy.toFile(), directory.toFile());
    }

    @Override
    public String toString() {
      return name;
    }
  }
}
