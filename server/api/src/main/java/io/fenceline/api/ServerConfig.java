package io.fenceline.api;

import io.fenceline.base.Addresses;
import io.fenceline.base.LeaseTerms;
import io.fenceline.client.ConfigFile;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.Identity;
import io.fenceline.raft.RaftLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One log node's configuration file. docs/deployment.md describes each key.
 *
 * @param data where the node keeps its log, state and history
 * @param keys the directory with its credential, the receipt key and the token key
 * @param members each member's name and peer address, this node included
 * @param routes for a member's peer address, another address to dial in its place
 * @param joining this node is no founder, and waits to be added
 * @param site where this node stands, or empty
 * @param leadingSite where the leader should stand, or empty
 */
public record ServerConfig(
    String name,
    Path data,
    Path keys,
    String peerListen,
    String agentListen,
    String apiListen,
    Map<String, String> members,
    Map<String, String> routes,
    boolean joining,
    LeaseTerms lease,
    String site,
    String leadingSite) {

  private static final List<String> KEYS =
      List.of(
          "name",
          "data",
          "keys",
          "peer_listen",
          "agent_listen",
          "api_listen",
          "members",
          "routes",
          "joining",
          "lease_millis",
          "site",
          "leading_site");

  public ServerConfig {
    members = Map.copyOf(members);
    routes = Map.copyOf(routes);
    members.keySet().forEach(Identity::checkName);
    Stream.of(site, leadingSite).filter(each -> !each.isEmpty()).forEach(Identity::checkName);
    checkAddress("peer_listen", peerListen);
    checkAddress("agent_listen", agentListen);
    checkAddress("api_listen", apiListen);
    members.values().forEach(address -> checkAddress("members", address));
    routes.values().forEach(address -> checkAddress("routes", address));
    routes.keySet().forEach(address -> checkAddress("routes", address));
    if (!members.containsKey(name)) {
      throw new IllegalArgumentException("'members' must include this node, " + name);
    }
    if (Set.copyOf(members.values()).size() < members.size()) {
      throw new IllegalArgumentException("two 'members' have the same address");
    }
    if (Set.copyOf(List.of(peerListen, agentListen, apiListen)).size() < 3) {
      throw new IllegalArgumentException(
          "'peer_listen', 'agent_listen' and 'api_listen' must all differ");
    }
  }

  /** Of a cluster without sites. */
  public ServerConfig(
      String name,
      Path data,
      Path keys,
      String peerListen,
      String agentListen,
      String apiListen,
      Map<String, String> members,
      Map<String, String> routes,
      boolean joining,
      LeaseTerms lease) {
    this(
        name,
        data,
        keys,
        peerListen,
        agentListen,
        apiListen,
        members,
        routes,
        joining,
        lease,
        "",
        "");
  }

  /**
   * Reads and checks a file.
   *
   * @throws IllegalArgumentException naming the file and the key at fault
   */
  public static ServerConfig read(Path file) throws IOException {
    return ConfigFile.read(
        file,
        KEYS,
        keys ->
            new ServerConfig(
                keys.text("name"),
                keys.path("data"),
                keys.path("keys"),
                keys.has("peer_listen") ? keys.text("peer_listen") : "127.0.0.1:7401",
                keys.has("agent_listen") ? keys.text("agent_listen") : "127.0.0.1:7402",
                keys.has("api_listen") ? keys.text("api_listen") : "127.0.0.1:7403",
                keys.textMap("members"),
                keys.has("routes") ? keys.textMap("routes") : Map.of(),
                keys.has("joining") && keys.flag("joining"),
                keys.has("lease_millis")
                    ? new LeaseTerms(keys.number("lease_millis"))
                    : LeaseTerms.DEFAULT,
                keys.has("site") ? keys.text("site") : "",
                keys.has("leading_site") ? keys.text("leading_site") : ""));
  }

  public void write(Path file) throws IOException {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("name", name);
    values.put("data", data);
    values.put("keys", keys);
    values.put("peer_listen", peerListen);
    values.put("agent_listen", agentListen);
    values.put("api_listen", apiListen);
    values.put("members", new TreeMap<>(members));
    values.put("routes", new TreeMap<>(routes));
    values.put("joining", joining);
    values.put("lease_millis", lease.leaseMillis());
    values.put("site", site);
    values.put("leading_site", leadingSite);
    values.values().removeIf(""::equals);
    ConfigFile.write(file, values);
  }

  /** The part of {@link #data} that a backup is restored into. */
  public Path state() {
    return data.resolve("state");
  }

  /** The part of {@link #data} that holds the replicated log. */
  public Path raft() {
    return data.resolve("raft");
  }

  /** The file in memory that a reboot takes from the node. */
  public Path restartMark() throws IOException {
    return RaftLog.restartMark(Credential.load(keys));
  }

  public ServerConfig withRoutes(Map<String, String> routes) {
    return new ServerConfig(
        name,
        data,
        keys,
        peerListen,
        agentListen,
        apiListen,
        members,
        routes,
        joining,
        lease,
        site,
        leadingSite);
  }

  public ServerConfig withSites(String own, String leading) {
    return new ServerConfig(
        name,
        data,
        keys,
        peerListen,
        agentListen,
        apiListen,
        members,
        routes,
        joining,
        lease,
        own,
        leading);
  }

  /** Where the other members reach this node. */
  String peerAddress() {
    return Objects.requireNonNull(members.get(name));
  }

  /**
   * As a member of a restored cluster. Its members come with the restored data, so it founds no log
   * by itself: without that data it would give out the lost cluster's ids and epochs again.
   */
  ServerConfig asRestored(Map<String, String> founders) {
    return new ServerConfig(
        name,
        data,
        keys,
        peerListen,
        agentListen,
        apiListen,
        founders,
        routes,
        true,
        lease,
        site,
        leadingSite);
  }

  private static void checkAddress(String key, String address) {
    try {
      Addresses.parse(address);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("in '" + key + "', " + e.getMessage(), e);
    }
  }
}
