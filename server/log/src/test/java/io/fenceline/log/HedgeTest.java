package io.fenceline.log;

import static io.fenceline.log.OneNode.target;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.raft.ReplicatedLog.NodeView;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader, and a host that takes its feed from another node. */
class HedgeTest extends OnOneNode {
  private OneNode.Agent agent;

  @BeforeEach
  void join() {
    node.grant(target("p", "a", "s"), 0);
    agent = node.connect("h", 1, 1);
    agent.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    agent.say(FromAgent.newBuilder().setRenew(Renew.getDefaultInstance()));
  }

  @Test
  void aHostThatReportsInTimeIsNotFedTwice() {
    long position = revoke();
    node.pass(5);
    agent.say(reporting(position));
    node.pass(200);

    assertThat(feeds()).isEmpty();
  }

  @Test
  void aLateHostIsFedAtOnceUntilItHasBeenOnTimeForAWhile() {
    long late = revoke();
    node.pass(12);
    assertThat(feeds()).extracting(Feed::getThrough).containsExactly(late);
    agent.say(reporting(late));

    long next = revoke();
    assertThat(feeds()).extracting(Feed::getThrough).containsExactly(late, next);
    agent.say(reporting(next));

    node.pass(200);
    agent.say(reporting(revoke()));
    assertThat(feeds()).hasSize(2);
  }

  @Test
  void aHostThatStaysSilentIsGivenUp() {
    for (int i = 0; i < 30; i++) {
      revoke();
      node.pass(50);
    }
    int sent = feeds().size();
    revoke();
    node.pass(50);

    assertThat(sent).isPositive();
    assertThat(feeds()).hasSize(sent);
  }

  @Test
  void aHostWhoseTableIsAheadOfThisLogIsNotFed() {
    agent.say(FromAgent.newBuilder().setRenew(Renew.newBuilder().setPosition(5)));
    revoke();
    node.pass(50);

    assertThat(feeds()).isEmpty();
  }

  @Test
  void aNodeThatNoLongerLeadsEndsItsHedges() {
    revoke();
    node.pass(12);
    node.elect();
    int sent = feeds().size();
    agent.say(reporting(node.ledger.position()));
    agent.say(reporting(revoke()));

    assertThat(sent).isOne();
    assertThat(feeds()).hasSize(sent);
  }

  @ParameterizedTest
  @CsvSource({"256, 1", "257, 0"})
  void onlyAFleetWhoseFollowersEachNeedOneRoundIsHedged(int hosts, int hedgedFeeds) {
    node.members =
        Stream.of("n1", "n2", "n3", "n4", "n5")
            .map(name -> new NodeView(name, name + ":1", true, null))
            .toList();
    node.peers = (_, _) -> {};
    var join = FromAgent.newBuilder().setJoin(Join.getDefaultInstance()).build();
    IntStream.range(1, hosts)
        .forEach(i -> node.core.received(node.connectAtOnce("h" + i, i, 1), join));
    node.pass(50);
    revoke();
    node.pass(8);
    assertThat(feeds()).isEmpty();
    node.pass(10);
    assertThat(feeds()).hasSize(hedgedFeeds);
  }

  private long revoke() {
    return node.revoke(target("p", "a", "s"));
  }

  private FromAgent.Builder reporting(long through) {
    return FromAgent.newBuilder()
        .setReport(Report.newBuilder().setThrough(through).setSequence(through));
  }

  private List<Feed> feeds() {
    return agent.heard(ToAgent::hasFeed, ToAgent::getFeed);
  }
}
