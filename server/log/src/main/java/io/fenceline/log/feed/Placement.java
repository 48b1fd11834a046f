package io.fenceline.log.feed;

import com.google.common.hash.Hashing;
import io.fenceline.raft.ReplicatedLog.NodeView;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;

/** Which node an agent should take its feed from. It is advice: any node serves any agent. */
public final class Placement {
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
   * Whether a generation belongs on {@code self}. The followers share theirs by rendezvous hashing,
   * so that an election moves only the agents that it must.
   */
  public static LongPredicate on(String self, String leader, List<String> followers, int hosts) {
    return generation -> {
      int lastSizeAtLeader = HOSTS_FED_BY_LEADER + Math.floorMod(generation, HOSTS_FED_BY_LEADER);
      List<String> candidates = hosts <= lastSizeAtLeader ? List.of() : followers;
      return candidates.stream()
          .max(Comparator.comparingLong(name -> score(generation, name)))
          .orElse(leader)
          .equals(self);
    };
  }

  private static long score(long generation, String node) {
    return Hashing.murmur3_128().hashLong(generation + node.hashCode()).asLong();
  }
}
