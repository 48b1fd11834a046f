package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.testkit.TestHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GuardedTableIT extends Database {
  @Test
  void aRevokeHidesRowsForGoodAndADerivedRowDiesWithAnyInput() throws Exception {
    var labs = Ticketed.of(cluster.grant("ann", "labs"), new Note(1, "labs"));
    var drugs = Ticketed.of(cluster.grant("ann", "drugs"), new Note(2, "drugs"));
    notes.putAll(List.of(labs, drugs));
    notes.put(Ticketed.combine(notes.fetch("id < ?", 3), _ -> new Note(3, "both")));
    assertThat(readable()).containsExactly("labs", "drugs", "both");

    cluster.revoke("ann", "labs");
    Ticket again = cluster.grant("ann", "labs");
    assertThat(readable()).containsExactly("drugs");
    assertThat(notes.fetch("true")).hasSize(1);
    assertThat(stored()).isEqualTo(3);

    notes.put(Ticketed.of(again, new Note(1, null)));
    assertThatThrownBy(() -> notes.put(labs)).hasMessageStartingWith("revoked");
    assertThat(readable()).containsExactly(null, "drugs");
    assertThat(notes.purge()).isEqualTo(1);
    assertThat(stored()).isEqualTo(2);
  }

  @Test
  void aLongTransactionsSnapshotDoesNotKeepRowsReadable() throws Exception {
    notes.putAll(rows(2_500, cluster.grant("bob", "labs")));
    List<Ticketed<Note>> seen = new ArrayList<>();
    notes.scan(
        rows -> {
          if (seen.isEmpty()) {
            cluster.revoke("bob", "labs");
            assertThat(notes.purge()).isEqualTo(2_500);
          }
          seen.addAll(rows);
        },
        "true");
    assertThat(seen).hasSize(1_000);
    assertThatThrownBy(() -> seen.getFirst().use(guard, _ -> {})).hasMessageStartingWith("revoked");
  }

  @Test
  void aBatchLeavesOutOnlyTheRevokedRows() throws Exception {
    var rows = new ArrayList<>(rows(1_200, cluster.grant("cy", "labs")));
    Ticket dead = cluster.grant("cy", "drugs");
    cluster.revoke("cy", "drugs");
    for (int index : List.of(0, 499, 500, 1_199)) {
      rows.set(
          index, Ticketed.of(List.of(rows.get(1).tickets().getFirst(), dead), new Note(index, "")));
    }
    assertThat(notes.putAll(rows).stream()).containsExactly(0, 499, 500, 1_199);
    assertThat(stored()).isEqualTo(1_196);
  }

  @Test
  void withoutALeaseNothingIsReadWrittenOrPurged() throws Exception {
    TestHost host = cluster.addHost("cut-off");
    Guard alone = host.guard("store");
    GuardedTable<Note> table = open(alone, postgres.port());
    Ticket ticket = cluster.grant("dee", "labs");
    table.putAll(rows(1, ticket));
    host.cutOff();
    var briefest = EffectOptions.receiverEnforced(Duration.ofMillis(1));
    await().until(() -> !alone.awaitLease(briefest, Duration.ZERO));

    long heapBytes = postgres.number("SELECT pg_relation_size('notes')");
    assertThatThrownBy(() -> table.putAll(rows(500, ticket)))
        .hasMessageStartingWith("lease expired");
    assertThat(postgres.number("SELECT pg_relation_size('notes')")).isEqualTo(heapBytes);
    assertThatThrownBy(() -> table.read(_ -> {}, "true")).hasMessageStartingWith("lease expired");
    assertThat(table.purge()).isZero();
    assertThat(stored()).isEqualTo(1);
    host.heal();
  }

  @Test
  void aFailedWriteNamesTheCauseAndQuotesNoValue() throws Exception {
    postgres.execute("ALTER TABLE notes ADD CONSTRAINT small_id CHECK (id < 0)");
    var row = Ticketed.of(cluster.grant("eve", "labs"), new Note(1, "diagnosis"));
    assertThatThrownBy(() -> notes.put(row))
        .hasMessage("a write failed: SQL state 23514, CHECK_VIOLATION, notes, small_id")
        .hasNoCause()
        .hasNoSuppressedExceptions();
  }

  @Test
  void anUnsafeTableIsRefusedWithTheCause() throws Exception {
    assertRefused("GRANT SELECT (id) ON notes TO PUBLIC", "PUBLIC may use it");
    assertRefused("ALTER TABLE notes ADD extra text", "a column left out");
    assertRefused("ALTER TABLE notes DROP CONSTRAINT notes_pkey", "primary key");
    assertRefused("ALTER TABLE notes ALTER tickets DROP NOT NULL", "tickets text[] NOT NULL");
  }

  @Test
  void aRowWithoutGoodTicketsIsAnErrorAndNotAFreePass() throws Exception {
    for (String tickets : List.of("{}", "{nonsense}", "{NULL}")) {
      postgres.execute("TRUNCATE notes; INSERT INTO notes VALUES (1, 'x', '" + tickets + "')");
      assertThatThrownBy(this::readable).hasMessageContaining("ticket");
    }
  }

  private void assertRefused(String change, String cause) throws Exception {
    createTable();
    postgres.execute(change);
    assertThatThrownBy(() -> open(guard, postgres.port())).hasMessageContaining(cause);
  }

  private static List<Ticketed<Note>> rows(int count, Ticket ticket) {
    return IntStream.range(0, count).mapToObj(i -> Ticketed.of(ticket, new Note(i, "x"))).toList();
  }
}
