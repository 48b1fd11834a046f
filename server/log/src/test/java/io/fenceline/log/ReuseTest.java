package io.fenceline.log;

import static io.fenceline.log.OneNode.revoking;
import static io.fenceline.log.OneNode.target;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.ComponentInfo;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.LookupRequest;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import io.fenceline.raft.Replica;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ended grants give their numbers to others, and keep their epochs. */
class ReuseTest extends OnOneNode {
  private static final Ledger.Retention EAGER = new Ledger.Retention(1 << 16, 4, 0);

  @BeforeEach
  @Override
  void start() throws IOException {
    node = new OneNode(directory.resolve("live"), EAGER);
    node.elect();
  }

  @Test
  void grantsComeAndGoWithoutUsingUpNumbersAndNoTicketReturns() {
    Set<Ticket> ended = new HashSet<>();
    for (int round = 0; round < 6; round++) {
      String prefix = round + "-";
      String app = "app" + round % 2;
      List<Target> targets =
          IntStream.range(0, 3_000).mapToObj(i -> target(prefix + i, app, "s")).toList();
      Request.Builder grants = OneNode.granting(targets).toBuilder();
      int epoch = node.grant(targets.getFirst(), 99).getEpoch();
      grants.getGrantBuilder().getItemsBuilderList().forEach(item -> item.setEpoch(epoch));
      List<Ticket> tickets =
          node.ask(grants.build()).getGrantsList().stream()
              .map(state -> Ticket.parse(state.getTicket()))
              .toList();

      assertThat(tickets).allMatch(ticket -> stamp(ticket) == ticket.stamp());
      assertThat(ended).allMatch(ticket -> stamp(ticket) > ticket.stamp());

      node.revoke(
          round % 3 == 0 ? new Target[] {target("", app, "")} : targets.toArray(Target[]::new));
      ended.addAll(tickets);
      node.pass(1_000);
      node.revoke(Collections.nCopies(750, NOTES).toArray(Target[]::new));
    }
    assertThat(ended).hasSize(18_000);
    assertThat(node.ledger.grantCount()).isEqualTo(3_000);
  }

  @Test
  void aGrantWithoutANumberCountsEveryRevokeAndSparesTheNextOwner() {
    Ticket next = passLabsNumberToOther();

    node.revoke(LABS, target("p1", "diary", ""), target("p1", "", ""));

    assertThat(stamp(next)).isEqualTo(next.stamp());
    assertThat(node.grant(LABS, 3).getTicket()).isEmpty();
    assertThat(Ticket.parse(node.grant(LABS, 4).getTicket()).grant()).isNotEqualTo(next.grant());
    assertThat(node.ask(revoking("", OTHER)).getTally().getEnded()).isOne();
    assertThat(node.grant(OTHER, 0).getEpoch()).isOne();
  }

  /** Or after a recovery that lost all this, the second ticket would pass as the first grant's. */
  @Test
  void aCellRisesBetweenItsOwnersEvenIfTheFirstEndedWithItsApp() {
    node.grant(LABS, 0);
    node.revoke(target("", "diary", ""));
    node.pass(500);
    assertThat(Ticket.parse(node.grant(NOTES, 0).getTicket()).grant()).isOne();

    node.revoke(target("anyone", "", ""));

    Ticket next = Ticket.parse(node.grant(target("p3", "coach", "labs"), 0).getTicket());
    assertThat(next.grant()).isZero();
    assertThat(next.stamp()).isOne();
  }

  @Test
  void aHoldOfTheFormerOwnerSparesTheNext() {
    Ticket next = passLabsNumberToOther();

    node.ask(HoldsTest.holding("case", target("p1", "", "")).build());

    assertThat(stamp(next)).isEqualTo(next.stamp());
    assertThat(node.grant(LABS, 1).getTicket()).isEmpty();
  }

  @Test
  void soDoItsEndDateAndARevokeThatWasReadEarly() {
    Request.Builder ending = OneNode.granting(LABS, 0).toBuilder();
    ending.getGrantBuilder().getItemsBuilder(0).setEndsMicros(2_000_000);
    node.ask(ending.build());
    LogEntry.Builder revoke = LogEntry.newBuilder().setVersion(Ledger.FORMAT_VERSION);
    revoke.getRequestBuilder().setRequest(revoking("", LABS));
    ReadAhead ahead = node.ledger.readAhead(revoke.build());
    Ticket next = passLabsNumberToOther();

    node.pass(3_000);
    node.ledger.apply(1_000, revoke.build(), ahead, true);

    assertThat(node.ledger.position()).isEqualTo(2);
    assertThat(stamp(next)).isEqualTo(next.stamp());
  }

  @Test
  void aNumberStaysUntilItsRevokeIsSealed() {
    OneNode.Agent silent = node.connect("host", 1, 1);
    silent.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    silent.say(
        FromAgent.newBuilder()
            .setAmend(
                Amend.newBuilder()
                    .setRosterVersion(1)
                    .addEnrol(
                        Enrolment.newBuilder()
                            .setSlot(1)
                            .setInfo(
                                ComponentInfo.newBuilder()
                                    .setName("worker")
                                    .setKind("importer")
                                    .setOwner("team")
                                    .setEnforcement("gate")))));
    silent.say(FromAgent.newBuilder().setRenew(Renew.newBuilder().setRequest(1)));
    node.grant(LABS, 0);
    node.revoke(LABS);
    node.pass(2_000);

    assertThat(node.sealOf(1)).isEmpty();
    assertThat(Ticket.parse(node.grant(OTHER, 0).getTicket()).grant()).isOne();
    node.pass(4_000);
    assertThat(Ticket.parse(node.grant(NOTES, 0).getTicket()).grant()).isZero();
  }

  @Test
  void aSnapshotKeepsThePlaceInTheQueue() throws IOException {
    node.grantAll(List.of(LABS, NOTES));
    node.revoke(LABS, NOTES);
    node.pass(500);
    node.grant(OTHER, 0);
    node.checkpoint(directory.resolve("copy"));
    Target last = target("p3", "diary", "labs");
    GrantState granted = node.grant(last, 0);

    try (OneNode replica = new OneNode(directory.resolve("copy"))) {
      node.entries.forEach(
          entry -> replica.apply(new Replica.Entry(entry.index(), entry.data().duplicate(), null)));
      var lookup = Request.newBuilder().setLookup(LookupRequest.newBuilder().addTargets(last));
      assertThat(replica.ledger.read(lookup.build()).getGrants(0)).isEqualTo(granted);
      assertThat(replica.ledger.grantCount()).isEqualTo(2);
    }
  }

  private Ticket passLabsNumberToOther() {
    Ticket first = Ticket.parse(node.grant(LABS, 0).getTicket());
    node.revoke(LABS);
    node.pass(500);
    Ticket next = Ticket.parse(node.grant(OTHER, 0).getTicket());
    assertThat(next.grant()).isEqualTo(first.grant());
    return next;
  }

  private int stamp(Ticket ticket) {
    return node.ledger.cells().get(ticket.grant()) + node.ledger.apps().revokes(ticket.app());
  }
}
