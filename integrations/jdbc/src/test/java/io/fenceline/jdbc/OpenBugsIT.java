package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.harness.Child;
import io.fenceline.harness.KnownBug;
import io.fenceline.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;

/** What a protected table should do, and does not yet. */
class OpenBugsIT extends Patients {
  @BeforeEach
  void store() throws Exception {
    create(
        "CREATE TABLE t (id serial PRIMARY KEY, value int, tickets text[] NOT NULL); INSERT INTO t VALUES (1, 777, $ANN), (2, 4, $BOB)",
        "t");
  }

  @Test
  @KnownBug(
      name = "dump-of-one-table-is-empty",
      failsWith = "the dump of the table by its own name")
  void aDumpOfOneTableHasItsRows(@TempDir Path directory) throws Exception {
    List<String> command =
        List.of(
            postgres.program("pg_dump").toString(),
            "-h",
            "127.0.0.1",
            "-p",
            "" + postgres.port(),
            "-U",
            "postgres",
            "-t",
            "s.t",
            "postgres");
    try (Child dump = Child.start(directory.resolve("dump"), command)) {
      dump.finish();
      assertThat(dump.output())
          .as("the dump of the table by its own name")
          .contains(bob.toString());
    }
  }

  @Test
  @KnownBug(
      name = "enable-on-stored-name-leaves-no-trace",
      failsWith = "what a role with no policy reads")
  void rowSecurityWithNoPolicyIsEnforcedOrRefusedUnderTheStoredName() throws Exception {
    create("ALTER TABLE t_stored ENABLE ROW LEVEL SECURITY");
    List<String> read = new ArrayList<>();
    var unused = catchThrowable(() -> read.addAll(run("TABLE t")));
    assertThat(read).as("what a role with no policy reads").isEmpty();
  }

  @Test
  @KnownBug(name = "lock-wait-fails-valid-commit", failsWith = "a valid commit that waited")
  void aValidCommitOutlastsAWaitForTheLockOfNotify() throws Exception {
    String notifying = "SELECT pg_logical_emit_message(true, 'x', ''), pg_notify('other', '')";
    String locks = "SELECT count(*) FROM pg_locks WHERE locktype = 'object' AND objid = 0";
    try {
      setStandby("absent");
      var unused =
          inBackground(() -> postgres.number("SELECT count(*) FROM (" + notifying + ") AS sent"));
      await().until(() -> postgres.number(locks) == 1);
      var commit = inBackground(() -> catchThrowable(() -> run("NOTIFY changed")));
      String outwaited = locks + " AND waitstart < now() - interval '2 s'";
      await().until(() -> commit.isDone() || postgres.number(outwaited) == 1);
      setStandby("");
      assertThat(commit.get()).as("a valid commit that waited").isNull();
    } finally {
      setStandby("");
    }
  }

  @Test
  @KnownBug(name = "commit-visible-before-durable", failsWith = "the rows that no standby has")
  void anUncheckedReaderSeesNoRowThatAFailoverCouldTakeAway() throws Exception {
    create(
        "CREATE TABLE outbox (id int); SELECT fenceline_guard.declare_no_patient_data('outbox')");
    long seen;
    try (Connection reader = direct("").getConnection()) {
      setStandby("absent");
      var write = inBackground(() -> run("INSERT INTO outbox VALUES (1)"));
      awaitWaiting("SyncRep");
      seen = run(reader, "TABLE outbox").size();
      setStandby("");
      write.get();
    } finally {
      setStandby("");
    }
    assertThat(seen).as("the rows that no standby has").isZero();
  }

  @Test
  @KnownBug(name = "lasting-call-lands-after-receipt", failsWith = "the sequence after the receipt")
  void aPlainConnectionsCallThatNoRollbackUndoesIsNotMadeAfterTheReceipt() throws Exception {
    String sql = "SELECT setval('t_id_seq', 888) FROM pg_advisory_xact_lock(1)";
    try (Connection blocker = hold("SELECT pg_advisory_xact_lock(1)");
        Connection plain = direct("").getConnection()) {
      var call =
          inBackground(() -> catchThrowable(() -> guard.run(bob, permit -> run(plain, sql))));
      awaitWaiting("advisory");
      plain.abort(Runnable::run);
      call.get();
      cluster.revoke(patient, "bob");
      blocker.rollback();
    }
    await().until(() -> postgres.number(sessions() + " AND state <> 'idle'") == 0);
    assertThat(postgres.number("SELECT last_value FROM s.t_id_seq"))
        .as("the sequence after the receipt")
        .isNotEqualTo(888);
  }

  @Test
  @KnownBug(name = "view-refuses-valid-sql", failsWith = "a grouping by the primary key")
  void aQueryMayGroupByThePrimaryKey() {
    assertThat(catchThrowable(() -> run("SELECT value FROM t GROUP BY id")))
        .as("a grouping by the primary key")
        .isNull();
  }

  @Test
  @KnownBug(
      name = "revoked-rows-stay-unless-purged",
      failsWith = "the revoked rows that are stored")
  void aPurgeFindsTheRevokedRowsThatAPolicyHidesFromItsRole() throws Exception {
    create(
        "SELECT fenceline_guard.begin_migration(); CREATE POLICY tenant ON t USING (id > 1); ALTER TABLE t ENABLE ROW LEVEL SECURITY");
    new TablePurge(guard, source(""), "t").run();
    assertThat(count("t WHERE id = 1")).as("the revoked rows that are stored").isZero();
  }

  /**
   * The server stands still after its check of the time, in a trigger that defers itself into the
   * commit and polls for a lock. No timer ends that, as none acts in a frozen server. The trigger
   * defers itself each time that the window is opened, which a first commit may do several times.
   */
  @Test
  @KnownBug(name = "frozen-receiver-stores-late", failsWith = "the rows after the receipt")
  void aServerThatStandsStillInACommitStoresNothingAfterTheReceipt() throws Exception {
    create(
        """
        CREATE TABLE steps (n int); SELECT fenceline_guard.declare_no_patient_data('steps');
        CREATE FUNCTION stand() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
          IF current_query() !~ 'COMMIT' THEN SET CONSTRAINTS stand DEFERRED; INSERT INTO steps VALUES (2); RETURN NULL; END IF;
          WHILE NOT pg_try_advisory_xact_lock(1) LOOP PERFORM pg_sleep(0.1); END LOOP;
          RETURN NULL; END$$;
        CREATE CONSTRAINT TRIGGER stand AFTER INSERT ON steps INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION stand()
        """);
    connection.setAutoCommit(false);
    run("INSERT INTO t VALUES (3, 5, $CY)");
    run("INSERT INTO steps VALUES (1)");
    try (Connection blocker = hold("SELECT pg_advisory_xact_lock(1)")) {
      var commit = inBackground(() -> catchThrowable(connection::commit));
      awaitWaiting("PgSleep");
      cluster.revoke(patient, "cy");
      blocker.rollback();
      commit.get();
    }
    assertThat(count("t WHERE id = 3")).as("the rows after the receipt").isZero();
  }

  @Test
  @KnownBug(name = "observing-misses-table-refusals", failsWith = "what the observing guard said")
  void theObservingModeNamesAWriteThatProtectionWillRefuse(@TempDir Path logs) throws Exception {
    create("CREATE TABLE later (n int)");
    postgres.declareNoPatientData("s.later");
    Path host = testHost.directory();
    try (Child service =
        Child.java(logs.resolve("log"), Observed.class.getName(), host, postgres.port(), bob)) {
      service.finish();
      assertThat(count("later")).isOne();
      assertThat(service.output()).as("what the observing guard said").contains("later");
    }
  }

  /** A service whose table has no tickets yet, and whose insert gives none. */
  static final class Observed {
    public static void main(String[] arguments) throws Exception {
      var options = GuardOptions.of(Path.of(arguments[0]), "observed", "test", "tests");
      var direct = new PGSimpleDataSource();
      direct.setUrl(TestPostgres.url(Integer.parseInt(arguments[1]), "component"));
      try (Guard own = Guard.open(options.observing());
          Connection database = new GuardedDataSource(own, direct).getConnection()) {
        own.awaitLease(Duration.ofMinutes(1));
        own.run(
            Ticket.parse(arguments[2]),
            permit -> database.createStatement().execute("INSERT INTO s.later VALUES (1)"));
      }
    }
  }
}
