package io.fenceline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import io.fenceline.agent.Agent;
import io.fenceline.agent.AgentOptions;
import io.fenceline.base.Addresses;
import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Profile;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Enforcement;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.harness.FreePorts;
import io.fenceline.protocol.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Real log nodes, agents and guards on loopback, in this JVM. */
final class Cluster implements AutoCloseable {
  static final Duration START = Duration.ofSeconds(60);

  final ClusterFiles files;
  final Map<String, Server> servers;
  final EmbeddedLog log;
  private final Closer parts = Closer.create();

  /** Makes the files, and starts nothing. */
  Cluster(Path directory, int nodes) throws IOException {
    log = closing(new EmbeddedLog(directory, nodes, FreePorts::one));
    files = log.files();
    servers = log.servers();
  }

  static Cluster start(Path directory, int nodes) throws IOException {
    Cluster cluster = new Cluster(directory, nodes);
    cluster.log.startAll();
    await()
        .atMost(START)
        .until(() -> cluster.servers.values().stream().allMatch(s -> s.service().inTouch()));
    return cluster;
  }

  static ClusterFiles.Node node(String name) {
    return EmbeddedLog.node(name, FreePorts::one);
  }

  Server start(ServerConfig config) throws IOException {
    return log.start(config);
  }

  String follower() {
    return servers.keySet().stream()
        .filter(n -> !servers.get(n).service().leads())
        .findFirst()
        .orElseThrow();
  }

  Profile profile(String name, Role... roles) throws IOException {
    return files.profile().withToken(files.issueToken(name, Set.of(roles)).text());
  }

  FencelineClient client(Profile profile) throws IOException {
    return closing(FencelineClient.open(profile));
  }

  /** With a token as an earlier release made it. */
  FencelineClient clientWithClaims(String claims) throws IOException {
    String keyFile = Files.readString(files.directory().resolve("secrets/token.key")).strip();
    byte[] key = HexFormat.of().parseHex(keyFile.substring(keyFile.indexOf(' ') + 1));
    String token = claims + "~" + Hashing.hmacSha256(key).hashString(claims, UTF_8);
    return client(files.profile().withToken(token));
  }

  Agent startAgent(String host) throws IOException {
    return startAgent(host, files.issueHost(host));
  }

  Agent startAgent(String host, Credential credential) throws IOException {
    var logs = files.configs().stream().map(node -> Addresses.resolve(node.agentListen())).toList();
    return closing(Agent.start(AgentOptions.of(table(host), logs, credential)));
  }

  /** Opens guards that arm no kill timer, since they share the test's process. */
  List<Guard> openGuards(String host, String kind, String owner, List<String> names)
      throws Exception {
    List<Guard> guards = new ArrayList<>();
    for (String name : names) {
      GuardOptions options = GuardOptions.of(table(host), name, kind, owner);
      guards.add(
          closing(Guard.open(options.withEnforcement(Enforcement.RECEIVER).withoutInterception())));
    }
    for (Guard guard : guards) {
      if (!guard.awaitLease(START)) {
        throw new IllegalStateException("a guard on " + host + " got no lease");
      }
    }
    return guards;
  }

  /** An effect that ignores its abort, and so holds a receipt open. */
  static Permit beginStubbornEffect(Guard guard, Ticket ticket)
      throws Refused, InterruptedException {
    EffectOptions options =
        EffectOptions.receiverEnforced(Duration.ofMillis(2_500)).withAbort(() -> {});
    guard.awaitLease(options, START);
    return guard.begin(ticket, options);
  }

  <T extends AutoCloseable> T closing(T part) {
    parts.register(() -> {
      try {
        part.close();
      } catch (Exception e) {
        throw new IOException(e);
      }
    });
    return part;
  }

  @Override
  public void close() throws IOException {
    parts.close();
  }

  Path table(String host) {
    return files.directory().resolve("run").resolve(host);
  }
}
