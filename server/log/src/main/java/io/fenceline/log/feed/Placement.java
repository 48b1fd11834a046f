package io.fenceline.log.feed;

import com.google.common.hash.Hashing;
import io.fenceline.raft.ReplicatedLog.NodeView;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;

/** Which node an agent should take its feed from. It is advice: any node serves any agent. */
public final class Placement {
  /**
   * Up to here the leader feeds everyone, which saves a hop each way. Beyond, its feeds and their
   * reports would queue with the log's own packets for longer than those hops take.
   */
  private static final int TABLES_FED_BY_LEADER = 16;

  private Placement() {}

  public static boolean isSpread(int tables) {
    return tables > TABLES_FED_BY_LEADER;
  }

  public static List<String> liveFollowers(String leader, List<NodeView> nodes) {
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
  public static LongPredicate on(String self, String leader, List<String> followers, int tables) {
    if (!isSpread(tables) || followers.isEmpty()) {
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
