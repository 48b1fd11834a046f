package io.fenceline.log;

import static java.util.concurrent.TimeUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.fenceline.harness.KnownBug;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.log.ledger.Registry;
import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.Founded;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.raft.ReplicatedLog.NodeView;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** This release's node, n1, among nodes that may still run the one before. */
class MixedReleasesTest {
  /** That of release 0.4.0. */
  private static final int OLD = 4;

  private static final Request HOLD = HoldsTest.holding("c", OneNode.target("p", "", "")).build();
  private static final Request UPGRADED = Request.newBuilder().setFleetUpgraded(true).build();

  private final List<byte[]> sent = new ArrayList<>();
  private OneNode node;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    node = new OneNode(directory);
    var founded = Founded.newBuilder().setCluster(1).setLeaseMillis(3_500);
    var entry = LogEntry.newBuilder().setVersion(OLD).setFound(founded).build();
    node.ledger.apply(0, entry, ReadAhead.NONE, false);
    node.peers = (_, message) -> sent.add(message);
    reach("n1", "n2", "n3");
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void itHandsTheLeadToAnOlderNodeAndWritesNothing() {
    hear("n2", OLD);
    hear("n3", Ledger.FORMAT_VERSION);
    node.elect();
    node.pass(900);
    assertThat(node.offeredTo).containsExactly("n2");
    assertThat(node.core.leads()).isFalse();
    assertThat(node.entries).isEmpty();
  }

  @Test
  void itNeverEndsAMajorityEvenOneThatIsSilent() {
    hear("n2", OLD);
    reach("n1");
    node.elect();
    node.pass(10_000);
    assertThat(node.core.leads()).isFalse();
  }

  @Test
  void theVersionRisesOnceEveryNodeIsNew() {
    hear("n2", OLD);
    hear("n3", Ledger.FORMAT_VERSION);
    node.elect();
    node.pass(100);
    hear("n2", Ledger.FORMAT_VERSION);
    assertThatTheVersionRisesWithin(50);
  }

  @Test
  void orOnceTheLastOldNodeHasStopped() {
    hear("n2", OLD);
    hear("n3", Ledger.FORMAT_VERSION);
    reach("n1", "n3");
    node.elect();
    assertThatTheVersionRisesWithin(50);
  }

  @Test
  void anOldMinorityThatCannotLeadDoesNotKeepTheLogDown() {
    hear("n2", OLD);
    hear("n3", Ledger.FORMAT_VERSION);
    node.elect();
    assertThatTheVersionRisesWithin(1_050);
  }

  @Test
  void aLeaderFromBeforeTheLastReleaseIsSentNoCallAndNothingOfAgents()
      throws InvalidProtocolBufferException {
    int older = OLD - 1;
    node.leader = "n2";
    hear("n2", older);
    reach("n1", "n2");
    hear("n3", older);
    node.pass(1);
    node.connect("h1", 1, 1).say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    var reply = node.offer(OneNode.revoking("", OneNode.target("p", "", "")));
    node.core.call(CatchUp.SYNC, _ -> {});
    node.pass(50);

    assertThat(reply.resultNow().getRejection().getReason()).contains("newer than its leader");
    List<PeerMessage> messages = new ArrayList<>();
    for (byte[] bytes : sent) {
      messages.add(PeerMessage.parseFrom(bytes));
    }
    assertThat(messages)
        .allMatch(each ->
            each.getVersion() == older && each.getFromAgentsCount() + each.getRenewalsCount() == 0);
    assertThat(messages).noneMatch(PeerMessage::hasCall);
  }

  @Test
  void anAgentFromBeforeTheLastReleaseIsRefused() {
    assertThat(node.connectAs(3, "old", 1, 1).heard.getLast().getRefusal().getReason())
        .contains("link version 3");
  }

  @Test
  void aLeaderThatWouldCallEveryHoldOpenIsNotAsked() {
    node.leader = "n2";
    hear("n2", 7);
    Request.Builder query = Request.newBuilder();
    query.getListHoldsBuilder().setLimit(1).addClosedOf(1);

    assertThat(node.offer(query.build()).resultNow().getRejection().getReason())
        .contains("newer than its leader");
  }

  @Test
  void aLeaderOfVersion4IsPassedCallsWhole() throws InvalidProtocolBufferException {
    node.leader = "n2";
    hear("n2", 4);
    Request.Builder grant = OneNode.granting(OneNode.target("p", "a", "s"), 0).toBuilder();

    var reply = node.offer(grant.setCallKey(ByteString.copyFromUtf8("key")).build());

    assertThat(reply).isNotDone();
    PeerMessage passed = PeerMessage.parseFrom(sent.getLast());
    assertThat(passed.getCall().getRequest()).isEqualTo(grant.build());
    assertThat(passed.getSenderVersion()).isEqualTo(4);
  }

  /** The older nodes apply the next amendment, so a node that did not would fork the history. */
  @ParameterizedTest
  @ValueSource(ints = {3, OLD})
  void anOlderLeadersLeaveWithMembersLeftDoesNotEndTheIncarnation(int version) {
    Registry registry = node.ledger.registry();
    applyFromAgent(version, FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    for (int slot = 1; slot <= 2; slot++) {
      Amend.Builder amend = Amend.newBuilder().setRosterVersion(registry.version());
      amend.setLeave(slot == 1).addEnrol(Enrolment.newBuilder().setSlot(slot));
      applyFromAgent(version, FromAgent.newBuilder().setAmend(amend));
    }

    assertThat(registry.version()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, OLD})
  void anOlderLeadersWithdrawalCountsTowardsTheLimitOfSettings(int version) {
    Answer last = Answer.getDefaultInstance();
    for (int i = 0; i <= Limits.SETTINGS; i++) {
      LogEntry.Builder entry = LogEntry.newBuilder().setVersion(version);
      var setting = entry.getRequestBuilder().getRequestBuilder().getSettingBuilder();
      setting.setKey(Ledger.WITHDRAWN + i).setValue("admin");
      last = node.ledger.apply(0, entry.build(), ReadAhead.NONE, true);
    }

    assertThat(last.hasRejection()).isTrue();
    assertThat(node.ledger.withdrawals()).isEqualTo(Limits.SETTINGS);
  }

  @Test
  @KnownBug(name = "upgrade-cannot-be-undone", failsWith = "what the last release can still read")
  void aClusterThatHasJustBeenUpgradedCanGoBack() {
    hear("n2", Ledger.FORMAT_VERSION);
    hear("n3", Ledger.FORMAT_VERSION);
    node.elect();
    node.pass(50);

    assertThat(node.revoke(OneNode.target("p", "", ""))).isOne();

    assertThat(node.ledger.entryVersion())
        .as("what the last release can still read")
        .isEqualTo(OLD);
  }

  /** Version 4 was the first to heed the condition. */
  @ParameterizedTest
  @ValueSource(ints = {3, OLD, 5, 8, Ledger.FORMAT_VERSION})
  void noLeaderIsPassedARevokeWhoseConditionItWouldIgnore(int version)
      throws InvalidProtocolBufferException {
    node.leader = "n2";
    hear("n2", version);
    Request.Builder single = OneNode.revoking("", OneNode.target("p", "", "")).toBuilder();
    single.getRevokeBuilder().setOnlyTicket("nothing");
    Request.Builder group = Request.newBuilder();
    group.getGroupBuilder().setRequester("caller").addRevokes(single.getRevoke());

    for (Request request : List.of(single.build(), group.build())) {
      sent.clear();
      var reply = node.offer(request);
      if (version < 4) {
        assertThat(reply.resultNow().getRejection().getReason()).contains("newer than its leader");
        assertThat(sent).isEmpty();
      } else {
        assertThat(reply).isNotDone();
        assertThat(PeerMessage.parseFrom(sent.getLast()).getCall().getRequest()).isEqualTo(request);
      }
    }
  }

  /**
   * A field that is added to a revoke fails here until the last release is kept from ignoring it.
   */
  @Test
  void theLastReleaseIsPassedNoPartOfARevokeThatItDoesNotKnow() {
    node.leader = "n2";
    hear("n2", OLD);
    var unknown =
        RevokeRequest.getDescriptor().getFields().stream()
            .filter(field -> field.getNumber() > RevokeRequest.ONLY_TICKET_FIELD_NUMBER);

    assertThat(unknown)
        .isNotEmpty()
        .allSatisfy(field -> {
          Request.Builder request =
              OneNode.revoking("key", OneNode.target("", "a", "")).toBuilder();
          RevokeRequest.Builder revoke = request.getRevokeBuilder();
          revoke.setField(field, revoke.getField(field) instanceof Message empty ? empty : "x");
          assertThat(node.offer(request.build()).resultNow().hasRejection()).isTrue();
        });
    assertThat(sent).isEmpty();
  }

  @Test
  void noOlderLeaderIsPassedAKeyThatItWouldTakeForTheRequestersOwn() {
    node.leader = "n2";
    Request.Builder request = OneNode.revoking("file-1", OneNode.target("p", "", "")).toBuilder();
    request.getRevokeBuilder().setKeyOwner("another");
    for (int version = 3; version <= OLD; version++) {
      hear("n2", version);
      assertThat(node.offer(request.build()).resultNow().getRejection().getReason())
          .contains("newer than its leader");
    }
  }

  @Test
  void aLeaderOfVersion5IsPassedHoldsAndTheOwnersOfKeys() throws InvalidProtocolBufferException {
    node.leader = "n2";
    hear("n2", 5);
    Request.Builder owned = OneNode.revoking("file-1", OneNode.target("p", "", "")).toBuilder();
    owned.getRevokeBuilder().setKeyOwner("another");

    for (Request request : List.of(HOLD, owned.build())) {
      assertThat(node.offer(request)).isNotDone();
      assertThat(PeerMessage.parseFrom(sent.getLast()).getCall().getRequest()).isEqualTo(request);
    }
  }

  @Test
  void noOlderLeaderIsPassedAHoldOrABar() {
    node.leader = "n2";
    hear("n2", 4);
    Request.Builder bar = OneNode.revoking("", OneNode.target("", "a", "")).toBuilder();
    bar.getRevokeBuilder().getBarBuilder();

    for (Request request : List.of(HOLD, bar.build(), UPGRADED)) {
      assertThat(node.offer(request).resultNow().getRejection().getKind())
          .isEqualTo(Rejection.Kind.KIND_HOLDS_OFF);
    }
    assertThat(sent).isEmpty();
  }

  @Test
  void holdsBeginOneFenceWaitAfterOlderAgentsAndGuardsAreTurnedAway() {
    hear("n2", Ledger.FORMAT_VERSION);
    hear("n3", Ledger.FORMAT_VERSION);
    node.elect();
    node.pass(50);
    OneNode.Agent old = node.connectAs(4, "old", 1, 1);
    OneNode.Agent current = node.connect("current", 2, 1);
    current.say(FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    current.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    current.say(FromAgent.newBuilder().setRenew(Renew.getDefaultInstance()));
    assertThat(node.ask(HOLD).getRejection().getKind()).isEqualTo(Rejection.Kind.KIND_HOLDS_OFF);
    assertThat(old.closed).isFalse();

    node.ask(UPGRADED);
    assertThat(old.closed).isTrue();
    assertThat(node.connectAs(4, "old", 1, 1).heard.getLast().getRefusal().getReason())
        .contains("0.5.0");
    current.say(FromAgent.newBuilder().setRenew(Renew.getDefaultInstance()));
    assertThat(current.heard(ToAgent::hasLease, each -> each.getLease().getNeedsHolds()))
        .containsExactly(false, true);

    node.pass((int) (node.ledger.terms().fenceWaitNanos() / 1_000_000) - 20);
    assertThat(node.ask(HOLD).getRejection().getKind()).isEqualTo(Rejection.Kind.KIND_OVERLOADED);
    node.pass(20);
    node.ask(UPGRADED);
    assertThat(node.ask(HOLD).getFirstPosition()).isOne();
  }

  @Test
  void anEndInDoubtIsNotRevokedBeforeTheFleetIsDeclaredUpgraded() {
    grantForThirtyDays();

    node.wallErrorMicros = DAYS.toMicros(40);
    node.pass(1_000);

    assertThat(node.doubtsTheTime()).isTrue();
    assertThat(node.ledger.revokeCount()).as("ended by wrong clocks").isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"mended", "confirmed", "declared"})
  void noHostGetsALeaseUntilThatEndIsSettled(String remedy) {
    grantForThirtyDays();
    OneNode.Agent agent = joined();
    node.wallErrorMicros = DAYS.toMicros(20);
    assertThat(getsALease(agent)).as("in a doubt with no end").isTrue();
    node.wallErrorMicros = DAYS.toMicros(40);
    assertThat(getsALease(agent)).as("after its end may have come").isFalse();

    switch (remedy) {
      case "mended" -> node.wallErrorMicros = 0;
      case "confirmed" -> node.confirmTime(node.wallMicros());
      default -> node.ask(UPGRADED);
    }
    node.pass(5_000);

    assertThat(getsALease(agent)).isTrue();
    assertThat(node.ledger.revokeCount()).isEqualTo(remedy.equals("confirmed") ? 1 : 0);
    assertThat(node.ledger.holds().count()).isEqualTo(remedy.equals("declared") ? 1 : 0);
  }

  @Test
  void norDoesAStepBackLetAGrantOutliveItsEnd() {
    grantForThirtyDays();
    node.skip(Duration.ofDays(29));
    node.wallErrorMicros = -DAYS.toMicros(2);
    node.skip(Duration.ofHours(25));
    OneNode.Agent agent = joined();

    assertThat(getsALease(agent)).isFalse();

    node.skip(Duration.ofDays(2));
    assertThat(node.ledger.revokeCount()).as("once it has come by both times").isOne();
    assertThat(getsALease(joined())).isTrue();
  }

  private void grantForThirtyDays() {
    hear("n2", Ledger.FORMAT_VERSION);
    hear("n3", Ledger.FORMAT_VERSION);
    node.elect();
    node.pass(1_000);
    Request.Builder grant = OneNode.granting(OneNode.target("p", "a", "s"), 0).toBuilder();
    grant.getGrantBuilder().getItemsBuilder(0).setEndsMicros(DAYS.toMicros(30));
    assertThat(node.ask(grant.build()).getGrants(0).getTicket()).isNotEmpty();
  }

  private OneNode.Agent joined() {
    OneNode.Agent agent = node.connect("host", 1, 1);
    agent.say(FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    agent.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    return agent;
  }

  private boolean getsALease(OneNode.Agent agent) {
    node.pass(1_000);
    agent.heard.clear();
    var renew = Renew.newBuilder().setPosition(node.ledger.position());
    renew.setDigest(node.ledger.recent().digest());
    agent.say(FromAgent.newBuilder().setRenew(renew));
    node.pass(1_000);
    return agent.heard.stream().anyMatch(ToAgent::hasLease);
  }

  private void assertThatTheVersionRisesWithin(int millis) {
    node.pass(millis);
    node.revoke(OneNode.target("p", "", ""));
    assertThat(node.ledger.entryVersion()).isEqualTo(Ledger.FORMAT_VERSION);
  }

  private void applyFromAgent(int version, FromAgent.Builder message) {
    LogEntry.Builder entry = LogEntry.newBuilder().setVersion(version);
    entry.getRegistryBuilder().setHost("h1").setGeneration(1).setIncarnation(1).setMessage(message);
    node.ledger.apply(0, entry.build(), ReadAhead.NONE, false);
  }

  private void hear(String from, int version) {
    node.core.received(from, PeerMessage.newBuilder().setVersion(version).build());
  }

  private void reach(String... reachable) {
    node.members =
        Stream.of("n1", "n2", "n3")
            .map(name -> new NodeView(name, name + ":1", List.of(reachable).contains(name), null))
            .toList();
  }
}
