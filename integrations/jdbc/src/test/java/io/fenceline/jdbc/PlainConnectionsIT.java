package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Gate;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.spi.CommitWindow;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.Threads;
import io.fenceline.testkit.TestPostgres;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Effects on a connection that is not from a guarded data source. */
class PlainConnectionsIT extends Patients {
  private static final String INSERT = "INSERT INTO plain VALUES (1)";

  @BeforeEach
  void store() throws Exception {
    create("CREATE TABLE plain (n int)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"statement", "batch", "copy", "commit", "commit in SQL"})
  void aTableTakesAnEffectsWriteOnlyOnceItIsDeclared(String form) throws Exception {
    try (Connection plain = direct("").getConnection()) {
      Throwable refusal = catchThrowable(() -> write(plain, form));
      assertThat(count("plain")).as("the undeclared rows").isZero();
      assertThat(refusal).hasMessageContaining("declare_no_patient_data");
      postgres.declareNoPatientData("s.plain");
      write(plain, form);
    }
    assertThat(count("plain")).isOne();
  }

  private void write(Connection plain, String form) throws Exception {
    plain.setAutoCommit(!form.startsWith("commit"));
    var copy = plain.unwrap(PGConnection.class).getCopyAPI();
    try (Statement statement = plain.createStatement()) {
      guard.run(
          cy,
          permit -> {
            switch (form) {
              case "copy" -> copy.copyIn("COPY plain FROM STDIN", new StringReader("1"));
              case "batch" -> statement.addBatch(INSERT);
              default -> statement.execute(INSERT);
            }
          });
      switch (form) {
        case "batch" -> statement.executeBatch();
        case "commit" -> plain.commit();
        case "commit in SQL" -> statement.execute("COMMIT");
        default -> {}
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExemptWriteNeedsNoDeclaration(boolean autoCommit) throws Exception {
    try (Connection plain = direct("").getConnection()) {
      plain.setAutoCommit(autoCommit);
      guard.run(
          cy,
          permit -> {
            try (var harmless = Gate.exempt()) {
              run(plain, INSERT);
            }
          });
      plain.setAutoCommit(true);
    }
    assertThat(count("plain")).isOne();
  }

  @Test
  void aDatabaseWithoutTheScriptIsWrittenOnlyIfItIsADeclaredDestination() throws Exception {
    postgres.execute("CREATE DATABASE other");
    try (var proxy = new FaultProxy(postgres.port());
        var upkeep = Gate.exempt();
        Connection plain =
            DriverManager.getConnection(
                TestPostgres.url(proxy.port(), "postgres").replace("/postgres?", "/other?"))) {
      run(plain, "CREATE TABLE plain (n int)");
      assertThatThrownBy(() -> write(plain, "statement")).hasMessageContaining("protect.sql");
      guard.run(cy, permit -> assertThat(run(plain, "TABLE plain")).isEmpty());
      Gate.declare("address:127.0.0.1:" + proxy.port());
      write(plain, "statement");
      assertThat(run(plain, "TABLE plain")).containsExactly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ON CONFLICT DO NOTHING"})
  void aDuplicateGetsNoAnswerWhileNoStandbyHasTheFirst(String clause) throws Exception {
    create("ALTER TABLE plain ADD PRIMARY KEY (n)");
    postgres.declareNoPatientData("s.plain");
    try {
      setStandby("absent");
      var first = insertInBackground("");
      awaitWaiting("SyncRep");
      var duplicate = insertInBackground(clause);
      String waiting = sessions() + " AND wait_event_type = 'Lock'";
      await().until(() -> duplicate.isDone() || postgres.number(waiting) == 1);
      assertThat(duplicate).as("the duplicate, while no standby has the row").isNotDone();
      setStandby("");
      assertThat(first.get()).isNull();
      duplicate.get();
    } finally {
      setStandby("");
    }
  }

  @Test
  void itReturnsAndIsReadByACheckedReaderOnlyOnceTheStandbyHasIt() throws Exception {
    postgres.declareNoPatientData("s.plain");
    try {
      setStandby("absent");
      var commit = insertInBackground("");
      awaitWaiting("SyncRep");
      assertThat(run("TABLE plain")).as("the rows that no standby has").isEmpty();
      assertThat(commit).isNotDone();
      setStandby("");
      assertThat(commit.get()).isNull();
      assertThat(run("TABLE plain")).containsExactly("1");
    } finally {
      setStandby("");
    }
  }

  @Test
  void aRepeatThatFindsItsRowMakesItDurable() throws Exception {
    create("ALTER TABLE plain ADD PRIMARY KEY (n)");
    postgres.declareNoPatientData("s.plain");
    try {
      setStandby("absent");
      var first = insertInBackground("");
      awaitWaiting("SyncRep");
      postgres.execute(sessions().replace("count(*)", "pg_cancel_backend(pid)"));
      assertThat(first.get()).hasMessageContaining("not confirmed as durable");
      var repeat = insertInBackground(" ON CONFLICT DO NOTHING");
      String waiting = sessions() + " AND wait_event = 'SyncRep'";
      await().until(() -> repeat.isDone() || postgres.number(waiting) == 1);
      assertThat(repeat).as("the repeat, while no standby has the row").isNotDone();
      setStandby("");
      assertThat(repeat.get()).isNull();
    } finally {
      setStandby("");
    }
  }

  /** The server would go on waiting for a client that is gone, as for one that was killed. */
  @ParameterizedTest
  @ValueSource(strings = {"statement", "copy", "commit"})
  void aCommitThatWouldWaitForAStandbyDoesNotAppearAfterTheReceipt(String form) throws Exception {
    postgres.declareNoPatientData("s.plain");
    Future<Throwable> write;
    // The server's own port is a declared destination in tests, and a proxy's is not.
    try (var proxy = new FaultProxy(postgres.port());
        var remote = pool(proxy.port(), 1, "&currentSchema=s");
        var own = Gate.exempt()) {
      Connection plain = remote.getConnection();
      write(plain, form);
      setStandby("absent");
      write = inBackground(() -> catchThrowable(() -> write(plain, form)));
      String waiting = sessions() + " AND wait_event = 'SyncRep'";
      await().until(() -> write.isDone() || postgres.number(waiting) == 1);
      plain.abort(Runnable::run);
      cluster.revoke(patient, "cy");
    } finally {
      setStandby("");
    }
    await().until(() -> postgres.number(sessions() + " AND state <> 'idle'") == 0);
    assertThat(count("plain")).as("the rows once it is back").isOne();
    assertThat(write.get()).hasMessageContainingAll("synchronous standby", "GuardedDataSource");
  }

  private Future<Throwable> insertInBackground(String clause) {
    return inBackground(() -> {
      try (Connection plain = direct("").getConnection()) {
        return catchThrowable(() -> guard.run(cy, permit -> run(plain, INSERT + clause)));
      }
    });
  }

  @Test
  void anEffectAddsNothingToACopyThatWouldCommitItself() throws Exception {
    postgres.declareNoPatientData("s.plain");
    byte[] row = {'1', '\n'};
    try (Connection plain = direct("").getConnection();
        var harmless = Gate.exempt()) {
      var copy = plain.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY plain FROM STDIN");
      Throwable refusal =
          catchThrowable(() -> guard.run(cy, permit -> copy.writeToCopy(row, 0, row.length)));
      cluster.revoke(patient, "cy");
      copy.endCopy();
      assertThat(count("plain")).as("the rows after the receipt").isZero();
      assertThat(refusal).hasMessageContaining("setAutoCommit(false)");
    }
  }

  @Test
  void aCopyToTheClientCommitsNoWriteUnchecked() throws Exception {
    String writing = "COPY (" + INSERT + " RETURNING n) TO STDOUT";
    try (Connection plain = direct("").getConnection()) {
      Throwable refusal = catchThrowable(() -> copyOut(plain, writing));
      assertThat(count("plain")).as("the rows that no commit checked").isZero();
      assertThat(refusal).hasMessageContaining("declare_no_patient_data");
      assertThat(copyOut(plain, "COPY (VALUES (1), (2)) TO STDOUT")).isEqualTo("1\n2\n");
      assertThatThrownBy(() -> copyOut(plain, "COPY (SELECT 1 / generate_series(-1, 0)) TO STDOUT"))
          .hasMessageContaining("division by zero");
      postgres.declareNoPatientData("s.plain");
      assertThat(copyOut(plain, writing)).isEqualTo("1\n");
      assertThat(count("plain")).isOne();
    }
  }

  private String copyOut(Connection plain, String sql) throws Exception {
    var rows = new StringWriter();
    guard.run(cy, permit -> plain.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, rows));
    return rows.toString();
  }

  @Test
  void aCopyToTheClientThatIsCancelledStoresNothingAndEndsItsConnection() throws Exception {
    postgres.declareNoPatientData("s.plain");
    try (Connection plain = direct("").getConnection()) {
      var copies = plain.unwrap(PGConnection.class).getCopyAPI();
      String writing = "COPY (" + INSERT + " RETURNING n) TO STDOUT";
      guard.run(cy, permit -> copies.copyOut(writing).cancelCopy());
      assertThat(plain.isClosed()).isTrue();
    }
    assertThat(count("plain")).isZero();
  }

  @Test
  void aWriteThatWaitsBehindAnotherThreadsCopyIsCheckedToo() throws Exception {
    create("CREATE TABLE copied (n int); SELECT fenceline_guard.declare_no_patient_data('copied')");
    try (Connection plain = direct("").getConnection()) {
      var copies = plain.unwrap(PGConnection.class).getCopyAPI();
      var copy =
          guard.call(
              List.of(bob),
              EffectOptions.DEFAULT,
              permit -> copies.copyIn("COPY copied FROM STDIN"));
      var write =
          new FutureTask<>(() -> catchThrowable(() -> guard.run(cy, permit -> run(plain, INSERT))));
      Thread writer = Threads.start(write);
      await()
          .until(() ->
              Stream.of(writer.getStackTrace())
                  .anyMatch(frame -> frame.getMethodName().equals("waitOnLock")));
      guard.run(bob, permit -> copy.endCopy());
      Throwable refusal = write.get();
      assertThat(count("plain")).as("the rows that no commit checked").isZero();
      assertThat(refusal).hasMessageContaining("declare_no_patient_data");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"statement", "copy", "commit"})
  void aWriteUnderAUnitOfWorkIsCheckedAsAnEffectsIs(String form) throws Exception {
    // The server's own port is a declared destination in tests, and a proxy's is not.
    try (var proxy = new FaultProxy(postgres.port());
        var remote = pool(proxy.port(), 1, "&currentSchema=s");
        var own = Gate.exempt()) {
      Connection plain = remote.getConnection();
      Throwable refusal = catchThrowable(() -> writeInUnit(plain, form));
      assertThat(count("plain")).as("the rows that no commit checked").isZero();
      assertThat(refusal).hasMessageContaining("declare_no_patient_data");
      postgres.declareNoPatientData("s.plain");
      writeInUnit(plain, form);
    }
    assertThat(count("plain")).isOne();
  }

  @Test
  void aDeclaredDestinationTakesAUnitOfWorksWriteUnchecked() throws Exception {
    try (Connection plain = direct("").getConnection()) {
      writeInUnit(plain, "statement");
    }
    assertThat(count("plain")).isOne();
  }

  private void writeInUnit(Connection plain, String form) throws Exception {
    plain.setAutoCommit(!form.equals("commit"));
    var unit = new UnitOfWork(guard);
    unit.add(List.of(cy));
    try (var current = unit.makeCurrent()) {
      if (form.equals("copy")) {
        var copies = plain.unwrap(PGConnection.class).getCopyAPI();
        copies.copyIn("COPY plain FROM STDIN", new StringReader("1"));
      } else {
        run(plain, INSERT);
      }
      if (!plain.getAutoCommit()) {
        plain.commit();
      }
    }
  }

  @Test
  void aUnitOfWorksStatementThatIsHeldUpDoesNotLandAfterTheReceipt() throws Exception {
    postgres.declareNoPatientData("s.plain");
    try (var proxy = new FaultProxy(postgres.port());
        var remote = pool(proxy.port(), 1, "&currentSchema=s");
        var own = Gate.exempt()) {
      Connection plain = remote.getConnection();
      proxy.holdAfter("INSERT IN");
      var write = inBackground(() -> catchThrowable(() -> writeInUnit(plain, "statement")));
      await().until(proxy::isHolding);
      cluster.revoke(patient, "cy");
      proxy.heal();
      Throwable refusal = write.get();
      await().until(() -> postgres.number(sessions() + " AND state <> 'idle'") == 0);
      assertThat(count("plain")).as("the rows after the receipt").isZero();
      assertThat(refusal).isNotNull();
    }
  }

  @Test
  void noWriteFollowsACommandThatRefusesATransaction() throws Exception {
    try (Connection plain = direct("").getConnection()) {
      guard.run(cy, permit -> run(plain, "VACUUM plain"));
      var unused =
          catchThrowable(() -> guard.run(cy, permit -> run(plain, "VACUUM plain; " + INSERT)));
    }
    assertThat(count("plain")).as("the rows that no commit checked").isZero();
  }

  /** A window that opens in the future is one after whose opening the clock has stepped back. */
  @Test
  void aCommitIsLateIfTheServersClockHasSteppedBack() throws Exception {
    try (Connection plain = direct("").getConnection();
        Statement statement = plain.createStatement()) {
      plain.setAutoCommit(false);
      statement.execute(INSERT);
      String message = CommitWindow.commit(System.currentTimeMillis() + 3_600_000);
      assertThatThrownBy(() -> CommitWindow.sendWhole(statement, message))
          .isInstanceOfSatisfying(
              SQLException.class,
              late -> assertThat(late.getSQLState()).isEqualTo(CommitWindow.CAME_LATE));
    }
    assertThat(count("plain")).isZero();
  }

  @Test
  void aPlainConnectionsCommitDoesNotLandAfterTheReceipt() throws Exception {
    postgres.declareNoPatientData("s.plain");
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

  @Test
  void aPlainConnectionsCallThatNoRollbackUndoesIsNotMadeAfterTheReceipt() throws Exception {
    create("CREATE SEQUENCE numbers");
    String sql = "SELECT setval('numbers', 888) FROM pg_advisory_xact_lock(1)";
    try (Connection blocker = hold("SELECT pg_advisory_xact_lock(1)");
        Connection plain = direct("").getConnection()) {
      var call =
          inBackground(() -> catchThrowable(() -> guard.run(bob, permit -> run(plain, sql))));
      String waiting = sessions() + " AND wait_event = 'advisory'";
      await().until(() -> call.isDone() || postgres.number(waiting) == 1);
      plain.abort(Runnable::run);
      assertThat(call.get()).hasMessageContainingAll("may call setval", "Gate.exempt()");
      cluster.revoke(patient, "bob");
      blocker.rollback();
    }
    await().until(() -> postgres.number(sessions() + " AND state <> 'idle'") == 0);
    assertThat(postgres.number("SELECT last_value FROM s.numbers"))
        .as("the sequence after the receipt")
        .isNotEqualTo(888);
  }

  @ParameterizedTest
  @ValueSource(strings = {"statement", "batch", "copy", "commit"})
  void norIsOneThatATriggerWouldMake(String form) throws Exception {
    create(
        """
        CREATE SEQUENCE numbers; SELECT fenceline_guard.declare_no_patient_data('plain');
        CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM setval('s.numbers', NEW.n + 887); RETURN NEW; END$$;
        CREATE TRIGGER keep BEFORE INSERT ON plain FOR EACH ROW EXECUTE FUNCTION keep()
        """);
    try (Connection plain = direct("").getConnection()) {
      assertThatThrownBy(() -> write(plain, form)).hasMessageContaining("may call setval");
      assertThat(postgres.number("SELECT last_value FROM s.numbers")).isOne();
      create("DROP TRIGGER keep ON plain");
      write(plain, form);
    }
    assertThat(count("plain")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/* /* old */ set x */", "-- old\rSELECT 1 AS\nset; -- new\r"})
  void norIsOneThatCommentsMakeLookLikeASetting(String start) throws Exception {
    create("CREATE SEQUENCE numbers");
    String sql = start + "SELECT setval('numbers', 888) AS\nset";
    try (Connection plain = direct("").getConnection()) {
      assertThatThrownBy(() -> guard.run(cy, permit -> run(plain, sql)))
          .hasMessageContaining("may call setval");
    }
  }

  @Test
  void theSearchForSuchCallsLeavesTheIsolationLevelToBeSet() throws Exception {
    String set = "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE";
    try (Connection plain = direct("").getConnection()) {
      guard.run(
          cy,
          permit -> {
            for (String sql : List.of("BEGIN", "/* first */ " + set, "TABLE plain", "COMMIT")) {
              run(plain, sql);
            }
            plain.setAutoCommit(false);
            run(plain, set + "; TABLE plain");
            assertThat(run(plain, "SHOW transaction_isolation")).containsExactly("serializable");
          });
    }
  }

  @Test
  void aGuardedConnectionRefusesSuchACallAsSoonAsItsRoleCouldMakeIt() throws Exception {
    run("TABLE plain");
    create("CREATE SEQUENCE numbers");
    assertFails("SELECT setval('numbers', 888)", "may call setval");
  }
}
