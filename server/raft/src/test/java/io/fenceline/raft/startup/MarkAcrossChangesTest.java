package io.fenceline.raft.startup;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.storage.RestartMark;
import io.fenceline.raft.storage.pb.Mark;
import io.fenceline.raft.transport.pb.PeerStateRequest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Node 1 is down while the members change, and then asks some of the others to confirm it. */
class MarkAcrossChangesTest {
  private static final LogEnd LAST = new LogEnd(1, 10);
  private static final Membership FIRST = members(1, 2, 3);

  private final Random random = new Random(1);
  private final Map<Integer, Mark> memories = new HashMap<>();
  private final RestartMark first = opened(1);
  private final RestartMark second = opened(2);

  @Test
  void aQuorumOfTheOldAndOfTheNewMembersConfirmsIt() {
    second.expectLineage("n1").accept(first.lineage());
    second.synced(LAST, members(1, 2, 4));

    assertThat(passesWith(second)).isTrue();
    assertThat(passesWith(restarted(2))).as("after the other's restart").isTrue();
  }

  @Test
  void aQuorumOfTheOldMembersAloneDoesNot() {
    second.expectLineage("n1").accept(first.lineage());
    second.synced(LAST, members(1, 2, 3, 4));

    assertThat(passesWith(second)).isFalse();
  }

  /** Nodes 3 and 4 could have let a stand-in of node 1 pass in between. */
  @Test
  void norDoesOneThatWasNoQuorumInBetween() {
    second.expectLineage("n1").accept(first.lineage());
    second.synced(LAST, members(1, 2, 3, 4));
    second.synced(LAST, FIRST);

    assertThat(passesWith(second)).isFalse();
    assertThat(second.proof().peers()).as("what release 0.3.0 would go by").isEmpty();
  }

  @Test
  void aNodeThatWasCatchingUpMayHaveSkippedSomeMembers() {
    RestartMark behind = learned(2);
    behind.expectLineage("n1").accept(first.lineage());
    behind.open(members(1, 2, 4));

    assertThat(passesWith(behind)).isFalse();
  }

  @Test
  void aStandInsStartEndsALineageFromBeforeTheChange() {
    second.expectLineage("n1").accept(first.lineage());
    second.synced(LAST, members(1, 2, 4));
    second.peerStarting("n1", PeerStateRequest.newBuilder().setLineage(1).build());

    assertThat(passesWith(second)).isFalse();
  }

  @Test
  void aMarkIsOfVersion2OnlyUntilTheNodeIsSeenAgain() {
    second.expectLineage("n1").accept(first.lineage());
    second.synced(LAST, members(1, 2, 3, 4));
    assertThat(memories.get(2).getVersion()).isEqualTo(2);

    second.expectLineage("n1").accept(first.lineage());

    assertThat(memories.get(2).getVersion()).isOne();
  }

  private boolean passesWith(RestartMark other) {
    RestartMark own = restarted(1);
    other.peerStarting("n1", own.request());
    Map<Member, PeerState> answers =
        Map.of(member(1), answer(own, false), member(2), answer(other, true));
    return RecoveryQuorum.decide(member(1), answers, answers) instanceof RecoveryQuorum.Floor;
  }

  private static PeerState answer(RestartMark mark, boolean learned) {
    PeerState state =
        new PeerState(
            1, 1, LAST, learned, false, false, mark.proof().membership(), mark.proof(), Set.of());
    return PeerState.of(state.toAnswer());
  }

  private RestartMark restarted(int node) {
    RestartMark mark =
        new RestartMark(memories.get(node), null, random, next -> memories.put(node, next));
    mark.check(1, LAST);
    return mark;
  }

  private RestartMark learned(int node) {
    RestartMark mark = restarted(node);
    mark.learn(new RecoveryQuorum.Floor(1, LAST), 1, LAST, FIRST);
    return mark;
  }

  private RestartMark opened(int node) {
    RestartMark mark = learned(node);
    mark.open(FIRST);
    return mark;
  }

  private static Membership members(int... nodes) {
    return new Membership(
        Arrays.stream(nodes).mapToObj(MarkAcrossChangesTest::member).collect(toSet()), Set.of());
  }

  private static Member member(int node) {
    return new Member("n" + node, "host:" + node);
  }
}
