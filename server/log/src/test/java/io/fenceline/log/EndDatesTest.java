package io.fenceline.log;

import static io.fenceline.protocol.pb.LogEntry.KindCase.EXPIRY;
import static io.fenceline.protocol.pb.LogEntry.KindCase.RENEWALS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.fenceline.base.CellValues;
import io.fenceline.harness.KnownBug;
import io.fenceline.log.core.Committed;
import io.fenceline.protocol.RunReader;
import io.fenceline.protocol.pb.ClockAnswer;
import io.fenceline.protocol.pb.ClockSample;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.Founded;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantRequest;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.LookupRequest;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Revoked;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.Target;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.raft.Replica;
import io.fenceline.raft.time.Interval;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are in milliseconds on the node's clock, which starts at 0. */
class EndDatesTest extends OnOneNode {
  @BeforeEach
  @Override
  void start() throws IOException {
    node = new OneNode(directory.resolve("live"), 1 << 19);
    node.elect();
  }

  @Test
  void aGrantIsRevokedAtItsEndAndNotBefore() {
    assertThat(grant(item(LABS, 0, 500)).getEndsMicros()).isEqualTo(500_000);
    node.grant(NOTES, 0);
    passUntil(499);
    assertThat(revoked()).isEmpty();
    passUntil(511);
    Revoked revoke = events().getFirst();
    assertThat(revoke.getRequester()).isEqualTo("(end date)");
    assertThat(revoke.getRequested().getLatestMicros()).isEqualTo(500_000);
    assertThat(revoke.getItems(0).getEnded()).isOne();
    passUntil(2_000);
    assertThat(revoked()).containsExactly(LABS);
    assertThat(node.sealOf(1)).isPresent();
    assertThat(node.grant(LABS, 0).getTicket()).as("a delayed copy of the grant").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {80, 2_000, -80, -200})
  void anEndIsLateOnlyByAsMuchAsTheHostsAreBehind(int hostErrorMillis) {
    grant(item(LABS, 0, 5_000));
    passUntil(4_900);
    long micros = node.wallMicros() + hostErrorMillis * 1_000L;
    var sample =
        ClockSample.newBuilder().setHost("host").setTime(new Interval(micros, micros).toMoment());
    node.hostClocks.add(List.of(sample.build()), node.bootNanos(), node.bootNanos());
    assertThat(node.hostClocks.check(node::now).getEarliestMicros()).isLessThan(2_000_000);

    passUntil(4_999 + Math.max(0, -hostErrorMillis));
    assertThat(revoked()).isEmpty();
    node.pass(50);
    assertThat(revoked()).containsExactly(LABS);
  }

  @Test
  void aHostThatReturnsGetsNoLeaseBeforeAnOverdueEndIsRevoked() {
    grant(item(LABS, 0, 26_000));
    OneNode.Agent agent = node.connect("host", 1, 1);
    agent.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    tellTheTime(agent);
    passUntil(27_000);

    agent.say(FromAgent.newBuilder().setRenew(Renew.newBuilder().setRequest(1)));
    node.pass(50);
    tellTheTime(agent);
    node.pass(20);
    assertThat(node.entries)
        .map(entry -> LogEntry.parseFrom(entry.data().duplicate()).getKindCase())
        .filteredOn(kind -> kind == EXPIRY || kind == RENEWALS)
        .containsExactly(EXPIRY, RENEWALS);
  }

  private void tellTheTime(OneNode.Agent agent) {
    node.pass(50);
    var question = agent.heard(ToAgent::hasClockQuestion, ToAgent::getClockQuestion).getLast();
    var answer = ClockAnswer.newBuilder().setQuestion(question).setWallMicros(node.wallMicros());
    agent.say(FromAgent.newBuilder().setClockAnswer(answer));
  }

  @Test
  void anEndBelongsToItsEpoch() {
    grant(item(LABS, 0, 500));
    grant(item(OTHER, 0, 500));
    node.revoke(LABS, OTHER);
    assertThat(node.grant(LABS, 1).getEndsMicros()).isZero();
    grant(item(OTHER, 1, 500));
    passUntil(1_000);
    assertThat(revoked()).containsExactly(LABS, OTHER, OTHER);
  }

  @Test
  void anEndMovesLaterOnlyIfItIsNamed() {
    node.grant(LABS, 0);
    String ticket = grant(item(LABS, 0, 900)).getTicket();
    assertThat(grant(item(LABS, 0, 500)).getEndsMicros()).isEqualTo(500_000);
    assertThat(grant(item(LABS, 0, 0)).getEndsMicros()).isEqualTo(500_000);
    assertThat(grant(item(LABS, 0, 2_000).setExtendsMicros(900_000)).getEndsMicros())
        .isEqualTo(500_000);
    GrantState extended = grant(item(LABS, 0, 2_000).setExtendsMicros(500_000));
    assertThat(extended.getTicket()).isEqualTo(ticket);
    grant(item(OTHER, 0, 500));
    grant(item(OTHER, 0, 0).setExtendsMicros(500_000));
    passUntil(1_999);
    assertThat(revoked()).isEmpty();
    passUntil(2_011);
    assertThat(revoked()).containsExactly(LABS);
  }

  @Test
  void anEndThatHasPassedGrantsNothingAndEndsWhatIsLive() {
    passUntil(100);
    assertThat(grant(item(LABS, 0, 50)).getTicket()).isEmpty();
    assertThat(node.ledger.grantCount()).isZero();
    node.grant(LABS, 0);
    assertThat(grant(item(LABS, 0, 50)).getTicket()).isEmpty();
    node.pass(11);
    assertThat(revoked()).containsExactly(LABS);
  }

  @Test
  void afterAnOutageNoLeaseComesBeforeAnOverdueRevoke() {
    int grants = 45_000;
    grantMass(grants, i -> 1_000 + i % 7);
    OneNode.Agent agent = subscribed();
    node.core.following();
    passUntil(2_000);
    assertThat(revoked()).isEmpty();

    node.elect();
    for (int request = 1; request <= 12; request++) {
      agent.say(FromAgent.newBuilder().setRenew(Renew.newBuilder().setRequest(request)));
    }
    assertThat(leasePositions(agent)).isNotEmpty();
    assertThat(cellsAt(agent, leasePositions(agent).getFirst())).hasSize(grants);
    assertThat(revoked()).hasSize(grants).doesNotHaveDuplicates();
  }

  @Test
  void endsThatComeWithoutAGapDoNotStarveRenewals() {
    var request = GrantRequest.newBuilder();
    IntStream.range(0, 900)
        .forEach(i -> request.addItems(item(OneNode.target("p" + i, "a", "s"), 0, 100 + i)));
    node.ask(Request.newBuilder().setGrant(request).build());
    OneNode.Agent agent = node.connect("host", 1, 1);
    agent.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    passUntil(300);
    agent.say(FromAgent.newBuilder().setRenew(Renew.newBuilder().setRequest(1)));
    assertThat(node.entries)
        .map(entry -> LogEntry.parseFrom(entry.data().duplicate()).getKindCase())
        .containsSequence(EXPIRY, RENEWALS);
  }

  @Test
  void aMassOfEndsAndARenewalAreProposedBeforeAnyOfThemCommits() {
    grantMass(30_000, _ -> 1_000);
    OneNode.Agent agent = subscribed();
    node.commits = false;
    passUntil(1_600);
    agent.say(FromAgent.newBuilder().setRenew(Renew.newBuilder().setRequest(1)));
    assertThat(node.entries)
        .anyMatch(entry -> Committed.decode(entry, node.ledger::readAhead).entry().hasRenewals());
    node.commits = true;
    node.pass(10);
    assertThat(leasePositions(agent)).containsExactly(30_000L);
  }

  @Test
  void aLeaseWaitsUntilAMassIsInTheFeedButNotForItsRevokes() {
    OneNode.Agent agent = overdueMass(400_000);
    for (int request = 1; request <= 5; request++) {
      agent.say(FromAgent.newBuilder().setRenew(Renew.newBuilder().setRequest(request)));
    }
    assertThat(leasePositions(agent)).hasSizeBetween(1, 4).allMatch(position -> position < 50_000);
    assertThat(cellsAt(agent, leasePositions(agent).getFirst())).hasSize(400_000);
    node.pass(1_000);
    assertThat(revoked()).hasSize(400_000).doesNotHaveDuplicates();
    assertHasTheLedgersCells(agent);
  }

  @Test
  @KnownBug(name = "mass-of-ends-pauses-work", failsWith = "renewals within a lease")
  void aMassOfEndsCostsNoLeaseOnANodeThatTakesTwoSecondsForEachEntryOfEnds() {
    grantMass(400_000, _ -> 1_000);
    OneNode.Agent agent = subscribed();
    passUntil(999);
    node.nanosPerExpiry = 2_000_000_000L;
    node.commits = false;
    passUntil(1_600);

    List<Long> inTime = List.of();
    for (int request = 1; node.wallMicros() < 4_500_000 && inTime.isEmpty(); request++) {
      inTime = leasePositions(agent);
      agent.say(FromAgent.newBuilder().setRenew(Renew.newBuilder().setRequest(request)));
      node.passOneEntry();
    }

    assertThat(inTime).as("renewals within a lease").isNotEmpty();
  }

  @Test
  void anAnnouncedGrantIsNeitherExtendedNorGrantedUntilItIsRevoked() {
    OneNode.Agent agent = overdueMass(50_000);
    for (var item :
        List.of(item(ofMass(49_999), 0, 9_000).setExtendsMicros(1_000_000), item(LABS, 0, 1_500))) {
      var request = Request.newBuilder().setGrant(GrantRequest.newBuilder().addItems(item));
      assertThat(node.ask(request.build()).getRejection().getKind())
          .isEqualTo(Rejection.Kind.KIND_OVERLOADED);
    }
    assertThat(grant(item(LABS, 0, 9_000)).getTicket()).as("a bystander").isNotEmpty();
    node.pass(200);
    assertThat(node.grant(ofMass(49_999), 1).getTicket()).isNotEmpty();
    assertHasTheLedgersCells(agent);
  }

  @ParameterizedTest
  @CsvSource({"p49999,a,s", "p49999,a,''", "p49999,'',''", "'',a,''"})
  void anotherRevokeOfAnAnnouncedGrantLeavesHostsAndLedgerAlike(
      String patient, String app, String scope) {
    OneNode.Agent agent = overdueMass(50_000);
    var reply = node.offer(OneNode.revoking("", OneNode.target(patient, app, scope)));
    node.pass(201);
    assertThat(reply.resultNow().getAnswer().getFirstPosition()).isPositive();
    assertThat(events().stream().flatMap(event -> event.getItemsList().stream()))
        .filteredOn(item -> item.getEnded() > 0)
        .hasSize(50_000);
    assertHasTheLedgersCells(agent);
  }

  @Test
  void soDoesTheRevokeOfAnAppThatWasOrderedJustBeforeTheAnnouncementCommitted() {
    OneNode.Agent agent = subscribed();
    grantAMass(20_000);
    passUntil(499);
    node.commits = false;
    passUntil(511);
    var reply = node.offer(OneNode.revoking("", OneNode.target("", "diary", "")));
    node.pass(1);

    node.commits = true;
    node.pass(1);

    assertThat(reply.resultNow().getAnswer().getFirstPosition()).isEqualTo(20_001);
    node.pass(200);
    assertHasTheLedgersCells(agent);
  }

  @Test
  void aHostThatComesDuringAMassIsSentItsAnnouncedEndsInTheTable() throws IOException {
    grantMass(60_000, _ -> 1_000);
    node.revoke(ofMass(0));
    restartFromASnapshot();
    node.commits = false;
    passUntil(1_100);
    while (!node.ledger.endDates().hasAnnounced()) {
      node.passOneEntry();
    }

    OneNode.Agent agent = subscribed();

    var parts = agent.heard(ToAgent::hasTablePart, ToAgent::getTablePart);
    assertThat(parts.getLast().getLast()).isTrue();
    assertThat(parts.getLast().getPosition()).isLessThan(10_000);
    RunReader ended = RunReader.of(parts.getFirst().getPacked()).getFirst();
    assertThat(ended.epoch()).isOne();
    assertThat(ended.read(new int[70_000])).isEqualTo(60_000);
  }

  @Test
  void otherRevokesWaitBehindFewOfAMassUnlessAWholeAppsWaitsForItAll() {
    OneNode.Agent agent = overdueMass(50_000);
    long position = node.revoke(LABS);
    for (int round = 0; round < 20; round++) {
      node.pass(9);
      long next = node.revoke(LABS);
      assertThat(next - position).isBetween(2L, 500L);
      position = next;
    }

    var reply = node.offer(OneNode.revoking("", OneNode.target("", "diary", "")));
    node.pass(100);
    assertThat(reply.resultNow().getAnswer().getFirstPosition()).isGreaterThan(50_000);
    node.pass(200);
    assertHasTheLedgersCells(agent);
  }

  @Test
  void noWholeTableIsSentWhileEndsAreAnnounced() throws IOException {
    overdueMass(60_000);
    restartFromASnapshot();
    OneNode.Agent agent = subscribed();
    assertThat(node.ledger.endDates().hasAnnounced()).isTrue();
    assertThat(agent.heard(ToAgent::hasTablePart, ToAgent::getTablePart)).isEmpty();
    node.pass(300);
    assertThat(agent.heard(ToAgent::hasTablePart, ToAgent::getTablePart))
        .filteredOn(TablePart::getLast)
        .map(TablePart::getPosition)
        .containsExactly(60_000L);
  }

  @Test
  void endsThatTheLastReleaseStoredAreAnnouncedUnlessItMovedThem() throws IOException {
    node.close();
    node = new OneNode(directory.resolve("old"), 1 << 19);
    appendOld(
        LogEntry.newBuilder().setFound(Founded.newBuilder().setCluster(1).setLeaseMillis(3_500)));
    for (int first = 0; first < 30_000; first += 10_000) {
      var request = GrantRequest.newBuilder();
      IntStream.range(first, first + 10_000)
          .forEach(i -> request.addItems(item(ofMass(i), 0, 1_000)));
      appendOld(request);
    }
    appendOld(
        GrantRequest.newBuilder()
            .addItems(item(ofMass(29_999), 0, 9_000).setExtendsMicros(1_000_000)));
    node.elect();
    node.pass(50);
    OneNode.Agent agent = subscribed();
    passUntil(2_000);

    assertThat(cellsAt(agent, 1)).hasSize(25_000);
    assertThat(revoked()).hasSize(29_999).doesNotContain(ofMass(29_999));
    assertHasTheLedgersCells(agent);
  }

  private void appendOld(GrantRequest.Builder grants) {
    var request = OrderedRequest.newBuilder().setRequest(Request.newBuilder().setGrant(grants));
    appendOld(LogEntry.newBuilder().setRequest(request));
  }

  private void appendOld(LogEntry.Builder entry) {
    var data = ByteBuffer.wrap(entry.setVersion(2).build().toByteArray());
    node.entries.add(new Replica.Entry(node.entries.size() + 1, data, null));
    node.pass(1);
  }

  /** The node has just been elected, and has applied one entry of these ends. */
  private OneNode.Agent overdueMass(int grants) {
    grantMass(grants, _ -> 1_000);
    OneNode.Agent agent = subscribed();
    node.core.following();
    passUntil(2_000);
    node.elect();
    return agent;
  }

  /** The grants' cells that the feed has raised by that position. */
  private static Map<Integer, Integer> cellsAt(OneNode.Agent agent, long position) {
    Map<Integer, Integer> cells = new HashMap<>();
    for (Feed feed : agent.heard(ToAgent::hasFeed, ToAgent::getFeed)) {
      for (int i = 0; i < feed.getCellsCount(); i++) {
        if (feed.getCells(i) >= 0 && feed.getAfter() + feed.getOffsets(i) <= position) {
          cells.merge(feed.getCells(i), feed.getEpochs(i), Math::max);
        }
      }
    }
    return cells;
  }

  private void assertHasTheLedgersCells(OneNode.Agent agent) {
    Map<Integer, Integer> cells = cellsAt(agent, node.ledger.position());
    assertThat(
            IntStream.range(0, node.ledger.grantCount())
                .filter(grant -> cells.getOrDefault(grant, 0) != node.ledger.cells().get(grant)))
        .isEmpty();
  }

  @Test
  void eachRevokeOfAMassIsFedWithOneChangeOfItsOwnAndTheRestAreMarked() {
    OneNode.Agent agent = overdueMass(10_000);
    node.pass(500);

    Map<Long, Integer> ownCells = new HashMap<>();
    for (Feed feed : agent.heard(ToAgent::hasFeed, ToAgent::getFeed)) {
      for (int i = 0; i < feed.getCellsCount(); i++) {
        int change = i;
        if (feed.getAnnouncedList().stream()
            .noneMatch(run -> run.getFirst() <= change && change <= run.getLast())) {
          Integer other = ownCells.put(feed.getAfter() + feed.getOffsets(i), feed.getCells(i));
          assertThat(other).as("a second grant under one revoke").isIn(null, feed.getCells(i));
        }
      }
    }
    assertThat(ownCells.values()).hasSize(10_000).doesNotHaveDuplicates();
  }

  /** The sizes of the batches are part of the format of entries. */
  @Test
  void aMassWithLongScopesIsRevokedWholeInHalvedBatches() {
    List<Target> mass =
        IntStream.range(0, 15_000)
            .mapToObj(i -> OneNode.target("p" + i, "a", "s".repeat(1_000) + i))
            .toList();
    for (int first = 0; first < mass.size(); first += 1_000) {
      var request = GrantRequest.newBuilder();
      mass.subList(first, first + 1_000).forEach(each -> request.addItems(item(each, 0, 70_000)));
      node.ask(Request.newBuilder().setGrant(request).build());
    }

    passUntil(72_000);

    assertThat(revoked()).isEqualTo(mass);
    assertThat(events())
        .extracting(Revoked::getItemsCount)
        .containsExactly(2_500, 2_500, 2_500, 2_500, 2_500, 2_500);
  }

  @Test
  void aMassOfEndsThatWereAllExtendedLeavesNothingToDo() {
    grantMass(20_000, _ -> 1_000);
    for (int first = 0; first < 20_000; first += 5_000) {
      var request = GrantRequest.newBuilder();
      for (int i = first; i < first + 5_000; i++) {
        request.addItems(item(ofMass(i), 0, 9_000).setExtendsMicros(1_000_000));
      }
      node.ask(Request.newBuilder().setGrant(request).build());
    }
    assertThat(node.ledger.endDates().nextMicros()).isEqualTo(9_000_000);
    passUntil(9_100);
    assertThat(revoked()).hasSize(20_000).doesNotHaveDuplicates();
  }

  @Test
  void anEndSparesAGrantThatWasMadeAgainAfterItsAppWasRevoked() {
    grant(item(LABS, 0, 500));
    Target app = Target.newBuilder().setApp(LABS.getApp()).build();
    node.revoke(app);
    node.grant(LABS, 1);
    passUntil(1_000);
    assertThat(revoked()).containsExactly(app);
  }

  private static Target ofMass(int i) {
    return OneNode.target("p" + i, "a", "s");
  }

  private void grantMass(int grants, IntUnaryOperator endsMillis) {
    for (int first = 0; first < grants; first += 5_000) {
      var request = GrantRequest.newBuilder();
      IntStream.range(first, first + 5_000)
          .forEach(i -> request.addItems(item(ofMass(i), 0, endsMillis.applyAsInt(i))));
      node.ask(Request.newBuilder().setGrant(request).build());
    }
  }

  private OneNode.Agent subscribed() {
    OneNode.Agent agent = node.connect("host", 1, 1);
    agent.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    agent.say(FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    return agent;
  }

  private static List<Long> leasePositions(OneNode.Agent agent) {
    return agent.heard(ToAgent::hasLease, message -> message.getLease().getPosition());
  }

  @Test
  void anEndThatIsExtendedWhileItsRevokeCommitsIsKept() {
    grant(item(LABS, 0, 500));
    passUntil(480);
    node.commits = false;
    var extension = item(LABS, 0, 2_000).setExtendsMicros(500_000);
    var _ =
        node.offer(
            Request.newBuilder().setGrant(GrantRequest.newBuilder().addItems(extension)).build());
    passUntil(520);
    node.commits = true;
    passUntil(1_999);
    assertThat(revoked()).isEmpty();
    passUntil(2_011);
    assertThat(revoked()).containsExactly(LABS);
  }

  @Test
  void endsSurviveASnapshot() throws IOException {
    grant(item(LABS, 0, 100));
    grant(item(OTHER, 0, 500));
    passUntil(200);
    restartFromASnapshot();
    passUntil(1_000);
    assertThat(revoked()).containsExactly(OTHER);
  }

  private void restartFromASnapshot() throws IOException {
    Path copy = directory.resolve("copy");
    node.checkpoint(copy);
    OneNode restarted = new OneNode(copy);
    restarted.entries.addAll(
        node.entries.stream()
            .map(old -> new Replica.Entry(old.index(), old.data(), null))
            .toList());
    node.close();
    node = restarted;
    node.elect();
  }

  @Test
  void aSlowCommitDoesNotQueueEntriesOfEndsAheadOfRenewals() throws IOException {
    grant(item(LABS, 0, 500));
    passUntil(499);
    int before = node.entries.size();

    node.commits = false;
    passUntil(800);

    int expiries = 0;
    for (Replica.Entry entry : node.entries.subList(before, node.entries.size())) {
      expiries += LogEntry.parseFrom(entry.data().duplicate()).hasExpiry() ? 1 : 0;
    }
    assertThat(expiries).as("entries of up to 5,000 ends in one slow commit").isBetween(1, 4);
  }

  @Test
  void noLookupGivesATicketThatHostsHaveBeenToldHasEnded() {
    Target last = announceAMass(6_000);

    Request lookup =
        Request.newBuilder().setLookup(LookupRequest.newBuilder().addTargets(last)).build();
    assertThat(node.ledger.read(lookup).getGrants(0).getTicket())
        .as("a ticket that hosts already refuse")
        .isEmpty();
    assertThat(
            node.ledger.read(Request.newBuilder().setList(last).build()).getRejection().getKind())
        .isEqualTo(Rejection.Kind.KIND_OVERLOADED);
  }

  @Test
  void theRevokeOfAnAppDoesNotPutAllTheRevokesOfAMassInOneEntry() {
    grant(item(OneNode.target("p", "coach", "labs"), 0, 0));
    announceAMass(20_000);

    var reply = node.offer(OneNode.revoking("", OneNode.target("", "coach", "")));
    var ofPatient = node.offer(OneNode.revoking("", OneNode.target("other", "", "")));
    long most = 0;
    for (int step = 0; step < 1_000 && !reply.isDone(); step++) {
      long before = node.ledger.position();
      node.passOneEntry();
      most = Math.max(most, node.ledger.position() - before);
    }

    assertThat(most).as("revokes that renewals queue behind").isEqualTo(5_000);
    assertThat(reply.resultNow().getAnswer().getTally().getEnded()).isOne();
    assertThat(ofPatient.resultNow().getAnswer().getFirstPosition())
        .as("the place of a revoke that need not wait")
        .isLessThan(15_000);
    assertThat(node.ledger.apps().liveGrants()).isZero();
  }

  @Test
  void norDoesTheHoldOfAnAppThatBecomesARevoke() {
    long hold =
        node.ask(HoldsTest.holding("c", OneNode.target("", "coach", "")).build())
            .getFirstPosition();
    announceAMass(20_000);

    Request.Builder revoke = Request.newBuilder();
    revoke.getLiftBuilder().addHolds(hold).setRequester("admin").setRank(2).setRevoke(true);
    var reply = node.offer(revoke.build());
    for (int step = 0; step < 1_000 && !reply.isDone(); step++) {
      long before = node.ledger.position();
      node.passOneEntry();
      assertThat(node.ledger.position() - before).isLessThanOrEqualTo(5_000);
    }
    assertThat(reply.resultNow().getAnswer().getClosed(0).getRevoked()).isTrue();
  }

  @Test
  void oneEntryTellsTheHostsOfAWholeMass() {
    grantAMass(70_000);
    passUntil(499);
    node.commits = false;
    passUntil(511);

    node.passOneEntry();

    assertThat(node.ledger.endDates().fedBeforeMicros())
        .as("the ends that a renewal waits for")
        .isGreaterThan(500_000);
  }

  /** The app of the mass is revoked, so only every so many of the ends have a live grant. */
  @ParameterizedTest
  @ValueSource(ints = {200_000, 30_000, 1_000, 101})
  void endsOfEndedGrantsHoldUpNoAnnouncement(int liveEvery) throws IOException {
    for (int first = 0; first < 200_000; first += 5_000) {
      var request = GrantRequest.newBuilder();
      for (int i = first; i < first + 5_000; i++) {
        boolean live = (i + 1) % liveEvery == 0;
        request.addItems(item(OneNode.target("p" + i, live ? "live" : "ended", "s"), 0, 1_000));
      }
      node.ask(Request.newBuilder().setGrant(request).build());
    }
    OneNode.Agent agent = subscribed();
    node.revoke(OneNode.target("", "ended", ""));
    passUntil(999);

    assertThat(node.entriesUntilFed(1_000_000)).as("entries before a renewal").isLessThan(4);

    node.pass(10);
    assertThat(cellsAt(agent, node.ledger.position()).keySet())
        .filteredOn(cell -> cell >= 0)
        .hasSize(200_000 / liveEvery);
    node.pass(5_000);
    assertThat(node.ledger.endDates().nextMicros()).isEqualTo(Long.MAX_VALUE);
    assertThat(revoked()).hasSize(1 + 200_000 / liveEvery).doesNotHaveDuplicates();
    assertHasTheLedgersCells(agent);
  }

  @Test
  void aMassIsAnnouncedWithFewRevokesAndAHostThatLagsKeepsItsPlace() throws IOException {
    node.close();
    node = new OneNode(directory.resolve("small ring"), 1 << 17);
    node.elect();
    OneNode.Agent agent = overdueMass(250_000);
    agent.writable = false;
    node.commits = false;
    node.pass(10);

    node.passOneEntry();

    assertThat(node.ledger.endDates().fedBeforeMicros()).isGreaterThan(1_000_000);
    assertThat(node.ledger.position()).isLessThan(6_000);
    agent.writable = true;
    node.pass(200);
    assertThat(agent.heard(ToAgent::hasFeed, ToAgent::getFeed).getLast().getThrough())
        .isEqualTo(node.ledger.position());
  }

  @Test
  void clocksThatAreAllAheadEndNoGrantEarly() {
    assertThat(grant(item(LABS, 0, 3_600_000)).getTicket()).isNotEmpty();

    node.wallErrorMicros = 7_200_000_000L;
    node.pass(1_000);

    assertThat(node.ledger.revokeCount()).as("revoked before its end").isZero();
    assertThat(CellValues.isHeld(node.ledger.cells().get(0))).isTrue();

    node.elect();
    node.wallErrorMicros = 0;
    node.pass(1_000);
    assertThat(CellValues.isHeld(node.ledger.cells().get(0))).isFalse();
    assertThat(node.ledger.holds().count()).isZero();
    assertThat(node.ledger.revokeCount()).isZero();

    node.skip(Duration.ofHours(1));
    assertThat(node.ledger.revokeCount()).as("at its true end").isOne();
  }

  @Test
  void anEndThatIsGivenWhileTheClocksAreAheadIsNotPutOff() {
    grant(item(LABS, 0, 0));
    node.wallErrorMicros = 7_200_000_000L;
    node.pass(1_000);
    grant(item(LABS, 0, 600_000));
    node.pass(1_000);
    node.wallErrorMicros = 0;
    node.pass(1_000);
    assertThat(node.ledger.apps().liveGrants()).isOne();

    node.skip(Duration.ofMinutes(10));
    assertThat(node.ledger.apps().liveGrants()).isZero();
  }

  @Test
  void clocksThatJumpBackLetNoGrantOutliveItsEnd() {
    node.skip(Duration.ofHours(3));
    grant(item(LABS, 0, Duration.ofHours(4).toMillis()));
    node.wallErrorMicros = -7_200_000_000L;
    node.pass(1_000);
    assertThat(node.ledger.position()).isZero();

    node.skip(Duration.ofHours(1));
    assertThat(CellValues.isHeld(node.ledger.cells().get(0))).isTrue();
    assertThat(node.ledger.revokeCount()).isZero();

    node.skip(Duration.ofHours(2));
    assertThat(node.ledger.revokeCount()).as("once it has come by both times").isOne();
    assertThat(node.ledger.holds().count()).isZero();
  }

  @Test
  void aJumpIsBelievedOnlyOnceItIsConfirmed() {
    Target other = OneNode.target("other", "diary", "labs");
    grant(item(LABS, 0, Duration.ofDays(20).toMillis()));
    grant(item(other, 0, Duration.ofDays(10).toMillis()));
    node.wallErrorMicros = Duration.ofDays(30).toNanos() / 1_000;
    node.pass(1_000);
    node.revoke(other);

    node.skip(Duration.ofDays(3));
    assertThat(node.ledger.apps().liveGrants()).isOne();
    node.confirmTime(node.wallMicros());
    assertThat(node.ledger.apps().liveGrants()).isZero();
    assertThat(node.ledger.revokeCount()).as("each is revoked once").isEqualTo(2);
    assertThat(node.ledger.holds().count()).isZero();
  }

  /** Applies the first entry of its ends, and returns a grant that is only announced. */
  private Target announceAMass(int size) {
    Target last = grantAMass(size);
    passUntil(499);
    node.commits = false;
    passUntil(511);

    node.passOneEntry();

    assertThat(node.ledger.endDates().fedBeforeMicros()).isGreaterThan(500_000);
    return last;
  }

  /** Grants that all end at 500 ms. Returns the last. */
  private Target grantAMass(int size) {
    List<Target> mass =
        IntStream.range(0, size)
            .mapToObj(i -> OneNode.target("mass" + i, "diary", "labs"))
            .toList();
    for (List<Target> batch : Lists.partition(mass, Limits.BATCH_ITEMS)) {
      GrantRequest.Builder grants = GrantRequest.newBuilder();
      batch.forEach(target -> grants.addItems(item(target, 0, 500)));
      node.ask(Request.newBuilder().setGrant(grants).build());
    }
    return mass.getLast();
  }

  private static GrantItem.Builder item(Target target, int epoch, long endsMillis) {
    return GrantItem.newBuilder()
        .setTarget(target)
        .setEpoch(epoch)
        .setEndsMicros(endsMillis * 1_000);
  }

  private GrantState grant(GrantItem.Builder item) {
    var request = Request.newBuilder().setGrant(GrantRequest.newBuilder().addItems(item));
    return node.ask(request.build()).getGrants(0);
  }

  private void passUntil(long millis) {
    node.pass((int) (millis - node.wallMicros() / 1_000));
  }

  private List<Revoked> events() {
    return node.events.stream().filter(Event::hasRevoked).map(Event::getRevoked).toList();
  }

  private List<Target> revoked() {
    return events().stream()
        .flatMap(revoke -> revoke.getItemsList().stream())
        .map(RevokedItem::getTarget)
        .toList();
  }
}
