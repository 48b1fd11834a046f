package io.fenceline.log;

import static io.fenceline.log.OneNode.target;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.CellPacker;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.ToAgent;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FeedTest extends OnOneNode {
  @Test
  void anAgentResumesFromItsPosition() {
    node.grant(LABS, 0);
    node.grant(NOTES, 0);
    node.revoke(LABS);
    long digest = node.ledger.recent().digest();
    node.revoke(target("p1", "", ""), target("", "coach", ""));
    Feed feed = feeds(subscribe(1, 1, digest)).getFirst();
    assertThat(List.of(feed.getAfter(), feed.getThrough())).containsExactly(1L, 3L);
    assertThat(feed.getOffsetsList()).containsExactly(1, 1, 2);
    assertThat(feed.getCellsList()).containsExactly(0, 1, -2);
    assertThat(feed.getEpochsList()).containsExactly(2, 1, 1);
  }

  @Test
  void aBackedUpLinkIsSentNothingAndThenEverything() {
    var agent = subscribe(1, 0, 0);
    agent.heard.clear();
    agent.writable = false;
    node.revoke(LABS);
    node.revoke(OTHER);
    assertThat(agent.heard).isEmpty();
    agent.writable = true;
    node.pass(4);
    assertThat(feeds(agent)).singleElement().extracting(Feed::getThrough).isEqualTo(2L);
  }

  @Test
  void anAgentTooFarBehindGetsTheWholeTableAndThenTheFeed() {
    node.grant(OTHER, 0);
    IntStream.range(0, 100).forEach(_ -> node.revoke(OTHER));
    node.revoke(target("", "diary", ""));
    var agent = subscribe(1, 0, 0);
    node.revoke(LABS);
    node.pass(4);
    List<TablePart> parts = agent.heard(ToAgent::hasTablePart, ToAgent::getTablePart);
    assertThat(parts).hasSize(2);
    CellPacker grants = new CellPacker();
    grants.add(0, 100);
    assertThat(parts.getFirst().getPacked()).isEqualTo(grants.pack());
    assertThat(parts.getLast().getEpochsList()).containsExactly(1);
    assertThat(parts.getLast().getLast()).isTrue();
    assertThat(feeds(agent).getFirst().getAfter()).isEqualTo(parts.getLast().getPosition());
  }

  @Test
  void wholeTablesGoOutAFewAtATimeAndAStalledOneGivesUpItsTurn() {
    IntStream.range(0, 100).forEach(_ -> node.revoke(OTHER));
    var stalled = IntStream.range(0, 256).mapToObj(i -> node.connect("h", i, 1)).toList();
    for (var agent : stalled) {
      agent.writable = false;
      node.core.received(
          agent, FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()).build());
    }
    var queued = subscribe(999, 0, 0);
    node.pass(2_000);
    assertThat(queued.heard(ToAgent::hasTablePart, ToAgent::getTablePart))
        .as("reminders that it has a place in the queue")
        .containsOnly(TablePart.getDefaultInstance());
    node.pass(1_100);
    assertThat(stalled).allMatch(agent -> agent.closed);
    assertThat(queued.heard).anyMatch(message -> message.getTablePart().getLast());
  }

  @Test
  void aTableOfAnotherHistoryIsRefused() {
    node.revoke(LABS);
    var agent = subscribe(1, 1, 42);
    assertThat(agent.heard.getLast().getRefusal().getOtherHistory()).isTrue();
    assertThat(agent.closed).isTrue();
    assertThat(feeds(agent)).isEmpty();
  }

  private OneNode.Agent subscribe(long generation, long position, long digest) {
    var agent = node.connect("h", generation, 1);
    var subscribe = Subscribe.newBuilder().setPosition(position).setDigest(digest);
    agent.say(FromAgent.newBuilder().setSubscribe(subscribe));
    return agent;
  }

  private static List<Feed> feeds(OneNode.Agent agent) {
    return agent.heard(ToAgent::hasFeed, ToAgent::getFeed);
  }
}
