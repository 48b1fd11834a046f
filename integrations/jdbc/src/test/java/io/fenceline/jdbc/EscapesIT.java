package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.data.Ticketed;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Gate;
import io.fenceline.harness.FaultProxy;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No revoked value gets out by a call that outlasts a rollback, by bare SQL, a trigger or a late
 * commit.
 */
class EscapesIT extends Patients {
  record Row(int id, int value) {}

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
    assertThat(run("SELECT setval('t_id_seq', " + run("SELECT max(id) FROM t").get(0) + ")"))
        .containsExactly("3");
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

  @Test
  void aPlainConnectionsCommitDoesNotLandAfterTheReceipt() throws Exception {
    create("CREATE TABLE plain (n int)");
    try (var proxy = new FaultProxy(postgres.port());
        var remote = pool(proxy.port(), 1, "&currentSchema=s");
        var own = Gate.exempt()) {
      Connection plain = remote.getConnection();
      var permit = guard.begin(cy, EffectOptions.DEFAULT);
      plain.setAutoCommit(false);
      run(plain, "INSERT INTO plain VALUES (1)");
      permit.close();
      proxy.holdAfter("COMM");
      var commit = inBackground(() -> catchThrowable(plain::commit));
      await().until(proxy::isHolding);
      cluster.revoke(patient, "cy");
      proxy.heal();
      commit.get();
      await().until(() -> postgres.number(sessions() + " AND state <> 'idle'") == 0);
      assertThat(count("plain")).as("the rows after the receipt").isZero();
    }
  }
}
