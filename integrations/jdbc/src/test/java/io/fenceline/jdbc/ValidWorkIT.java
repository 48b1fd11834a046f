package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.harness.FaultProxy;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Foreign keys, defaults and commits work for live rows, whatever is revoked beside them. */
class ValidWorkIT extends Patients {
  @BeforeEach
  void store() throws Exception {
    create(
        "CREATE TABLE t (id serial PRIMARY KEY, value int, tickets text[] NOT NULL); INSERT INTO t VALUES (1, 777, $ANN), (2, 4, $BOB)",
        "t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", " PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF documents DEFAULT"})
  void aValueThatOnlyJsonCanHoldIsStoredAndReplaced(String parts) throws Exception {
    create(
        "CREATE TABLE documents (id int PRIMARY KEY, body json, tickets text[] NOT NULL)" + parts,
        "documents");
    String body = "[\"\\u0000\", \"\\\\u\", \"\\ud800\"]";
    for (String tickets : List.of("$CY", "$BOB")) {
      run(
          "INSERT INTO documents VALUES (1, '%s', %s) ON CONFLICT (id) DO UPDATE SET body = excluded.body, tickets = excluded.tickets"
              .formatted(body, tickets));
    }
    run("UPDATE documents SET id = 2");
    assertThat(run("SELECT body FROM documents WHERE tickets = $BOB")).containsExactly(body);
  }

  @Test
  void aPolicyThatReadsAProtectedTableSeesItsLiveRowsAlsoAfterAMigration() throws Exception {
    create(
        """
        CREATE TABLE team (ward int, tickets text[] NOT NULL); INSERT INTO team VALUES (1, $ANN), (2, $BOB);
        CREATE TABLE wards AS SELECT generate_series(1, 3) AS id; ALTER TABLE wards ENABLE ROW LEVEL SECURITY;
        CREATE POLICY staffed ON wards USING (id IN (SELECT ward FROM team))
        """,
        "team");
    assertThat(run("TABLE wards")).containsExactly("2");
    postgres.execute("SELECT fenceline_guard.begin_migration(); ALTER TABLE s.team ADD name text");
    for (int use = 0; use < 10; use++) {
      assertThat(run("TABLE wards")).containsExactly("2");
    }
    try (Connection reader = hold("LOCK s.wards IN ACCESS SHARE MODE")) {
      var migration =
          inBackground(() ->
              postgres.number("SELECT count(*) FROM fenceline_guard.begin_migration('s.team')"));
      await()
          .pollInterval(Duration.ofMillis(10))
          .until(() ->
              postgres.number(
                      "SELECT count(*) FROM pg_stat_activity WHERE wait_event IN ('relation', 'PgSleep')")
                  > 0);
      reader.createStatement().execute("LOCK s.team IN ACCESS SHARE MODE");
      reader.commit();
      assertThat(migration.get()).as("with no deadlock").isOne();
    }
  }

  @Test
  void protectRefusesToBreakAnotherOwnersPolicy() throws Exception {
    create(
        """
        CREATE ROLE staffer; GRANT ALL ON SCHEMA s TO staffer; SET ROLE staffer;
        CREATE TABLE team (ward int, tickets text[] NOT NULL); INSERT INTO team VALUES (1, $ANN), (2, $BOB); RESET ROLE;
        CREATE TABLE wards AS SELECT generate_series(1, 3) AS id; ALTER TABLE wards ENABLE ROW LEVEL SECURITY;
        CREATE POLICY staffed ON wards USING (id IN (SELECT ward FROM team))
        """);
    String protect = "SELECT fenceline_guard.protect('s.team');";
    String migrate = "SELECT fenceline_guard.begin_migration();";
    for (String sql : List.of(protect, migrate + protect)) {
      assertThatThrownBy(() -> postgres.execute("SET ROLE staffer; " + sql))
          .hasMessageContainingAll("staffed", "s.wards", "owns both");
    }
    postgres.execute(protect);
    assertThat(run("TABLE wards")).containsExactly("2");
    assertThatThrownBy(() -> postgres.execute("SET ROLE staffer; " + migrate))
        .hasMessageContainingAll("staffed", "s.wards", "owns both");
    postgres.execute(migrate + "ALTER TABLE s.team ADD name text");
    assertThat(run("TABLE wards")).containsExactly("2");
  }

  @Test
  void anUpsertInASqlFunctionReplacesAnothersRow() throws Exception {
    create(
        "CREATE TABLE saved (id int PRIMARY KEY, tickets text[] NOT NULL); INSERT INTO saved VALUES (1, $CY)",
        "saved");
    create(
        "CREATE FUNCTION save(text[]) RETURNS void LANGUAGE sql AS 'INSERT INTO s.saved VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET tickets = excluded.tickets'");
    run("SELECT save($BOB)");
    assertThat(run("SELECT id FROM saved WHERE tickets = $BOB")).containsExactly("1");
  }

  @Test
  void aRevokedRowHoldsBackNoParentWithoutTickets() throws Exception {
    create(
        "CREATE TABLE wards (id int PRIMARY KEY); INSERT INTO wards VALUES (777), (4); ALTER TABLE t_stored ADD FOREIGN KEY (value) REFERENCES wards");
    postgres.declareNoPatientData("s.wards");
    assertThat(catchThrowable(() -> run("DELETE FROM wards WHERE id = 777")))
        .as("the deletion of the parent")
        .isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ON DELETE CASCADE", "ON UPDATE RESTRICT"})
  void aRevokedRowHoldsBackNoChangeOfItsParentsKey(String action) throws Exception {
    create(
        "CREATE TABLE wards (id int PRIMARY KEY, name text); INSERT INTO wards VALUES (777), (4); ALTER TABLE t_stored ADD FOREIGN KEY (value) REFERENCES wards "
            + action);
    postgres.declareNoPatientData("s.wards");
    run("UPDATE wards SET name = 'any'");
    assertThat(count("t")).as("the rows after a change of no key").isEqualTo(2);
    assertThat(run("UPDATE wards SET id = 5 WHERE id = 777")).containsExactly("count 1");
    assertFails("UPDATE wards SET id = 6 WHERE id = 4", "t_stored_value_fkey");
    assertThat(run("SELECT id FROM t")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "childs_owner"})
  void norAnyChangeOfAProtectedParentWhoeverOwnsIt(String owner) throws Exception {
    postgres.execute(
        "DROP ROLE IF EXISTS childs_owner, parents_owner; CREATE ROLE childs_owner; CREATE ROLE parents_owner");
    create(
        """
        GRANT ALL ON SCHEMA s TO childs_owner, parents_owner;
        CREATE TABLE parent (id int PRIMARY KEY, tickets text[] NOT NULL);
        CREATE TABLE child (parent int REFERENCES parent, tickets text[] NOT NULL);
        INSERT INTO parent SELECT generate_series(1, 3), $BOB; INSERT INTO child VALUES (1, $ANN), (2, $ANN), (3, $BOB);
        ALTER TABLE child OWNER TO %s; ALTER TABLE parent OWNER TO %s
        """
            .formatted(owner, owner.equals("postgres") ? owner : "parents_owner"),
        "parent",
        "child");
    postgres.execute("SELECT fenceline_guard.begin_migration('s.parent')");
    assertThat(run("DELETE FROM parent WHERE id = 1")).containsExactly("count 1");
    assertThat(run("UPDATE parent SET id = 9 WHERE id = 2")).containsExactly("count 1");
    assertFails("UPDATE parent SET id = 8 WHERE id = 3", "child_parent_fkey");
    assertFails("DELETE FROM parent WHERE id = 3", "child_parent_fkey");
    assertThat(run("SELECT parent FROM child")).containsExactly("3");
  }

  @Test
  void aParentThatIsProtectedAfterItsChildLosesItsRevokedRows() throws Exception {
    create(
        """
        CREATE TABLE parent (id int PRIMARY KEY, tickets text[] NOT NULL);
        CREATE TABLE child (parent int REFERENCES parent, tickets text[] NOT NULL);
        INSERT INTO parent SELECT generate_series(1, 3), $ANN; INSERT INTO child VALUES (2, $ANN), (3, $BOB)
        """,
        "child",
        "parent");
    assertThat(run("INSERT INTO parent VALUES (1, $BOB)")).containsExactly("count 1");
    assertThat(new TablePurge(guard, source(""), "parent").run()).isOne();
    assertThat(run("SELECT parent FROM child")).containsExactly("3");
  }

  @Test
  void aLiveRowStillHoldsBackItsPlainParentAfterAMigration() throws Exception {
    create("CREATE TABLE wards (id int PRIMARY KEY); INSERT INTO wards VALUES (777), (4)");
    postgres.declareNoPatientData("s.wards");
    create(
        "SELECT fenceline_guard.begin_migration(); ALTER TABLE t ADD FOREIGN KEY (value) REFERENCES wards");
    create("SELECT fenceline_guard.begin_migration()");
    assertFails("DELETE FROM wards", "t_value_fkey");
    assertThat(run("DELETE FROM wards WHERE id = 777")).containsExactly("count 1");
    assertThat(run("SELECT id FROM t")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM wards WHERE id = 5", "UPDATE wards SET id = 6 WHERE id = 5"})
  void aPlainParentsActionNeedsNoTicketAndAddsNone(String sql) throws Exception {
    create(
        """
        CREATE TABLE wards (id int PRIMARY KEY); INSERT INTO wards VALUES (777), (4), (5); INSERT INTO t VALUES (3, 5, $CY), (4, 5, $CY);
        ALTER TABLE t_stored ADD FOREIGN KEY (value) REFERENCES wards ON DELETE SET NULL ON UPDATE CASCADE
        """);
    postgres.declareNoPatientData("s.wards");
    try (Connection own = source("").getConnection()) {
      own.setAutoCommit(false);
      run(own, sql);
      own.rollback();
    }
    run(sql);
    cluster.revoke(patient, "bob");
    try (Connection own = source("").getConnection()) {
      assertThat(run(own, "SELECT id FROM t WHERE value IS DISTINCT FROM 5")).hasSize(2);
    }
  }

  @Test
  void aProtectedParentsNewKeyNeedsTicketsAndTheErrorSaysHow() throws Exception {
    create(
        "CREATE TABLE child (t int REFERENCES t_stored ON UPDATE CASCADE, tickets text[] NOT NULL); INSERT INTO child VALUES (2, $BOB)",
        "child");
    try (Connection own = source("").getConnection()) {
      assertThatThrownBy(
              () -> run(own, "UPDATE t SET id = 9, tickets = tickets || $CY::text[] WHERE id = 2"))
          .hasMessageContaining("insert the row with the new key");
      run(own, "INSERT INTO t VALUES (9, 4, $BOB::text[] || $CY::text[])");
      run(own, "UPDATE child SET t = 9, tickets = tickets || $CY::text[]");
      run(own, "DELETE FROM t WHERE id = 2");
    }
    assertThat(run("SELECT t FROM child")).containsExactly("9");
  }

  @Test
  void revokedRowsThatReferToEachOtherArePurgedBesideOneThatMustStay() throws Exception {
    create(
        """
        CREATE TABLE linked (id int PRIMARY KEY, other int REFERENCES linked ON DELETE CASCADE, tickets text[] NOT NULL);
        INSERT INTO linked VALUES (1, 2, $ANN), (2, 1, $ANN), (3, NULL, $ANN), (4, 3, $BOB)
        """,
        "linked");
    new TablePurge(guard, source(""), "linked").run();
    assertThat(run("SELECT id FROM linked")).containsExactly("4");
    assertThat(count("linked WHERE id < 3")).as("the rows of the cycle").isZero();
  }

  @Test
  void aCycleThroughTwoTablesIsPurgedUnlessALiveRowIsInIt() throws Exception {
    create(
        """
        CREATE TABLE a (id int PRIMARY KEY, b int, tickets text[] NOT NULL);
        CREATE TABLE b (id int PRIMARY KEY, a int REFERENCES a, tickets text[] NOT NULL);
        INSERT INTO a VALUES (1, 1, $ANN), (2, 2, $ANN), (3, 3, $ANN); INSERT INTO b VALUES (1, 1, $ANN), (2, 2, $BOB), (3, 3, $CY);
        ALTER TABLE a ADD FOREIGN KEY (b) REFERENCES b ON DELETE CASCADE
        """,
        "a",
        "b");
    cluster.revoke(patient, "cy");
    assertThat(new TablePurge(guard, source(""), "a").run()).isEqualTo(2);
    assertThat(List.of(count("a"), count("a WHERE id = 2"), count("b"))).containsOnly(1L);
    assertThat(run("SELECT id FROM b")).containsExactly("2");
  }

  @Test
  void aRunningServiceNeverIgnoresAChangedDefault() throws Exception {
    run("TABLE t");
    create("ALTER TABLE t_stored ALTER value SET DEFAULT 1");
    postgres.protect("component", "s.t");
    create("ALTER TABLE t_stored ALTER value SET DEFAULT 2");
    var unused = catchThrowable(() -> run("INSERT INTO t (id, tickets) VALUES (3, $BOB)"));
    assertThat(count("t WHERE id = 3 AND value <> 2")).as("the new row's value").isZero();
  }

  @Test
  void aValidCommitOutlastsAStall() throws Exception {
    try (var proxy = new FaultProxy(postgres.port());
        var remote = pool(proxy.port(), 1, "&currentSchema=s")) {
      proxy.holdAfter("; COMM");
      var insert =
          inBackground(() ->
              catchThrowable(() -> {
                try (Connection own = new GuardedDataSource(guard, remote).getConnection()) {
                  run(own, "INSERT INTO t VALUES (3, 5, $BOB)");
                }
              }));
      await().until(proxy::isHolding);
      Thread.sleep(1_000);
      proxy.heal();
      assertThat(insert.get()).as("a valid commit that was held up").isNull();
    }
  }
}
