package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Gate;
import io.fenceline.harness.Child;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.KnownBug;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
  @KnownBug(name = "setval-keeps-revoked-value", failsWith = "the sequence after the statement")
  void noRevokedValueStaysInASequence() throws Exception {
    var unused = catchThrowable(() -> run("SELECT setval('t_id_seq', value) FROM t WHERE id = 1"));
    assertThat(postgres.number("SELECT last_value FROM s.t_id_seq"))
        .as("the sequence after the statement")
        .isNotEqualTo(777);
  }

  @Test
  @KnownBug(name = "revoked-child-blocks-plain-parent", failsWith = "the deletion of the parent")
  void aRevokedRowHoldsBackNoParentWithoutTickets() throws Exception {
    create(
        "CREATE TABLE wards (id int PRIMARY KEY); INSERT INTO wards VALUES (777), (4); ALTER TABLE t_stored ADD FOREIGN KEY (value) REFERENCES wards");
    postgres.declareNoPatientData("s.wards");
    assertThat(catchThrowable(() -> run("DELETE FROM wards WHERE id = 777")))
        .as("the deletion of the parent")
        .isNull();
  }

  @Test
  @KnownBug(name = "call-reads-new-exposure", failsWith = "what the call gave")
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

  @Test
  @KnownBug(name = "trigger-relabels-replaced-row", failsWith = "the history after the revoke")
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
  @KnownBug(name = "changed-default-is-ignored-briefly", failsWith = "the new row's value")
  void aRunningServiceNeverIgnoresAChangedDefault() throws Exception {
    run("TABLE t");
    create("ALTER TABLE t_stored ALTER value SET DEFAULT 1");
    postgres.protect("component", "s.t");
    create("ALTER TABLE t_stored ALTER value SET DEFAULT 2");
    var unused = catchThrowable(() -> run("INSERT INTO t (id, tickets) VALUES (3, $BOB)"));
    assertThat(count("t WHERE id = 3 AND value <> 2")).as("the new row's value").isZero();
  }

  @Test
  @KnownBug(name = "purge-leaves-cycles", failsWith = "the rows of the cycle")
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
  @KnownBug(name = "stall-fails-valid-commit", failsWith = "a valid commit that was held up")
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

  @Test
  @KnownBug(name = "plain-commit-lands-late", failsWith = "the rows after the receipt")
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
