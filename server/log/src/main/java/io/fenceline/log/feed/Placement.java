package io.fenceline.log.feed;

import com.google.common.hash.Hashing;
import io.fenceline.raft.ReplicatedLog.NodeView;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Which nodes should be an agent's or a feeder's parents. It is advice: any node serves any.
 *
 * <p>The nodes of its own site come first, so that a revoke crosses between sites once for each
 * node. Next come those of the leader's site, since a path through a third site is never shorter.
 * Followers share by rendezvous hashing, so that an election moves only the agents that it must.
 * Nothing that is measured moves a feeder, since each of its hosts would have to start over.
 *
 * @param sites the site of each node that can feed, which is empty if it has none
 * @param slow the leader's latest verdict, from its {@link SlowFollower}
 */
public record Placement(String leader, Map<String, String> sites, int hosts, List<String> slow) {
  /** What a node should be to one of them. */
  public enum Role {
    PRIMARY,
    BACKUP,
    NONE
  }

  /**
   * The leader feeds a fleet of this size itself, which saves a hop each way. Its share falls to
   * none over as many more hosts.
   */
  private static final int HOSTS_FED_BY_LEADER = 16;

  public static Placement of(String leader, List<NodeView> nodes, int hosts, List<String> slow) {
    Map<String, String> sites = new TreeMap<>();
    for (NodeView node : nodes) {
      if (node.reachable() || node.name().equals(leader)) {
        sites.put(node.name(), node.site());
      }
    }
    return new Placement(leader, sites, hosts, slow);
  }

  /** If not, hosts should hear of it at once. */
  public boolean hasSameParents(Placement other) {
    return sites.equals(other.sites) && slow.equals(other.slow);
  }

  List<String> followers() {
    return sites.keySet().stream().filter(node -> !node.equals(leader)).toList();
  }

  boolean shareASite(String node, String other) {
    return Objects.equals(sites.get(node), sites.get(other));
  }

  Role roleOf(String node, long generation, String site, boolean isFeeder) {
    boolean leaderFirst =
        hosts <= HOSTS_FED_BY_LEADER + Math.floorMod(generation, HOSTS_FED_BY_LEADER);
    List<String> ranked =
        sites.keySet().stream()
            .sorted(
                Comparator.comparingInt((String name) -> remoteness(name, site))
                    .thenComparing(name -> name.equals(leader) != leaderFirst)
                    .thenComparing(name -> !isFeeder && slow.contains(name))
                    .thenComparing(name -> score(generation, name), Comparator.reverseOrder()))
            .toList();
    return switch (ranked.indexOf(node)) {
      case 0 -> Role.PRIMARY;
      case 1 -> Role.BACKUP;
      default -> Role.NONE;
    };
  }

  private int remoteness(String node, String site) {
    String own = sites.getOrDefault(node, "");
    if (site.isEmpty() || site.equals(own)) {
      return 0;
    }
    return own.equals(sites.get(leader)) ? 1 : 2;
  }

  private static long score(long generation, String node) {
    return Hashing.murmur3_128().hashLong(generation + node.hashCode()).asLong();
  }
}
