package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import io.fenceline.guard.Gate;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** A commit that drops a notification says so, and one that has only read ends quietly. */
class NotificationsIT extends Patients {
  private static final String REVOKED = "FL001";

  private static final List<String> NOTIFYING =
      List.of(
          "TABLE announced",
          "TABLE called",
          "SELECT \"Outer call\"()",
          "SELECT reads_view()",
          "SELECT evaluate('SELECT pg_no' || 'tify(''news'', '''')')",
          "DO $$BEGIN EXECUTE 'NO' || 'TIFY news'; END$$",
          "SELECT total(1)",
          "DELETE FROM ruled",
          "DELETE FROM triggered");

  private static final List<String> READING =
      List.of("TABLE t", "TABLE quiet", "SELECT twice(1)", "TABLE ruled", "TABLE triggered");

  @BeforeEach
  void store() throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, notify boolean, tickets text[] NOT NULL); INSERT INTO t VALUES (1, true, $BOB);
        CREATE VIEW announced AS SELECT pg_notify('news', '')::text;
        CREATE FUNCTION announce(int, int) RETURNS int LANGUAGE plpgsql AS 'BEGIN NOTIFY news; RETURN 1; END';
        CREATE FUNCTION "Outer call"() RETURNS int LANGUAGE sql AS 'SELECT announce(1, 1)';
        CREATE VIEW called AS SELECT "Outer call"();
        CREATE FUNCTION reads_view() RETURNS text LANGUAGE sql AS 'TABLE announced';
        CREATE FUNCTION evaluate(query text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE query; END';
        CREATE AGGREGATE total(int) (SFUNC = announce, STYPE = int);
        CREATE TABLE ruled (n int); CREATE RULE tell AS ON DELETE TO ruled DO ALSO NOTIFY news;
        CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM announce(1, 1); RETURN NULL; END';
        CREATE TABLE triggered (n int); CREATE TRIGGER tell AFTER DELETE ON triggered EXECUTE FUNCTION tell();
        CREATE FUNCTION twice(n int) RETURNS int LANGUAGE sql RETURN 2 * n; CREATE VIEW quiet AS SELECT twice(1);
        SELECT fenceline_guard.declare_no_patient_data('ruled', 'triggered')
        """,
        "t");
  }

  @Test
  void onAGuardedConnection() throws Exception {
    try (Connection guarded = source("").getConnection()) {
      assertOnlyLossesFail(guarded, READING);
    }
  }

  @Test
  void onAPlainConnection() throws Exception {
    try (Connection plain = direct("").getConnection()) {
      assertOnlyLossesFail(plain, READING.subList(1, READING.size()));
    }
  }

  @Test
  void onTheDriversOwnConnectionBeneathAGuardedOne() throws Exception {
    try (Connection guarded = source("").getConnection()) {
      guarded.setAutoCommit(false);
      var own = (Connection) guarded.unwrap(PGConnection.class);
      guard.run(bob, permit -> run(own, "TABLE announced"));
      assertThat(stateOfRevokedCommit(guarded, "SELECT 1")).isEqualTo(REVOKED);
    }
  }

  @Test
  void aRevokedReadThatCommitsKeepsItsSettingsOnEitherConnection() throws Exception {
    for (var database : List.of(source(""), direct(""))) {
      try (Connection own = database.getConnection()) {
        own.setAutoCommit(false);
        own.setSchema("public");
        assertThat(stateOfRevokedCommit(own, "SELECT 1")).isEmpty();
        assertThat(own.getSchema()).isEqualTo("public");
      }
    }
  }

  @Test
  void onAPlainOneItClosesOnlyItsOwnCursors() throws Exception {
    try (Connection plain = direct("").getConnection()) {
      run(plain, "DECLARE earlier CURSOR WITH HOLD FOR SELECT 1");
      plain.setAutoCommit(false);
      assertThat(stateOfRevokedCommit(plain, "DECLARE own CURSOR WITH HOLD FOR SELECT 2"))
          .isEmpty();
      assertThat(run(plain, "SELECT name FROM pg_cursors WHERE is_holdable"))
          .containsExactly("earlier");
    }
  }

  @Test
  void onAPlainConnectionThatNotifiedBeforeItsFirstEffect() throws Exception {
    try (Connection plain = direct("").getConnection()) {
      plain.setAutoCommit(false);
      try (var harmless = Gate.exempt()) {
        run(plain, "NOTIFY news");
      }
      assertThat(stateOfRevokedCommit(plain, "SELECT 1")).isEqualTo(REVOKED);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT tell_everyone_who_listens_on_the_channel_about_the_newest_results_now() | CREATE FUNCTION tell_everyone_who_listens_on_the_channel_about_the_newest_results_now() RETURNS int LANGUAGE sql AS 'SELECT announce(1, 1)'
          SELECT 1::told | CREATE DOMAIN told AS int CHECK (announce(VALUE, 1) = 1)
          SELECT take(1) | CREATE DOMAIN told AS int CHECK (pg_notify('news', '')::text = ''); CREATE FUNCTION take(n told) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END'
          SELECT 'news' <-> ''::text | CREATE OPERATOR <-> (FUNCTION = pg_notify, LEFTARG = text, RIGHTARG = text)
          """)
  void whenWhatNoLockShowsNotifies(String sql, String route) throws Exception {
    create(route);
    assertLossesFail(List.of(sql));
  }

  @Test
  void whenSqlIsComputedOrAnExpressionNotifies() throws Exception {
    String words = "ts_stat('SELECT pg_no' || $$tify('news', '')::text::tsvector$$)";
    create(
        """
        CREATE VIEW words AS SELECT * FROM %1$s; CREATE FUNCTION counted() RETURNS int8 LANGUAGE sql RETURN (SELECT count(*) FROM %1$s);
        CREATE FUNCTION optional(n int DEFAULT announce(1, 1)) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END';
        CREATE TABLE checked (n int PRIMARY KEY CHECK (announce(n, 1) = 1)); INSERT INTO checked VALUES (1);
        CREATE TABLE defaulted (n int PRIMARY KEY DEFAULT announce(1, 1)); INSERT INTO defaulted VALUES (1);
        CREATE TABLE policed AS SELECT 1 AS n; ALTER TABLE policed ENABLE ROW LEVEL SECURITY;
        CREATE POLICY tell ON policed USING (pg_notify('news', '')::text = '');
        CREATE FUNCTION loud(checked) RETURNS int LANGUAGE sql AS 'SELECT announce(1, 1)';
        CREATE FUNCTION as_column() RETURNS int LANGUAGE sql AS 'SELECT c.loud FROM checked c';
        SELECT fenceline_guard.declare_no_patient_data('checked', 'defaulted')
        """
            .formatted(words));
    assertLossesFail(
        List.of(
            "SELECT * FROM " + words,
            "TABLE words",
            "SELECT counted()",
            "SELECT optional()",
            "INSERT INTO checked VALUES (1) ON CONFLICT DO NOTHING",
            "INSERT INTO defaulted DEFAULT VALUES ON CONFLICT DO NOTHING",
            "TABLE policed",
            "SELECT as_column()"));
    try (Connection guarded = source("").getConnection()) {
      guarded.setAutoCommit(false);
      assertThat(stateOfRevokedCommit(guarded, "SELECT 1 FROM t, checked, defaulted")).isEmpty();
    }
  }

  /** Each does notify if it commits. */
  private void assertLossesFail(List<String> notifying) throws Exception {
    try (Connection plain = direct("").getConnection()) {
      run(plain, "LISTEN news");
      plain.setAutoCommit(false);
      assertThat(notifying)
          .allSatisfy(sql -> {
            guard.run(bob, permit -> run(plain, sql));
            plain.commit();
            assertThat(plain.unwrap(PGConnection.class).getNotifications()).isNotEmpty();
            assertThat(stateOfRevokedCommit(plain, sql))
                .as("the commit's state")
                .isEqualTo(REVOKED);
          });
    }
  }

  private void assertOnlyLossesFail(Connection on, List<String> reading) throws Exception {
    on.setAutoCommit(false);
    assertThat(NOTIFYING)
        .allSatisfy(sql -> assertThat(stateOfRevokedCommit(on, sql)).isEqualTo(REVOKED));
    assertThat(reading).allSatisfy(sql -> assertThat(stateOfRevokedCommit(on, sql)).isEmpty());
  }

  /** Empty if the commit returns. */
  private String stateOfRevokedCommit(Connection on, String sql) throws Exception {
    var ticket = cluster.grant(patient, "again");
    guard.run(ticket, permit -> run(on, sql));
    cluster.revoke(patient, "again");
    SQLException failure = catchThrowableOfType(SQLException.class, on::commit);
    return failure == null ? "" : failure.getSQLState();
  }

  @Test
  void aValidCommitOutlastsAWaitForTheLockOfNotify() throws Exception {
    try {
      holdLockOfNotify();
      var commit = inBackground(() -> catchThrowable(() -> run("NOTIFY changed")));
      String outwaited = sessions() + " AND xact_start < now() - interval '2 s'";
      await().until(() -> commit.isDone() || postgres.number(outwaited) == 1);
      setStandby("");
      assertThat(commit.get()).as("a valid commit that waited").isNull();
    } finally {
      setStandby("");
    }
  }
}
