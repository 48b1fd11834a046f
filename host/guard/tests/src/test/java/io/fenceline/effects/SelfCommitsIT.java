package io.fenceline.effects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.Threads;
import io.fenceline.testkit.TestPostgres;
import java.io.IOException;
import java.io.StringReader;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** The driver's own connection in auto-commit mode, and transactions that end in SQL. */
@Tag("java17")
class SelfCommitsIT extends OnCluster {
  private static TestPostgres postgres;

  private Connection connection;

  @BeforeAll
  static void startDatabase() throws Exception {
    postgres = new TestPostgres();
    postgres.execute("CREATE TABLE notes (id int PRIMARY KEY)");
    postgres.runProtectScript();
    postgres.declareNoPatientData("notes");
  }

  @AfterAll
  static void stopDatabase() throws Exception {
    postgres.close();
  }

  @BeforeEach
  void connect() throws SQLException {
    postgres.execute("TRUNCATE notes");
    connection = DriverManager.getConnection(postgres.url());
  }

  @AfterEach
  void disconnect() throws SQLException {
    connection.close();
  }

  private static void execute(Connection on, String... texts) throws SQLException {
    try (Statement statement = on.createStatement()) {
      for (String sql : texts) {
        statement.execute(sql);
      }
    }
  }

  private static void copy(Connection on, String rows) throws SQLException, IOException {
    on.unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY notes FROM STDIN", new StringReader(rows));
  }

  private void run(String... texts) throws Exception {
    guard.run(ticket, permit -> execute(connection, texts));
  }

  private static long rows() throws SQLException {
    return postgres.number("SELECT count(*) FROM notes");
  }

  private static long sessions(String condition) throws SQLException {
    return postgres.number("SELECT count(*) FROM pg_stat_activity WHERE " + condition);
  }

  /** The network delivers the start of a message in time, and the rest after the receipt. */
  @ParameterizedTest
  @CsvSource({
    "statement, INSERT, simple",
    "statement, INSERT, extended",
    "batch, INSERT, extended",
    "copy, 424, extended",
    "sql, COMM, simple",
    "sql, COMM, extended"
  })
  void nothingThatTheNetworkHoldsUpLandsAfterTheReceipt(String form, String held, String mode)
      throws Exception {
    String insert = "INSERT INTO notes VALUES (1)";
    try (var proxy = new FaultProxy(postgres.port());
        Connection remote =
            DriverManager.getConnection(
                TestPostgres.url(proxy.port(), "postgres")
                    + "&ApplicationName=late&preferQueryMode="
                    + mode);
        Statement statement = remote.createStatement()) {
      proxy.holdAfter(held);
      Future<?> job =
          begin(permit -> {
            switch (form) {
              case "statement" -> statement.execute(insert);
              case "sql" -> execute(remote, "BEGIN", insert, "/* done */ COMMIT WORK;");
              case "copy" -> copy(remote, "4242\n");
              default -> {
                statement.addBatch(insert);
                statement.executeBatch();
              }
            }
          });
      await().until(proxy::isHolding);
      revoke();
      proxy.heal();
      assertRevoked(job);
      remote.abort(Runnable::run);
      await().until(() -> sessions("application_name = 'late'") == 0);
    }
    assertThat(rows()).as("the rows after the receipt").isZero();
  }

  @Test
  void transactionThatBeginsInSqlKeepsItsTicketsUntilItsCommit() throws Exception {
    run("BEGIN", "INSERT INTO notes VALUES (1)");
    revoke();
    assertThatThrownBy(() -> execute(connection, "END")).satisfies(OnCluster::assertRevoked);
    execute(connection, "INSERT INTO notes VALUES (2)");
    assertThat(postgres.number("SELECT sum(id) FROM notes")).isEqualTo(2);
  }

  @Test
  void validStatementsDoWhatTheyWouldWithoutTheGuard() throws Exception {
    run("INSERT INTO notes VALUES (1); INSERT INTO notes VALUES (2)", "VACUUM notes", "", "-- end");
    run("DO $$ BEGIN INSERT INTO notes VALUES (4); END $$", "SELECT '; commit'", "COMMIT");
    run("CREATE FUNCTION one() RETURNS int LANGUAGE sql BEGIN ATOMIC SELECT 1; END");
    run("/* a /* b */ */ begin", "INSERT INTO notes VALUES (100)", "ROLLBACK");
    run("START TRANSACTION; INSERT INTO notes VALUES (8); SAVEPOINT s");
    run("INSERT INTO notes VALUES (200)", "ROLLBACK TO s; SELECT 1", "COMMIT");
    run("BEGIN", "INSERT INTO notes VALUES (300)");
    assertThatThrownBy(() -> run("SELECT 1 / 0")).hasMessageContaining("division");
    run("COMMIT");
    assertThatThrownBy(() -> run("INSERT INTO notes VALUES (1)"))
        .hasMessageContaining("notes_pkey");
    execute(connection, "INSERT INTO notes VALUES (16)");
    assertThat(postgres.number("SELECT sum(id) FROM notes")).isEqualTo(31);
  }

  @Test
  void copyEndsItsTransactionHoweverItEnds() throws Exception {
    var api = connection.unwrap(PGConnection.class).getCopyAPI();
    guard.run(ticket, permit -> copy(connection, "1\n2\n"));
    assertThatThrownBy(() -> guard.run(ticket, permit -> copy(connection, "100\n1\n")))
        .hasMessageContaining("notes_pkey");
    assertThatThrownBy(() -> guard.run(ticket, permit -> api.copyIn("COPY absent FROM STDIN")))
        .hasMessageContaining("absent");
    guard.run(ticket, permit -> api.copyIn("COPY notes FROM STDIN").cancelCopy());
    var open =
        guard.call(
            List.of(ticket), EffectOptions.DEFAULT, permit -> api.copyIn("COPY notes FROM STDIN"));
    guard.run(ticket, permit -> open.writeToCopy(new byte[] {'8', '\n'}, 0, 2));
    revoke();
    assertThatThrownBy(open::endCopy).satisfies(OnCluster::assertRevoked);
    execute(connection, "INSERT INTO notes VALUES (4)");
    assertThat(postgres.number("SELECT sum(id) FROM notes")).isEqualTo(7);
  }

  @Test
  void poolCanResetAConnectionInAnEffectThatWasAborted() throws Exception {
    var reset = new CompletableFuture<String>();
    var unused =
        begin(permit -> {
          while (permit.abortedBy() == null) {
            LockSupport.parkNanos(1_000_000);
          }
          var failure = catchThrowable(() -> connection.setSchema("public"));
          reset.complete(String.valueOf(failure));
        });
    revoke();
    assertThat(reset.get()).isEqualTo("null");
  }

  @Test
  void resultsOutlastTheCommit() throws Exception {
    String sql = "INSERT INTO notes SELECT generate_series(1, ?) RETURNING id";
    try (PreparedStatement insert = connection.prepareStatement(sql)) {
      insert.setInt(1, 5);
      insert.setFetchSize(2);
      guard.run(ticket, permit -> insert.execute());
      ResultSet returned = insert.getResultSet();
      int sum = 0;
      while (returned.next()) {
        sum += returned.getInt(1);
      }
      assertThat(sum).isEqualTo(15);
      assertThat(insert.getFetchSize()).isEqualTo(2);
    }
    assertThat(rows()).isEqualTo(5);
  }

  /** It is large enough for the driver to send it in parts. */
  @Test
  void batchThatFailsReportsNoRowAsStoredThatIsNot() throws Exception {
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO notes VALUES (?)")) {
      for (int id = 0; id <= 2_000; id++) {
        insert.setInt(1, id % 2_000);
        insert.addBatch();
      }
      assertThatThrownBy(() -> guard.run(ticket, permit -> insert.executeBatch()))
          .isInstanceOfSatisfying(
              BatchUpdateException.class,
              failure ->
                  assertThat(failure.getUpdateCounts())
                      .hasSize(2_001)
                      .containsOnly(Statement.EXECUTE_FAILED));
    }
    assertThat(rows()).isZero();
  }

  @Test
  void anotherThreadsStatementIsNotLostWithOneThatIsRolledBack() throws Exception {
    try (Connection locker = DriverManager.getConnection(postgres.url())) {
      execute(locker, "SELECT pg_advisory_lock(1)");
      Future<?> job = begin(permit -> execute(connection, "SELECT pg_advisory_xact_lock(1)"));
      await().until(() -> sessions("wait_event = 'advisory'") == 1);
      var other =
          new FutureTask<>(() -> {
            try (Permit.Scope noPatientData = Gate.exempt()) {
              execute(connection, "INSERT INTO notes VALUES (1)");
            }
            return true;
          });
      Thread thread = Threads.start(other);
      await().until(() -> thread.getState() == Thread.State.WAITING);
      revoke();
      assertRevoked(job);
      other.get();
    }
    assertThat(rows()).isOne();
  }

  @Test
  void transactionWithTicketsIsNotPrepared() throws SQLException {
    assertThatThrownBy(
            () -> run("BEGIN", "INSERT INTO notes VALUES (1)", "PREPARE TRANSACTION 'later'"))
        .hasMessageContaining("use local transactions");
    assertThat(sessions("state = 'idle in transaction'")).isZero();
  }

  /** The abort cancels the wait, which the server then ends with a warning and a success. */
  @ParameterizedTest
  @ValueSource(strings = {"statement", "commit", "exempt"})
  void commitThatNoStandbyHasIsNotReportedAsDone(String form) throws Exception {
    try (TestPostgres primary = new TestPostgres()) {
      primary.execute("CREATE TABLE notes (id int)");
      primary.runProtectScript();
      primary.declareNoPatientData("notes");
      primary.execute("ALTER SYSTEM SET synchronous_standby_names = 'absent'");
      primary.crash();
      var failure = new CompletableFuture<Throwable>();
      var unused =
          begin(permit -> failure.complete(catchThrowable(() -> insertAndCommit(primary, form))));
      String waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
      await().until(() -> primary.number(waiting) == 1);
      revoke();
      assertThat(failure.get())
          .isInstanceOfSatisfying(
              SQLException.class, why -> assertThat(why.getSQLState()).isEqualTo("08007"));
    }
  }

  private static void insertAndCommit(TestPostgres server, String form) throws SQLException {
    try (Connection own = DriverManager.getConnection(server.url());
        Permit.Scope scope = form.equals("exempt") ? Gate.exempt() : () -> {}) {
      own.setAutoCommit(!form.equals("commit"));
      execute(own, "INSERT INTO notes VALUES (1)");
      own.setAutoCommit(true);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; INSERT INTO notes VALUES (1); COMMIT",
        "ROLLBACK; INSERT INTO notes VALUES (1)",
        "COMMIT AND CHAIN"
      })
  void commitThatTheServerCouldNotRefuseIsNotSent(String sql) throws Exception {
    assertThatThrownBy(() -> run(sql)).hasMessageContaining("send COMMIT or ROLLBACK alone");
    assertThat(rows()).isZero();
  }
}
