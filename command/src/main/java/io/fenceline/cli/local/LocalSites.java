package io.fenceline.cli.local;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceline.api.ClusterFiles;
import io.fenceline.api.ServerConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Spreads a new local cluster over three sites, each with a host. Whatever dials a node at another
 * site is given a relay's address, so the nodes and agents run as they would in three regions.
 */
final class LocalSites {
  /** The first leads, and has the usual host. */
  private static final List<String> NAMES = List.of("east", "central", "west");

  /** A longer round trip would leave too little of a lease. */
  private static final int LONGEST_MILLIS = 500;

  private final List<Integer> roundTripMillis;

  /** Takes the round trips from east to central, from central to west, and from west to east. */
  LocalSites(List<Integer> roundTripMillis) {
    checkArgument(
        roundTripMillis.size() == NAMES.size()
            && roundTripMillis.stream().allMatch(each -> each >= 0 && each <= LONGEST_MILLIS),
        "--round-trips takes three times from 0 to %s ms, such as 25,45,70",
        LONGEST_MILLIS);
    this.roundTripMillis = List.copyOf(roundTripMillis);
  }

  /** Deals the nodes round the sites, which gives none of them a majority. */
  void spread(LocalCluster cluster, String firstHost) throws IOException {
    ClusterFiles files = cluster.files();
    List<ServerConfig> nodes = files.configs();
    List<Delays.Relay> relays = new ArrayList<>();
    for (int site = 0; site < NAMES.size(); site++) {
      Map<String, String> routes = new HashMap<>();
      List<String> logs = new ArrayList<>();
      for (int i = 0; i < nodes.size(); i++) {
        ServerConfig node = nodes.get(i);
        int far = i % NAMES.size();
        if (far == site) {
          logs.add(node.agentListen());
        } else {
          Delays.Relay forPeers = relay(site, far, node.peerListen());
          Delays.Relay forAgents = relay(site, far, node.agentListen());
          routes.put(node.peerListen(), forPeers.address());
          logs.add(forAgents.address());
          relays.addAll(List.of(forPeers, forAgents));
        }
      }
      String name = NAMES.get(site);
      for (int i = site; i < nodes.size(); i += NAMES.size()) {
        ServerConfig node = nodes.get(i).withRoutes(routes).withSites(name, NAMES.getFirst());
        node.write(files.configFile(node.name()));
      }
      String host = site == 0 ? firstHost : name;
      cluster.addHost(host, name).withLogs(logs).write(AgentConfig.fileOf(files, host));
    }
    new Delays(relays).write(Delays.fileOf(files));
  }

  private Delays.Relay relay(int near, int far, String target) {
    int steps = Math.floorMod(far - near, NAMES.size());
    return new Delays.Relay(
        Ports.relayOf(target, steps), target, roundTripMillis.get(steps == 1 ? near : far));
  }
}
