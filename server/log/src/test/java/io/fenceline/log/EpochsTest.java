package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static io.fenceline.log.OneNode.target;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.Ticket;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.protocol.pb.Target;
import io.fenceline.raft.Replica;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class EpochsTest extends OnOneNode {
  @Test
  void grantingTwiceGivesOneTicket() {
    assertThat(node.grant(LABS, 0).getTicket())
        .isNotEmpty()
        .isEqualTo(node.grant(LABS, 0).getTicket());
    assertThat(node.ledger.grantCount()).isEqualTo(1);
  }

  @Test
  void aNewGrantKeepsTheNumberAndMustNameTheEpoch() {
    Ticket old = Ticket.parse(node.grant(LABS, 0).getTicket());
    node.revoke(LABS);
    assertThat(node.grant(LABS, 0).getTicket()).isEmpty();
    Ticket fresh = Ticket.parse(node.grant(LABS, 1).getTicket());
    assertThat(fresh)
        .isEqualTo(OneNode.tags(node.ledger).issue(old.grant(), old.app(), old.stamp() + 1));
    assertThat(node.grant(LABS, 0).getTicket()).as("a replay learns no ticket").isEmpty();
  }

  @Test
  void aLateGrantLosesToEveryKindOfRevoke() {
    node.revoke(LABS);
    node.revoke(target("p1", "", ""));
    node.revoke(target("", "diary", ""));
    for (int epoch = 0; epoch < 3; epoch++) {
      assertThat(node.grant(LABS, epoch).getTicket()).isEmpty();
    }
    assertThat(node.grant(LABS, 0).getEpoch()).isEqualTo(3);
    assertThat(node.grant(NOTES, 0).getEpoch()).isEqualTo(1);
    assertThat(node.grant(OTHER, 0).getEpoch()).isEqualTo(1);
    assertThat(node.grant(LABS, 3).getTicket()).isNotEmpty();
  }

  @Test
  void aRevokeSaysWhetherItMatchedAnything() {
    node.grant(LABS, 0);
    node.revoke(LABS, OTHER, target("p1", "", ""), target("p2", "", ""), target("", "coach", ""));
    assertThat(node.events.get(1).getRevoked().getItemsList())
        .extracting(RevokedItem::getKnown)
        .containsExactly(true, false, true, false, false);
  }

  @Test
  void aRetriedRevokeDoesNotUndoALaterGrant() {
    long first = node.ask(revoking("k", LABS)).getFirstPosition();
    String ticket = node.grant(LABS, 1).getTicket();
    for (int i = 0; i < 4; i++) {
      node.ask(revoking("later" + i, OTHER));
    }
    Answer retry = node.ask(revoking("k", LABS));
    assertThat(retry.getRepeated()).isTrue();
    assertThat(retry.getFirstPosition()).isEqualTo(first);
    assertThat(node.grant(LABS, 1).getTicket()).isEqualTo(ticket);
    assertThat(node.ask(revoking("k", NOTES)).getRejection().getKind())
        .isEqualTo(Rejection.Kind.KIND_KEY_REUSED);
  }

  @Test
  void batchesThatFillTheLogLeaveRoomForASingleRevoke() {
    Target[] batch = Collections.nCopies(9_990, LABS).toArray(Target[]::new);
    node.revoke(batch);
    for (int i = 0; i < 7; i++) {
      assertThat(node.offer(revoking("", batch))).isNotDone();
    }
    assertThat(node.revoke(OTHER)).isEqualTo((1 + 6) * 9_990 + 1);
  }

  @Test
  void whileSingleRevokesComeOnlyTwoBatchesGoAheadOfThem() {
    Target[] batch = Collections.nCopies(Limits.BATCH_ITEMS, LABS).toArray(Target[]::new);
    node.revoke(batch);
    node.revoke(OTHER);
    assertThat(node.offer(revoking("", batch))).isNotDone();
    assertThat(node.offer(revoking("", batch))).isNotDone();
    assertThat(node.offer(revoking("", batch))).isNotDone();
    assertThat(node.revoke(OTHER)).isEqualTo(1 + (1 + 2) * Limits.BATCH_ITEMS + 1);
  }

  @Test
  void badTargetsAreNamed() {
    assertThatThrownBy(() -> Limits.check(revoking("", LABS, target("p1 ", "", ""))))
        .hasMessage("item 2: the patient starts or ends with white space");
    assertThatThrownBy(() -> Limits.check(revoking("", target("p1", "", "labs"))))
        .hasMessage("the app is missing");
    assertThatThrownBy(() -> Limits.check(granting(target("p1", "", ""), 0)))
        .hasMessage("the app is missing");
  }

  @Test
  void replayOverASnapshotTakenMidwayGivesTheSameState() throws IOException {
    node.grantAll(List.of(LABS, OTHER));
    node.ask(revoking("k", LABS, target("", "diary", "")));
    node.checkpoint(directory.resolve("copy"));
    int eventsInCopy = node.events.size();
    node.revoke(target("p1", "", ""));
    node.revoke(LABS, OTHER);

    try (OneNode replica = new OneNode(directory.resolve("copy"))) {
      for (Replica.Entry entry : node.entries) {
        replica.apply(new Replica.Entry(entry.index(), entry.data().duplicate(), null));
      }
      List<?> later = node.events.subList(eventsInCopy, node.events.size());
      assertThat(replica.events).isNotEmpty().isEqualTo(later);
      assertThat(replica.ledger.recent().digest()).isEqualTo(node.ledger.recent().digest());
      assertThat(replica.ledger.cells().part(0, 2).getEpochsList()).containsExactly(3, 1);
    }
  }

  @Test
  void aRestoreBringsBackNoGrantAndNoTicket() throws IOException {
    Ticket old = Ticket.parse(node.grant(LABS, 0).getTicket());
    node.checkpoint(directory.resolve("backup"));
    long lostReceipt = node.revoke(LABS);
    try (OneNode restored = new OneNode(directory.resolve("backup"))) {
      restored.ledger.restore(0);
      restored.elect();
      assertThat(restored.grant(LABS, 0).getTicket()).isEmpty();
      assertThat(restored.grant(LABS, 1).getTicket()).isEmpty();
      int epoch = restored.grant(LABS, 0).getEpoch();
      assertThat(Ticket.parse(restored.grant(LABS, epoch).getTicket()).isOf(node.ledger.cluster()))
          .isFalse();
      assertThat(old.isOf(restored.ledger.cluster())).isFalse();
      assertThat(restored.revoke(LABS)).isGreaterThan(lostReceipt);
      try (OneNode unrestored = new OneNode(directory.resolve("empty"))) {
        assertThatThrownBy(() -> unrestored.apply(restored.entries.getFirst()))
            .hasMessageContaining("the same backup");
      }
    }
  }
}
