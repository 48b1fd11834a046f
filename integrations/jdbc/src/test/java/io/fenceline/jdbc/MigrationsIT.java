package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A migration's commit leaves no table open, and changes nothing that it did not ask for. */
class MigrationsIT extends Patients {
  @BeforeEach
  void store() throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, body text DEFAULT 'old', tickets text[] NOT NULL);
        INSERT INTO t VALUES (1, 'revoked', $ANN), (2, 'live', $BOB)
        """,
        "t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM t",
        "SELECT * FROM t FOR SHARE",
        "SELECT DISTINCT * FROM t",
        "UPDATE t SET body = body || '.' RETURNING *"
      })
  void aStatementThatHasOftenRunOutlastsANewColumn(String sql) throws Exception {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int run = 1; run <= 24; run++) {
        assertThat(firstColumn(statement.executeQuery())).containsExactly("2");
        if (run == 12) {
          migrate("ALTER TABLE t ADD unit text");
        }
      }
    }
    assertThat(run("SELECT length(body) FROM t"))
        .containsExactly(sql.startsWith("UPDATE") ? "28" : "4");
  }

  @Test
  void aGuardedTablesQueryOutlastsAWiderColumn() throws Exception {
    record Row(int id, String body) {}
    try (var own = pool(postgres.port(), 1, "&currentSchema=s")) {
      var table = new GuardedTable<>(guard, own, "t", Row.class);
      for (int run = 1; run <= 24; run++) {
        assertThat(table.fetch("id > ?", 0)).hasSize(1);
        assertThat(table.fetch("id = ?", 2)).hasSize(1);
        if (run == 12) {
          migrate("ALTER TABLE t ALTER body TYPE varchar(200)");
        }
      }
    }
  }

  @Test
  void aTableThatIsRebuiltIsProtected() throws Exception {
    assertThat(run("SELECT body FROM t")).containsExactly("live");
    migrate(
        "CREATE TABLE next (LIKE t INCLUDING ALL); INSERT INTO next TABLE t; DROP TABLE t; ALTER TABLE next RENAME TO t; GRANT SELECT ON t TO component");
    assertThat(run("SELECT body FROM t")).containsExactly("live");
    assertThat(count("t")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE next AS TABLE t; DROP TABLE t; ALTER TABLE next RENAME TO t",
        "CREATE TABLE backup AS TABLE t",
        "INSERT INTO older SELECT body FROM t WHERE id = 1"
      })
  void aCopyThatCannotBeProtectedIsRefused(String copy) throws Exception {
    create("CREATE TABLE older (body text)");
    assertThatThrownBy(() -> migrate(copy)).hasMessageContaining("tickets text[] NOT NULL");
    migrate(
        "INSERT INTO older VALUES ('reads no protected row'); ALTER TABLE older ADD tickets text[]");
    assertThat(count("older")).isOne();
  }

  @Test
  void aCopyIsRefusedThoughNoStatisticsShowIt() throws Exception {
    create(
        "CREATE TABLE older (body text); CREATE TABLE keyless (LIKE t_stored); INSERT INTO keyless TABLE t_stored",
        "keyless");
    for (String copy :
        List.of(
            "CREATE TABLE backup AS SELECT body FROM t",
            "CREATE TABLE backup AS SELECT body FROM keyless; RESET track_counts",
            "CREATE TABLE backup AS SELECT body FROM t; DROP TABLE t",
            "ALTER TABLE t DROP CONSTRAINT t_pkey; INSERT INTO older SELECT body FROM t",
            "WITH gone AS (DELETE FROM t RETURNING body) INSERT INTO older TABLE gone; RESET track_counts")) {
      assertThatThrownBy(() -> migrate("SET track_counts = off; " + copy), copy)
          .hasMessageContaining("would outlive a revoke");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void aMigrationThatOnlyNamesAProtectedTableMayFillAnother(String counts) throws Exception {
    create("CREATE VIEW bodies AS SELECT body FROM t");
    migrate(
        """
        SET track_counts = %s; CREATE TABLE units (id int PRIMARY KEY); INSERT INTO units VALUES (1);
        ALTER TABLE t ADD unit int REFERENCES units; CREATE VIEW ids AS SELECT id FROM t; INSERT INTO t VALUES (3, 'new', $BOB)
        """
            .formatted(counts));
    assertThat(count("units")).isOne();
  }

  @Test
  void aMigrationThatTurnsTriggersOffIsEndedToo() throws Exception {
    postgres.execute(
        "SET LOCAL session_replication_role = replica; SELECT fenceline_guard.begin_migration(); UPDATE s.t SET body = trim(body)");
    try (Connection plain = direct("").getConnection()) {
      assertThatThrownBy(() -> run(plain, "TABLE t")).hasMessageContaining("not checked");
    }
  }

  @Test
  void aPolicyThatALaterMigrationEnablesApplies() throws Exception {
    migrate("CREATE POLICY tenant ON t USING (id > 2); INSERT INTO t VALUES (3, 'own', $BOB)");
    assertThat(run("SELECT id FROM t")).containsExactlyInAnyOrder("2", "3");
    migrate("ALTER TABLE t ENABLE ROW LEVEL SECURITY");
    assertThat(run("SELECT id FROM t")).containsExactly("3");
  }

  @Test
  void aPolicyThatIsEnabledUnderTheStoredNameIsNotIgnored() throws Exception {
    migrate("CREATE POLICY tenant ON t USING (id > 2); INSERT INTO t VALUES (3, 'own', $BOB)");
    create("SELECT fenceline_guard.protect('t'); SELECT fenceline_guard.begin_migration()");
    assertThat(run("SELECT id FROM t")).containsExactlyInAnyOrder("2", "3");
    postgres.execute("ALTER TABLE s.t_stored ENABLE ROW LEVEL SECURITY");
    assertFails("SELECT id FROM t", "enforce_policies");
    postgres.execute("SELECT fenceline_guard.enforce_policies('s.t', true)");
    assertThat(run("SELECT id FROM t")).containsExactly("3");
  }

  @Test
  void rowsWithADeferredKeyCanBeChanged() throws Exception {
    migrate("ALTER TABLE t ADD parent int REFERENCES t INITIALLY DEFERRED");
    migrate("UPDATE t SET parent = 2");
    assertThat(run("SELECT parent FROM t")).containsExactly("2");
  }

  @Test
  void noChangeIsPublishedUnderTheWrongName() throws Exception {
    create("CREATE PUBLICATION all_rows FOR TABLE t_stored");
    for (String change : List.of("UPDATE t SET body = ''", "DELETE FROM t", "TRUNCATE t")) {
      assertThatThrownBy(() -> migrate(change)).hasMessageContainingAll("t_stored", "subscribers");
      assertThatThrownBy(
              () -> migrate("SET track_counts = off; " + change + "; RESET track_counts"))
          .hasMessageContaining("subscribers");
    }
    migrate("ALTER TABLE t ADD unit text");
    create("UPDATE t_stored SET unit = 'mg'");
    assertThat(run("SELECT unit FROM t")).containsExactly("mg");
  }

  @Test
  void onlyTheCommitEndsIt() throws Exception {
    migrate(
        "SET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE t ADD a int; SET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE t ADD b int DEFAULT 7");
    assertThat(run("SELECT b FROM t")).containsExactly("7");
  }

  @Test
  void aGrantOnTheStoredTableStaysUnlessItIsRevoked() throws Exception {
    postgres.execute("GRANT SELECT, DELETE ON s.t_stored TO component");
    migrate("REVOKE DELETE ON t FROM component");
    assertThat(run("SELECT body FROM t_stored")).containsExactly("live");
    assertFails("DELETE FROM t_stored", "permission denied");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "t_stored"})
  void aDefaultThatIsSetOutsideOneIsNeverIgnored(String name) throws Exception {
    postgres.execute("ALTER TABLE s." + name + " ALTER body SET DEFAULT 'new'");
    String insert = "INSERT INTO t (id, tickets) VALUES (%s, $BOB) RETURNING body";
    if (name.equals("t")) {
      assertThat(run(insert.formatted(3))).containsExactly("new");
    } else {
      assertFails(insert.formatted(3), "would be ignored");
    }
    migrate("ALTER TABLE t ADD other int");
    assertThat(run(insert.formatted(4))).containsExactly("new");
  }

  @Test
  void anOwningComponentKeepsItsRowsThoughAPolicyIsForOthers() throws Exception {
    create(
        """
        GRANT CREATE ON SCHEMA s TO component;
        CREATE TABLE own (unit text, tickets text[] NOT NULL); INSERT INTO own VALUES (NULL, $BOB), (NULL, $ANN);
        ALTER TABLE own OWNER TO component, ENABLE ROW LEVEL SECURITY; CREATE POLICY others ON own TO pg_monitor USING (true)
        """,
        "own");
    assertThat(run("SELECT count(*) FROM own")).containsExactly("1");
    try (Connection owner = direct("").getConnection()) {
      run(owner, "SELECT fenceline_guard.begin_migration(); UPDATE own SET unit = 'mg'");
    }
    assertThat(count("own WHERE unit = 'mg'")).isEqualTo(2);
    assertThat(run("SELECT unit FROM own")).containsExactly("mg");
  }

  @Test
  void aPolicyThatIsForcedUnderTheStoredNameBindsAnOwningComponent() throws Exception {
    create(
        """
        GRANT CREATE ON SCHEMA s TO component;
        CREATE TABLE own (id int, tickets text[] NOT NULL); INSERT INTO own VALUES (1, $BOB), (2, $BOB);
        ALTER TABLE own OWNER TO component, ENABLE ROW LEVEL SECURITY; CREATE POLICY tenant ON own USING (id = 1)
        """,
        "own");
    for (boolean binds : List.of(false, true)) {
      postgres.execute("ALTER TABLE s.own_stored FORCE ROW LEVEL SECURITY");
      assertFails("TABLE own", "enforce_policies");
      String decide = "SELECT fenceline_guard.enforce_policies('s.own', true%s)";
      assertThatThrownBy(() -> postgres.execute(decide.formatted("")))
          .hasMessageContaining("binds_owner");
      postgres.execute(decide.formatted(", binds_owner => " + binds));
      assertThat(run("TABLE own")).hasSize(binds ? 1 : 2);
    }
  }

  /**
   * Many pools' sweeps overlap, so a migration that let new ones begin would never get its turn.
   */
  @Test
  void noSweepBeginsWhileAMigrationWaitsForItsTable() throws Exception {
    create("CREATE TABLE other (tickets text[] NOT NULL)", "other");
    var purge = new TablePurge(guard, direct(""), "t");
    try (Connection reader = hold("LOCK s.t_stored IN ACCESS SHARE MODE")) {
      var migration =
          inBackground(
              () -> postgres.number("SELECT count(*) FROM fenceline_guard.begin_migration('s.t')"));
      String waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
      await().until(() -> postgres.number(waiting) > 0);
      assertThatThrownBy(purge::run).hasMessageContaining("a migration is waiting");
      assertThat(new TablePurge(guard, direct(""), "other").run()).isZero();
      assertThat(run("SELECT id FROM t")).containsExactly("2");
      reader.commit();
      assertThat(migration.get()).isOne();
    }
    await().until(() -> purge.run() == 0 && count("t_stored") == 1);
  }
}
