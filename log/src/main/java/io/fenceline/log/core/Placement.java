package io.fenceline.log.core;

import com.google.common.hash.Hashing;
import io.fenceline.raft.ReplicatedLog.NodeView;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;

/** Which node an agent should take its feed from. It is advice: any node serves any agent. */
final class Placement {
  /** Up to here the leader feeds everyone, which saves a hop each way. */
  private static final int TABLES_FED_BY_LEADER = Feeder.SUBSCRIBERS_PER_ROUND;

  private Placement() {}

  static List<String> liveFollowers(String leader, List<NodeView> nodes) {
    return nodes.stream()
        .filter(NodeView::reachable)
        .map(NodeView::name)
        .filter(name -> !name.equals(leader))
        .toList();
  }

  /**
   * Whether a generation belongs on {@code self}. A large fleet is spread over the followers by
   * rendezvous hashing, so that an election moves only the agents that it must.
   */
  static LongPredicate on(String self, String leader, List<String> followers, int tables) {
    if (tables <= TABLES_FED_BY_LEADER || followers.isEmpty()) {
      return _ -> self.equals(leader);
    }
    return generation ->
        followers.stream()
            .max(Comparator.comparingLong(name -> score(generation, name)))
            .orElseThrow()
            .equals(self);
  }

  private static long score(long generation, String node) {
    return Hashing.murmur3_128().hashLong(generation + node.hashCode()).asLong();
  }
}
