package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.guard.EffectOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No statement tells of a commit that a crash or a failover could still take back. */
class DurableReadsIT extends Patients {
  private static final String ADVISORY =
      "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'";

  @BeforeEach
  void store() throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, tickets text[] NOT NULL); INSERT INTO t VALUES (2, $BOB);
        CREATE TABLE outbox (id int); SELECT fenceline_guard.declare_no_patient_data('outbox')
        """,
        "t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO t VALUES (3, $BOB) | SELECT id FROM t WHERE id = 3 | [3]
          DELETE FROM t | SELECT count(*) FROM t | [0]
          INSERT INTO outbox VALUES (3) | TABLE outbox | [3]
          INSERT INTO t VALUES (3, $BOB) | INSERT INTO t VALUES (3, $BOB) ON CONFLICT DO NOTHING | count 0
          INSERT INTO t VALUES (3, $BOB) | INSERT INTO t VALUES (3, $BOB) | t_pkey
          """)
  void aStatementWaitsUntilWhatItSawIsDurable(String write, String read, String answer)
      throws Exception {
    try (Connection reader = source("").getConnection()) {
      reader.setAutoCommit(false);
      setStandby("absent");
      var written = inBackground(() -> run(write));
      awaitWaiting("SyncRep");
      assertThat(run(reader, "SELECT 1")).as("a statement that uses no table").containsExactly("1");
      Future<String> seen = inBackground(() -> outcomeOf(reader, read));
      await().until(() -> seen.isDone() || postgres.number(ADVISORY + " AND NOT granted") == 1);
      assertThat(seen).as("the answer, while no standby has the commit").isNotDone();
      setStandby("");
      written.get();
      assertThat(seen.get()).contains(answer);
      assertThat(postgres.number(ADVISORY)).isZero();
    } finally {
      setStandby("");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesAnEffectsQueryOnAPlainConnection(boolean autoCommit) throws Exception {
    try (Connection reader = direct("").getConnection()) {
      reader.setAutoCommit(autoCommit);
      setStandby("absent");
      var written = inBackground(() -> run("INSERT INTO outbox VALUES (3)"));
      awaitWaiting("SyncRep");
      var seen =
          inBackground(() ->
              guard.call(
                  List.of(cy), EffectOptions.DEFAULT, permit -> run(reader, "TABLE outbox")));
      await().until(() -> seen.isDone() || postgres.number(ADVISORY + " AND NOT granted") == 1);
      assertThat(seen).as("the answer, while no standby has the commit").isNotDone();
      setStandby("");
      written.get();
      assertThat(seen.get()).containsExactly("3");
    } finally {
      setStandby("");
    }
  }

  @Test
  void soDoesItsInsertThatBreaksAKey() throws Exception {
    create("ALTER TABLE outbox ADD PRIMARY KEY (id)");
    String insert = "INSERT INTO outbox VALUES (3)";
    try (Connection repeater = direct("").getConnection()) {
      setStandby("absent");
      var written = inBackground(() -> run(insert));
      awaitWaiting("SyncRep");
      var told =
          inBackground(() ->
              guard.call(
                  List.of(cy), EffectOptions.DEFAULT, permit -> outcomeOf(repeater, insert)));
      await().until(() -> told.isDone() || postgres.number(ADVISORY + " AND NOT granted") == 1);
      assertThat(told).as("the failure, while no standby has the commit").isNotDone();
      setStandby("");
      written.get();
      assertThat(told.get()).contains("outbox_pkey");
    } finally {
      setStandby("");
    }
  }

  private String outcomeOf(Connection reader, String sql) {
    try {
      return run(reader, sql).toString();
    } catch (SQLException failure) {
      return String.valueOf(failure.getMessage());
    }
  }

  @Test
  void aRepeatedInsertThatFindsItsRowMakesItDurable() throws Exception {
    String insert = "INSERT INTO t VALUES (3, $BOB) ON CONFLICT DO NOTHING";
    try {
      setStandby("absent");
      var first = inBackground(() -> catchThrowable(() -> run(insert)));
      awaitWaiting("SyncRep");
      postgres.execute(sessions().replace("count(*)", "pg_cancel_backend(pid)"));
      assertThat(first.get()).hasMessageContaining("not confirmed as durable");
      var repeat = inBackground(() -> run(insert));
      String waiting = sessions() + " AND wait_event = 'SyncRep'";
      await().until(() -> repeat.isDone() || postgres.number(waiting) == 1);
      assertThat(repeat).as("the repeat, while no standby has the row").isNotDone();
      setStandby("");
      repeat.get();
    } finally {
      setStandby("");
    }
  }

  /** As when a cancel ends the commit's message between its two transactions. */
  @Test
  void aLockThatACommitLeftBehindStopsCountingAndIsReleased() throws Exception {
    String halves = "SELECT txid_current(); SELECT fenceline_guard.hold_readers(); ";
    try (Connection writer = direct("").getConnection()) {
      run(writer, "BEGIN; " + halves + "ROLLBACK");
      run(writer, "BEGIN; " + halves + "COMMIT");
      assertThat(postgres.number(ADVISORY)).isOne();
      assertThat(run("SELECT id FROM t")).containsExactly("2");
    }
  }
}
