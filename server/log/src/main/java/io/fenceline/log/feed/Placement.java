package io.fenceline.log.feed;

import com.google.common.hash.Hashing;
import io.fenceline.raft.ReplicatedLog.NodeView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;

/** Which nodes should be an agent's or a feeder's parents. It is advice: any node serves any. */
public final class Placement {
  /** What a node should be to one of them. */
  public enum Role {
    PRIMARY,
    BACKUP,
    NONE
  }

  /**
   * The leader feeds this many hosts itself, which saves a hop each way. With more, its feeds and
   * their reports would delay Raft's packets, so its share falls to none at twice as many.
   */
  private static final int HOSTS_FED_BY_LEADER = 16;

  private Placement() {}

  public static boolean usesFollowers(int hosts) {
    return hosts > HOSTS_FED_BY_LEADER;
  }

  public static List<String> liveFollowers(String leader, List<NodeView> nodes) {
    return nodes.stream()
        .filter(NodeView::reachable)
        .map(NodeView::name)
        .filter(name -> !name.equals(leader))
        .toList();
  }

  /**
   * What {@code self} should be to each generation. The followers share them by rendezvous hashing,
   * so that an election moves only the agents that it must.
   */
  public static LongFunction<Role> on(
      String self, String leader, List<String> followers, int hosts) {
    return generation -> {
      List<String> ranked = new ArrayList<>(followers);
      ranked.sort(Comparator.comparingLong((String name) -> score(generation, name)).reversed());
      int lastSizeAtLeader = HOSTS_FED_BY_LEADER + Math.floorMod(generation, HOSTS_FED_BY_LEADER);
      ranked.add(hosts <= lastSizeAtLeader ? 0 : ranked.size(), leader);
      return switch (ranked.indexOf(self)) {
        case 0 -> Role.PRIMARY;
        case 1 -> Role.BACKUP;
        default -> Role.NONE;
      };
    };
  }

  private static long score(long generation, String node) {
    return Hashing.murmur3_128().hashLong(generation + node.hashCode()).asLong();
  }
}
