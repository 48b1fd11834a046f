package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.testkit.TestHost;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GuardedTableIT extends Database {
  @Test
  void aRevokeHidesRowsForGoodAndADerivedRowDiesWithAnyInput() throws Exception {
    var labs = Ticketed.of(cluster.grant("ann", "labs"), new Note(1, "labs"));
    var drugs = Ticketed.of(cluster.grant("ann", "drugs"), new Note(2, "drugs"));
    notes.putAll(List.of(labs, drugs));
    notes.put(Ticketed.combine(notes.fetch("id < ?", 3), unused -> new Note(3, "both")));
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
    assertThatThrownBy(() -> seen.get(0).use(guard, unused -> {}))
        .hasMessageStartingWith("revoked");
  }

  @Test
  void aBatchLeavesOutOnlyTheRevokedRows() throws Exception {
    var rows = new ArrayList<>(rows(1_200, cluster.grant("cy", "labs")));
    Ticket dead = cluster.grant("cy", "drugs");
    cluster.revoke("cy", "drugs");
    for (int index : List.of(0, 499, 500, 1_199)) {
      rows.set(
          index, Ticketed.of(List.of(rows.get(1).tickets().get(0), dead), new Note(index, "")));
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
    Ticketed<Note> fetched = table.fetch("true").get(0);
    host.cutOff();
    var briefest = EffectOptions.receiverEnforced(Duration.ofMillis(1));
    await().until(() -> !alone.awaitLease(briefest, Duration.ZERO));

    long heapBytes = postgres.number("SELECT pg_relation_size('notes_stored')");
    assertThatThrownBy(() -> table.putAll(rows(500, ticket)))
        .hasMessageStartingWith("lease expired");
    assertThat(postgres.number("SELECT pg_relation_size('notes_stored')")).isEqualTo(heapBytes);
    assertThatThrownBy(() -> table.read(unused -> {}, "true"))
        .hasMessageStartingWith("lease expired");
    assertThatThrownBy(() -> table.fetch("true")).hasMessageStartingWith("lease expired");
    assertThatThrownBy(() -> table.fetch("false")).hasMessageStartingWith("lease expired");
    assertThatThrownBy(() -> fetched.map(unused -> fail("it ran")))
        .hasMessageStartingWith("lease expired");
    assertThat(table.purge()).isZero();
    assertThat(stored()).isEqualTo(1);
    host.heal();
  }

  @Test
  void aFailedWriteNamesTheCauseAndQuotesNoValue() throws Exception {
    postgres.execute("ALTER TABLE notes_stored ADD CONSTRAINT small_id CHECK (id < 0)");
    var row = Ticketed.of(cluster.grant("eve", "labs"), new Note(1, "diagnosis"));
    assertThatThrownBy(() -> notes.put(row))
        .hasMessage("a write failed: SQL state 23514, CHECK_VIOLATION, notes_stored, small_id")
        .hasNoCause()
        .hasNoSuppressedExceptions();
  }

  @Test
  void anUnsafeTableIsRefusedWithTheCause() throws Exception {
    assertRefused("GRANT SELECT (id) ON notes TO PUBLIC", "PUBLIC may use it");
    assertRefused("ALTER TABLE notes_stored ADD extra text", "a column left out");
    assertRefused("ALTER TABLE notes_stored DROP CONSTRAINT notes_pkey", "primary key");
    assertRefused(
        "ALTER TABLE notes_stored ALTER tickets DROP NOT NULL", "tickets text[] NOT NULL");
  }

  @Test
  void aRowWithoutGoodTicketsIsAnErrorAndNotAFreePass() throws Exception {
    for (String tickets : List.of("{}", "{nonsense}", "{NULL}")) {
      postgres.execute(
          "TRUNCATE notes_stored; INSERT INTO notes VALUES (1, 'x', '" + tickets + "')");
      assertThatThrownBy(this::readable).hasMessageContaining("ticket");
    }
  }

  @Test
  void noFunctionRunsOnARevokedRowAndTheRestOfItsBatchGoesOn() throws Exception {
    notes.putAll(List.of(row("gone", 1), row("kept", 2)));
    var fetched = notes.fetch("true ORDER BY id");
    cluster.revoke("gone", "labs");

    List<String> seen = new ArrayList<>();
    Function<Note, Note> copy =
        note -> {
          seen.add(note.noteText());
          return new Note(note.id() + 10, note.noteText());
        };
    assertThat(notes.putAll(Ticketed.mapAll(fetched, copy)).stream()).containsExactly(0);
    assertThat(Ticketed.combineBy(fetched, copy, List::size)).hasSize(1);
    var both = Ticketed.combine(fetched, all -> copy.apply(all.get(0)));
    assertThatThrownBy(() -> notes.put(both)).hasMessageStartingWith("revoked");
    assertThat(seen).containsExactly("kept", "kept");
    assertThat(readable()).containsExactly("kept", "kept");
  }

  @Test
  void eachAppReadsARecordOnlyWhileItsOwnGrantLasts() throws Exception {
    notes.putAll(rows(3, cluster.grant("shared", "labs")));
    Ticket viewer = cluster.grant("shared", "viewer");
    Ticket diary = cluster.grant("shared", "diary");
    var fetched = notes.fetch(viewer, "true");
    List<Integer> seen = new ArrayList<>();
    notes.read(viewer, note -> seen.add(note.id()), "true ORDER BY id");
    assertThat(seen).containsExactly(0, 1, 2);

    cluster.revoke("shared", "viewer");
    assertThatThrownBy(() -> notes.read(viewer, unused -> fail("read"), "true"))
        .hasMessageStartingWith("revoked");
    assertThatThrownBy(() -> notes.fetch(viewer, "false")).hasMessageStartingWith("revoked");
    assertThatThrownBy(() -> fetched.get(0).use(guard, unused -> fail("used")))
        .hasMessageStartingWith("revoked");
    assertThat(notes.fetch(diary, "true")).hasSize(3);

    cluster.revoke("shared", "labs");
    assertThat(notes.fetch(diary, "true")).isEmpty();
  }

  @Test
  void aReadThatItsAppsRevokeCutsShortSaysSo() throws Exception {
    notes.putAll(rows(1_500, cluster.grant("midway", "labs")));
    Ticket viewer = cluster.grant("midway", "viewer");
    assertThatThrownBy(
            () -> notes.scan(viewer, unused -> cluster.revoke("midway", "viewer"), "true"))
        .hasMessageStartingWith("revoked");
  }

  enum Status {
    FINAL
  }

  @SuppressWarnings("ArrayRecordComponent") // It is compared field by field.
  record Report(int id, Instant issued, Instant local, String body, Status status, byte[] scan) {}

  record Misfit(int id, Instant noteText) {}

  @Test
  void instantsAndJsonAreStoredAsTheyAreAndAMisfitNamesItsColumn() throws Exception {
    postgres.execute(
        """
        CREATE TABLE reports (id int PRIMARY KEY, issued timestamptz, local timestamp, body jsonb,
          status text, scan bytea, tickets text[] NOT NULL);
        GRANT ALL ON reports TO component
        """);
    postgres.protect("component", "reports");
    Ticket ticket = cluster.grant("types", "labs");
    Instant time = Instant.parse("2024-03-31T01:30:00.123456Z");
    try (var pool = pool(postgres.port(), 1, "")) {
      pool.setConnectionInitSql("SET TIME ZONE 'Asia/Kolkata'");
      var reports = new GuardedTable<>(guard, pool, "reports", Report.class);
      var full = new Report(1, time, time, "{\"a\": 1}", Status.FINAL, new byte[] {7});
      var empty = new Report(2, null, null, null, null, null);
      // The driver changes to its binary format after five uses.
      for (int use = 0; use < 7; use++) {
        reports.put(Ticketed.of(ticket, full));
        reports.putAll(List.of(Ticketed.of(ticket, full), Ticketed.of(ticket, empty)));
        assertThat(reports.fetch("issued = ? OR id = 2 ORDER BY id", time))
            .map(Ticketed::uncheckedValue)
            .usingRecursiveFieldByFieldElementComparator()
            .containsExactly(full, empty);
      }
      assertThat(postgres.number("SELECT (body->>'a')::int FROM reports WHERE id = 1")).isOne();

      var broken = Ticketed.of(ticket, new Report(3, time, time, "{diagnosis", null, null));
      assertThatThrownBy(() -> reports.put(broken))
          .hasMessageEndingWith("body")
          .hasMessageNotContaining("diagnosis");
      notes.put(Ticketed.of(ticket, new Note(1, "diagnosis")));
      assertThatThrownBy(() -> new GuardedTable<>(guard, pool, "notes", Misfit.class).fetch("true"))
          .hasMessageContaining("note_text")
          .hasMessageNotContaining("diagnosis")
          .hasNoCause();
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
