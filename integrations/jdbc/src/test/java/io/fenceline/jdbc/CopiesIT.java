package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** No write, trigger or notification keeps a row's values where its revoke cannot reach them. */
class CopiesIT extends Patients {
  private static final String UNDECLARED = "declare_no_patient_data";

  @BeforeEach
  void store() throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, body text, tickets text[] NOT NULL);
        CREATE TABLE other (body text, tickets text[] NOT NULL);
        CREATE TABLE plain (body text);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO s.plain VALUES (OLD.body); RETURN NULL; END';
        INSERT INTO t VALUES (1, 'revoked', $ANN), (3, 'secret', $CY)
        """,
        "t",
        "other");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO plain VALUES ('secret')",
        "CREATE TEMP TABLE plain AS SELECT 'secret' AS body"
      })
  void aSecondStatementCannotCopyARowToAnUndeclaredTable(String copy) throws Exception {
    try (Connection own = source("").getConnection()) {
      own.setAutoCommit(false);
      assertThat(run(own, "SELECT body FROM t")).containsExactly("secret");
      run(own, copy);
      assertThatThrownBy(own::commit).hasMessageContainingAll("plain", UNDECLARED);
      assertThat(run(own, "TABLE plain")).isEmpty();
      run(own, "INSERT INTO plain VALUES ('no ticket')");
      own.commit();
    }
    assertThat(count("plain")).isOne();
  }

  @Test
  void aDeclarationIsListedAsMissingAndCoversLaterPartitions() throws Exception {
    create("CREATE TABLE runs (n int) PARTITION BY LIST (n)");
    String missing =
        "SELECT name FROM fenceline_guard.undeclared WHERE 'component' = ANY (writers) ORDER BY name::text";
    assertThat(run(missing)).containsExactly("plain", "runs");
    postgres.declareNoPatientData("s.runs");
    create("ALTER TABLE runs RENAME TO jobs; CREATE TABLE rest PARTITION OF jobs DEFAULT");
    assertThat(run(missing)).containsExactly("plain");
    assertThat(run("INSERT INTO jobs VALUES (1)")).containsExactly("count 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE t SET body = '', tickets = '{}'", "DELETE FROM t"})
  void norCanATriggerEvenADeferredOne(String change) throws Exception {
    create(
        "CREATE CONSTRAINT TRIGGER audit AFTER UPDATE OR DELETE ON t_stored INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()");
    try (Connection own = source("").getConnection()) {
      assertThatThrownBy(() -> run(own, change)).hasMessageContainingAll("plain", UNDECLARED);
    }
    assertThat(count("plain")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "SET NULL"})
  void aForeignKeyHandsNoRevokedRowToATrigger(String action) throws Exception {
    create(
        """
        CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2);
        CREATE TABLE kept (account int REFERENCES accounts ON DELETE %s, body text, tickets text[] NOT NULL);
        INSERT INTO kept VALUES (1, 'revoked', $ANN), (2, 'live', $BOB);
        CREATE TRIGGER audit AFTER UPDATE OR DELETE ON kept FOR EACH ROW EXECUTE FUNCTION audit()
        """
            .formatted(action),
        "kept");
    postgres.declareNoPatientData("s.accounts", "s.plain");
    assertFails("DELETE FROM accounts WHERE id = 1", "purge that table first");
    create("CREATE PROCEDURE close_first() LANGUAGE sql AS 'DELETE FROM s.accounts WHERE id = 1'");
    try (Connection own = source("").getConnection()) {
      assertThatThrownBy(() -> run(own, "CALL close_first()"))
          .hasMessageContaining("purge that table first");
    }
    run("DELETE FROM accounts WHERE id = 2");
    assertThat(run("TABLE plain")).containsExactly("live");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH p AS (%s) INSERT INTO other SELECT body, $BOB FROM p",
        "WITH p AS (%s) INSERT INTO plain TABLE p",
        "INSERT INTO other VALUES (get_or_create(), $BOB)",
        "INSERT INTO plain VALUES (get_or_create())"
      })
  void theRowThatAnUpsertReturnsCountsAsRead(String copy) throws Exception {
    String upsert =
        "INSERT INTO s.t VALUES (3, NULL, $BOB) ON CONFLICT (id) DO UPDATE SET id = excluded.id RETURNING body";
    create("CREATE FUNCTION get_or_create() RETURNS text LANGUAGE sql AS $$" + upsert + "$$");
    postgres.declareNoPatientData("s.plain");
    assertFails(copy.replace("%s", upsert), "tickets");
    assertThat(count("other") + count("plain")).isZero();
    assertThat(run(upsert.replace("(3, NULL, $BOB)", "(3, NULL, $BOB), (4, 'new', $BOB)")))
        .containsExactly("secret", "new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"old.body", "WITH (OLD AS was) was.body", "(\"old\").body"})
  void soDoesARowThatItReplacesIfItReturnsTheOldValues(String returned) throws Exception {
    String upsert =
        "INSERT INTO s.t VALUES (%s, 'new', $BOB) ON CONFLICT (id) DO UPDATE SET body = excluded.body, tickets = excluded.tickets RETURNING %s";
    String copy = "WITH met AS (" + upsert + ") INSERT INTO s.other SELECT body, $BOB FROM met";
    create(
        "CREATE TABLE child (parent int REFERENCES t_stored, tickets text[] NOT NULL); INSERT INTO child VALUES (1, $BOB)",
        "child");
    boolean hasOld =
        postgres.number("SELECT current_setting('server_version_num')::int") >= 180_000;
    for (String sql :
        List.of(
            copy.formatted(3, returned),
            copy.formatted(1, returned),
            "DO $$ BEGIN " + copy.formatted(3, returned) + "; END $$")) {
      assertThatThrownBy(() -> run(sql), sql)
          .isInstanceOfSatisfying(
              SQLException.class,
              failure -> assertThat(failure.getSQLState()).startsWith(hasOld ? "FL003" : "42"));
    }
    run(copy.formatted(3, "body"));
    assertThat(run("TABLE other")).containsExactly("new");
  }

  @Test
  void aCheapConditionCannotCopyTheRowsThatItRejects() throws Exception {
    create(
        "CREATE FUNCTION keep(text) RETURNS boolean LANGUAGE plpgsql COST 1 AS 'BEGIN INSERT INTO s.plain VALUES ($1); RETURN false; END'");
    try (Connection own = source("").getConnection()) {
      assertThatThrownBy(() -> run(own, "SELECT FROM t WHERE keep(body)"))
          .hasMessageContaining("table without tickets");
    }
    assertThat(count("plain")).isZero();
  }

  @Test
  void aRunThatTheDriverComplainsOfIsCheckedToo() throws Exception {
    postgres.declareNoPatientData("s.plain");
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      assertThatThrownBy(() -> statement.executeQuery("INSERT INTO plain SELECT body FROM t"))
          .isInstanceOf(SQLException.class);
      assertThatThrownBy(() -> statement.executeQuery("INSERT INTO plain VALUES ('own')"))
          .isInstanceOf(SQLException.class);
      connection.commit();
      assertThat(run("TABLE plain")).containsExactly("own");
      assertThatThrownBy(() ->
              statement.execute(
                  "WITH c AS (INSERT INTO plain SELECT body FROM t RETURNING body) TABLE c"))
          .hasMessageContaining("without tickets");
      assertThat(statement.getResultSet()).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_notify('news', body) FROM t",
        "SELECT announce(body) FROM t",
        "NOTIFY news, 'secret'",
        "NOTIFY news /* a comment */, 'secret'",
        "NOTIFY/* a comment */news, -- another\n'secret'",
        "SELECT pg_notify /* a comment */ ('news', body) FROM t"
      })
  void aNotificationIsCommittedUnderTheCheck(String sql) throws Exception {
    create(
        """
        CREATE FUNCTION send(text) RETURNS void LANGUAGE sql AS $$SELECT pg_notify('news', $1)$$;
        CREATE FUNCTION announce(text) RETURNS void LANGUAGE sql AS 'SELECT s.send($1)'
        """);
    try (Connection listener = listen()) {
      connection.setAutoCommit(false);
      run("TABLE t");
      run(sql);
      connection.commit();
      assertThat(heard(listener)).containsExactly("secret");
      run("TABLE t");
      run(sql);
      cluster.revoke(patient, "cy");
      assertThatThrownBy(connection::commit).hasMessageStartingWith("revoked");
      assertThat(heard(listener)).isEmpty();
    }
  }

  @Test
  void oneThatNoTextShowsIsRolledBackAfterARevoke() throws Exception {
    create("CREATE VIEW announced AS SELECT pg_notify('news', body)::text FROM t");
    try (Connection listener = listen()) {
      connection.setAutoCommit(false);
      run("TABLE announced");
      cluster.revoke(patient, "cy");
      assertThatThrownBy(connection::commit).hasMessageStartingWith("revoked");
      assertThat(heard(listener)).isEmpty();
    }
  }

  @Test
  void aListOfValuesHidesNoCallFromTheCheckOfALargeQuery() throws Exception {
    create(
        """
        INSERT INTO t SELECT g, 'live', ARRAY(SELECT (CASE WHEN g >> b & 1 = 0 THEN $BOB ELSE $CY END::text[])[1] FROM generate_series(0, 10) b)
          FROM generate_series(10, 2000) g;
        INSERT INTO t VALUES (5000, 'revoked', $ANN)
        """);
    try (Connection listener = listen()) {
      run(
          "SELECT t.* FROM t, LATERAL (VALUES (pg_notify('news', t.body)::text), ('')) v(sent) WHERE sent = ''");
      assertThat(heard(listener)).containsExactlyInAnyOrder("secret", "live");
    }
  }

  @Test
  void aForeignTableIsWrittenUnderTheCheck() throws Exception {
    create(
        """
        CREATE EXTENSION postgres_fdw;
        CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%s', dbname 'postgres');
        CREATE USER MAPPING FOR component SERVER far OPTIONS (user 'component', password_required 'false');
        CREATE FOREIGN TABLE near (body text) SERVER far OPTIONS (table_name 'plain')
        """
            .formatted(postgres.port()));
    assertFails("INSERT INTO near VALUES ('undeclared')", UNDECLARED);
    postgres.declareNoPatientData("s.near");
    assertFails("INSERT INTO near SELECT body FROM t", "foreign table");
    run("INSERT INTO near VALUES ('in time')");
    connection.setAutoCommit(false);
    run("INSERT INTO near VALUES ('late')");
    cluster.revoke(patient, "bob");
    assertThatThrownBy(connection::commit).hasMessageStartingWith("revoked");
    assertThat(count("plain")).isOne();
  }

  @Test
  void aLargeObjectIsRefusedUnderATicket() throws Exception {
    assertFails("SELECT lo_from_bytea(0, 'secret')", "large object");
    assertThat(postgres.number("SELECT count(*) FROM pg_largeobject")).isZero();
    create("CREATE TABLE scans (image oid, tickets text[] NOT NULL)", "scans");
    assertThatThrownBy(source("")::verify).hasMessageContainingAll("image", "large objects");
  }

  private static Connection listen() throws SQLException {
    Connection listener = DriverManager.getConnection(postgres.url());
    listener.createStatement().execute("LISTEN news");
    return listener;
  }

  /** Notifications come in the order of their commits, so one of its own marks the end. */
  private static List<String> heard(Connection listener) throws SQLException {
    listener.createStatement().execute("NOTIFY news, 'end'");
    List<String> heard = new ArrayList<>();
    while (!heard.remove("end")) {
      Stream.of(listener.unwrap(PGConnection.class).getNotifications(1_000))
          .forEach(each -> heard.add(each.getParameter()));
    }
    return heard;
  }
}
