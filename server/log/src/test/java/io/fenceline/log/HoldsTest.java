package io.fenceline.log;

import static io.fenceline.log.OneNode.target;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fenceline.base.CellValues;
import io.fenceline.base.Ticket;
import io.fenceline.log.core.Committed;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.protocol.RunReader;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.ClosedHold;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.Hold;
import io.fenceline.protocol.pb.HoldQuery;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Revoked;
import io.fenceline.protocol.pb.Target;
import io.fenceline.raft.Replica;
import io.fenceline.receipt.HoldStep;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of holds, judged by what the cells would tell a host. */
class HoldsTest extends OnOneNode {
  private static final Target PATIENT = target("p1", "", "");
  private static final Target APP = target("", "diary", "");

  private List<Ticket> tickets;

  @BeforeEach
  void grant() {
    tickets =
        node.ask(OneNode.granting(List.of(LABS, NOTES, OTHER))).getGrantsList().stream()
            .map(state -> Ticket.parse(state.getTicket()))
            .toList();
  }

  @Test
  void holdsAddUpAndTheSameTicketsWorkAfterTheLastLift() {
    long ofGrant = hold("a", LABS);
    assertThat(states()).containsExactly("held", "live", "live");
    long ofPatient = hold("b", PATIENT);
    long ofPair = hold("c", target("p1", "coach", ""));
    long ofApp = hold("d", APP);
    lift(ofGrant);
    assertThat(states()).containsOnly("held");
    lift(ofApp);
    assertThat(states()).containsExactly("held", "held", "live");
    lift(ofPatient);
    assertThat(states()).containsExactly("live", "held", "live");
    lift(ofPair);
    assertThat(states()).containsOnly("live");
    assertThat(node.grant(LABS, 0).getTicket()).isEqualTo(tickets.getFirst().toString());
    assertThat(node.ledger.revokeCount()).isZero();
    node.pass(50);
    assertThat(node.ledger.firstOpen()).isEqualTo(9);
  }

  /**
   * An ended grant's cell does not show a hold that an older release placed, nor one for which it
   * had no turns left. What a node has read ahead depends on its timing.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, CellValues.MAX_HOLDS})
  void aRevokeUnderAHoldLeavesTheSameCellWhateverWasReadAhead(int earlierHolds) throws IOException {
    for (int i = 0; i < earlierHolds; i++) {
      lift(hold("a", LABS));
    }
    node.revoke(APP);
    hold("b", PATIENT);
    node.revoke(LABS);

    try (OneNode other = new OneNode(directory.resolve("other"))) {
      for (Replica.Entry entry : node.entries) {
        LogEntry decoded = Committed.decode(entry, _ -> ReadAhead.NONE).entry();
        other.ledger.apply(entry.index(), decoded, ReadAhead.NONE, false);
      }
      int number = tickets.getFirst().grant();
      assertThat(other.ledger.position()).isEqualTo(node.ledger.position());
      assertThat(other.ledger.cells().get(number)).isEqualTo(node.ledger.cells().get(number));
    }
  }

  @Test
  void aLateLiftOrHoldChangesNothing() {
    Request.Builder keyed = holding("a", LABS);
    keyed.getHoldBuilder().setIdempotencyKey("k");
    long first = ask(keyed).getFirstPosition();
    ClosedHold closed = lift(first);
    Answer repeat = ask(keyed);
    assertThat(states()).containsOnly("live");
    assertThat(repeat.getFirstPosition()).isEqualTo(first);

    hold("a", LABS);
    assertThat(List.of(lift(first), repeat.getClosed(0)))
        .containsOnly(closed.toBuilder().setEarlier(true).build());
    assertThat(states()).containsExactly("held", "live", "live");

    Request.Builder revoke = OneNode.revoking("k", LABS).toBuilder();
    revoke.getRevokeBuilder().setCaseReference("a");
    assertThat(ask(revoke).getRejection().getKind()).isEqualTo(Rejection.Kind.KIND_KEY_REUSED);
  }

  @Test
  void aLiftUndoesNoRevokeAndNoEnd() {
    long ofPatient = hold("a", PATIENT);
    long ofApp = hold("a", APP);
    node.revoke(LABS);
    Request.Builder shorter = OneNode.granting(NOTES, 0).toBuilder();
    shorter.getGrantBuilder().getItemsBuilder(0).setEndsMicros(node.wallMicros() + 100_000);
    assertThat(ask(shorter).getGrants(0).getTicket()).isEqualTo(tickets.get(1).toString());
    node.pass(1_000);

    ask(lifting(ofPatient, ofApp));
    assertThat(states()).containsExactly("revoked", "revoked", "live");
  }

  @Test
  void nothingThatAHoldCoversIsGrantedAndTheRestOfItsBatchIs() {
    long id = hold("a", target("p3", "", ""));
    hold("b", target("", "new", ""));
    hold("c", LABS);
    node.revoke(LABS);
    Request.Builder batch =
        OneNode.granting(
            List.of(
                target("p3", "coach", "x"),
                target("p4", "new", "x"),
                LABS,
                target("p4", "coach", "x")))
            .toBuilder();
    batch.getGrantBuilder().getItemsBuilder(2).setEpoch(1);

    assertThat(ask(batch).getGrantsList())
        .map(state -> state.getTicket().isEmpty(), GrantState::getHoldCase)
        .containsExactly(tuple(true, "a"), tuple(true, "b"), tuple(true, "c"), tuple(false, ""));
    lift(id);
    assertThat(ask(batch).getGrants(0).getTicket()).isNotEmpty();
  }

  @Test
  void holdsBecomeRevokesUnderTheirOwnCases() {
    long ofPatient = hold("a", PATIENT);
    long ofGrant = hold("b", LABS);
    Request.Builder request = lifting(ofPatient, ofGrant);
    request.getLiftBuilder().setRevoke(true);
    assertThat(ask(request).getClosedList()).allMatch(ClosedHold::getRevoked).hasSize(2);

    assertThat(states()).containsExactly("revoked", "revoked", "live");
    assertThat(node.events.stream().filter(Event::hasRevoked).map(Event::getRevoked))
        .map(Revoked::getAction, Revoked::getCaseReference, each -> each.getItems(0).getCloses())
        .containsExactly(
            tuple(Revoked.Action.ACTION_HOLD, "a", 0L),
            tuple(Revoked.Action.ACTION_HOLD, "b", 0L),
            tuple(Revoked.Action.ACTION_REVOKE, "a", ofPatient),
            tuple(Revoked.Action.ACTION_REVOKE, "b", ofGrant));
    assertThat(openHolds()).isEmpty();
    assertThat(stateOf(Ticket.parse(node.grant(LABS, 2).getTicket()))).isEqualTo("live");
  }

  @Test
  void aBarOutlastsItsRevokeAndNeedsItsRankToBeLifted() {
    Request.Builder confirm = lifting(hold("a", APP));
    confirm.getLiftBuilder().setRevoke(true).setBar(true);
    long first = ask(confirm).getClosed(0).getPosition();
    assertThat(node.grant(LABS, 1).getHold()).isEqualTo(first);
    Request.Builder revoke = OneNode.revoking("", APP).toBuilder();
    revoke.getRevokeBuilder().setCaseReference("b").getBarBuilder().setRank(2);
    long second = ask(revoke).getFirstPosition();

    Request.Builder both = lifting(first, second);
    assertThat(ask(both).getRejection().getKind()).isEqualTo(Rejection.Kind.KIND_OUTRANKED);
    assertThat(openHolds()).hasSize(2).allMatch(Hold::getBar);
    assertThat(node.grant(LABS, 2).getTicket()).isEmpty();
    both.getLiftBuilder().setRank(2);
    ask(both);
    assertThat(node.grant(LABS, 2).getTicket()).isNotEmpty();
    assertThat(states()).containsExactly("revoked", "live", "revoked");
  }

  @Test
  void aSnapshotKeepsOpenAndClosedHolds() throws IOException {
    long closed = hold("a", OTHER);
    long oldest = node.core.ownStatus().getOldestHoldMicros();
    long ofApp = hold("b", APP);
    long ofGrant = hold("c", NOTES);
    lift(closed);
    assertThat(node.core.ownStatus().getOldestHoldMicros()).isGreaterThan(oldest);
    node.checkpoint(directory.resolve("copy"));
    var entries = List.copyOf(node.entries);
    node.close();
    node = new OneNode(directory.resolve("copy"));
    entries.forEach(
        entry -> node.entries.add(new Replica.Entry(entry.index(), entry.data(), null)));
    node.elect();

    assertThat(states()).containsOnly("held");
    assertThat(openHolds()).map(Hold::getId).containsExactly(ofApp, ofGrant);
    assertThat(node.grant(target("p9", "diary", "x"), 0).getHoldCase()).isEqualTo("b");
    assertThat(ask(lifting(closed, ofApp, ofGrant)).getClosedList())
        .map(ClosedHold::getEarlier)
        .containsExactly(true, false, false);
    assertThat(states()).containsOnly("live");
    assertThat(node.core.ownStatus().getOpenHolds()).isZero();
  }

  @Test
  void aPackedFeedEndsWithTheRevokeOfAHeldGrant() {
    hold("a", LABS);
    long revoke = node.revoke(LABS);
    assertThat(RunReader.of(node.ledger.recent().packed(0, revoke).getPacked()))
        .map(RunReader::epoch)
        .containsExactly(CellValues.held(1));
  }

  @Test
  void aRequestPastALimitIsRefusedWholeAndARevokeStillWorks() {
    for (int i = 0; i < CellValues.MAX_HOLDS; i++) {
      lift(hold("a", LABS));
    }
    assertThat(ask(holding("a", OTHER, LABS)).getRejection().getReason())
        .contains("item 2", "2047 times");
    Target[] many = Collections.nCopies(Limits.HOLDS_PER_PATIENT + 1, OTHER).toArray(Target[]::new);
    assertThat(ask(holding("a", many)).getRejection().getReason()).contains("1000 open holds");
    assertThat(ask(lifting(1_000_000)).getRejection().getReason()).contains("never been a hold");
    assertThat(states()).containsOnly("live");

    node.revoke(LABS);
    Ticket again = Ticket.parse(node.grant(LABS, 1).getTicket());
    hold("a", LABS);
    assertThat(stateOf(again)).isEqualTo("held");
    assertThat(states()).startsWith("revoked");
  }

  @Test
  void aPatientAtTheLimitKeepsPlacesForConnectorsOnEachLiveGrant() {
    ask(holding("a", Collections.nCopies(Limits.HOLDS_PER_PATIENT, OTHER).toArray(Target[]::new)));
    Target absent = target("p1", "diary", "never granted");
    ask(holding("a", Collections.nCopies(Limits.HOLDS_PER_PATIENT, absent).toArray(Target[]::new)));
    assertThat(ask(holding("a", LABS)).hasRejection()).isTrue();
    assertThat(ask(holding(HoldStep.OF_A_DOUBT, absent)).hasRejection()).isTrue();
    for (Target grant : List.of(LABS, NOTES, OTHER)) {
      for (int i = 0; i < Limits.CONNECTORS_HOLDS_PER_GRANT; i++) {
        assertThat(hold(HoldStep.OF_A_DOUBT, grant)).isPositive();
      }
      assertThat(ask(holding(HoldStep.OF_A_WITHDRAWAL, grant)).getRejection().getReason())
          .contains("1000 open holds");
    }
    assertThat(states()).containsOnly("held");
  }

  @Test
  void oneAppsHoldsLeavePlacesForThePatientAsAWhole() {
    Target absent = target("p1", "diary", "never granted");
    ask(holding("a", Collections.nCopies(Limits.HOLDS_PER_PATIENT, absent).toArray(Target[]::new)));
    Target whole = target("p1", "", "");
    for (int i = 0; i < Limits.WHOLE_HOLDS_PER_PATIENT; i++) {
      assertThat(hold("case " + i, whole)).isPositive();
    }
    assertThat(states()).startsWith("held");
    assertThat(ask(holding("one more", whole)).getRejection().getReason())
        .contains("1000 open holds");
  }

  static Request.Builder holding(String reference, Target... targets) {
    Request.Builder request = Request.newBuilder();
    request
        .getHoldBuilder()
        .setRequester("desk")
        .setCaseReference(reference)
        .setReason("doubt")
        .addAllTargets(List.of(targets));
    return request;
  }

  static Request.Builder lifting(long... ids) {
    Request.Builder request = Request.newBuilder();
    for (long id : ids) {
      request.getLiftBuilder().setRequester("desk").addHolds(id);
    }
    return request;
  }

  private Answer ask(Request.Builder request) {
    Limits.check(request.build());
    return node.ask(request.build());
  }

  private long hold(String reference, Target target) {
    return ask(holding(reference, target)).getFirstPosition();
  }

  private ClosedHold lift(long id) {
    return ask(lifting(id)).getClosed(0);
  }

  private List<Hold> openHolds() {
    return ask(Request.newBuilder().setListHolds(HoldQuery.newBuilder().setLimit(10)))
        .getHoldsList();
  }

  private List<String> states() {
    return tickets.stream().map(this::stateOf).toList();
  }

  private String stateOf(Ticket ticket) {
    int ofGrant = node.ledger.cells().get(ticket.grant());
    int ofApp = node.ledger.apps().revokes(ticket.app());
    if (CellValues.count(ofGrant) + CellValues.count(ofApp) != ticket.stamp()) {
      return "revoked";
    }
    return CellValues.isHeld(ofGrant) || CellValues.isHeld(ofApp) ? "held" : "live";
  }
}
