package io.fenceline.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Child;
import io.fenceline.testkit.DocExamples;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestPostgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import liquibase.Liquibase;
import liquibase.database.jvm.JdbcConnection;
import liquibase.resource.DirectoryResourceAccessor;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.ds.PGSimpleDataSource;
import org.springframework.jdbc.core.JdbcTemplate;

/** An owner who is no superuser upgrades, migrates, dumps and restores. Row 1 is revoked. */
class OwnersIT {
  record Result(int id, int value) {}

  private static final String TABLES =
      """
      CREATE TABLE results (id serial PRIMARY KEY, value int, tickets text[] NOT NULL) PARTITION BY HASH (id);
      CREATE TABLE results0 PARTITION OF results FOR VALUES WITH (MODULUS 1, REMAINDER 0);
      INSERT INTO results (value, tickets) VALUES (777, '{%s}'), (4, '{%s}');
      CREATE VIEW totals AS SELECT sum(value) AS total FROM results;
      GRANT SELECT, INSERT, UPDATE ON results, totals, results_id_seq TO component;
      SELECT fenceline_guard.protect('results')
      """;

  private static final String DEFINER =
      """
      CREATE FUNCTION evaluate(query text, OUT answer int) LANGUAGE plpgsql SECURITY DEFINER
        AS 'BEGIN EXECUTE query INTO answer; EXCEPTION WHEN OTHERS THEN answer := -1; END'
      """;

  private static TestCluster cluster;
  private static Guard guard;
  private static Ticket revoked;
  private static Ticket live;

  @TempDir Path directory;
  private TestPostgres postgres;

  @BeforeAll
  static void start(@TempDir Path home) throws Exception {
    cluster = new TestCluster(home, 1);
    guard = cluster.addHost("host").guard("store");
    revoked = cluster.grant("ann", "labs");
    live = cluster.grant("bob", "labs");
    cluster.revoke("ann", "labs");
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableOfTheLastReleaseIsUpgradedWhileItsComponentsRun(boolean newest) throws Exception {
    try (var server = open(newest);
        var old = OwnersIT.class.getResourceAsStream("/protect-0.2.0.sql")) {
      install(new String(Objects.requireNonNull(old).readAllBytes(), UTF_8));
      String rows = "SELECT hashtext(array_agg((xmin, r) ORDER BY id)::text) FROM %s r";
      long before = server.number(rows.formatted("results"));
      assertThatThrownBy(() -> source("postgres").verify()).hasMessageContaining("protect.sql");

      owner(Protection.script() + "; SELECT fenceline_guard.protect('results', rolling => true)");
      source("postgres").verify();
      assertThat(values("postgres", "SELECT value FROM results")).containsExactly("4");
      try (Connection component = connect("component")) {
        // As that release's library reads. It then checks each row itself.
        var all = component.createStatement();
        all.execute("SELECT fenceline_guard.admit('results'); SELECT * FROM results");
        all.getMoreResults();
        assertThat(Patients.firstColumn(all.getResultSet())).containsExactly("1", "2");
      }

      writeUnderBothReleases();

      owner("SELECT fenceline_guard.protect('results')");
      source("postgres").verify();
      assertThat(server.number(rows.formatted("results_stored")))
          .as("no row was rewritten")
          .isEqualTo(before);
      assertThat(values("postgres", "TABLE totals")).containsExactly("4");
      try (Connection component = connect("component")) {
        assertThatThrownBy(() ->
                component
                    .createStatement()
                    .execute("SELECT fenceline_guard.admit('results'); TABLE results"))
            .hasMessageContaining("not checked");
      }
      assertRestores();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableOfVersion2IsUpgradedByTheScriptAlone(boolean newest) throws Exception {
    try (var server = open(newest);
        var old = OwnersIT.class.getResourceAsStream("/protect-0.3.0.sql");
        Connection component = connect("component")) {
      install(new String(Objects.requireNonNull(old).readAllBytes(), UTF_8));
      owner("GRANT DELETE ON results TO component");
      String rows = "SELECT hashtext(array_agg((xmin, r) ORDER BY id)::text) FROM results_stored r";
      long before = server.number(rows);
      assertThatThrownBy(() -> source("postgres").verify()).hasMessageContaining("protect.sql");

      owner(Protection.script());
      source("postgres").verify();
      assertThat(server.number(rows)).as("no row was rewritten").isEqualTo(before);
      assertThat(values("postgres", "TABLE totals")).containsExactly("4");

      // As the library of 0.3.0 replaces a row, once it has read the constants in the plan.
      Ticket newer = cluster.grant("bob", "newer");
      var update = component.createStatement();
      update.execute(
          """
          SELECT fenceline_guard.begin_statement('early', '{"%s"}', '{}', '{batched_pages,9,scanned_pages,9,assigned,"{4}",sought,"{2}"}');
          UPDATE results SET value = 4, tickets = '{%s}' WHERE id = 2; SELECT fenceline_guard.end_statement(true, true)
          """
              .formatted(revoked, newer));
      assertThat((Iterable<Throwable>) update.getWarnings())
          .as("its reports")
          .noneMatch(report -> String.valueOf(report.getMessage()).contains("#"));
      assertThat(values("postgres", "SELECT tickets FROM results"))
          .containsExactly("{" + newer + "}");
      assertRestores();
      assertThat(new TablePurge(guard, source("postgres"), "results").run()).isOne();
    }
  }

  @Test
  void anUpgradedTableThatNothingPurgesIsReportedUntilItsOwnerHasChosen() throws Exception {
    try (var server = open(false);
        var old = OwnersIT.class.getResourceAsStream("/protect-version-3.sql")) {
      install(new String(Objects.requireNonNull(old).readAllBytes(), UTF_8));
      owner(Protection.script());
      server.execute("ALTER ROLE component SET fenceline.purge = on");
      assertThat(catchThrowable(source("postgres")::verify))
          .as("what verify says")
          .hasMessageContaining("purge_by_default");
      owner("SELECT fenceline_guard.begin_migration()");
      assertThat(catchThrowable(source("postgres")::verify))
          .hasMessageContaining("an earlier release");
      owner(
          "SELECT fenceline_guard.purge_by_default(stored, false) FROM fenceline_guard.tables WHERE fenceline_guard.is_undecided(stored)");
      source("postgres").verify();
    }
  }

  /** Components of 0.4.0 take the functions for missing if a name stands for two. */
  @Test
  void noNameHasComeToStandForTwoFunctions() throws Exception {
    try (var server = open(false)) {
      install(Protection.script());
      String overloaded =
          "SELECT count(*) - count(DISTINCT proname) FROM pg_proc WHERE pronamespace = 'fenceline_guard'::regnamespace AND proname <> 'report'";
      assertThat(server.number(overloaded)).isZero();
      owner(
          "CREATE FUNCTION fenceline_guard.require_safe(oid[], oid[]) RETURNS boolean LANGUAGE sql AS 'SELECT true'");
      owner(Protection.script());
      assertThat(server.number(overloaded)).isZero();
      assertThat(values("postgres", "TABLE totals")).containsExactly("4");
    }
  }

  /** The old script is release 0.4.0's, byte for byte. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableOfVersion3IsBroughtUpToDate(boolean newest) throws Exception {
    try (var server = open(newest);
        var old = OwnersIT.class.getResourceAsStream("/protect-version-3.sql")) {
      install(new String(Objects.requireNonNull(old).readAllBytes(), UTF_8));
      owner(
          """
          CREATE TABLE wards (id int PRIMARY KEY); INSERT INTO wards VALUES (1); GRANT ALL ON wards TO component;
          CREATE TABLE stays (ward int REFERENCES wards, tickets text[] NOT NULL); INSERT INTO stays VALUES (1, '{%s}');
          SELECT fenceline_guard.declare_no_patient_data('wards'), fenceline_guard.protect('stays');
          CREATE TABLE staged (id int, tickets text[] NOT NULL); INSERT INTO staged SELECT generate_series(1, 2), '{%s}';
          CREATE TABLE ignored (LIKE staged); INSERT INTO ignored TABLE staged; GRANT SELECT ON staged, ignored TO component;
          CREATE POLICY tenant ON staged USING (id = 1); SELECT fenceline_guard.protect('staged'), fenceline_guard.protect('ignored');
          CREATE POLICY tenant ON ignored_stored USING (id = 1); SELECT fenceline_guard.protect('ignored')
          """
              .formatted(revoked, live));
      String rows = "SELECT hashtext(array_agg((xmin, r) ORDER BY id)::text) FROM results_stored r";
      long before = server.number(rows);
      assertThatThrownBy(() -> source("postgres").verify()).hasMessageContaining("protect.sql");

      owner(Protection.script());
      assertThat(server.number(rows)).as("no row was rewritten").isEqualTo(before);
      assertThat(values("postgres", "TABLE staged")).containsExactly("1", "2");
      assertThatThrownBy(() -> values("postgres", "TABLE ignored"))
          .hasMessageContaining("enforce_policies");
      owner("SELECT fenceline_guard.enforce_policies('ignored', true)");
      assertThat(values("postgres", "TABLE ignored")).containsExactly("1");
      source("postgres").verify();
      assertThat(values("postgres", "TABLE totals")).containsExactly("4");
      assertThat(server.number("SELECT count(*) FROM results_stored")).isEqualTo(2);
      assertThat(values("postgres", "UPDATE wards SET id = 2 RETURNING id"))
          .as("a change that version 3's triggers let a revoked row hold back")
          .containsExactly("2");
      String definitions =
          """
          SELECT hashtext(string_agg(pg_get_triggerdef(t.oid) || prosrc, '' ORDER BY tgrelid, tgname))
          FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid WHERE tgname ~ '^~fenceline_'
          """;
      long upgraded = server.number(definitions);
      String filters =
          """
          SELECT hashtext(string_agg(pg_get_viewdef(shown) || pg_get_expr(polqual, stored), '' ORDER BY stored))
          FROM fenceline_guard.tables JOIN pg_policy ON (polrelid, polname) = (stored, 'fenceline')
          """;
      long upgradedFilters = server.number(filters);
      owner("SELECT fenceline_guard.protect('results'), fenceline_guard.protect('stays')");
      assertThat(server.number(definitions)).as("the triggers of a new table").isEqualTo(upgraded);
      assertThat(server.number(filters)).as("its view and its policy").isEqualTo(upgradedFilters);

      server.execute("ALTER ROLE postgres SET fenceline.purge = ''");
      String purged =
          "SELECT count(*) FROM fenceline_guard.tables WHERE fenceline_guard.is_purged_by_default(stored, shown)";
      assertThat(server.number(purged)).as("the tables that an upgrade would purge").isZero();
      owner("SELECT fenceline_guard.purge_by_default('results', true);" + Protection.script());
      assertThat(server.number(purged)).isOne();
    }
  }

  /** Each old script is its release's, byte for byte. */
  @ParameterizedTest
  @ValueSource(strings = {"0.5.0", "0.5.1"})
  void aTableOfALaterReleaseKeepsItsRowsAndHidesTheRevokedOne(String release) throws Exception {
    try (var server = open(false);
        var packed = OwnersIT.class.getResourceAsStream("/protect-" + release + ".sql.gz");
        var old = new GZIPInputStream(Objects.requireNonNull(packed))) {
      install(new String(old.readAllBytes(), UTF_8));
      owner("GRANT DELETE ON results TO component");
      String rows = "SELECT hashtext(array_agg((xmin, r) ORDER BY id)::text) FROM results_stored r";
      long before = server.number(rows);

      owner(Protection.script());
      source("postgres").verify();
      assertThat(server.number(rows)).as("no row was rewritten").isEqualTo(before);
      assertThat(values("postgres", "TABLE totals")).containsExactly("4");
      assertRestores();
      assertThat(new TablePurge(guard, source("postgres"), "results").run()).isOne();
      assertThat(server.number("SELECT sum(value) FROM results_stored")).isEqualTo(4);
    }
  }

  @Test
  void theScriptNamesALongTransactionAndHoldsUpNobodyUntilItEnds() throws Exception {
    try (var server = open(false);
        var old = OwnersIT.class.getResourceAsStream("/protect-0.3.0.sql");
        Connection holder = connect("postgres");
        Connection owner = connect("owner");
        Statement script = owner.createStatement()) {
      install(new String(Objects.requireNonNull(old).readAllBytes(), UTF_8));
      holder.setAutoCommit(false);
      holder.createStatement().execute("TABLE results");
      var upgrade = Database.inBackground(() -> script.execute(Protection.script()));
      String asleep = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
      await().atMost(Duration.ofMinutes(1)).until(() -> server.number(asleep) == 1);
      for (int i = 0; i < 20; i++) {
        server.execute("DO 'BEGIN LOCK results IN ACCESS SHARE MODE NOWAIT; END'");
        Thread.sleep(50);
      }
      holder.commit();
      upgrade.get();
      String pid = "" + holder.unwrap(PGConnection.class).getBackendPID();
      assertThat((Iterable<Throwable>) script.getWarnings())
          .anyMatch(warning -> String.valueOf(warning.getMessage()).contains(pid));
    }
  }

  @Test
  void aMigrationDoesNotWaitForAutovacuum() throws Exception {
    try (var server = open(false)) {
      install(Protection.script());
      startSlowAutovacuum();
      owner(
          "SET lock_timeout = '20s'; SELECT fenceline_guard.begin_migration(); ALTER TABLE results ADD unit text");
      assertThat(server.number("SELECT count(*) FROM results WHERE unit IS NULL"))
          .isEqualTo(100_000);
    }
  }

  @Test
  void norDoesThePurgeOfATableWithADeleteTrigger() throws Exception {
    try (var server = open(false)) {
      install(Protection.script());
      owner(
          """
          CREATE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END'; GRANT DELETE ON results TO component;
          CREATE TRIGGER noted AFTER DELETE ON results_stored FOR EACH ROW EXECUTE FUNCTION noted()
          """);
      startSlowAutovacuum();
      assertThat(new TablePurge(guard, source("postgres"), "results").run()).isOne();
      assertThat(server.number("SELECT count(*) FROM results")).isEqualTo(99_999);
    }
  }

  private void startSlowAutovacuum() throws SQLException {
    postgres.execute(
        """
        ALTER TABLE results0_stored SET (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
        INSERT INTO results_stored SELECT generate_series(3, 100000), 0, '{%s}'
        """
            .formatted(live));
    postgres.execute("ALTER SYSTEM SET autovacuum_naptime = 1");
    postgres.execute("SELECT pg_reload_conf()");
    String held =
        "SELECT count(*) FROM pg_locks WHERE relation = 'results0_stored'::regclass AND mode = 'ShareUpdateExclusiveLock'";
    await().atMost(Duration.ofMinutes(2)).until(() -> postgres.number(held) == 1);
  }

  @Test
  void aMigrationThatSuchATransactionWaitsForFailsAsADeadlock() throws Exception {
    try (var server = open(false);
        Connection holder = connect("postgres");
        Connection owner = connect("owner")) {
      install(Protection.script());
      holder.setAutoCommit(false);
      owner.setAutoCommit(false);
      owner.createStatement().execute("SELECT pg_advisory_xact_lock(1)");
      holder.createStatement().execute("SET deadlock_timeout = '1h'; TABLE results");
      var waiting =
          Database.inBackground(
              () -> holder.createStatement().execute("SELECT pg_advisory_xact_lock(1)"));
      owner.createStatement().execute("SET lock_timeout = '30s'");
      assertThatThrownBy(
              () -> owner.createStatement().execute("SELECT fenceline_guard.begin_migration()"))
          .isInstanceOfSatisfying(
              SQLException.class, why -> assertThat(why.getSQLState()).isEqualTo("40P01"));
      waiting.get();
    }
  }

  /** As a Python query does, the reader holds the table and then looks at the list of tables. */
  @Test
  void theScriptHoldsUpNoReaderThatItWaitsFor() throws Exception {
    try (var server = open(false);
        var old = OwnersIT.class.getResourceAsStream("/protect-0.3.0.sql");
        Connection reader = connect("postgres")) {
      install(new String(Objects.requireNonNull(old).readAllBytes(), UTF_8));
      reader.setAutoCommit(false);
      reader.createStatement().execute("TABLE results");
      var upgrade =
          Database.inBackground(() -> {
            owner("BEGIN; " + Protection.script() + "; COMMIT");
            return true;
          });
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> server.number("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0);
      reader.createStatement().execute("LOCK fenceline_guard.tables IN ACCESS SHARE MODE NOWAIT");
      reader.commit();
      assertThat(upgrade.get()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMigrationRunsAsWrittenAndItsCommitProtectsTheTablesAgain(boolean newest) throws Exception {
    try (var server = open(newest)) {
      install(Protection.script());
      assertThatThrownBy(() -> owner("UPDATE results SET value = 0"))
          .hasMessageContaining("begin_migration");
      owner(
          """
          SELECT fenceline_guard.begin_migration();
          ALTER TABLE results ADD unit varchar(2); ALTER TABLE results ALTER unit TYPE text;
          UPDATE results SET unit = 'mg'; CREATE INDEX ON results (unit);
          CREATE TABLE comments (result int, tickets text[] NOT NULL);
          SELECT fenceline_guard.protect('comments');
          INSERT INTO comments SELECT id, tickets FROM results;
          ALTER TABLE comments ADD FOREIGN KEY (result) REFERENCES results;
          GRANT SELECT ON comments TO component
          """);
      source("postgres").verify();
      assertThat(values("postgres", "SELECT value || unit FROM results")).containsExactly("4mg");
      assertThat(values("postgres", "SELECT result FROM comments")).containsExactly("2");
      assertThat(server.number("SELECT count(*) FROM results WHERE unit = 'mg'")).isEqualTo(2);
      assertThatThrownBy(() -> owner("TABLE totals")).hasMessageContaining("not checked");

      owner(
          DocExamples.blocks(Path.of("../../docs/postgresql.md"), "sql")
              .get(1)
              .replace("unit", "label"));
      assertThat(values("postgres", "SELECT label FROM results")).containsExactly("mg/L");

      // What cannot be in a transaction names the stored table.
      owner("CREATE INDEX CONCURRENTLY ON comments_stored (result)");
      assertRestores();
    }
  }

  /** The transaction goes on to a lock that the owner's call takes before the one that it holds. */
  @Test
  void noStepOfAnUpgradeOrMigrationDeadlocksWithATransaction() throws Exception {
    try (var server = open(false);
        var old = OwnersIT.class.getResourceAsStream("/protect-0.2.0.sql");
        Connection component = connect("postgres")) {
      install(new String(Objects.requireNonNull(old).readAllBytes(), UTF_8));
      owner(Protection.script());
      component.setAutoCommit(false);
      for (String step :
          List.of(
              "protect('results', rolling => true)",
              "protect('results')",
              "protect('results')",
              "begin_migration()")) {
        component.createStatement().execute("TABLE results0");
        var owner =
            Database.inBackground(() -> {
              owner("SELECT fenceline_guard." + step);
              return true;
            });
        await().until(() -> server.number("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0);
        component
            .createStatement()
            .execute("DELETE FROM results WHERE id = 9; LOCK totals IN ROW SHARE MODE");
        component.commit();
        assertThat(owner.get()).isTrue();
      }
      assertThat(values("postgres", "TABLE totals")).containsExactly("4");
    }
  }

  @Test
  void liquibaseMigratesOnceItsChangeSetBeginsAMigration() throws Exception {
    String changes =
        """
        - addColumn: {tableName: results, columns: [column: {name: unit, type: text}]}
        - update: {tableName: results, columns: [column: {name: unit, value: mg}]}
        - createIndex: {tableName: results, indexName: by_unit, columns: [column: {name: unit}]}
        """;
    try (var server = open(false)) {
      install(Protection.script());
      assertThatThrownBy(() -> liquibase(changes)).hasMessageContaining("cannot be performed");
      liquibase("- sql: {sql: SELECT fenceline_guard.begin_migration()}\n" + changes);
      source("postgres").verify();
      assertThat(values("postgres", "SELECT value || unit FROM results")).containsExactly("4mg");
      assertThat(server.number("SELECT count(*) FROM results WHERE unit = 'mg'")).isEqualTo(2);
    }
  }

  /** PostgreSQL runs no code of ours when it dumps a view, so the dump itself cannot fail. */
  @Test
  void protectWarnsThatADumpOfOneTableNeedsItsNewName() throws Exception {
    try (var server = open(false);
        Connection connection = connect("owner")) {
      owner(Protection.script() + "; CREATE TABLE t AS SELECT ARRAY['kept'] AS tickets");
      var protect = connection.createStatement();
      protect.execute(
          "ALTER TABLE t ALTER tickets SET NOT NULL; SELECT fenceline_guard.protect('t')");
      assertThat((Throwable) protect.getWarnings()).hasMessageContainingAll("t_stored", "pg_dump");
      Path dump = directory.resolve("dump");
      runAsOwner("pg_dump", "-t", "t", "-t", "t_stored", "-f", dump.toString(), "postgres");
      assertThat(dump).content().contains("{kept}");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noDefinerFunctionReadsPastTheCheckByAnySql(boolean newest) throws Exception {
    try (var server = open(newest);
        Connection unchecked = connect("component")) {
      install(Protection.script());
      owner(DEFINER);
      server.execute("CREATE ROLE definer; GRANT SELECT ON results, results_stored TO definer");
      owner("REVOKE UPDATE ON results_id_seq FROM component");
      String count = "SELECT evaluate('SELECT count(*) FROM ' || %s)";
      List<String> stored =
          List.of(
              "'results' || '_stored'",
              "'ONLY results0_stored'",
              "'results_stored WHERE id NOT IN (SELECT id FROM results)'",
              "$$query_to_xml('TABLE results_stored', true, true, '')$$");
      for (String role : List.of("owner", "postgres")) {
        server.execute("ALTER FUNCTION evaluate OWNER TO " + role);
        source("postgres").verify();
        for (String from : stored) {
          assertThatThrownBy(() -> values("postgres", count.formatted(from)))
              .hasMessageContaining("another owner");
          assertThatThrownBy(() -> unchecked.createStatement().execute(count.formatted(from)))
              .hasMessageContaining("another owner");
        }
        assertThat(values("postgres", count.formatted("'generate_series(1, 3)'")))
            .containsExactly("3");
      }
      server.execute("ALTER FUNCTION evaluate OWNER TO definer");
      for (String from : List.of("'results'", stored.get(0))) {
        assertThat(values("postgres", count.formatted(from))).containsExactly("1");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOwnersTriggersAndForeignKeysWorkUnlessADefinerReadsTheTable(boolean newest)
      throws Exception {
    try (var server = open(newest)) {
      install(Protection.script());
      owner(
          """
          CREATE TABLE log (id int); CREATE TABLE links (id int REFERENCES results_stored, top int, tickets text[] NOT NULL);
          GRANT SELECT, INSERT ON links TO component;
          SELECT fenceline_guard.protect('links'), fenceline_guard.declare_no_patient_data('log');
          CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
            AS 'BEGIN INSERT INTO log VALUES (NEW.id); RETURN NULL; END';
          CREATE TRIGGER audit AFTER UPDATE ON results_stored FOR EACH ROW EXECUTE FUNCTION audit()
          """);
      String update = "UPDATE results SET value = 5, tickets = '{}' RETURNING id";
      assertThat(values("postgres", update)).containsExactly("2");
      assertThat(server.number("SELECT sum(id) FROM log")).isEqualTo(2);
      String link = "INSERT INTO links VALUES (2, NULL, '{%s}') RETURNING id".formatted(live);
      assertThat(values("postgres", link)).containsExactly("2");
      server.execute("CREATE ROLE admin LOGIN; ALTER DATABASE postgres OWNER TO admin");
      try (Connection admin = connect("admin")) {
        admin.createStatement().execute("ANALYZE results_stored");
      }

      server.execute(
          """
          CREATE FUNCTION "Fill it"() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
            AS $$BEGIN EXECUTE E'SELECT max(value) FROM results\\x5fstored' INTO NEW.top; RETURN NEW; END$$;
          CREATE TRIGGER fill BEFORE INSERT ON links_stored FOR EACH ROW EXECUTE FUNCTION "Fill it"()
          """);
      assertThatThrownBy(() -> values("postgres", link)).hasMessageContaining("another owner");
    }
  }

  private void liquibase(String changes) throws Exception {
    // Or it would report its use to its makers.
    System.setProperty("liquibase.analytics.enabled", "false");
    Gate.declare("file:" + directory);
    Files.writeString(
        directory.resolve("changes.yaml"),
        "databaseChangeLog:\n- changeSet:\n    id: 1\n    author: owner\n    changes:\n"
            + changes.indent(4));
    var files = new DirectoryResourceAccessor(directory);
    try (var tool = new Liquibase("changes.yaml", files, new JdbcConnection(connect("owner")))) {
      tool.update();
    }
  }

  /** It leaves the table as it was. */
  private void writeUnderBothReleases() throws Exception {
    try (Connection component = connect("component")) {
      component
          .createStatement()
          .execute(
              "SELECT fenceline_guard.admit('results'); INSERT INTO results VALUES (9, 0, '{%s}')"
                  .formatted(revoked));
    }
    var table = new GuardedTable<>(guard, source("postgres"), "results", Result.class);
    table.put(Ticketed.of(live, new Result(9, 5)));
    assertThat(values("postgres", "SELECT value FROM results WHERE id = 9")).containsExactly("5");
    postgres.execute("DELETE FROM results WHERE id = 9");
  }

  private void assertRestores() throws Exception {
    postgres.execute("CREATE DATABASE copy OWNER owner");
    String dump = directory.resolve("dump").toString();
    runAsOwner("pg_dump", "-Fc", "-f", dump, "postgres");
    runAsOwner("pg_restore", "--exit-on-error", "-d", "copy", dump);
    source("copy").verify();
    assertThat(values("copy", "TABLE totals")).containsExactly("4");
    runAsOwner("psql", "-c", DEFINER, "copy");
    assertThatThrownBy(() -> values("copy", "SELECT evaluate('SELECT value FROM results_stored')"))
        .hasMessageContaining("another owner");
    runAsOwner("psql", "-c", "TRUNCATE results_stored CASCADE", "copy");
    runAsOwner(
        "pg_restore",
        "--exit-on-error",
        "--data-only",
        "--table=results0_stored",
        "-d",
        "dbname=copy options=-cfenceline.migrating=on",
        dump);
    assertThat(values("copy", "TABLE totals")).containsExactly("4");
    String insert = "INSERT INTO results (id, value, tickets) VALUES (%s, 5, '{%s}') RETURNING id";
    assertThat(values("copy", insert.formatted(1, live))).containsExactly("1");
    assertThat(values("copy", insert.formatted("nextval('results_id_seq')", live)))
        .containsExactly("3");
  }

  private void runAsOwner(String program, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(postgres.program(program).toString()));
    command.addAll(List.of("-h", "127.0.0.1", "-p", "" + postgres.port(), "-U", "owner"));
    command.addAll(List.of(arguments));
    try (Child child = Child.start(directory.resolve(program + ".log"), command)) {
      child.finish();
    }
  }

  private TestPostgres open(boolean newest) throws Exception {
    postgres = newest ? TestPostgres.newest() : new TestPostgres();
    postgres.execute(
        "CREATE ROLE owner LOGIN; CREATE ROLE component LOGIN; ALTER DATABASE postgres OWNER TO owner");
    return postgres;
  }

  private void install(String script) throws SQLException {
    owner(script + ";" + TABLES.formatted(revoked, live));
    postgres.execute("SELECT fenceline_guard.hide_values('component')");
  }

  private void owner(String sql) throws SQLException {
    try (Connection connection = connect("owner")) {
      connection.createStatement().execute(sql);
    }
  }

  private Connection connect(String role) throws SQLException {
    return DriverManager.getConnection(TestPostgres.url(postgres.port(), role));
  }

  private List<String> values(String database, String sql) {
    return new JdbcTemplate(source(database)).query(sql, (row, unused) -> row.getString(1));
  }

  private GuardedDataSource source(String database) {
    var direct = new PGSimpleDataSource();
    direct.setUrl(TestPostgres.url(postgres.port(), "component"));
    direct.setDatabaseName(database);
    return new GuardedDataSource(guard, direct);
  }
}
