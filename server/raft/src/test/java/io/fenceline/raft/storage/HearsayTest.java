package io.fenceline.raft.storage;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.startup.RecoveryQuorum;
import io.fenceline.raft.transport.pb.PeerStateRequest;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When the last of five nodes takes the first one's lineage from the others. */
class HearsayTest {
  private static final List<Member> N =
      IntStream.range(0, 5).mapToObj(i -> new Member("n" + i, "host:" + (i + 1))).toList();
  private static final Membership FIVE = new Membership(Set.copyOf(N), Set.of());
  private static final Member ABSENT = N.getFirst();

  private final RestartMark mark = new RestartMark(null, null, new Random(1), _ -> {});

  @BeforeEach
  void passTheGate() {
    assertThat(mark.wantsHearsayOf(ABSENT)).isFalse();
    mark.learn(new RecoveryQuorum.Floor(1, LogEnd.EMPTY, false), 1, LogEnd.EMPTY, FIVE);
    mark.open(FIVE);
  }

  @Test
  void thoseWhoAgreeMustMakeAQuorumWithTheAbsentNode() {
    mark.expectHearsay(ABSENT).accept(saying(7, 9, 0));
    assertThat(mark.lineages()).isEmpty();

    mark.expectHearsay(ABSENT).accept(saying(7, 9, 9));
    assertThat(mark.proof().lineageOf(ABSENT)).isEqualTo(9);
    assertThat(mark.proof().canHold(ABSENT, MarkProof.NONE)).isFalse();
  }

  @Test
  void noneIsTakenOfANodeThatHasAsked() {
    mark.peerStarting(ABSENT.name(), PeerStateRequest.newBuilder().setLineage(9).build());
    mark.expectHearsay(ABSENT).accept(saying(7, 7, 7));
    assertThat(mark.lineages()).isEmpty();
  }

  @Test
  void answersThatAChangeOfMembersHasOvertakenAreIgnored() {
    var taker = mark.expectHearsay(ABSENT);
    mark.synced(new LogEnd(1, 1), new Membership(Set.of(ABSENT, N.get(1), N.get(4)), Set.of()));
    taker.accept(saying(7, 7, 7));
    assertThat(mark.lineages()).isEmpty();
  }

  private static Map<Member, MarkProof> saying(long... lineages) {
    return IntStream.range(0, lineages.length)
        .boxed()
        .collect(
            toMap(
                i -> N.get(i + 1),
                i ->
                    new MarkProof(
                        1,
                        MarkProof.Disk.CURRENT,
                        FIVE,
                        List.of(),
                        0,
                        false,
                        Map.of(ABSENT.name(), lineages[i]),
                        Map.of())));
  }
}
