package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.Targets;
import io.fenceline.data.Purger;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Guard;
import io.fenceline.harness.FaultProxy;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.jdbc.datasource.SingleConnectionDataSource;

/** A purge deletes every revoked row that it can, and touches and copies nothing. */
class PurgeIT extends Patients {
  /** Takes back the test server's own setting. */
  private static final String BY_DEFAULT = "&options=-cfenceline.purge=";

  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String WAITING = sessions() + " AND wait_event_type = 'Lock'";

  private static final String ONE_REVOKED =
      "CREATE TABLE t (id int PRIMARY KEY, tickets text[] NOT NULL); INSERT INTO t VALUES (1, $ANN)";

  record Key(int id) {}

  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "SET NULL", "NO ACTION DEFERRABLE INITIALLY DEFERRED"})
  void aParentOfALiveRowStaysAndKeepsNoOtherRow(String action) throws Exception {
    create(
        """
        CREATE TABLE orders (id int PRIMARY KEY, tickets text[] NOT NULL);
        CREATE TABLE results (parent int REFERENCES orders ON DELETE %s, tickets text[] NOT NULL);
        INSERT INTO orders SELECT generate_series(1, 100), $ANN; INSERT INTO results VALUES (1, $BOB), (2, $CY)
        """
            .formatted(action),
        "orders",
        "results");
    cluster.revoke(patient, "cy");
    assertThat(purge("orders")).isEqualTo(99);
    assertThat(run("SELECT parent FROM results")).containsExactly("1");
    assertThat(count("results")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE events", "ALTER TABLE events RENAME TO old_events"})
  void aPurgeThatWasMadeBeforeATableWasSwappedInPurgesThatOne(String old) throws Exception {
    create("CREATE TABLE events (id int PRIMARY KEY, tickets text[] NOT NULL)", "events");
    var purge = new TablePurge(guard, source(""), "events");
    create(
        """
        SELECT fenceline_guard.begin_migration(); CREATE TABLE fresh (code text PRIMARY KEY, tickets text[] NOT NULL);
        INSERT INTO fresh VALUES ('a', $ANN), ('b', $BOB); %s; ALTER TABLE fresh RENAME TO events
        """
            .formatted(old));
    assertThat(purge.run()).isOne();
    assertThat(count("events WHERE code = 'b'")).isOne();
  }

  @Test
  void aLiveRowOfAnInheritingTableStaysThoughItHasARevokedRowsKey() throws Exception {
    create(
        """
        CREATE TABLE events (id int PRIMARY KEY, tickets text[] NOT NULL); CREATE TABLE labs (PRIMARY KEY (id)) INHERITS (events);
        INSERT INTO events VALUES (1, $ANN); INSERT INTO labs VALUES (1, $BOB), (2, $ANN)
        """,
        "events");
    assertThat(purge("events")).isEqualTo(2);
    assertThat(run("SELECT id FROM labs")).containsExactly("1");
  }

  @Test
  void noTriggerIsHandedAPurgedRowAndAllWorkAgainAfterwards() throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, body text, tickets text[] NOT NULL) PARTITION BY HASH (id);
        CREATE TABLE t0 PARTITION OF t FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        CREATE TABLE audit (body text);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO s.audit VALUES (OLD.body); RETURN NULL; END';
        CREATE TRIGGER audit AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION audit();
        INSERT INTO t VALUES (1, 'revoked', $ANN), (2, 'live', $BOB)
        """,
        "t");
    postgres.declareNoPatientData("s.audit");
    assertThat(purge("t")).isOne();
    run("DELETE FROM t");
    assertThat(run("TABLE audit")).containsExactly("live");
  }

  @ParameterizedTest
  @ValueSource(strings = {"k float8", "mrn required"})
  void noOtherColumnKeepsATableFromBeingPurged(String column) throws Exception {
    create(
        "CREATE DOMAIN required AS float8 NOT NULL; CREATE TABLE t (id int PRIMARY KEY, %s, tickets text[] NOT NULL); INSERT INTO t VALUES (0, 1, '{damaged}'), (1, 1, $ANN)"
            .formatted(column),
        "t");
    assertThat(purge("t")).isOne();
    assertThat(count("t")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "SET NULL"})
  void norIsALiveRowTouchedThatAPolicyHidesFromTheOwner(String action) throws Exception {
    create(
        """
        DO $$BEGIN CREATE ROLE keeper; EXCEPTION WHEN duplicate_object THEN END$$; GRANT ALL ON SCHEMA s TO keeper;
        SET ROLE keeper; CREATE TABLE orders (id int PRIMARY KEY, tickets text[] NOT NULL);
        CREATE TABLE results (parent int REFERENCES orders ON DELETE %s, tickets text[] NOT NULL);
        INSERT INTO orders VALUES (1, $ANN), (2, $ANN); INSERT INTO results VALUES (1, $BOB);
        ALTER TABLE results ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON results TO component USING (true)
        """
            .formatted(action),
        "orders",
        "results");
    assertThat(purge("orders")).isOne();
    assertThat(run("SELECT parent FROM results")).containsExactly("1");
  }

  @Test
  void rowsThatReferToEachOtherGoWhateverTheKeysType() throws Exception {
    create(
        "CREATE EXTENSION ltree; CREATE TABLE t (id ltree PRIMARY KEY, other ltree REFERENCES t ON DELETE CASCADE, tickets text[] NOT NULL); INSERT INTO t VALUES ('a', 'b', $ANN), ('b', 'a', $ANN)",
        "t");
    assertThat(purge("t")).isEqualTo(2);
    assertThat(count("t")).isZero();
  }

  @Test
  void aTableWhoseKeysAreOnlyOnItsPartitionsIsPurgedByDefault() throws Exception {
    create(
        """
        CREATE TABLE t (id int, part int, tickets text[] NOT NULL) PARTITION BY LIST (part);
        CREATE TABLE t1 PARTITION OF t (PRIMARY KEY (id)) FOR VALUES IN (1); CREATE TABLE t2 PARTITION OF t (PRIMARY KEY (id)) FOR VALUES IN (2);
        CREATE TABLE results (parent int REFERENCES t1 ON DELETE CASCADE, tickets text[] NOT NULL);
        INSERT INTO t VALUES (1, 1, $ANN), (2, 1, $BOB), (3, 1, $ANN), (1, 2, $BOB), (2, 2, $ANN); INSERT INTO results VALUES (3, $BOB)
        """,
        "t",
        "results");
    postgres.execute("REVOKE ALL ON s.t1, s.t2 FROM component");
    try (var single = pool(postgres.port(), 1, "&currentSchema=s" + BY_DEFAULT);
        Guard own = testHost.guard("partitions")) {
      new GuardedDataSource(own, single).verify();
      await().atMost(PATIENCE).until(() -> count("t") < 5);
    }
    awaitNoPurger();
    assertThat(run("SELECT part || '/' || id FROM t ORDER BY 1")).containsExactly("1/2", "2/1");
    assertThat(count("t")).as("those, and the parent of a live row").isEqualTo(3);
    assertThat(count("results")).isOne();
  }

  @Test
  void aTableWithNoKeyLosesItsRevokedRowsAndNoneThatLookTheSame() throws Exception {
    create(
        """
        CREATE TABLE t (value int, tickets text[] NOT NULL); INSERT INTO t SELECT 1, $ANN FROM generate_series(1, 101000);
        INSERT INTO t VALUES (1, $BOB), (1, $BOB), (1, $BOB::text[] || $ANN::text[]), (1, '{damaged}'), (2, $ANN)
        """,
        "t");
    try (Connection writer = hold("SELECT FROM s.t_stored WHERE value = 2 FOR UPDATE")) {
      assertThat(purge("t")).isEqualTo(101_001);
    }
    assertThat(purge("t")).isOne();
    assertThat(count("t")).isEqualTo(3);
    assertThat(count(withTickets("t WHERE tickets = $BOB"))).isEqualTo(2);
  }

  @Test
  void aRowThatWasLockedOrIsRestoredGoesWithNoFurtherRevoke() throws Exception {
    create(ONE_REVOKED + ", (2, $ANN)", "t");
    try (var single = pool(postgres.port(), 1, "&currentSchema=s" + BY_DEFAULT);
        Guard own = testHost.guard("patient")) {
      try (Connection writer = hold("SELECT FROM s.t_stored WHERE id = 1 FOR UPDATE")) {
        new GuardedDataSource(own, single).verify();
        await().atMost(PATIENCE).until(() -> count("t") == 1);
        await().atMost(PATIENCE).during(Duration.ofSeconds(10)).until(() -> count("t") == 1);
      }
      create("SET fenceline.migrating = on; INSERT INTO t_stored VALUES (2, $ANN)");
      await().atMost(PATIENCE).until(() -> count("t") == 0);
    }
    awaitNoPurger();
  }

  @Test
  void aPartitionThatNoComponentCouldPurgeIsNotDetachedInSilence() throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, tickets text[] NOT NULL) PARTITION BY LIST (id);
        CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2);
        INSERT INTO t VALUES (1, $BOB), (2, $BOB)
        """,
        "t");
    postgres.execute("REVOKE ALL ON s.t1, s.t2 FROM component");
    String detach =
        "SELECT fenceline_guard.begin_migration(); ALTER TABLE s.t DETACH PARTITION s.t1";
    assertThatThrownBy(() -> postgres.execute(detach))
        .hasMessageContaining("no component could purge s.t1");
    postgres.execute(detach + "; GRANT SELECT, DELETE ON s.t1 TO component");
    try (Guard own = testHost.guard("detaching")) {
      var source = new GuardedDataSource(own, direct(BY_DEFAULT));
      source.verify();
      postgres.execute("ALTER TABLE s.t_stored DETACH PARTITION s.t2_stored");
      assertThatThrownBy(source::verify).hasMessageContainingAll("t2", "detached outside");
      postgres.execute("SELECT fenceline_guard.protect('s.t2')");
      assertThatThrownBy(source::verify).hasMessageContainingAll("t2", "no component may purge");
      postgres.execute(
          "CREATE ROLE archive; CREATE ROLE archiver LOGIN NOINHERIT IN ROLE archive; GRANT ALL ON s.t2 TO archive; SELECT fenceline_guard.hide_values('archiver')");
      source.verify();
    }
    awaitNoPurger();
  }

  @Test
  void aPublishedTableWhoseRowsCannotBeDeletedIsRefusedAtStartUp() throws Exception {
    create(
        ONE_REVOKED.replace(" PRIMARY KEY", "") + "; CREATE PUBLICATION copies FOR TABLE t", "t");
    try (Guard own = testHost.guard("publishing")) {
      var source = new GuardedDataSource(own, direct(BY_DEFAULT));
      assertThatThrownBy(() -> purge("t")).isInstanceOf(SQLException.class);
      assertThatThrownBy(source::verify).hasMessageContaining("REPLICA IDENTITY FULL");
      postgres.execute("ALTER TABLE s.t_stored REPLICA IDENTITY FULL");
      await().atMost(PATIENCE).until(() -> count("t") == 0);
      source.verify();
    } finally {
      postgres.execute("DROP PUBLICATION copies");
    }
    awaitNoPurger();
  }

  @Test
  void aRoleThatMayNotDeleteMayNotPurge() throws Exception {
    create(
        "CREATE TABLE t (id int PRIMARY KEY, tickets text[] NOT NULL); INSERT INTO t VALUES (1, $ANN)",
        "t");
    postgres.execute("REVOKE DELETE ON s.t FROM component");
    assertThatThrownBy(() -> purge("t")).hasMessageContaining("42501");
    assertThat(count("t")).isOne();
  }

  @Test
  void aTableThatNothingCanPurgeIsRefusedAtStartUp() throws Exception {
    create(ONE_REVOKED, "t");
    postgres.execute(
        "CREATE ROLE viewer LOGIN; GRANT USAGE ON SCHEMA s TO viewer; GRANT SELECT ON s.t TO viewer; SELECT fenceline_guard.hide_values('viewer')");
    var viewer = source(BY_DEFAULT + "&user=viewer");
    viewer.verify();
    try {
      postgres.execute("ALTER ROLE component SET fenceline.purge = off");
      assertThatThrownBy(viewer::verify).hasMessageContaining("no component may purge");
      assertThatThrownBy(source("")::verify).hasMessageContaining("no component may purge");
    } finally {
      postgres.execute("ALTER ROLE component RESET fenceline.purge");
    }
    postgres.execute("REVOKE DELETE ON s.t FROM component");
    assertThatThrownBy(viewer::verify).hasMessageContainingAll("DELETE", "purge_by_default");
    postgres.execute("SELECT fenceline_guard.purge_by_default('s.t', false)");
    viewer.verify();
    assertThat(count("t")).isOne();
  }

  @Test
  void aComponentWithOneConnectionIsRefusedUntilAPurgerHasSwept() throws Exception {
    create(ONE_REVOKED, "t");
    try (Guard own = testHost.guard("single");
        Connection only = direct(BY_DEFAULT).getConnection()) {
      var source = new GuardedDataSource(own, new SingleConnectionDataSource(only, true));
      assertThatThrownBy(source::verify)
          .hasMessageContainingAll("only one connection", "fenceline purge");
      for (String table : source.purgedTables()) {
        purge(table);
      }
      source.verify();
      assertThat(count("t")).isZero();
    }
    awaitNoPurger();
  }

  @Test
  void aRoleThatMayPurgeAndDoesNotRunCountsForADay() throws Exception {
    create(ONE_REVOKED, "t");
    postgres.execute(
        "CREATE ROLE browser LOGIN; GRANT USAGE ON SCHEMA s TO browser; GRANT SELECT ON s.t TO browser; SELECT fenceline_guard.hide_values('browser')");
    String dayPasses = "UPDATE fenceline_guard.sweeps SET since = since - interval '25 hours'";
    var reader = source(BY_DEFAULT + "&user=browser");
    for (int day = 0; day < 2; day++) {
      reader.verify();
      postgres.execute(dayPasses);
      assertThatThrownBy(reader::verify).hasMessageContaining("no purger has swept it");
      purge("t");
      reader.verify();
      // A day on which nothing runs counts against nobody.
      postgres.execute(dayPasses);
    }
  }

  @Test
  void neitherAPurgeNorAKeyDeletesARowThatIsOnHold() throws Exception {
    create(
        """
        CREATE TABLE wards (id int PRIMARY KEY); INSERT INTO wards VALUES (1); SELECT fenceline_guard.declare_no_patient_data('wards');
        CREATE TABLE t (id int PRIMARY KEY, ward int REFERENCES wards, tickets text[] NOT NULL); INSERT INTO t VALUES (1, 1, $ANN), (2, 1, $CY)
        """,
        "t");
    var target = Targets.grant(patient, TestCluster.APP, "cy");
    long hold = cluster.client().hold(target, "a case", "a doubt").join().id();
    assertThat(purge("t")).isOne();
    assertFails("TABLE t", "lease expired");
    assertFails("INSERT INTO t VALUES (2, NULL, $BOB)", "on hold");
    assertFails("DELETE FROM wards", "on hold");
    cluster.client().lift(hold, "a false alarm").join();
    await().atMost(PATIENCE).until(() -> guard.findHeld(List.of(cy)).isEmpty());
    assertThat(run("SELECT tickets FROM t")).containsExactly("{" + cy + "}");
  }

  @Test
  void moreRowsThanOneScanKeepsGoOverOneConnection() throws Exception {
    create(
        "CREATE TABLE t (id int PRIMARY KEY, tickets text[] NOT NULL); INSERT INTO t SELECT generate_series(1, 101000), $ANN; INSERT INTO t VALUES (0, $BOB)",
        "t");
    try (var single = pool(postgres.port(), 1, "&currentSchema=s");
        Connection writer = hold("SELECT FROM s.t_stored WHERE id <= 10 FOR UPDATE")) {
      assertThat(new TablePurge(guard, single, "t").run()).isEqualTo(100_990);
    }
    assertThat(count("t")).isEqualTo(11);
  }

  @Test
  void revokedRowsGoWithoutBeingAskedForUnlessTheOwnerSaysOtherwise() throws Exception {
    String table =
        "CREATE TABLE %1$s (id int PRIMARY KEY, tickets text[] NOT NULL); INSERT INTO %1$s VALUES (1, $ANN), (2, $BOB), (3, $CY);";
    create(table.formatted("t") + table.formatted("kept"), "t", "kept");
    create("SELECT fenceline_guard.purge_by_default('kept', false)");
    create(
        "SELECT fenceline_guard.begin_migration(); %s DROP TABLE kept; ALTER TABLE fresh RENAME TO kept"
            .formatted(table.formatted("fresh")));
    try (var single = pool(postgres.port(), 1, "&currentSchema=s" + BY_DEFAULT);
        Guard own = testHost.guard("purging")) {
      new GuardedDataSource(own, single).verify();
      await().atMost(PATIENCE).until(() -> count("t") == 2);
      cluster.revoke(patient, "cy");
      await().atMost(PATIENCE).until(() -> count("t") == 1);
      assertThat(count("kept")).as("the table that was spared, after a whole sweep").isEqualTo(3);
      create("SELECT fenceline_guard.purge_by_default('kept', true)");
      cluster.grant(patient, "another");
      cluster.revoke(patient, "another");
      await().atMost(PATIENCE).until(() -> count("kept") == 1);
    }
    assertThat(run("SELECT id FROM t UNION ALL SELECT id FROM kept")).containsExactly("2", "2");
    awaitNoPurger();
  }

  /** Writers take the revoked rows' keys from under the sweeps, which go on without a lease. */
  @Test
  void theDefaultPurgeTakesNoLiveRowBesideWritersOrWithoutALease() throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, tickets text[] NOT NULL);
        INSERT INTO t SELECT generate_series(1, 200), $ANN; INSERT INTO t SELECT generate_series(201, 400), $CY
        """,
        "t");
    TestHost host = cluster.addHost("purging");
    try (var shared = pool(postgres.port(), 3, "&currentSchema=s" + BY_DEFAULT);
        Guard own = host.guard("writer")) {
      var table = new GuardedTable<>(own, shared, "t", Key.class);
      var first = inBackground(() -> putEveryOther(table, 1));
      var second = inBackground(() -> putEveryOther(table, 201));
      cluster.revoke(patient, "cy");
      first.get();
      second.get();
      await().atMost(PATIENCE).until(() -> count("t WHERE id % 2 = 0") == 0);

      // A new revoke and a row for it make the purger sweep once the host is cut off.
      try (Connection migration = hold("LOCK s.t; INSERT INTO s.t VALUES (0, '{" + ann + "}')")) {
        cluster.grant(patient, "another");
        cluster.revoke(patient, "another");
        await().atMost(PATIENCE).until(() -> postgres.number(WAITING) > 0);
        host.cutOff();
        await().atMost(PATIENCE).until(() -> !own.hasLease());
        migration.commit();
      }
      await().atMost(PATIENCE).until(() -> count("t WHERE id = 0") == 0);
    } finally {
      host.heal();
    }
    awaitNoPurger();
    assertThat(count("t WHERE id % 2 = 1 AND tickets = '{" + bob + "}'")).isEqualTo(200);
  }

  private boolean putEveryOther(GuardedTable<Key> table, int from) throws Exception {
    for (int id = from; id < from + 200; id += 2) {
      table.put(Ticketed.of(bob, new Key(id)));
    }
    return true;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConnectionThatAllShareIsLeftToTheApplication(boolean staysOpen) throws Exception {
    create(
        "CREATE TABLE t (id int PRIMARY KEY, tickets text[] NOT NULL); INSERT INTO t VALUES (1, $ANN)",
        "t");
    try (Connection only = direct(BY_DEFAULT).getConnection();
        Connection own =
            new GuardedDataSource(guard, new SingleConnectionDataSource(only, staysOpen))
                .getConnection()) {
      own.setAutoCommit(false);
      run(own, "INSERT INTO t VALUES (2, $BOB)");
      awaitNoPurger();
      assertThat(count("t WHERE id = 2")).isZero();
      own.commit();
    }
    assertThat(count("t")).isEqualTo(2);
  }

  @Test
  void aPurgerThatKeepsFailingEndsWithItsGuard() throws Exception {
    var failed = new CountDownLatch(1);
    try (Guard own = testHost.guard("failing")) {
      var unused =
          Purger.start(
              own,
              () -> {
                failed.countDown();
                throw new SQLException("the pool is closed");
              });
      failed.await();
    }
    awaitNoPurger();
  }

  @Test
  void theOwnersChoiceFollowsEachPartition() throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, tickets text[] NOT NULL) PARTITION BY LIST (id); CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
        CREATE TABLE grown (id int PRIMARY KEY, tickets text[] NOT NULL)
        """,
        "t",
        "grown");
    create(
        "SELECT fenceline_guard.purge_by_default('t', false), fenceline_guard.purge_by_default('grown', false)");
    create(
        "SELECT fenceline_guard.begin_migration(); CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2)");
    create(
        """
        SELECT fenceline_guard.begin_migration(); ALTER TABLE t DETACH PARTITION t1; ALTER TABLE t DETACH PARTITION t2;
        ALTER TABLE grown RENAME TO first; CREATE TABLE grown (LIKE first INCLUDING ALL) PARTITION BY LIST (id); ALTER TABLE grown ATTACH PARTITION first DEFAULT
        """);
    String purged =
        "SELECT shown FROM fenceline_guard.tables WHERE fenceline_guard.is_purged_by_default(stored, shown) AND shown::text !~ 'notes'";
    try (Connection own = direct(BY_DEFAULT).getConnection()) {
      assertThat(run(own, purged)).isEmpty();
      create("SELECT fenceline_guard.purge_by_default('grown', true)");
      assertThat(run(own, purged)).containsExactly("grown");
    }
  }

  @Test
  void aSweepThatHasBegunDeletesNothingOnceTheOwnerHasSaidNo() throws Exception {
    create(ONE_REVOKED, "t");
    try (var single = pool(postgres.port(), 1, "&currentSchema=s" + BY_DEFAULT);
        Guard own = testHost.guard("overtaken")) {
      var source = new GuardedDataSource(own, single);
      try (Connection owner =
          hold("LOCK s.t; SELECT fenceline_guard.purge_by_default('s.t', false)")) {
        var verified = inBackground(() -> source.protectedTables());
        await().atMost(PATIENCE).until(() -> postgres.number(WAITING) > 0);
        owner.commit();
        verified.get();
      }
      // The second sweep begins once the first is over, and sees the second table.
      create(ONE_REVOKED.replace(" t ", " later "), "later");
      cluster.revoke(patient, "cy");
      await().atMost(PATIENCE).until(() -> count("later") == 0);
    }
    awaitNoPurger();
    assertThat(count("t")).isOne();
  }

  @Test
  void aPurgeThatIsCutOffHoldsWritersUpOnlyForAWhile() throws Exception {
    create(
        ONE_REVOKED
            + "; CREATE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'; CREATE TRIGGER noted AFTER DELETE ON t EXECUTE FUNCTION noted()",
        "t");
    try (var proxy = new FaultProxy(postgres.port());
        var remote = pool(proxy.port(), 1, "&currentSchema=s")) {
      var purge = new TablePurge(guard, remote, "t");
      proxy.holdAfter("(?s)fenceline_guard.purge\\(.*S\\x00{3}\\x04");
      var cut = inBackground(() -> catchThrowable(purge::run));
      String locks = "SELECT count(*) FROM pg_locks WHERE mode = 'ShareRowExclusiveLock'";
      await().atMost(PATIENCE).until(() -> cut.isDone() || postgres.number(locks) > 0);
      var write = inBackground(() -> run("INSERT INTO t VALUES (2, $BOB)"));
      try {
        await().atMost(Duration.ofSeconds(30)).until(write::isDone);
      } finally {
        proxy.heal();
      }
      assertThat(write.get()).containsExactly("count 1");
      assertThat(cut.get()).isNotNull();
    }
  }

  @Test
  void norDoesOneThatIsCutOffInItsScanHoldUpAMigrationForLong() throws Exception {
    create(ONE_REVOKED, "t");
    try (var proxy = new FaultProxy(postgres.port());
        var remote = pool(proxy.port(), 1, "&currentSchema=s")) {
      var purge = new TablePurge(guard, remote, "t");
      proxy.holdAfter("(?s)to_json\\(.*S\\x00{3}\\x04");
      var cut = inBackground(() -> catchThrowable(purge::run));
      String scanning = sessions() + " AND state = 'idle in transaction' AND query ~ 'to_json'";
      await()
          .atMost(PATIENCE)
          .until(() -> cut.isDone() || (proxy.isHolding() && postgres.number(scanning) > 0));
      try {
        postgres.execute("SET lock_timeout = '30s'; SELECT fenceline_guard.begin_migration()");
      } finally {
        proxy.heal();
      }
      assertThat(cut.get()).isNotNull();
    }
  }

  @Test
  void aMarkThatWasEnabledIsNoTriggerOfTheOwners() throws Exception {
    create(ONE_REVOKED, "t");
    create(
        "SELECT fenceline_guard.purge_by_default('t', false); ALTER TABLE t_stored ENABLE TRIGGER USER");
    assertThat(run("INSERT INTO t VALUES (1, $BOB)")).containsExactly("count 1");
  }

  @Test
  void aTableThatTheOwnerCannotReadKeepsOnlyTheRowsThatItRefersTo() throws Exception {
    create(
        """
        CREATE ROLE ordering; CREATE ROLE billing; GRANT ALL ON SCHEMA s TO ordering, billing;
        SET ROLE ordering; CREATE TABLE t (id int PRIMARY KEY, tickets text[] NOT NULL); INSERT INTO t SELECT generate_series(1, 5), $ANN; GRANT REFERENCES ON t TO billing;
        SET ROLE billing; CREATE TABLE bills (parent int REFERENCES t, tickets text[] NOT NULL); INSERT INTO bills VALUES (1, $BOB); RESET ROLE
        """,
        "t",
        "bills");
    assertThat(purge("t")).isEqualTo(4);
    assertThat(run("SELECT parent FROM bills")).containsExactly("1");
  }

  /**
   * The server stands still after its check of the time, in a trigger that defers itself into the
   * commit and polls for a lock. No timer ends that, as none acts in a frozen server. The trigger
   * defers itself each time that the window is opened, which a first commit may do several times.
   */
  @Test
  void aRowThatAServerStoresAfterStandingStillIsNeverReadAndIsPurgedWithNoFurtherRevoke()
      throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, value int, tickets text[] NOT NULL);
        CREATE TABLE steps (n int); SELECT fenceline_guard.declare_no_patient_data('steps');
        CREATE FUNCTION stand() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
          IF current_query() !~ 'COMMIT' THEN SET CONSTRAINTS stand DEFERRED; INSERT INTO steps VALUES (2); RETURN NULL; END IF;
          WHILE NOT pg_try_advisory_xact_lock(1) LOOP PERFORM pg_sleep(0.1); END LOOP;
          RETURN NULL; END$$;
        CREATE CONSTRAINT TRIGGER stand AFTER INSERT ON steps INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION stand()
        """,
        "t");
    connection.setAutoCommit(false);
    run("INSERT INTO t VALUES (3, 5, $CY)");
    run("INSERT INTO steps VALUES (1)");
    try (var single =
            pool(postgres.port(), 1, "&currentSchema=s&ApplicationName=purger" + BY_DEFAULT);
        Guard own = testHost.guard("late");
        Connection blocker = hold("SELECT pg_advisory_xact_lock(1)")) {
      var commit = inBackground(() -> catchThrowable(connection::commit));
      awaitWaiting("PgSleep");
      cluster.revoke(patient, "cy");
      new GuardedDataSource(own, single).verify();
      // A purger that saw no such commit would have made its last sweep long before.
      String late =
          sessions()
              + " AND application_name = 'purger' AND query_start > backend_start + interval '9 s'";
      await().atMost(PATIENCE).until(() -> postgres.number(late) > 0);
      blocker.rollback();
      commit.get();
      assertThat(run("TABLE t")).isEmpty();
      await().atMost(PATIENCE).until(() -> count("steps") > 0 && count("t") == 0);
    }
    awaitNoPurger();
  }

  @Test
  void aTableWhosePoliciesHideRowsFromEveryPurgerIsRefusedAtStartUp() throws Exception {
    create(
        """
        CREATE ROLE landlord; GRANT ALL ON SCHEMA s TO landlord; SET ROLE landlord; %s; INSERT INTO t VALUES (0, $BOB);
        CREATE POLICY tenant ON t USING (id > 1); ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; RESET ROLE;
        CREATE ROLE sweeper LOGIN; GRANT USAGE ON SCHEMA s TO sweeper; GRANT SELECT, DELETE ON t TO sweeper; SELECT fenceline_guard.hide_values('sweeper')
        """
            .formatted(ONE_REVOKED),
        "t");
    try (Guard own = testHost.guard("tenants")) {
      var tenant = new GuardedDataSource(own, direct(BY_DEFAULT));
      assertThatThrownBy(tenant::verify)
          .hasMessageContainingAll("no component may purge", "USING (true)");
      create(
          "SELECT fenceline_guard.begin_migration(); CREATE POLICY sweeping ON t TO sweeper USING (true)");
      assertThatThrownBy(tenant::verify).hasMessageContaining("give landlord a policy");
      create(
          "SELECT fenceline_guard.begin_migration(); ALTER POLICY sweeping ON t TO sweeper, landlord");
      tenant.verify();
    }
    awaitNoPurger();
    assertThat(new TablePurge(guard, source("&user=sweeper"), "t").run()).isOne();
    assertThat(count("t")).isOne();
    assertThat(run("TABLE t")).as("what the tenant sees").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ON DELETE CASCADE",
        "ON DELETE SET NULL DEFERRABLE",
        "DEFERRABLE INITIALLY DEFERRED"
      })
  void anyKeyFromATableThatTheOwnerCannotReadIsFollowedOrRefusedAtStartUp(String action)
      throws Exception {
    create(
        """
        DO $$BEGIN CREATE ROLE wards; CREATE ROLE claims; EXCEPTION WHEN duplicate_object THEN END$$; GRANT ALL ON SCHEMA s TO wards, claims;
        SET ROLE wards; %s, (2, $ANN), (3, $ANN); GRANT REFERENCES, TRIGGER ON t TO claims;
        SET ROLE claims; CREATE TABLE bills (parent int REFERENCES t %s, tickets text[] NOT NULL); INSERT INTO bills VALUES (1, $BOB), (2, $ANN); RESET ROLE
        """
            .formatted(ONE_REVOKED, action),
        "bills",
        "t");
    if (action.startsWith("DEFERRABLE")) {
      try (Connection own = direct(BY_DEFAULT).getConnection()) {
        String omissions = "SELECT why FROM fenceline_guard.omissions()";
        assertThat(run(own, omissions))
            .anyMatch(why -> why.contains("grant wards SELECT and DELETE"));
        postgres.execute("GRANT SELECT, DELETE ON s.bills_stored TO wards");
        assertThat(run(own, omissions)).isEmpty();
      }
    }
    assertThat(purge("t")).isEqualTo(2);
    assertThat(run("SELECT parent FROM bills")).containsExactly("1");
  }

  private static void awaitNoPurger() {
    await()
        .atMost(PATIENCE)
        .until(() ->
            Thread.getAllStackTraces().keySet().stream()
                .noneMatch(thread -> thread.getName().startsWith("fenceline-purger")));
  }

  private long purge(String table) throws SQLException {
    return new TablePurge(guard, source(""), table).run();
  }
}
