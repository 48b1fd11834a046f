package io.fenceline.log.feed;

import com.google.common.hash.Hashing;
import io.fenceline.protocol.pb.FeedAdvice;
import io.fenceline.raft.ReplicatedLog.NodeView;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which nodes should be an agent's or a feeder's parents. It is advice: any node serves any.
 *
 * <p>The nodes of its own site come first, so that a revoke crosses between sites once for each
 * node. Next come those of the leader's site, since a path through a third site is never shorter.
 * Followers share by rendezvous hashing, so that an election moves only the agents that it must.
 *
 * @param sites the site of each node that can feed, which is empty if it has none
 * @param advice the leader's latest, from its {@link FeedAdviser}
 */
public record Placement(String leader, Map<String, String> sites, int hosts, FeedAdvice advice) {
  /** What a node should be to one of them. */
  public enum Role {
    PRIMARY,
    BACKUP,
    NONE
  }

  /**
   * The leader feeds a fleet of this size itself, which saves a hop each way, and a larger one if
   * it has measured that it can. Its share falls to none over as many more hosts.
   */
  static final int HOSTS_FED_BY_LEADER = 16;

  public static Placement of(String leader, List<NodeView> nodes, int hosts, FeedAdvice advice) {
    Map<String, String> sites = new TreeMap<>();
    for (NodeView node : nodes) {
      if (node.reachable() || node.name().equals(leader)) {
        sites.put(node.name(), node.site());
      }
    }
    return new Placement(leader, sites, hosts, advice);
  }

  /** If not, hosts should hear of it at once. */
  public boolean hasSameParents(Placement other) {
    return sites.equals(other.sites) && advice.getSlowList().equals(other.advice.getSlowList());
  }

  /**
   * The largest fleet in which the leader is this one's first choice. A host without a lease may
   * need a whole table, which would delay Raft's packets.
   */
  int leaderShare(boolean isFeeder, boolean hasLease) {
    int advised =
        isFeeder ? advice.getLeaderHostsBehindFeeders() : hasLease ? advice.getLeaderHosts() : 0;
    return Math.max(HOSTS_FED_BY_LEADER, advised);
  }

  Role roleOf(String node, long generation, String site, int leaderShare) {
    boolean leaderFirst = hosts <= leaderShare + Math.floorMod(generation, HOSTS_FED_BY_LEADER);
    List<String> ranked =
        sites.keySet().stream()
            .sorted(
                Comparator.comparingInt((String name) -> remoteness(name, site))
                    .thenComparing(name -> name.equals(leader) != leaderFirst)
                    .thenComparing(name -> advice.getSlowList().contains(name))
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
