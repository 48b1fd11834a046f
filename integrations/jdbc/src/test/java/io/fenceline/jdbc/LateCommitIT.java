package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.harness.Child;
import io.fenceline.harness.FaultProxy;
import io.fenceline.testkit.PausableClock;
import io.fenceline.testkit.TestHost;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.AutoSave;

/** Each test holds a write up somewhere, completes a revoke, and then lets the write go on. */
class LateCommitIT extends Database {
  @Test
  void aWriteThatWaitsForALockLosesOnlyItsRevokedRows() throws Exception {
    var rows = List.of(row("lock", 1), row("bystander", 2));
    try (Connection blocker = hold("LOCK TABLE notes")) {
      Future<BitSet> write = inBackground(() -> notes.putAll(rows));
      awaitWaiting("relation");
      cluster.revoke("lock", "labs");
      blocker.rollback();
      assertThat(write.get().stream()).containsExactly(0);
    }
    assertThat(readable()).containsExactly("bystander");
    assertThat(stored()).isEqualTo(1);
  }

  @Test
  void aDeferredTriggerCannotHoldTheCommitUp() throws Exception {
    postgres.execute(
        """
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON notes_stored INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION slow()
        """);
    var rows = List.of(row("trigger", 1));
    try (Connection blocker = hold("SELECT pg_advisory_xact_lock(1)")) {
      Future<BitSet> write = inBackground(() -> notes.putAll(rows));
      awaitWaiting("advisory");
      cluster.revoke("trigger", "labs");
      blocker.rollback();
      assertThat(write.get().stream()).containsExactly(0);
    }
    assertThat(stored()).isZero();
  }

  /** The network delivers the first part of the commit in time, and the rest late. */
  @ParameterizedTest
  @ValueSource(strings = {"COMM", "COMMIT"})
  void aCommitHeldInTheNetworkFails(String lastToArrive) throws Exception {
    var rows = List.of(row("network", 1));
    try (FaultProxy proxy = new FaultProxy(postgres.port())) {
      GuardedTable<Note> remote = open(guard, proxy.port());
      proxy.holdAfter(lastToArrive);
      Future<BitSet> write = inBackground(() -> remote.putAll(rows));
      await().until(proxy::isHolding);
      cluster.revoke("network", "labs");
      proxy.heal();
      assertThatThrownBy(write::get).hasCauseInstanceOf(SQLException.class);
    }
    awaitNoComponentSession();
    assertThat(stored()).isZero();
  }

  /** The driver's own commit takes several messages, and the first one stops the server's timer. */
  @Test
  void aCommitLandsWithItsFirstWholeMessageOrNever() throws Exception {
    var rows = List.of(row("message", 1));
    try (FaultProxy proxy = new FaultProxy(postgres.port())) {
      GuardedTable<Note> remote = open(guard, proxy.port());
      proxy.holdAfter("COMMIT\\x00+");
      Future<BitSet> write = inBackground(() -> remote.putAll(rows));
      await().until(proxy::isHolding);
      cluster.revoke("message", "labs");
      long storedAtTheReceipt = stored();
      proxy.heal();
      await().until(write::isDone);
      awaitNoComponentSession();
      assertThat(stored()).isEqualTo(storedAtTheReceipt);
    }
  }

  /** The driver closes discarded statements ahead of whatever it sends next. */
  @Test
  void aCommitHeldBehindTheDriversOwnMessageFails() throws Exception {
    var rows = List.of(row("stray", 1));
    try (FaultProxy proxy = new FaultProxy(postgres.port())) {
      var discarding = new PGSimpleDataSource();
      discarding.setPrepareThreshold(1);
      discarding.setPreparedStatementCacheQueries(0);
      GuardedTable<Note> remote = open(guard, proxy.port(), discarding);
      // A first commit may open its window more than once.
      remote.put(row("first", 2));
      postgres.execute("TRUNCATE notes_stored");
      proxy.holdAfter("C\\x00{3}\\x09SS_\\d\\x00");
      Future<BitSet> write = inBackground(() -> remote.putAll(rows));
      await().until(proxy::isHolding);
      cluster.revoke("stray", "labs");
      proxy.heal();
      assertThatThrownBy(write::get)
          .cause()
          .isInstanceOfSatisfying(
              SQLException.class, late -> assertThat(late.getSQLState()).isEqualTo("25P03"));
    }
    awaitNoComponentSession();
    assertThat(stored()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"ALWAYS", "CONSERVATIVE"})
  void aConnectionWithAutosaveCommitsNothing(AutoSave autosave) throws Exception {
    var database = new PGSimpleDataSource();
    database.setAutosave(autosave);
    GuardedTable<Note> table = open(guard, postgres.port(), database);

    assertThatThrownBy(() -> table.put(row("autosave", 1)))
        .hasMessageContaining("autosave must be 'never'");
    awaitNoComponentSession();
    assertThat(stored()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"STOP", "KILL"})
  void aCommitFromAFrozenOrDeadSenderFails(String signal, @TempDir Path logs) throws Exception {
    Ticket ticket = cluster.grant("sender", "labs");
    Path host = testHost.directory();
    try (FaultProxy proxy = new FaultProxy(postgres.port())) {
      proxy.holdAfter("COMM");
      try (Child writer =
          Child.java(logs.resolve("log"), Writer.class.getName(), host, proxy.port(), ticket)) {
        writer.await("the commit", proxy::isHolding);
        writer.signal(signal);
        cluster.revoke("sender", "labs");
        proxy.heal();
        awaitNoComponentSession();
        assertThat(stored()).isZero();
      }
    }
  }

  @Test
  void aSilentStandbyDelaysTheAnswerButNotTheCommit() throws Exception {
    var rows = List.of(row("standby", 1));
    try {
      setStandby("absent");
      Future<BitSet> write = inBackground(() -> notes.putAll(rows));
      awaitWaiting("SyncRep");
      assertThat(stored()).as("committed before the revoke").isEqualTo(1);
      cluster.revoke("standby", "labs");
      assertThat(write).as("not reported as durable").isNotDone();
      setStandby("");
      assertThat(write.get().isEmpty()).isTrue();
    } finally {
      setStandby("");
    }
  }

  @Test
  void theFlushIsAsDurableAsItsTransactionAskedAndLeavesTheSessionAsItWas() throws Exception {
    Ticket ticket = cluster.grant("asked", "labs");
    try (var pool = pool(postgres.port(), 1, "&options=-csynchronous_commit=off");
        Connection connection = new GuardedDataSource(guard, pool).getConnection()) {
      connection.setAutoCommit(false);
      connection.unwrap(GuardedConnection.class).join(List.of(ticket));
      Statement statement = connection.createStatement();
      statement.execute("SET LOCAL synchronous_commit = on");
      statement.execute("INSERT INTO notes VALUES (1, 'x', '{" + ticket + "}')");
      Future<?> commit;
      try {
        setStandby("absent");
        commit =
            inBackground(() -> {
              connection.commit();
              return null;
            });
        awaitWaiting("SyncRep");
      } finally {
        setStandby("");
      }
      commit.get();
      ResultSet setting = statement.executeQuery("SHOW synchronous_commit");
      assertThat(setting.next() ? setting.getString(1) : "").isEqualTo("off");
    }
  }

  /** NOTIFY takes a lock inside COMMIT, which another session holds as it waits for a standby. */
  @Test
  void aNotifyTriggerCannotHoldTheCommitUp() throws Exception {
    postgres.execute(
        """
        CREATE FUNCTION ping() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN NOTIFY changed; RETURN NULL; END';
        CREATE TRIGGER ping AFTER INSERT ON notes_stored EXECUTE FUNCTION ping()
        """);
    notes.put(row("notified", 1));
    var rows = List.of(row("notify", 2));
    Future<BitSet> write;
    try {
      holdLockOfNotify();
      write = inBackground(() -> notes.putAll(rows));
      await()
          .pollInterval(Duration.ofMillis(10))
          .until(() -> write.isDone() || postgres.number(NOTIFY_LOCKS) == 2);
      cluster.revoke("notify", "labs");
    } finally {
      setStandby("");
    }
    await().until(write::isDone);
    assertThat(stored()).isEqualTo(1);
    assertThatThrownBy(write::get).hasMessageContaining("missed its window");
  }

  @Test
  void norCanOneThatIsKnownAndSoWaitsForThatLockBeforeItsCheck() throws Exception {
    postgres.execute(
        """
        CREATE FUNCTION ring() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN NOTIFY changed; RETURN NULL; END';
        CREATE TRIGGER ring AFTER INSERT ON notes_stored EXECUTE FUNCTION ring()
        """);
    notes = open(guard, postgres.port());
    notes.put(row("notified", 1));
    var rows = List.of(row("notify", 2));
    Future<BitSet> write;
    try {
      holdLockOfNotify();
      write = inBackground(() -> notes.putAll(rows));
      await()
          .pollInterval(Duration.ofMillis(10))
          .until(() ->
              write.isDone() || postgres.number(sessions() + " AND query ~ 'AS notifier'") == 1);
      cluster.revoke("notify", "labs");
    } finally {
      setStandby("");
    }
    await().until(write::isDone);
    assertThat(stored()).isEqualTo(1);
    assertThat(write.get().stream()).as("the rows left out as revoked").containsExactly(0);
  }

  @Test
  void aCancelledWaitForTheStandbyIsNotReportedAsDurable() throws Exception {
    var rows = List.of(row("cancelled", 1));
    try {
      setStandby("absent");
      Future<BitSet> write = inBackground(() -> notes.putAll(rows));
      awaitWaiting("SyncRep");
      postgres.execute(sessions().replace("count(*)", "pg_cancel_backend(pid)"));
      assertThatThrownBy(write::get).hasMessageContaining("not confirmed as durable");
    } finally {
      setStandby("");
    }
  }

  /** The host is cut off too, so that no news of the revoke can come to its aid. */
  @Test
  @Tag("embedded-servers")
  void aLeaseFromBeforeAPauseThatTheClockMissedIsRefused() throws Exception {
    var clock = new PausableClock();
    TestHost host = cluster.addHostOnClock("paused", clock);
    Guard guest = host.guard("store");
    GuardedTable<Note> table = open(guest, postgres.port());
    Ticketed<Note> revoked = row("paused", 1);
    Ticketed<Note> valid = row("still-valid", 2);
    table.put(valid);

    clock.pause();
    host.cutOff();
    cluster.revoke("paused", "labs");
    clock.resume();
    assertThat(guest.awaitLease(Duration.ZERO)).as("the lease looks live").isTrue();
    GuardedTable<Note> openedLate = open(guest, postgres.port());
    var other = Ticketed.of(revoked.tickets(), new Note(3, "late"));
    Future<?> late = inBackground(() -> openedLate.putAll(List.of(other)));
    assertThatThrownBy(() -> table.put(revoked)).hasMessageStartingWith("lease expired");
    assertThatThrownBy(late::get).cause().hasMessageStartingWith("lease expired");
    assertThat(stored()).isEqualTo(1);

    host.heal();
    await().atMost(Duration.ofSeconds(30)).ignoreExceptions().untilAsserted(() -> table.put(valid));
  }

  /** A component that writes one row. */
  static final class Writer {
    public static void main(String[] arguments) throws Exception {
      Guard own = Guard.open(GuardOptions.of(Path.of(arguments[0]), "writer", "test", "tests"));
      own.awaitLease(Duration.ofMinutes(1));
      open(own, Integer.parseInt(arguments[1]))
          .put(Ticketed.of(Ticket.parse(arguments[2]), new Note(1, "late")));
    }
  }
}
