package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.harness.Child;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.KnownBug;
import io.fenceline.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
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
  @KnownBug(name = "hidden-call-keeps-revoked-value", failsWith = "the sequence after the call")
  void noRevokedValueStaysInASequenceWhateverSetsIt() throws Exception {
    create(
        "CREATE FUNCTION call(name text, n int) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE format(''SELECT %I(%L, %s)'', name, ''t_id_seq'', n); END'");
    var unused = catchThrowable(() -> run("SELECT call('setval', value) FROM t WHERE id = 1"));
    assertThat(postgres.number("SELECT last_value FROM s.t_id_seq"))
        .as("the sequence after the call")
        .isNotEqualTo(777);
  }

  @Test
  @KnownBug(name = "revoked-child-blocks-key-change", failsWith = "the change of the parent's key")
  void aRevokedRowHoldsBackNoChangeOfItsParentsKey() throws Exception {
    create(
        "CREATE TABLE wards (id int PRIMARY KEY); INSERT INTO wards VALUES (777), (4); ALTER TABLE t_stored ADD FOREIGN KEY (value) REFERENCES wards");
    postgres.declareNoPatientData("s.wards");
    assertThat(catchThrowable(() -> run("UPDATE wards SET id = 5 WHERE id = 777")))
        .as("the change of the parent's key")
        .isNull();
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
      await().until(() -> commit.isDone() || postgres.number(locks) == 2);
      Thread.sleep(1_000);
      setStandby("");
      assertThat(commit.get()).as("a valid commit that waited").isNull();
    } finally {
      setStandby("");
    }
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
  void aRevokedRowLeavesTheTableByDefault() throws Exception {
    assertThat(run("SELECT id FROM t")).containsExactly("2");
    Thread.sleep(2_000);
    assertThat(count("t WHERE id = 1")).as("the revoked rows that are stored").isZero();
  }

  @Test
  @KnownBug(name = "commit-visible-before-durable", failsWith = "the rows that a reader sees")
  void aRowIsNotReadBeforeItIsDurable() throws Exception {
    setStandby("absent");
    try (Connection reader = source("").getConnection()) {
      var insert = inBackground(() -> run("INSERT INTO t VALUES (3, 5, $BOB)"));
      awaitWaiting("SyncRep");
      List<String> seen = run(reader, "SELECT id FROM t WHERE id = 3");
      setStandby("");
      insert.get();
      assertThat(seen).as("the rows that a reader sees").isEmpty();
    } finally {
      setStandby("");
    }
  }

  @Test
  @KnownBug(name = "plain-statement-lands-late", failsWith = "the rows after the receipt")
  void aPlainStatementThatCommitsItselfDoesNotLandAfterTheReceipt() throws Exception {
    create("CREATE TABLE plain (n int)");
    try (var proxy = new FaultProxy(postgres.port());
        var remote = pool(proxy.port(), 1, "&currentSchema=s&preferQueryMode=simple");
        var own = Gate.exempt()) {
      Connection plain = remote.getConnection();
      proxy.holdAfter("INSERT");
      var insert =
          inBackground(() ->
              catchThrowable(
                  () -> guard.run(cy, permit -> run(plain, "INSERT INTO plain VALUES (1)"))));
      await().until(proxy::isHolding);
      cluster.revoke(patient, "cy");
      proxy.heal();
      insert.get();
      Thread.sleep(1_000);
      assertThat(count("plain")).as("the rows after the receipt").isZero();
    }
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
