package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.data.Ticketed;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row that is put, upserted or replaced has the tickets of the data in it, and no others. */
class RowTicketsIT extends Patients {
  record Doc(int id, String body) {}

  private static final String DOCS =
      "CREATE TABLE docs (id int PRIMARY KEY, body text, tickets text[] NOT NULL);";
  private static final String APPEND =
      "INSERT INTO docs VALUES (1, ' secret', $BOB::text[] || $CY::text[]) ON CONFLICT (id) DO UPDATE SET body = docs.body || excluded.body";
  private static final String TRIGGER =
      "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; END'; CREATE TRIGGER f BEFORE %s ON docs FOR EACH ROW EXECUTE FUNCTION f();";

  @Test
  void aPutKeepsNoRevokedValueInAColumnThatWasAddedLater() throws Exception {
    create(DOCS + "INSERT INTO docs VALUES (1, 'secret', $ANN)", "docs");
    GuardedTable<Doc> docs = docs();
    create(
        "SELECT fenceline_guard.begin_migration('docs'); ALTER TABLE docs ADD summary text; UPDATE docs SET summary = body");
    docs.put(Ticketed.of(bob, new Doc(1, "new")));
    assertThat(run("SELECT concat(body, summary) FROM docs")).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NEW.body := NEW.body || OLD.body; RETURN NEW", "RETURN NULL"})
  void aPutHandsNoRevokedRowToATrigger(String body) throws Exception {
    create(
        DOCS
            + TRIGGER.formatted(body, "UPDATE")
            + "INSERT INTO docs VALUES (1, 'secret', $ANN), (2, 'secret', $ANN)",
        "docs");
    docs().put(Ticketed.of(bob, new Doc(1, "new")));
    docs()
        .putAll(List.of(Ticketed.of(bob, new Doc(2, "new")), Ticketed.of(bob, new Doc(3, "new"))));
    assertThat(run("SELECT body FROM docs")).containsExactly("new", "new", "new");
  }

  @Test
  void norWhereTheRowCannotBeDeletedFirst() throws Exception {
    create(
        "CREATE TABLE audit (body text);"
            + DOCS
            + TRIGGER.formatted(
                "INSERT INTO s.audit VALUES (OLD.body); RETURN NEW", "UPDATE OR DELETE")
            + "INSERT INTO docs VALUES (1, 'secret', $ANN)",
        "docs");
    postgres.declareNoPatientData("s.audit");
    assertThatThrownBy(() -> docs().put(Ticketed.of(bob, new Doc(1, "new"))))
        .hasMessageContaining("purge it first");
    assertThat(docs().purge()).isOne();
    docs().put(Ticketed.of(bob, new Doc(1, "new")));
    assertThat(count("audit")).isZero();
  }

  @Test
  void anUpsertThatRacesAnInsertKeepsAllItsTickets() throws Exception {
    create(DOCS, "docs");
    afterRacingInsert(1, APPEND);
    assertThat(run("SELECT body FROM docs")).containsExactly("first secret");
    cluster.revoke(patient, "cy");
    assertThat(run("SELECT body FROM docs")).isEmpty();
  }

  @Test
  void andGainsNoneOfAnotherRows() throws Exception {
    create(DOCS + "INSERT INTO docs VALUES (3, 'same', $CY)", "docs");
    afterRacingInsert(
        4,
        "INSERT INTO docs VALUES (3, 'same', $CY), (4, 'newer', $BOB) ON CONFLICT (id) DO UPDATE SET body = excluded.body, tickets = excluded.tickets WHERE docs.body <> excluded.body");
    cluster.revoke(patient, "cy");
    assertThat(run("SELECT body FROM docs")).containsExactly("newer");
  }

  @Test
  void norDoesARowThatAMergeUpdatesAfterItInsertsAnother() throws Exception {
    create(DOCS + "INSERT INTO docs VALUES (1, 'old', $ANN), (2, 'old', $BOB)", "docs");
    postgres.execute("GRANT ALL ON s.docs_stored TO component");
    run(
        "MERGE INTO docs_stored d USING (VALUES (1), (2)) v(n) ON id = n WHEN MATCHED THEN UPDATE SET body = 'new' WHEN NOT MATCHED THEN INSERT VALUES (n, 'other', $BOB::text[] || $CY::text[])");
    cluster.revoke(patient, "cy");
    assertThat(run("SELECT body FROM docs")).containsExactly("new");
  }

  @Test
  void aHistoryTriggerLeavesAnUpsertsTicketsAsTheyWouldBe() throws Exception {
    create(
        "CREATE TABLE history (body text, tickets text[] NOT NULL);"
            + DOCS
            + TRIGGER.formatted(
                "INSERT INTO s.history VALUES (OLD.body, OLD.tickets); RETURN NEW", "UPDATE")
            + "INSERT INTO docs VALUES (1, 'first', $BOB), (2, 'old', $CY)",
        "docs",
        "history");
    run(APPEND);
    docs().put(Ticketed.of(bob, new Doc(2, "new")));
    cluster.revoke(patient, "cy");
    assertThat(run("SELECT body FROM docs")).containsExactly("new");
  }

  @Test
  void aKeyWithAPlainDefaultIsDataAndOneThatTheServerMakesIsNot() throws Exception {
    List<String> defaults = List.of("'unknown'", "gen_random_uuid()", "nextval('s.numbers')");
    create("CREATE SEQUENCE numbers");
    for (int i = 0; i < defaults.size(); i++) {
      create(
          "CREATE TABLE k%1$s (code text PRIMARY KEY DEFAULT %2$s, state text, tickets text[] NOT NULL); INSERT INTO k%1$s VALUES ('HIV', 'open', $CY)"
              .formatted(i, defaults.get(i)),
          "k" + i);
      run("UPDATE k" + i + " SET state = 'closed', tickets = $BOB");
    }
    cluster.revoke(patient, "cy");
    assertThat(run("SELECT 0 FROM k0 UNION ALL SELECT 1 FROM k1 UNION ALL SELECT 2 FROM k2"))
        .containsExactly("1", "2");
  }

  @Test
  void aRowThatIsReplacedWholeLeavesItsOldTicketWhateverTheTypes() throws Exception {
    create("CREATE TYPE state AS ENUM ('draft', 'final')");
    LocalDateTime time = LocalDateTime.parse("2026-01-02T03:04:05");
    record Case(String type, String old, String expression, Object value) {}
    List<Case> cases =
        List.of(
            new Case("timestamptz", "2020-01-01", "?", time),
            new Case("state", "draft", "?::state", "final"),
            new Case("timestamptz(3)", "2020-01-01", "CASE WHEN ? THEN now() END", true),
            new Case("numeric(5, 2)", "1", "?", 4.5),
            new Case("text", "old", "?", "page 1\fpage 2\u0001"),
            new Case("text", "old", "?", "<&>".repeat(50_000)));
    for (int i = 0; i < cases.size(); i++) {
      Case each = cases.get(i);
      create(
          "CREATE TABLE r%1$s (at timestamptz PRIMARY KEY, value %2$s, tickets text[] NOT NULL); INSERT INTO r%1$s VALUES ('%4$s', '%3$s', $CY)"
              .formatted(i, each.type, each.old, time),
          "r" + i);
      try (var update =
          connection.prepareStatement(
              withTickets(
                  "UPDATE r"
                      + i
                      + " SET value = "
                      + each.expression
                      + ", tickets = $BOB WHERE at = ?"))) {
        update.setObject(1, each.value);
        update.setObject(2, time);
        assertThat(update.executeUpdate()).isOne();
      }
    }
    cluster.revoke(patient, "cy");
    for (int i = 0; i < cases.size(); i++) {
      assertThat(run("SELECT count(*) FROM r" + i)).as("case " + i).containsExactly("1");
    }
  }

  @Test
  void anUpdateWhosePlanIsUnknownMustSayThatItKeepsTheOldTickets() throws Exception {
    String replace = "UPDATE s.docs SET body = 'new', tickets = $BOB WHERE id = 1";
    create(
        DOCS
            + "INSERT INTO docs VALUES (1, 'old', $CY); CREATE FUNCTION swap() RETURNS void LANGUAGE sql AS $$"
            + replace
            + "$$",
        "docs");
    assertFails("SELECT swap()", "SET tickets = tickets || ?");
    assertFails("SELECT 1; " + replace, "SET tickets = tickets || ?");
    run("WITH u AS (" + replace + " RETURNING id) TABLE u");
    cluster.revoke(patient, "cy");
    assertThat(run("SELECT body FROM docs")).containsExactly("new");
  }

  /**
   * Only a server that does not check a row's place again after a wait, such as 17.6, could fail
   * it.
   */
  @Test
  void anInsertDoesNotDeleteTheRowThatReplacedARevokedOneMeanwhile() throws Exception {
    create(DOCS + "INSERT INTO docs VALUES (1, 'old', $ANN)", "docs");
    try (Connection other =
        hold(withTickets("UPDATE s.docs_stored SET body = 'confirmed', tickets = $BOB"))) {
      connection.setAutoCommit(false);
      assertThat(run("TABLE docs")).isEmpty();
      var insert =
          inBackground(
              () -> run("INSERT INTO docs VALUES (1, 'placeholder', $BOB) ON CONFLICT DO NOTHING"));
      awaitWaiting("transactionid");
      other.commit();
      assertThat(insert.get()).containsExactly("count 0");
    }
    assertThat(run("SELECT body FROM docs")).containsExactly("confirmed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"date DEFAULT current_date", "boolean DEFAULT true"})
  void aColumnThatIsLeftOutIsNotPutDownToAnothersValue(String column) throws Exception {
    create(
        "CREATE TABLE r (id int PRIMARY KEY, kept %s, changed timestamptz, tickets text[] NOT NULL); INSERT INTO r VALUES (1, DEFAULT, NULL, $CY)"
            .formatted(column),
        "r");
    run("UPDATE r SET id = 1, changed = now(), tickets = $BOB WHERE id = 1");
    cluster.revoke(patient, "cy");
    assertThat(run("TABLE r")).isEmpty();
  }

  @Test
  void anUpsertStoresJsonThatJsonbCannotHold() throws Exception {
    create("CREATE TABLE r (id int PRIMARY KEY, doc json, tickets text[] NOT NULL)", "r");
    assertThat(
            run(
                "INSERT INTO r VALUES (1, concat('\"', chr(92), 'u0000\"')::json, $BOB) ON CONFLICT (id) DO UPDATE SET doc = excluded.doc"))
        .containsExactly("count 1");
  }

  @Test
  void aRowWithoutTicketsIsRefusedByName() throws Exception {
    create(DOCS, "docs");
    assertFails("INSERT INTO docs (id) VALUES (1)", "no tickets; set its column");
  }

  private GuardedTable<Doc> docs() throws SQLException {
    return new GuardedTable<>(guard, source(""), "docs", Doc.class);
  }

  private void afterRacingInsert(int id, String sql) throws Exception {
    try (Connection other =
        hold(withTickets("INSERT INTO s.docs VALUES (" + id + ", 'first', $BOB)"))) {
      var upsert = inBackground(() -> run(sql));
      awaitWaiting("transactionid");
      other.commit();
      upsert.get();
    }
  }
}
