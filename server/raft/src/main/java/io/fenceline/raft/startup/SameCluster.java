package io.fenceline.raft.startup;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.fenceline.raft.group.Member;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The answers that a starting node may go by. Raft tells logs apart by terms and indexes, which two
 * clusters can share, so a node with another cluster's log counts as silent. That holds both ways:
 * such a node gives nobody a floor, and finds none itself.
 *
 * @param strangers the nodes whose answers were left out
 */
record SameCluster(Map<Member, PeerState> answers, Set<Member> strangers) {
  /** A node that has no cluster yet goes by those that are past their gates, or else by all. */
  static SameCluster as(Member self, Map<Member, PeerState> all) {
    long own = Objects.requireNonNull(all.get(self)).cluster();
    List<Long> clusters = own != 0 ? List.of(own) : clusters(all, PeerState::learned);
    if (clusters.isEmpty()) {
      clusters = clusters(all, _ -> true);
    }
    long chosen = clusters.size() == 1 ? clusters.getFirst() : 0;
    Map<Member, PeerState> same =
        Maps.filterValues(all, each -> each.cluster() == 0 || each.cluster() == chosen);
    return new SameCluster(same, Sets.difference(all.keySet(), same.keySet()));
  }

  /** Adds to a reason for waiting. */
  String explain(String reason) {
    return strangers.isEmpty()
        ? reason
        : "the nodes hold different clusters' logs, so it does not count %s. Stop the node that has another cluster's data, and move that away"
            .formatted(strangers.stream().map(Member::name).sorted().collect(joining(", ")));
  }

  private static List<Long> clusters(Map<Member, PeerState> all, Predicate<PeerState> which) {
    return all.values().stream()
        .filter(which)
        .map(PeerState::cluster)
        .filter(cluster -> cluster != 0)
        .distinct()
        .toList();
  }
}
