package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.fenceline.log.feed.AgentConnection.Admission;
import io.fenceline.protocol.pb.CleanReports;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.FromChild;
import io.fenceline.protocol.pb.FromChildren;
import io.fenceline.protocol.pb.HostTerms;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SettingRequest;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.Target;
import io.fenceline.protocol.pb.ToAgent;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node's end of a feeder's connection. */
class FeederLinkTest extends OnOneNode {
  private FakeFeeder feeder;

  @BeforeEach
  void connect() {
    node.grant(LABS, 0);
    feeder = new FakeFeeder(node, "f");
  }

  @Test
  void aRevokeCrossesTheLinkOnceForAllTheChildren() {
    List<OneNode.Agent> children = subscribe(100);
    feeder.messages.clear();
    long position = node.revoke(LABS);

    assertThat(children).allMatch(child -> through(child) == position);
    assertThat(feeder.messages)
        .singleElement()
        .satisfies(message -> {
          assertThat(message.getFramesCount()).isOne();
          assertThat(message.getAnsweringList()).hasSize(100).isEqualTo(message.getChildrenList());
        });
  }

  @Test
  void aThousandHostsBehindFeedersGetTheNextRoundOnceNearlyAllHaveAnswered() {
    List<FakeFeeder> feeders =
        IntStream.range(0, 10).mapToObj(i -> new FakeFeeder(node, "f" + i)).toList();
    var fleet = IntStream.range(0, 1_000).mapToObj(i -> subscribe(feeders.get(i % 10), i)).toList();
    node.pass(100);
    long position = node.revoke(LABS);
    assertThat(fleet).allMatch(child -> through(child) == position);

    long next = node.revoke(LABS);
    node.pass(30);
    assertThat(fleet).allMatch(child -> through(child) == position);

    var report = FromAgent.newBuilder().setReport(Report.newBuilder().setThrough(position));
    IntStream.range(0, 990).forEach(i -> feeders.get(i % 10).say(i, report));
    node.pass(1);
    assertThat(fleet).allMatch(child -> through(child) == next);
  }

  @Test
  void aBackedUpFeederIsSentNothingAndDelaysNoOther() {
    List<OneNode.Agent> children = subscribe(100);
    FakeFeeder other = new FakeFeeder(node, "g");
    OneNode.Agent elsewhere = subscribe(other, 100);
    node.pass(10);
    feeder.messages.clear();
    feeder.writable = false;
    for (int i = 0; i < 50; i++) {
      other.say(100, FromAgent.newBuilder().setReport(Report.newBuilder().setThrough(i)));
      assertThat(node.revoke(LABS)).isEqualTo(through(elsewhere));
      node.pass(20);
    }
    assertThat(feeder.messages).isEmpty();

    feeder.writable = true;
    node.pass(3);
    assertThat(children).allMatch(child -> through(child) == 50);
  }

  @Test
  void catchUpsOnASlowLinkCostAServingChildNoLeaseAndNoHeartbeat() {
    OneNode.Agent serving = subscribe(1).getFirst();
    join(0);
    // Each returning child is sent its own copy of the apps' cells, which are 20 kB.
    List<Target> grants =
        IntStream.range(0, 20_000).mapToObj(i -> OneNode.target("p" + i, "a" + i, "s")).toList();
    Lists.partition(grants, 5_000).forEach(node::grantAll);
    IntStream.range(0, 100).forEach(_ -> node.revoke(LABS));
    node.pass(100);
    serving.heard.clear();
    var returning = IntStream.rangeClosed(1, 200).mapToObj(i -> subscribe(feeder, i)).toList();

    for (int millis = 0; millis < 5_000; millis++) {
      if (millis % 250 == 0) {
        var renew = Renew.newBuilder().setPosition(100).setDigest(node.ledger.recent().digest());
        feeder.say(0, FromAgent.newBuilder().setRenew(renew));
      }
      feeder.carry(1_250);
      node.pass(1);
    }

    assertThat(leases(serving)).isEqualTo(20);
    assertThat(serving.heard).filteredOn(ToAgent::hasNodeState).hasSize(25);
    assertThat(returning)
        .allMatch(child -> child.heard.stream().anyMatch(each -> each.getTablePart().getLast()));
  }

  /** A busy node takes only twenty steps a second. */
  @Test
  void aFeedersReturningChildrenCatchUpInAFewRounds() {
    IntStream.range(0, 100).forEach(_ -> node.revoke(LABS));
    var returning = IntStream.range(0, 1_000).mapToObj(i -> subscribe(feeder, i)).toList();

    node.pass(12);

    assertThat(returning)
        .allMatch(child -> child.heard.stream().anyMatch(each -> each.getTablePart().getLast()));
  }

  @Test
  void aLeaseReachesOnlyTheChildThatAsked() {
    List<OneNode.Agent> children = subscribe(2);
    join(0);
    join(1);
    renew(1);
    assertThat(children).map(FeederLinkTest::leases).containsExactly(0, 1);
  }

  @ParameterizedTest
  @CsvSource({"id-of-f, 0, 0", "1, 1, 0", "another, 1, 1"})
  void noLeaseFollowsTheWithdrawalOfAChildOrOfItsFeeder(String id, int first, int second) {
    List<OneNode.Agent> children = subscribe(2);
    join(0);
    join(1);
    var withdrawal = SettingRequest.newBuilder().setKey(LogNode.WITHDRAWN + id).setValue("stolen");
    node.ask(Request.newBuilder().setSetting(withdrawal).build());
    renew(0);
    renew(1);
    assertThat(children).map(FeederLinkTest::leases).containsExactly(first, second);
  }

  @Test
  void aChildThatLeavesOrIsRefusedIsFedNoMoreAndTheOthersAre() {
    List<OneNode.Agent> children = subscribe(3);
    feeder.tell(FromChild.newBuilder().setChild(0).setClosed(true));
    feeder.say(1, FromAgent.newBuilder().setAvoidNode("n1"));
    long position = node.revoke(LABS);

    assertThat(children).map(FeederLinkTest::through).containsExactly(0L, 0L, position);
    assertThat(children.get(1).heard.getLast().hasRefusal()).isTrue();
    assertThat(children.get(1).closed).isTrue();
    assertThat(feeder.closed).isFalse();
  }

  @Test
  void theConnectionsEndIsTheEndOfEveryChild() {
    subscribe(3);
    node.core.closed(feeder);
    feeder.messages.clear();
    node.revoke(LABS);
    node.pass(1_000);
    assertThat(feeder.messages).isEmpty();
  }

  @Test
  void aChildBeyondTheLimitIsRefusedUntilAnotherLeaves() {
    List<OneNode.Agent> children = subscribe(2_049);
    assertThat(children).filteredOn(child -> child.closed).containsExactly(children.getLast());
    assertThat(children.getLast().heard.getLast().getRefusal().getReason()).contains("2048");

    feeder.tell(FromChild.newBuilder().setChild(0).setClosed(true));
    OneNode.Agent next = subscribe(feeder, 2_049);
    long position = node.revoke(LABS);
    node.pass(1_000);
    assertThat(through(next)).isEqualTo(position);
  }

  @ParameterizedTest
  @CsvSource({
    "SERVE, true, false, false",
    "VISIT, true, true, false",
    "ONLY_VISIT, false, true, false",
    "REFUSE, false, false, true"
  })
  void aChildIsServedAsItsCertificateAllows(
      Admission admission, boolean fed, boolean sentToTheLog, boolean closed) {
    feeder.admission = admission;
    OneNode.Agent child = subscribe(1).getFirst();
    long position = node.revoke(LABS);

    assertThat(through(child) == position).isEqualTo(fed);
    assertThat(child.heard.stream().anyMatch(ToAgent::hasRenewCredential)).isEqualTo(sentToTheLog);
    assertThat(child.closed).isEqualTo(closed);
  }

  @ParameterizedTest
  @CsvSource({"SERVE, ONLY_VISIT", "SERVE, REFUSE", "ONLY_VISIT, SERVE"})
  void aChildWhoseStandingChangesIsClosedWithinTwoSeconds(Admission before, Admission after) {
    feeder.admission = before;
    OneNode.Agent child = subscribe(1).getFirst();
    node.pass(2_500);
    assertThat(child.closed).isFalse();
    feeder.admission = after;
    node.pass(2_020);
    assertThat(child.closed).isTrue();
  }

  @Test
  void termsThatNoCertificateCouldHaveEndTheConnection() {
    feeder.tell(FromChild.newBuilder().setOpened(HostTerms.newBuilder().setName("h1,OU=node")));
    assertThat(feeder.closed).isTrue();
  }

  @Test
  void soDoesASummaryWhoseColumnsDifferInLength() {
    var summary = FromChildren.newBuilder().setClean(CleanReports.newBuilder().addSenders(1));
    node.core.received(feeder, FromAgent.newBuilder().setChildren(summary).build());
    assertThat(feeder.closed).isTrue();
  }

  @Test
  void aFeederCannotJoinAsAHost() {
    node.core.received(feeder, FromAgent.newBuilder().setJoin(Join.getDefaultInstance()).build());
    node.pass(20);
    assertThat(feeder.closed).isTrue();
    assertThat(node.ledger.registry().tables()).isEmpty();
  }

  private List<OneNode.Agent> subscribe(int count) {
    var children = IntStream.range(0, count).mapToObj(child -> subscribe(feeder, child)).toList();
    node.pass(100);
    return children;
  }

  private static OneNode.Agent subscribe(FakeFeeder through, int number) {
    OneNode.Agent child = through.open(number);
    through.say(number, FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    return child;
  }

  private void join(int child) {
    feeder.say(child, FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    node.pass(20);
  }

  private void renew(int child) {
    feeder.say(child, FromAgent.newBuilder().setRenew(Renew.getDefaultInstance()));
    node.pass(50);
  }

  private static int leases(OneNode.Agent child) {
    return child.heard(ToAgent::hasLease, ToAgent::getLease).size();
  }

  private static long through(OneNode.Agent child) {
    return child.heard(ToAgent::hasFeed, ToAgent::getFeed).stream()
        .mapToLong(Feed::getThrough)
        .max()
        .orElse(0);
  }
}
