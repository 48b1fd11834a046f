package io.fenceline.log;

import static io.fenceline.log.OneNode.target;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.KeptFrames;
import io.fenceline.protocol.RunReader;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.Target;
import io.fenceline.protocol.pb.ToAgent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One node that feeds hundreds of agents, and whose feed reaches far back. */
class LargeFleetTest {
  private static final int AT_ONCE = 256;

  private OneNode node;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    node = new OneNode(directory, 100_000);
    node.elect();
    node.grant(target("p0", "a", "s"), 0);
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aLeaseGoesInOnePacketWithTheFeedThatItNeeds() {
    List<OneNode.Agent> fleet = subscribe(2_500);
    node.pass(50);
    var join = FromAgent.newBuilder().setJoin(Join.getDefaultInstance()).build();
    fleet.forEach(agent -> node.core.received(agent, join));
    node.pass(100);

    long position = revoke(1);
    OneNode.Agent last =
        fleet.reversed().stream().filter(a -> through(a) == 0).findFirst().orElseThrow();
    last.say(FromAgent.newBuilder().setRenew(Renew.getDefaultInstance()));
    node.pass(50);

    assertThat(fleet).allMatch(agent -> through(agent) == position);
    assertThat(last.packets)
        .filteredOn(packet -> packet.stream().anyMatch(ToAgent::hasLease))
        .singleElement()
        .satisfies(packet -> assertThat(packet.getLast().getFeed().getThrough()).isOne());
  }

  @Test
  void aReturningFleetIsAdmittedAsFastAsItConfirms() {
    long position = revoke(10_000);
    List<OneNode.Agent> fleet = subscribe(800);
    node.pass(100);
    assertThat(fleet).filteredOn(agent -> through(agent) == position).hasSize(AT_ONCE);

    for (OneNode.Agent agent : fleet.subList(0, 10)) {
      node.core.received(
          agent, FromAgent.newBuilder().setRenew(Renew.getDefaultInstance()).build());
    }
    node.pass(100);
    assertThat(fleet).filteredOn(agent -> through(agent) > 0).hasSize(AT_ONCE + 10);

    node.pass(1_500);
    assertThat(fleet)
        .as("agents that never confirm hold nobody up for good")
        .allMatch(agent -> through(agent) == position);
  }

  @Test
  void aCatchUpEndsWithoutWaitingForATurn() {
    subscribe(1_000);
    long position = revoke(10_000);
    node.pass(500);
    OneNode.Agent late = node.connect("late", -1, 1);
    late.say(FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    assertThat(through(late)).isEqualTo(position);
  }

  @Test
  void aCatchUpLeavesNoGapAndMeetsTheLiveFeed() {
    revoke(10_000);
    OneNode.Agent agent = subscribe(1).getFirst();
    long position = revoke(7);
    node.pass(50);

    long reached = 0;
    for (Feed feed : feeds(agent)) {
      assertThat(feed.getAfter()).isEqualTo(reached);
      reached = feed.getThrough();
    }
    assertThat(reached).isEqualTo(position);
    assertThat(table(agent).values().stream().mapToLong(epoch -> epoch).sum()).isEqualTo(position);
    assertThat(feeds(agent).getLast().getDigest()).isEqualTo(node.ledger.recent().digest());
  }

  @Test
  void packedBlocksNameTheSameCells() {
    OneNode.Agent plain = subscribe(1).getFirst();
    node.pass(50);
    revoke(10_000);
    node.revoke(target("", "a", ""), target("p7", "a", "s"));
    revoke(5_000);
    OneNode.Agent brief = resume("brief", Subscribe.newBuilder());

    assertThat(feeds(plain)).noneMatch(Feed::hasPacked);
    assertThat(feeds(brief).getFirst().getCellsList()).isEmpty();
    assertThat(table(brief)).isEqualTo(table(plain)).containsEntry(-1, 1).containsEntry(7, 3);
  }

  /** The feed reaches 100,000 changes back, so the longer outage needs the whole table. */
  @ParameterizedTest
  @ValueSource(ints = {3, 11})
  void aCatchUpIsWholeAndCrossesAFeedersLinkOnce(int batches) {
    IntStream.range(0, batches).forEach(batch -> revoke(batch * 10_000, 10_000));
    OneNode.Agent direct = resume("direct", Subscribe.newBuilder());
    FakeFeeder feeder = new FakeFeeder(node, "f");
    List<OneNode.Agent> children = IntStream.range(0, 20).mapToObj(feeder::open).toList();
    for (int child = 0; child < children.size(); child++) {
      feeder.say(child, FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
      node.pass(10);
    }
    node.pass(50);

    assertThat(cells(direct).getFirst().hasTablePart()).isEqualTo(batches > 10);
    assertThat(table(direct))
        .isEqualTo(IntStream.range(0, batches * 10_000).boxed().collect(toMap(i -> i, _ -> 1)));
    assertThat(children).allMatch(child -> cells(child).equals(cells(direct)));
    long oneCopy = cells(direct).stream().mapToLong(ToAgent::getSerializedSize).sum();
    long crossed = feeder.frames().stream().filter(KeptFrames::isKept).mapToLong(n -> n).sum();
    assertThat(crossed).isBetween(oneCopy / 2, oneCopy + 100);

    long position = revoke(1);
    node.pass(100);
    for (OneNode.Agent agent : List.of(direct, children.getFirst(), children.getLast())) {
      assertThat(feeds(agent).getLast().getAfter()).isEqualTo(position - 1);
      assertThat(feeds(agent).getLast().getDigest()).isEqualTo(node.ledger.recent().digest());
    }
  }

  @Test
  void aHostThatComesLaterBeginsAtThePageThatOthersHaveReachedAndGetsThemAll() {
    IntStream.range(0, 14).forEach(batch -> revoke(batch * 10_000, 10_000));
    OneNode.Agent first = resume("first", Subscribe.newBuilder());
    node.pass(2_100);
    revoke(1);

    OneNode.Agent later = resume("later", Subscribe.newBuilder());

    assertThat(
            cells(later).stream()
                .limit(3)
                .map(each -> each.getTablePart().getPacked().getRuns(0).getStart() >> 16))
        .as("its pages")
        .containsExactly(2, 0, 1);
    Map<Integer, Integer> expected = table(first);
    expected.put(0, 2);
    assertThat(table(later)).hasSize(140_000).isEqualTo(expected);
  }

  @Test
  void hostsThatComeSecondsApartShareOneImageOfTheTable() {
    IntStream.range(0, 11).forEach(batch -> revoke(batch * 10_000, 10_000));
    FakeFeeder feeder = new FakeFeeder(node, "f");
    long[] crossed = new long[2];
    for (int child = 0; child < crossed.length; child++) {
      OneNode.Agent agent = feeder.open(child);
      feeder.say(child, FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
      node.pass(3_000);
      crossed[child] = feeder.frames().stream().filter(KeptFrames::isKept).count();
      assertThat(table(agent)).hasSize(110_000).containsEntry(0, 1 + child);
      revoke(1);
    }
    assertThat(crossed[1]).isPositive().isEqualTo(crossed[0]);
  }

  @Test
  void aLongFeedToManyHostsIsPacedByItsBytes() {
    List<OneNode.Agent> fleet = subscribe(200);
    node.grantAll(IntStream.range(0, 10_000).mapToObj(i -> target("p" + i, "a", "s")).toList());
    node.pass(200);
    long position = revoke(10_000);
    List<OneNode.Agent> fed = fleet.stream().filter(agent -> through(agent) == position).toList();
    assertThat(fed).hasSize(100);
    int millisAt500Megabytes = 100 * feeds(fed.getFirst()).getLast().getSerializedSize() / 500_000;

    node.pass(millisAt500Megabytes);
    assertThat(millisAt500Megabytes).as("more than the price of 100 packets").isGreaterThan(8);
    assertThat(fleet).filteredOn(agent -> through(agent) == position).hasSize(100);
    node.pass(2);
    assertThat(fleet).allMatch(agent -> through(agent) == position);
  }

  @Test
  void aServingAgentIsNotHeldUpByThoseThatCatchUp() {
    OneNode.Agent serving = subscribe(1).getFirst();
    IntStream.range(0, 6).forEach(_ -> revoke(10_000));
    node.pass(50);
    List<OneNode.Agent> behind = subscribe(500);
    node.pass(10);
    long position = revoke(1);
    node.pass(5);
    assertThat(through(serving)).isEqualTo(position);
    assertThat(through(behind.getFirst())).isPositive();
    assertThat(behind).filteredOn(agent -> through(agent) == 0).hasSizeGreaterThan(200);
  }

  /** Hosts without members hold nothing back, so every look for seals finds one. */
  @ParameterizedTest
  @CsvSource({"16, 1, 100", "2000, 1, 100", "8000, 4, 26"})
  void sealsAreSpacedByTheNumberOfHosts(int hosts, int spacingMillis, int seals) {
    var join = FromAgent.newBuilder().setJoin(Join.getDefaultInstance()).build();
    connect(hosts).forEach(agent -> node.core.received(agent, join));
    node.pass(1);

    for (int millis = 1; millis <= 100; millis++) {
      // A batch of this size is not paced, so one is applied in every millisecond.
      long position = revoke(16);
      assertThat(node.ledger.firstOpen()).isGreaterThan(position - 16L * spacingMillis);
    }

    assertThat(node.events).filteredOn(Event::hasSealed).hasSize(seals);
  }

  @Test
  void spareLinksGetTheirHeartbeatsInTimeAndNeverAllAtOnce() {
    List<OneNode.Agent> fleet = connect(2_000);
    node.elect();
    int[] heard = fleet.stream().mapToInt(agent -> agent.heard.size()).toArray();
    int[] heardAtMillis = new int[fleet.size()];
    for (int millis = 20; millis <= 2_000; millis += 20) {
      node.pass(20);
      int together = 0;
      for (int i = 0; i < fleet.size(); i++) {
        List<NodeState> states = fleet.get(i).heard(ToAgent::hasNodeState, ToAgent::getNodeState);
        assertThat(millis - heardAtMillis[i])
            .isLessThanOrEqualTo(states.getLast().getQuiet() ? 820 : 220);
        if (states.size() > heard[i]) {
          heard[i] = states.size();
          heardAtMillis[i] = millis;
          together++;
        }
      }
      assertThat(together).isLessThan(150);
    }
  }

  private List<OneNode.Agent> connect(int count) {
    var generations = new SplittableRandom(1);
    return IntStream.range(0, count)
        .mapToObj(i -> node.connectAtOnce("h" + i, generations.nextLong(), 1))
        .toList();
  }

  private List<OneNode.Agent> subscribe(int count) {
    var agents = IntStream.range(0, count).mapToObj(i -> node.connect("h" + i, i, 1)).toList();
    var subscribe = FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()).build();
    agents.forEach(agent -> node.core.received(agent, subscribe));
    return agents;
  }

  private OneNode.Agent resume(String host, Subscribe.Builder subscribe) {
    OneNode.Agent agent = node.connect(host, 7, 1);
    agent.say(FromAgent.newBuilder().setSubscribe(subscribe));
    node.pass(50);
    return agent;
  }

  private static List<ToAgent> cells(OneNode.Agent agent) {
    return agent.heard(message -> message.hasFeed() || message.hasTablePart(), message -> message);
  }

  /** Returns the last one's position. */
  private long revoke(int count) {
    return revoke(0, count);
  }

  private long revoke(int first, int count) {
    List<Target> grants =
        IntStream.range(first, first + count).mapToObj(i -> target("p" + i, "a", "s")).toList();
    if (first + count > node.ledger.grantCount()) {
      node.grantAll(grants);
    }
    node.revoke(grants.toArray(Target[]::new));
    return node.ledger.position();
  }

  private static Map<Integer, Integer> table(OneNode.Agent agent) {
    Map<Integer, Integer> table = new HashMap<>();
    for (ToAgent message : cells(agent)) {
      Feed feed = message.getFeed();
      for (int i = 0; i < feed.getEpochsCount(); i++) {
        table.merge(feed.getCells(i), feed.getEpochs(i), Math::max);
      }
      for (RunReader run :
          RunReader.of(message.hasFeed() ? feed.getPacked() : message.getTablePart().getPacked())) {
        for (int[] cell = new int[1]; run.read(cell) > 0; ) {
          table.merge(cell[0], run.epoch(), Math::max);
        }
      }
    }
    return table;
  }

  private static long through(OneNode.Agent agent) {
    return feeds(agent).stream().mapToLong(Feed::getThrough).max().orElse(0);
  }

  private static List<Feed> feeds(OneNode.Agent agent) {
    return agent.heard(ToAgent::hasFeed, ToAgent::getFeed);
  }
}
