package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.ComponentInfo;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.FromChildren;
import io.fenceline.protocol.pb.HostList;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.Leases;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.RenewalRequests;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SettingRequest;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.Summary;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.protocol.pb.ToChildren;
import io.fenceline.protocol.pb.Unsubscribe;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A node's end of a feeder that merges. Child 10 + n is the host of table n. */
class HandoverTest extends OnOneNode {
  private static final int HOSTS = 30;
  private static final int FIRST = 11;

  private final List<OneNode.Agent> children = new ArrayList<>();
  private FakeFeeder feeder;
  private long sequence;

  @BeforeEach
  void joinAFleet() {
    node.grant(LABS, 0);
    feeder = new FakeFeeder(node, "f", true);
    var info = ComponentInfo.newBuilder().setName("w").setKind("k").setOwner("o");
    var enrolment = Enrolment.newBuilder().setSlot(1).setInfo(info.setEnforcement("e"));
    for (int child = FIRST; child < FIRST + HOSTS; child++) {
      children.add(feeder.open(child));
      feeder.say(child, FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
      feeder.say(child, FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
      node.pass(20);
      var amend = Amend.newBuilder().setRosterVersion(roster(child)).addEnrol(enrolment);
      feeder.say(child, FromAgent.newBuilder().setAmend(amend));
      node.pass(20);
    }
    assertThat(feeder.handed).hasSize(HOSTS);
    hear(summary(0).setList(list()));
    feeder.messages.clear();
  }

  @Test
  void aRevokeNamesNoHostOnItsWayOutOrBack() {
    long position = node.revoke(LABS);
    assertThat(children).allMatch(child -> through(child) == position);
    assertThat(feeder.messages)
        .flatMap(ToChildren::getChildrenList)
        .containsExactly(AgentLink.ALL_HANDED);
    assertThat(node.sealOf(position)).isEmpty();

    hear(summary(position));
    assertThat(node.sealOf(position).orElseThrow().getExpiredTablesList()).isEmpty();
  }

  @Test
  void theNextRoundWaitsForTheFeedersAnswer() {
    long position = node.revoke(LABS);
    var _ = node.offer(OneNode.revoking("", LABS));
    node.pass(25);
    long next = node.ledger.position();
    assertThat(next).isGreaterThan(position);
    assertThat(children).allMatch(child -> through(child) == position);
    hear(summary(position));
    assertThat(children).allMatch(child -> through(child) == next);
  }

  /** The interval is 20 ms or 0.25 ms for each host, and the wait for a commit adds 15 ms. */
  @ParameterizedTest
  @CsvSource({"30, 35", "200, 65"})
  void withoutAnAnswerTheRoundsAreFurtherApartForAWiderFeeder(int hosts, int apartMillis) {
    for (int child = FIRST + HOSTS; child < FIRST + hosts; child++) {
      feeder.open(child);
      feeder.say(child, FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    }
    node.pass(100);
    assertThat(feeder.handed).hasSize(hosts);
    hear(summary(node.revoke(LABS)));
    long position = node.revoke(LABS);

    var _ = node.offer(OneNode.revoking("", LABS));
    node.pass(apartMillis - 3);
    assertThat(through(children.getFirst())).isEqualTo(position);
    node.pass(4);
    assertThat(through(children.getFirst())).isGreaterThan(position);
  }

  @Test
  void aPlaceThatIsExceptedOrNamesNoChildSpeaksForNobody() {
    long position = node.revoke(LABS);
    hear(summary(position).setListVersion(2).setList(list().setTables(3, 999)).addExcepted(1));
    node.pass(4_500);
    assertThat(node.sealOf(position).orElseThrow().getExpiredTablesList())
        .containsExactlyInAnyOrder(2, 4);
  }

  /** A child's credential is its number in hex. */
  @ParameterizedTest
  @CsvSource({"c, 1", "id-of-f, 30", "another, 0"})
  void noSummaryOrRequestCountsForWhoeverWasWithdrawnAfterTheList(String id, int barred) {
    var withdrawal = SettingRequest.newBuilder().setKey(LogNode.WITHDRAWN + id).setValue("stolen");
    node.ask(Request.newBuilder().setSetting(withdrawal).build());
    ask(IntStream.range(FIRST, FIRST + HOSTS).toArray());
    assertThat(leases()).flatMap(Leases::getChildrenList).hasSize(HOSTS - barred);

    long position = node.revoke(LABS);
    hear(summary(position));
    node.pass(4_500);
    assertThat(node.sealOf(position).orElseThrow().getExpiredTablesList()).hasSize(barred);
  }

  @Test
  void leasesReturnTogetherAndEachAnswersItsOwnHostsRequest() {
    ask(FIRST + 2, FIRST + 7);
    Leases leases = leases().getFirst();
    assertThat(leases()).hasSize(1);
    assertThat(leases.getChildrenList()).containsExactly(FIRST + 2, FIRST + 7);
    assertThat(leases.getRequestsList()).containsExactly(1_013L, 1_018L);
    assertThat(leases.getRosterVersionsList())
        .containsExactly(roster(FIRST + 2), roster(FIRST + 7));
  }

  @Test
  void aHostThatLeavesIsFedNoMoreAndOneThatSubscribesAgainGetsWhatItLacks() {
    feeder.say(FIRST, FromAgent.newBuilder().setUnsubscribe(Unsubscribe.getDefaultInstance()));
    long position = node.revoke(LABS);
    assertThat(feeder.handed).hasSize(HOSTS - 1);
    assertThat(through(children.getFirst())).isZero();

    feeder.say(FIRST, FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    node.pass(300);
    assertThat(through(children.getFirst())).isEqualTo(position);
    assertThat(feeder.handed).hasSize(HOSTS);
  }

  static Stream<Summary.Builder> unsound() {
    return Stream.of(
        Summary.newBuilder().setListVersion(7),
        Summary.newBuilder().setListVersion(1).setThrough(1),
        Summary.newBuilder().setListVersion(1).setAcknowledgedThrough(-1),
        Summary.newBuilder().setListVersion(1).addExcepted(HOSTS),
        Summary.newBuilder().setListVersion(1).addExcepted(-1),
        Summary.newBuilder().setListVersion(2).setList(HostList.newBuilder().addTables(FIRST)));
  }

  @ParameterizedTest
  @MethodSource("unsound")
  void aSummaryThatNoSoundFeederSendsEndsTheConnection(Summary.Builder summary) {
    hear(summary);
    assertThat(feeder.closed).isTrue();
  }

  private long roster(int child) {
    return node.ledger.registry().roster(new TableKey("h" + child, child)).getVersion();
  }

  private HostList.Builder list() {
    HostList.Builder list = HostList.newBuilder();
    IntStream.range(FIRST, FIRST + HOSTS)
        .forEach(child -> list.addTables(child).addRosterVersions(roster(child)));
    return list;
  }

  private Summary.Builder summary(long through) {
    return Summary.newBuilder().setSequence(++sequence).setListVersion(1).setThrough(through);
  }

  private void hear(Summary.Builder summary) {
    feeder.tell(
        FromChildren.newBuilder().setSummary(summary).setAnsweredThrough(summary.getThrough()));
    node.pass(3);
  }

  private void ask(int... askers) {
    var asked = RenewalRequests.newBuilder().setShared(Renew.getDefaultInstance());
    IntStream.of(askers).forEach(child -> asked.addTables(child).addRequests(1_000 + child));
    feeder.tell(FromChildren.newBuilder().addRenewals(asked));
    node.pass(50);
  }

  private List<Leases> leases() {
    return feeder.messages.stream().flatMap(message -> message.getLeasesList().stream()).toList();
  }

  private static long through(OneNode.Agent child) {
    return child.heard(ToAgent::hasFeed, ToAgent::getFeed).stream()
        .mapToLong(Feed::getThrough)
        .max()
        .orElse(0);
  }
}
