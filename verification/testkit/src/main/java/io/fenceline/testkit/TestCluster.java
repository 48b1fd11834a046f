package io.fenceline.testkit;

import static java.util.Objects.requireNonNull;

import io.fenceline.api.ClusterFiles;
import io.fenceline.api.EmbeddedLog;
import io.fenceline.api.Server;
import io.fenceline.api.ServerConfig;
import io.fenceline.base.Clock;
import io.fenceline.base.KeyRingFile;
import io.fenceline.base.Ticket;
import io.fenceline.client.Address;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Profile;
import io.fenceline.client.Targets;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import io.fenceline.harness.FaultProxy;
import io.fenceline.protocol.Credential;
import io.fenceline.receipt.Receipt;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Real log nodes and agents, with TLS, disks and the default lease. They run in this JVM, unless
 * the property {@code fenceline.servers.java} names a {@code java} for them.
 */
public final class TestCluster implements AutoCloseable {
  /** The app of every grant made by {@link #grant}. */
  public static final String APP = "app";

  private final Path directory;
  private final boolean splittable;
  private final @Nullable EmbeddedLog log;
  private final @Nullable ForkedCluster forked;
  private final FencelineClient client;
  private final Map<List<String>, FaultProxy> peerProxies = new HashMap<>();
  private final List<TestHost> hosts = new CopyOnWriteArrayList<>();

  /** Founds a cluster of nodes named n1, n2 and so on. */
  public TestCluster(Path directory, int nodes) throws IOException {
    this(directory, nodes, false);
  }

  /** Founds one whose nodes reach each other through proxies, for {@link #splitOff}. */
  public static TestCluster splittable(Path directory, int nodes) throws IOException {
    return new TestCluster(directory, nodes, true);
  }

  private TestCluster(Path directory, int nodes, boolean splittable) throws IOException {
    this.directory = directory;
    this.splittable = splittable;
    String java = splittable ? null : ForkedCluster.JAVA;
    forked = java == null ? null : new ForkedCluster(java, directory, nodes);
    log =
        java == null
            ? new EmbeddedLog(Fixtures.forLog(directory.resolve("cluster")), nodes, Fixtures::port)
            : null;
    client = FencelineClient.open(profile());
    if (java == null) {
      makeKeyRing();
      startServers();
    }
    GateLifetime.opened(this);
  }

  /** Starts a new host's agent, and waits until it holds a lease. */
  public TestHost addHost(String name) throws IOException, InterruptedException {
    if (forked == null) {
      return addHostOnClock(name, Clock.system());
    }
    TestHost host = new TestHost(directory.resolve(name), name, forked);
    hosts.add(host);
    return host;
  }

  /** Starts a host behind these feeders. Its wires that can be cut are those to the log's nodes. */
  public TestHost addHost(Credential host, List<InetSocketAddress> feeders)
      throws IOException, InterruptedException {
    return addHost(host, feeders, Clock.system());
  }

  /** Starts a host whose agent and guards all go by that clock. */
  public TestHost addHostOnClock(String name, Clock clock)
      throws IOException, InterruptedException {
    return addHost(issueHost(name), List.of(), clock);
  }

  private TestHost addHost(Credential credential, List<InetSocketAddress> feeders, Clock clock)
      throws IOException, InterruptedException {
    Path home = directory.resolve(credential.name());
    List<Integer> agentPorts =
        nodes().stream().map(node -> Address.parse(node.agentListen()).port()).toList();
    TestHost host =
        new TestHost(
            home,
            keyRing(),
            clock,
            new EmbeddedAgent(home, credential, agentPorts, feeders, clock));
    hosts.add(host);
    return host;
  }

  /** The key ring that every host's components use by default. */
  public Path keyRing() {
    return directory.resolve(KeyRingFile.NAME);
  }

  private void makeKeyRing() throws IOException {
    if (!Files.exists(keyRing())) {
      try (Permit.Scope own = Gate.exempt()) {
        Files.createDirectories(directory);
        KeyRingFile.create(keyRing());
      }
    }
  }

  public Credential issueHost(String name) throws IOException {
    return files().issueHost(name);
  }

  public Server server(String node) {
    return requireNonNull(log().servers().get(node), node);
  }

  public ClusterFiles files() {
    return log().files();
  }

  /** Holds all traffic between one log node and the others. Hosts and clients still reach it. */
  public void splitOff(String node) {
    if (!splittable) {
      throw new IllegalStateException("this cluster was not founded as splittable");
    }
    peerProxies.entrySet().stream()
        .filter(proxy -> proxy.getKey().contains(node))
        .forEach(proxy -> proxy.getValue().hold());
  }

  public List<ServerConfig> nodes() throws IOException {
    return log().files().configs();
  }

  /** What {@link #client} was opened with. */
  public Profile profile() throws IOException {
    return Profile.read(directory.resolve("cluster/client.json"));
  }

  /** A client with every role. */
  public FencelineClient client() {
    return client;
  }

  /** Grants in the current epoch, whichever that is. */
  public Ticket grant(String patient, String scope) {
    var target = Targets.grant(patient, APP, scope);
    int epoch = FencelineClient.await(client.lookUp(target)).epoch();
    return Ticket.parse(FencelineClient.await(client.grant(new Grant(target, epoch))));
  }

  /** Grants a new scope to the patients p0, p1 and so on. */
  public List<Ticket> grantMany(String scope, int patients) {
    List<Ticket> tickets = new ArrayList<>();
    while (tickets.size() < patients) {
      var batch =
          IntStream.range(tickets.size(), patients)
              .limit(10_000)
              .mapToObj(i -> Grant.of("p" + i, APP, scope))
              .toList();
      FencelineClient.await(client.grantBatch(batch, true))
          .tickets()
          .forEach(text -> tickets.add(Ticket.parse(text)));
    }
    return tickets;
  }

  /** Makes the grant of a ring's new key. */
  public Ticket grantKey(String id) {
    return grant("key-" + id, "write");
  }

  /** Revokes the grant of the ring's oldest key, and returns that key's id. */
  public String retireOldestKey(Path ring) throws IOException {
    String id = KeyRingFile.parse(KeyRingFile.read(ring)).get(0).toString();
    revoke("key-" + id, "write");
    return id;
  }

  /** Revokes a grant, and returns its complete receipt with every component listed. */
  public Receipt revoke(String patient, String scope) {
    Receipt receipt = client.revoke(Targets.grant(patient, APP, scope)).await();
    return FencelineClient.await(client.fullReceipt(receipt.id()));
  }

  /** Stops everything and starts it again. The hosts lose their tables, as in a reboot. */
  public void restart() throws IOException, InterruptedException {
    for (TestHost host : hosts) {
      host.powerOff();
    }
    restartLog();
    for (TestHost host : hosts) {
      host.boot();
    }
  }

  /** Stops every log node, and starts them again. */
  public void restartLog() throws IOException {
    stopServers();
    startServers();
  }

  @Override
  public void close() throws IOException {
    for (TestHost host : hosts) {
      host.close();
    }
    client.close();
    if (forked == null) {
      stopServers();
      log().close();
    } else {
      forked.close();
    }
    GateLifetime.closed(this);
  }

  private EmbeddedLog log() {
    return requireNonNull(log, ForkedCluster.UNSUPPORTED);
  }

  private void startServers() throws IOException {
    for (ServerConfig config : nodes()) {
      log().start(splittable ? config.withRoutes(throughProxies(config)) : config);
    }
  }

  private Map<String, String> throughProxies(ServerConfig from) throws IOException {
    Map<String, String> routes = new HashMap<>();
    for (var to : from.members().entrySet()) {
      if (!to.getKey().equals(from.name())) {
        FaultProxy proxy = new FaultProxy(Address.parse(to.getValue()).port());
        peerProxies.put(List.of(from.name(), to.getKey()), proxy);
        routes.put(to.getValue(), "127.0.0.1:" + Fixtures.declared(proxy.port()));
      }
    }
    return routes;
  }

  private void stopServers() {
    log().stopAll();
    peerProxies.values().forEach(FaultProxy::close);
  }
}
