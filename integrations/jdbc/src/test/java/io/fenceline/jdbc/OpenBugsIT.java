package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.harness.Child;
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
  @KnownBug(
      name = "enable-on-stored-name-leaves-no-trace",
      failsWith = "what a role with no policy reads")
  void rowSecurityWithNoPolicyIsEnforcedOrRefusedAfterAnOwnersRestore() throws Exception {
    // The dump that an owner can restore has no event trigger.
    create(
        """
        ALTER EXTENSION plpgsql DROP EVENT TRIGGER fenceline_refuse_enabling; ALTER EXTENSION plpgsql DROP FUNCTION fenceline_refuse_enabling;
        DROP FUNCTION fenceline_refuse_enabling CASCADE
        """);
    create("ALTER TABLE t_stored ENABLE ROW LEVEL SECURITY");
    List<String> read = new ArrayList<>();
    var unused = catchThrowable(() -> read.addAll(run("TABLE t")));
    assertThat(read).as("what a role with no policy reads").isEmpty();
  }

  @Test
  @KnownBug(name = "lock-wait-fails-valid-commit", failsWith = "a valid commit that waited")
  void aValidCommitOutlastsAWaitForTheLockOfNotifyThatBeginsAtTheLastMoment() throws Exception {
    create(
        """
        CREATE FUNCTION late() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(1); NOTIFY changed; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER late AFTER INSERT ON t_stored INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION late()
        """);
    try (Connection blocker = hold("SELECT pg_advisory_xact_lock(1)")) {
      var commit =
          inBackground(() -> catchThrowable(() -> run("INSERT INTO t VALUES (3, 5, $BOB)")));
      awaitWaiting("advisory");
      holdLockOfNotify();
      blocker.rollback();
      String outwaited = NOTIFY_LOCKS + " AND waitstart < now() - interval '2 s'";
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
  @KnownBug(name = "view-refuses-valid-sql", failsWith = "a grouping by the primary key")
  void aQueryMayGroupByThePrimaryKey() {
    assertThat(catchThrowable(() -> run("SELECT value FROM t GROUP BY id")))
        .as("a grouping by the primary key")
        .isNull();
  }
}
