package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.harness.Child;
import io.fenceline.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

/** An unsafe set-up is refused at start-up, and by the first statement that it would affect. */
class SetUpIT extends Patients {
  record Row(int id, String body) {}

  @BeforeEach
  void store() throws Exception {
    create(
        "CREATE TABLE t (id int PRIMARY KEY, body text, tickets text[] NOT NULL); INSERT INTO t VALUES (1, 'revoked', $ANN)",
        "t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE MATERIALIZED VIEW shown AS SELECT body FROM t_stored",
        "CREATE VIEW shown AS SELECT body FROM t_stored",
        "CREATE TABLE shown AS TABLE t_stored",
        "CREATE TABLE shown AS SELECT body, tickets::varchar[] FROM t_stored",
        "CREATE TABLE hidden AS TABLE t_stored; CREATE VIEW shown AS SELECT body FROM hidden"
      })
  void aRunningServiceReadsNoRowThroughWhatWasJustMade(String exposure) throws Exception {
    try (Connection own = source("").getConnection()) {
      assertThat(run(own, "TABLE t")).isEmpty();
      postgres.execute("SET search_path = s; " + exposure + "; GRANT SELECT ON shown TO component");
      assertThatThrownBy(() -> run(own, "SELECT body FROM shown"))
          .hasMessageContaining("cannot guard the table");
    }
    assertThatThrownBy(source("")::verify).hasMessageContaining("cannot guard the table");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPolicyOnTheStoredNameIsRefusedUntilItsOwnerDecides(boolean enforces) throws Exception {
    create("INSERT INTO t VALUES (2, 'north', $BOB), (3, 'south', $CY)");
    assertThat(run("SELECT id FROM t")).hasSize(2);
    postgres.execute("CREATE POLICY tenant ON s.t_stored USING (body = 'north')");
    assertRefusedEverywhere("enforce_policies");
    assertFails("TABLE t_stored", "enforce_policies");
    postgres.execute("SELECT fenceline_guard.enforce_policies('s.t', " + enforces + ")");
    for (String later : List.of("protect('s.t')", "begin_migration()")) {
      postgres.execute("SELECT fenceline_guard." + later);
      source("").verify();
      assertThat(run("SELECT body FROM t ORDER BY id"))
          .isEqualTo(enforces ? List.of("north") : List.of("north", "south"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE POLICY tenant ON t_stored AS RESTRICTIVE USING (body = 'north')",
        "CREATE POLICY tenant ON t_stored USING (body = 'north'); DROP POLICY fenceline_all_rows ON t_stored"
      })
  void aPolicyThatTheViewWouldPassOverIsRefused(String policy) throws Exception {
    create("INSERT INTO t VALUES (2, 'north', $BOB), (3, 'south', $CY)");
    var table = new GuardedTable<>(guard, direct(""), "t", Row.class);
    assertThat(run("SELECT id FROM t")).hasSize(2);
    create(policy);
    assertFails("SELECT id FROM t", "policies");
    assertThatThrownBy(() -> table.put(Ticketed.of(cy, new Row(3, "west"))))
        .hasMessageContaining("policies");
    assertThatThrownBy(source("")::verify).hasMessageContaining("policies");
    create("SELECT fenceline_guard.protect('t')");
    assertThat(run("SELECT body FROM t")).containsExactly("north");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE RULE kept AS ON DELETE TO t DO INSTEAD NOTHING",
        "CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no''; END'; CREATE TRIGGER kept BEFORE DELETE ON t EXECUTE FUNCTION forbid()"
      })
  void whatIsAttachedToTheViewIsNeitherIgnoredNorDropped(String attach) throws Exception {
    run("TABLE t");
    create(attach);
    assertRefusedEverywhere("create it on");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEnableInTheTransactionOfProtectIsNoticed(boolean enables) throws Exception {
    create(
        "DROP TABLE t_stored CASCADE; CREATE TABLE t (id int, tickets text[] NOT NULL); INSERT INTO t VALUES (1, $BOB); CREATE POLICY staged ON t USING (id > 1)");
    postgres.execute(
        "SELECT fenceline_guard.protect('s.t')"
            + (enables ? "; ALTER TABLE s.t_stored ENABLE ROW LEVEL SECURITY" : ""));
    if (enables) {
      assertRefusedEverywhere("enforce_policies");
    } else {
      assertThat(run("SELECT id FROM t")).containsExactly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t_stored ENABLE ROW LEVEL SECURITY",
        "alter table only \"s\".\"t_stored\" add note text, enable /* all */ row\nlevel security",
        "DO $$ BEGIN EXECUTE format('ALTER TABLE %s ENABLE ROW LEVEL' || ' SECURITY', 't' || '_stored'); END $$",
        "CREATE POLICY few ON t_stored AS RESTRICTIVE USING (id > 1); ALTER TABLE t_stored ENABLE ROW LEVEL SECURITY",
        "SET LOCAL session_replication_role = replica; ALTER TABLE t_stored ENABLE ROW LEVEL SECURITY"
      })
  void anEnableThatWouldHideNothingIsRefused(String enable) throws Exception {
    run("INSERT INTO t VALUES (2, 'live', $BOB)");
    assertThatThrownBy(() -> create(enable)).hasMessageContainingAll("t_stored", "begin_migration");
    assertThat(run("SELECT id FROM t")).containsExactly("2");

    create("SELECT fenceline_guard.begin_migration(); ALTER TABLE t ENABLE ROW LEVEL SECURITY");
    assertThat(run("SELECT id FROM t")).isEmpty();
  }

  @Test
  void anotherTablesEnableOrAMentionOfOneIsNotRefused() throws Exception {
    create(
        """
        CREATE TABLE other (id int); ALTER TABLE other ENABLE ROW LEVEL SECURITY;
        -- ALTER TABLE t_stored ENABLE ROW LEVEL SECURITY
        ALTER TABLE t_stored SET (fillfactor = 90)\
        """);
    assertThat(run("INSERT INTO t VALUES (2, 'live', $BOB) RETURNING id")).containsExactly("2");
  }

  @Test
  void theDriverFindsTheKeysUnderTheTablesOwnName() throws Exception {
    var keys = connection.getMetaData().getPrimaryKeys(null, "s", "t");
    assertThat(keys.next() ? keys.getString("COLUMN_NAME") : "none").isEqualTo("id");
    assertThat(connection.getMetaData().getIndexInfo(null, null, "t", true, true).next()).isTrue();
    assertThat(connection.getMetaData().getPrimaryKeys(null, "public", "t").next()).isFalse();
  }

  private void assertRefusedEverywhere(String remedy) {
    assertFails("SELECT id FROM t", remedy);
    assertFails("DELETE FROM t", remedy);
    assertThatThrownBy(source("")::verify).hasMessageContaining(remedy);
    for (String call : List.of("protect('s.t')", "begin_migration()")) {
      assertThatThrownBy(() -> postgres.execute("SELECT fenceline_guard." + call))
          .hasMessageContaining(remedy);
    }
  }

  @Test
  void withoutStatisticsNoCopyCommits() throws Exception {
    postgres.execute(
        "GRANT CREATE ON SCHEMA s TO component; ALTER ROLE component SET track_counts = off");
    try (Connection own = source("").getConnection()) {
      for (String copy :
          List.of("CREATE TABLE kept AS SELECT 'a value'", "SELECT lo_from_bytea(0, 'a value')")) {
        assertThatThrownBy(() -> guard.run(bob, permit -> run(own, copy)), copy)
            .hasMessageContaining("outlive a revoke");
      }
      assertThatThrownBy(source("")::verify).hasMessageContaining("track_counts");
    } finally {
      postgres.execute("ALTER ROLE component RESET track_counts");
    }
  }

  @Test
  void anObservingGuardReportsWhatTheLibraryWouldRefuse(@TempDir Path logs) throws Exception {
    create(
        "CREATE SEQUENCE numbers; CREATE TABLE later (n int PRIMARY KEY, body text); CREATE TABLE totals (n int); CREATE TABLE fine (n int)");
    postgres.declareNoPatientData("s.later", "s.totals");
    postgres.execute("REVOKE DELETE ON s.t FROM component");
    Path host = testHost.directory();
    try (Child service =
        Child.java(logs.resolve("log"), Observed.class.getName(), host, postgres.port(), bob)) {
      service.finish();
      assertThat(service.output()).contains("no component may purge", "may call setval");
      assertThat(service.output())
          .contains(
              "an insert that sets no column \"tickets\" once later is protected",
              "an update that does not set \"tickets\"",
              "a copy into totals without the tickets once later is protected",
              "needs a table and not a view, unless it names NAME_stored, once later is protected")
          .doesNotContain("once fine is", "once t_stored is");
    }
    assertThat(count("later")).isOne();
    assertThat(count("totals")).isOne();
    assertThat(postgres.number("SELECT last_value FROM s.numbers")).isEqualTo(7);
  }

  static final class Observed {
    public static void main(String[] arguments) throws Exception {
      var options = GuardOptions.of(Path.of(arguments[0]), "observed", "test", "tests");
      var direct = new PGSimpleDataSource();
      direct.setUrl(TestPostgres.url(Integer.parseInt(arguments[1]), "component"));
      direct.setOptions("-cfenceline.purge=on");
      try (Guard own = Guard.open(options.observing())) {
        own.awaitLease(Duration.ofMinutes(1));
        var source = new GuardedDataSource(own, direct);
        source.verify();
        try (Connection database = source.getConnection()) {
          for (String sql :
              List.of(
                  "SELECT setval('s.numbers', 7)",
                  "INSERT INTO s.later VALUES (1)",
                  "UPDATE s.later SET body = ''",
                  "INSERT INTO s.totals SELECT n FROM s.later",
                  "SELECT body FROM s.later GROUP BY n",
                  "SELECT n FROM s.fine GROUP BY n",
                  "TABLE s.t",
                  "ANALYZE s.fine")) {
            own.run(Ticket.parse(arguments[2]), permit -> database.createStatement().execute(sql));
          }
        }
      }
    }
  }

  @Test
  void aTableWithoutTicketsMayNotReferToRevokedRows() throws Exception {
    create("CREATE TABLE links (id int REFERENCES t_stored)");
    postgres.declareNoPatientData("s.links");
    assertFails("INSERT INTO links VALUES (1)", "drop that key");
    assertThatThrownBy(source("")::verify).hasMessageContainingAll("links", "drop that key");
  }

  @Test
  void noPlanWithItsParametersIsLogged() throws Exception {
    postgres.execute(
        "ALTER ROLE component SET session_preload_libraries = auto_explain; ALTER ROLE component SET auto_explain.log_min_duration = 0");
    assertThatThrownBy(source("")::verify).hasMessageContaining("hide_values");
    postgres.protect("component");
    try (Connection own = source("").getConnection();
        var query = own.prepareStatement("SELECT FROM t WHERE body = ?")) {
      query.setString(1, "diagnosis");
      query.execute();
    }
    assertThat(postgres.log()).doesNotContain("diagnosis");
  }
}
