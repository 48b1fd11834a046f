package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.data.Ticketed;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No revoked value gets out by a call that outlasts a rollback, by bare SQL or by a trigger. */
class EscapesIT extends Patients {
  record Row(int id, int value) {}

  private static final String EVALUATE =
      "CREATE FUNCTION evaluate(query text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE query; END'";

  @BeforeEach
  void store() throws Exception {
    create(
        "CREATE TABLE t (id serial PRIMARY KEY, value int, tickets text[] NOT NULL); INSERT INTO t VALUES (1, 777, $ANN), (2, 4, $BOB)",
        "t");
  }

  @Test
  void noRevokedValueStaysInASequence() throws Exception {
    var unused = catchThrowable(() -> run("SELECT setval('t_id_seq', value) FROM t WHERE id = 1"));
    assertThat(postgres.number("SELECT last_value FROM s.t_id_seq"))
        .as("the sequence after the statement")
        .isNotEqualTo(777);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_catalog.\"setval\"('t_id_seq', value) FROM t",
        "SELECT outer_call()",
        "TABLE setting",
        "DELETE FROM t",
        "INSERT INTO t VALUES (1, 5, $BOB) ON CONFLICT (id) DO UPDATE SET value = 5, tickets = excluded.tickets",
        "SELECT dblink_exec('host=127.0.0.1 user=postgres port=$PORT', 'SELECT setval(''s.t_id_' || 'seq'', 777)') FROM t",
        "SELECT send(value) FROM t"
      })
  void noRouteTakesARevokedValuePastARollback(String sql) throws Exception {
    create(
        """
        CREATE EXTENSION dblink; CREATE VIEW setting AS SELECT setval('t_id_seq', value) FROM t WHERE id = 1;
        CREATE FUNCTION inner_call(n int) RETURNS int8 LANGUAGE sql RETURN setval('t_id_seq', n);
        CREATE FUNCTION outer_call() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM INNER_CALL (value) FROM t WHERE id = 1; EXCEPTION WHEN OTHERS THEN END';
        CREATE FUNCTION send(n int) RETURNS text LANGUAGE sql SECURITY DEFINER
          RETURN dblink_exec('host=127.0.0.1 user=postgres port=%d', 'ALTER SEQUENCE s.t_id_seq RESTART ' || greatest(n, 777));
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM inner_call(greatest(OLD.value, 777)); RETURN OLD; END';
        CREATE TRIGGER note BEFORE UPDATE OR DELETE ON t_stored FOR EACH ROW EXECUTE FUNCTION note()
        """
            .formatted(postgres.port()));
    assertFails(sql.replace("$PORT", "" + postgres.port()), "make that call in a second statement");
    assertThat(postgres.number("SELECT last_value FROM s.t_id_seq")).isNotEqualTo(777);
    run("INSERT INTO t VALUES (3, 5, $BOB)");
    String next = "SELECT setval('t_id_seq', " + run("SELECT max(id) FROM t").get(0) + ")";
    try (Connection ticketless = source("").getConnection()) {
      assertThatThrownBy(() -> run(ticketless, sql.replace("$PORT", "" + postgres.port())))
          .hasMessageContaining("make that call in a second statement");
      assertThat(postgres.number("SELECT last_value FROM s.t_id_seq")).isNotEqualTo(777);
      assertThat(run(ticketless, next)).containsExactly("3");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT call('setval', value) FROM t | CREATE FUNCTION call(name text, n int) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE format(''SELECT %I(%L, %s)'', name, ''t_id_seq'', n); END'
          SELECT 1 ### value FROM t | CREATE OPERATOR ### (FUNCTION = keep, LEFTARG = int, RIGHTARG = int)
          SELECT total(value) FROM t | CREATE AGGREGATE total(int) (SFUNC = keep, STYPE = int, INITCOND = 1)
          SELECT value::box FROM t | CREATE FUNCTION boxed(n int) RETURNS box LANGUAGE sql RETURN box(point(keep(1, n), 0)); CREATE CAST (int AS box) WITH FUNCTION boxed
          SELECT value::kept FROM t | CREATE DOMAIN kept AS int CHECK (keep(1, VALUE) > 0)
          INSERT INTO plain SELECT value FROM t | CREATE TABLE plain (n int CHECK (keep(1, n) > 0))
          DELETE FROM t | CREATE TABLE plain (t int REFERENCES t_stored ON DELETE CASCADE, n int, tickets text[] NOT NULL); INSERT INTO plain VALUES (1, 777, $BOB); CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM keep(1, OLD.n); RETURN OLD; END'; CREATE TRIGGER note BEFORE DELETE ON plain FOR EACH ROW EXECUTE FUNCTION note(); SELECT fenceline_guard.protect('plain')
          """)
  void norDoesARouteThatNoNameShows(String sql, String route) throws Exception {
    create(
        "CREATE FUNCTION keep(int, n int) RETURNS int LANGUAGE sql RETURN setval('t_id_seq', greatest(n, 777)); "
            + route);
    var failure = catchThrowable(() -> run(sql));
    assertThat(postgres.number("SELECT last_value FROM s.t_id_seq")).isNotEqualTo(777);
    assertThat(failure).hasMessageContaining("make that call in a second statement");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT evaluate('SELECT set' || 'val(''t_id_seq'', ' || value || ')') FROM t WHERE id = 1",
        "SELECT query_to_xml('SELECT set' || 'val(''t_id_seq'', ' || value || ')', true, true, '') FROM t WHERE id = 1",
        "DO $$BEGIN EXECUTE 'SELECT set' -- a part\n || 'val(''t_id_seq'', value) FROM t WHERE id = 1'; END$$",
        "DO 'BEGIN EXECUTE ''SELECT set'' || ''val(''''t_id_seq'''', value) FROM t WHERE id = 1''; END'"
      })
  void norDoesACallWhoseNameIsComputed(String sql) throws Exception {
    create(EVALUATE);
    var failure = catchThrowable(() -> run(sql));
    assertThat(postgres.number("SELECT last_value FROM s.t_id_seq"))
        .as("the sequence after the call")
        .isNotEqualTo(777);
    assertThat(failure).hasMessageContaining("only USAGE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER FUNCTION evaluate SECURITY DEFINER",
        "CREATE EXTENSION dblink",
        "CREATE FUNCTION keep(n int) RETURNS int8 LANGUAGE sql SECURITY DEFINER RETURN setval('t_id_seq', n)"
      })
  void computedSqlRunsOnlyWhileItCanReachNoSuchCall(String reach) throws Exception {
    create(EVALUATE);
    postgres.execute("REVOKE UPDATE ON s.t_id_seq FROM component");
    String sql = "SELECT evaluate('SELECT nextval(''t_id_seq'')') FROM t";
    assertThat(run(sql)).hasSize(1);
    postgres.execute("SET search_path = s; " + reach);
    assertFails(sql, "make that call in a second statement");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/* a /* b */ don't */ EXECUTE query; /* won't */",
        "/* /* /* /* /* /* a */ */ */ */ */ don't */ EXECUTE query; /* won't */",
        "PERFORM $a$ $b$ don't $b$ $a$; EXECUTE query; -- won't",
        "PERFORM $a$ $ don't $a$; EXECUTE query; -- won't",
        "PERFORM $a$ $A$ don't $a$; EXECUTE query; -- won't",
        "PERFORM 1 AS a$b$; EXECUTE query; PERFORM 1 AS a$b$;",
        "PERFORM E'a'\n'don\\'t'; EXECUTE query; -- won't",
        "-- a\rEXECUTE query;"
      })
  void noCommentOrConstantHidesComputedSql(String body) throws Exception {
    create(
        "CREATE FUNCTION evaluate(query text) RETURNS void LANGUAGE plpgsql AS $body$BEGIN %s\nEND$body$"
            .formatted(body));
    assertKeepsNothing(
        "SELECT evaluate('SELECT set' || 'val(''t_id_seq'', ' || value || ')') FROM t WHERE id = 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT '\"' || setval('t_id_seq', value) || '\"' FROM t WHERE id = 1",
        "SELECT '\"' || \"Keep\"(t) FROM t WHERE id = 1",
        "SELECT setval /* of the row */ ('t_id_seq', value) FROM t WHERE id = 1",
        "SELECT \"Keep\" -- the row\n (t) FROM t WHERE id = 1",
        "SELECT t.\"Keep\" FROM t WHERE id = 1"
      })
  void noSpellingHidesACall(String sql) throws Exception {
    create(
        "CREATE FUNCTION \"Keep\"(met t) RETURNS int8 LANGUAGE sql AS 'SELECT setval(''t_id_seq'', met.value)'");
    assertKeepsNothing(sql);
  }

  private void assertKeepsNothing(String sql) throws Exception {
    var failure = catchThrowable(() -> run(sql));
    assertThat(postgres.number("SELECT last_value FROM s.t_id_seq"))
        .as("the sequence afterwards")
        .isNotEqualTo(777);
    assertThat(failure).hasMessageContaining("make that call in a second statement");
  }

  @ParameterizedTest
  @ValueSource(strings = {"insert", "put", "putAll"})
  void aNewRowsValueIsPassedToNoSuchCall(String form) throws Exception {
    var table = new GuardedTable<>(guard, direct(""), "t", Row.class);
    create(
        """
        CREATE FUNCTION mirror() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM setval(''s.t_id_seq'', NEW.value); RETURN NULL; END';
        CREATE TRIGGER mirror AFTER INSERT ON t_stored FOR EACH ROW EXECUTE FUNCTION mirror()
        """);
    var row = Ticketed.of(cy, new Row(3, 888));
    var failure =
        catchThrowable(() -> {
          switch (form) {
            case "insert" -> run("INSERT INTO t VALUES (3, 888, $CY)");
            case "put" -> table.put(row);
            default -> table.putAll(List.of(row, Ticketed.of(cy, new Row(4, 888))));
          }
        });
    assertThat(postgres.number("SELECT last_value FROM s.t_id_seq"))
        .as("the sequence afterwards")
        .isNotEqualTo(888);
    assertThat(failure).hasMessageContaining("make that call in a second statement");
  }

  @Test
  void anInsertIsNotRefusedForTheTriggerOfATableThatItOnlyMentions() throws Exception {
    createWardAndStays();
    assertThat(run("INSERT INTO stays (ward, tickets) VALUES ('moved to the ward', $BOB)"))
        .containsExactly("count 1");
    assertKeepsNothing("INSERT INTO ward SELECT value FROM t");
  }

  @Test
  void norIsAnyOtherWriteThatNamesItsTable() throws Exception {
    createWardAndStays();
    create(
        "CREATE FUNCTION move() RETURNS void LANGUAGE sql AS $$UPDATE stays SET ward = 'y', tickets = tickets$$");
    run("WITH one AS (SELECT 1) INSERT INTO stays (ward, tickets) VALUES ('x', $BOB)");
    run("UPDATE ONLY s.\"stays\" SET ward = 'z', tickets = '{}'");
    run("SELECT move()");
    assertThat(run("SELECT ward FROM stays FOR UPDATE")).containsExactly("y");
    assertThat(run("DELETE FROM stays WHERE ward = 'y'")).containsExactly("count 1");
  }

  @Test
  void noSpellingHidesTheTableOfAWrite() throws Exception {
    createWardAndStays();
    create(
        """
        ALTER FUNCTION mirror SECURITY DEFINER;
        CREATE FUNCTION fill(name text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('INSERT INTO %I VALUES (1)', name); END$$
        """);
    postgres.execute("REVOKE UPDATE ON s.t_id_seq FROM component");
    for (String target :
        List.of(
            " /* stays ( */ ward",
            " s . ward",
            " s/**/.ward",
            "\"ward\"",
            " postgres.s.WARD",
            " -- for\n ward",
            " U&\"ward\"")) {
      assertKeepsNothing("WITH one AS (SELECT 1) INSERT INTO" + target + " SELECT value FROM t");
    }
    assertKeepsNothing("WITH gone AS (DELETE FROM stays) INSERT INTO ward SELECT value FROM t");
    assertKeepsNothing("INSERT INTO stays VALUES (fill('ward')::text, $BOB)");
  }

  /** It would wait for the lock, and make its call after the receipt. */
  @Test
  void underATicketNoStatementMakesSuchACallThoughItUsesNoProtectedTable() throws Exception {
    createWardAndStays();
    postgres.declareNoPatientData("s.ward");
    assertKeepsNothing("INSERT INTO ward VALUES (1)");
    String sql = "SELECT setval('t_id_seq', 888) FROM pg_advisory_xact_lock(1)";
    try (Connection blocker = hold("SELECT pg_advisory_xact_lock(1)")) {
      var call = inBackground(() -> catchThrowable(() -> run(sql)));
      String waiting = sessions() + " AND wait_event = 'advisory'";
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> call.isDone() || postgres.number(waiting) == 1);
      cluster.revoke(patient, "bob");
      blocker.rollback();
      Throwable failure = call.get();
      assertThat(postgres.number("SELECT last_value FROM s.t_id_seq"))
          .as("the sequence after the receipt")
          .isNotEqualTo(888);
      assertThat(failure).hasMessageContaining("a transaction that has no tickets");
    }
  }

  private void createWardAndStays() throws Exception {
    create(
        """
        CREATE TABLE ward (id int); CREATE TABLE stays (ward text, tickets text[] NOT NULL);
        CREATE FUNCTION mirror() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM setval(''s.t_id_seq'', 777); RETURN NULL; END';
        CREATE TRIGGER mirror AFTER INSERT ON ward FOR EACH ROW EXECUTE FUNCTION mirror()
        """,
        "stays");
  }

  @Test
  void whatIsNestedInACommentOrAConstantIsNotComputed() throws Exception {
    create(
        """
        CREATE FUNCTION twice(n int, OUT m int) LANGUAGE plpgsql AS $body$BEGIN /* a /* b */ don't execute that */
          EXECUTE $a$SELECT 2 * $1 WHERE $b$execute it$b$ <> '$'$a$ INTO m USING n; END$body$
        """);
    assertThat(run("SELECT twice(value) FROM t")).containsExactly("8");
  }

  @Test
  void sqlThatOnlyLooksComputedRuns() throws Exception {
    create(
        """
        CREATE FUNCTION twice(n int, OUT m int) LANGUAGE plpgsql AS $$BEGIN -- don't execute anything
          RAISE DEBUG 'execute this'; /* or execute that */ EXECUTE 'SELECT 2 * $1' INTO m USING n; END$$
        """);
    assertThat(run("SELECT twice(value) AS execute FROM t WHERE 'execute it' <> 'nothing to do'"))
        .containsExactly("8");
  }

  @Test
  void norDoesAStatementThatWasPreparedInSql() throws Exception {
    run("PREPARE later AS SELECT setval('t_id_seq', value) FROM t WHERE id = 1");
    assertFails("EXECUTE later", "make that call in a second statement");
  }

  @Test
  void aPutFindsNoRevokedParentByAKeyThatIsNewerThanItsTable() throws Exception {
    create("CREATE TABLE child (id int PRIMARY KEY, value int, tickets text[] NOT NULL)", "child");
    var children = new GuardedTable<>(guard, direct(""), "child", Row.class);
    create(
        "SELECT fenceline_guard.begin_migration(); ALTER TABLE child ADD FOREIGN KEY (value) REFERENCES t");
    children.put(Ticketed.of(bob, new Row(2, 2)));
    assertThatThrownBy(() -> children.put(Ticketed.of(bob, new Row(1, 1))))
        .hasMessageContaining("23503");
  }

  @Test
  void aCallReadsNoRowThroughAViewThatWasJustMade() throws Exception {
    try (Connection own = source("").getConnection()) {
      run(own, "TABLE t");
      create(
          "CREATE MATERIALIZED VIEW shown AS TABLE t_stored; CREATE PROCEDURE top(OUT n int) LANGUAGE sql AS 'SELECT max(value) FROM s.shown'");
      List<String> got = new ArrayList<>();
      var unused = catchThrowable(() -> got.addAll(run(own, "CALL top(NULL)")));
      assertThat(got).as("what the call gave").doesNotContain("777");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CALL commits(NULL)",
        "SET application_name = other; SELECT max(value) FROM shown",
        "BEGIN; SELECT max(value) FROM shown; COMMIT",
        "SELECT max(value) FROM shown; COMMIT",
        "BEGIN; SELECT max(value) FROM shown"
      })
  void norDoesOtherSqlThatRunsOutsideACheck(String sql) throws Exception {
    try (Connection own = source("").getConnection()) {
      run(own, "TABLE t");
      create(
          "CREATE MATERIALIZED VIEW shown AS TABLE t_stored; CREATE PROCEDURE commits(OUT n int) LANGUAGE plpgsql AS 'BEGIN COMMIT; n := max(value) FROM s.shown; END'");
      assertThatThrownBy(() -> run(own, sql)).hasMessageContaining("materialized view");
    }
  }

  @Test
  void aTriggerCannotKeepAReplacedValueUnderTheNewTicket() throws Exception {
    create(
        """
        CREATE TABLE history (value int, tickets text[] NOT NULL); INSERT INTO t VALUES (3, 888, $CY);
        CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO s.history VALUES (OLD.value, NEW.tickets); RETURN NULL; END';
        CREATE TRIGGER keep AFTER UPDATE ON t_stored FOR EACH ROW EXECUTE FUNCTION keep()
        """,
        "history");
    var unused =
        catchThrowable(() ->
            run(
                "INSERT INTO t VALUES (3, 5, $BOB) ON CONFLICT (id) DO UPDATE SET value = excluded.value, tickets = excluded.tickets"));
    cluster.revoke(patient, "cy");
    assertThat(run("TABLE history")).as("the history after the revoke").isEmpty();
  }

  @Test
  void aHistoryThatKeepsEachRowsOwnTicketsTakesAPutOfSeveral() throws Exception {
    create(
        """
        CREATE TABLE history (value int, tickets text[] NOT NULL); INSERT INTO t VALUES (3, 888, $CY);
        CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO s.history VALUES (OLD.value, OLD.tickets); RETURN NULL; END';
        CREATE TRIGGER keep AFTER UPDATE ON t_stored FOR EACH ROW EXECUTE FUNCTION keep()
        """,
        "history");
    new GuardedTable<>(guard, direct(""), "t", Row.class)
        .putAll(List.of(Ticketed.of(cy, new Row(2, 5)), Ticketed.of(bob, new Row(3, 6))));
    cluster.revoke(patient, "cy");
    assertThat(run("TABLE history")).containsExactly("4");
    assertThat(run("SELECT value FROM t")).containsExactly("6");
  }
}
