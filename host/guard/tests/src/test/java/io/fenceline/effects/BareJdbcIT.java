package io.fenceline.effects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.guard.EffectOptions;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.Threads;
import io.fenceline.testkit.TestPostgres;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** The driver's own connection, whose commit or batch comes after the effects that filled it. */
@Tag("java17")
class BareJdbcIT extends OnCluster {
  private static TestPostgres postgres;

  private Connection connection;
  private PreparedStatement insert;

  @BeforeAll
  static void startDatabase() throws Exception {
    postgres = new TestPostgres();
    postgres.execute("CREATE TABLE notes (body text)");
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
    insert = connection.prepareStatement("INSERT INTO notes VALUES ('a note')");
  }

  @AfterEach
  void disconnect() throws SQLException {
    connection.close();
  }

  private void write(Ticket under) throws Exception {
    guard.run(under, permit -> insert.executeUpdate());
  }

  private static long rows() throws SQLException {
    return postgres.number("SELECT count(*) FROM notes");
  }

  private static void assertRefused(ThrowingCallable call) throws SQLException {
    assertThatThrownBy(call).isInstanceOf(SQLException.class).satisfies(OnCluster::assertRevoked);
    assertThat(rows()).isZero();
  }

  @Test
  void commitAfterTheReceiptRollsBackAndTheConnectionServesOn() throws Exception {
    connection.setAutoCommit(false);
    write(ticket);
    write(othersTicket);
    revoke();
    assertRefused(connection::commit);
    write(othersTicket);
    connection.commit();
    assertThat(rows()).isOne();
  }

  @Test
  void soDoesTheCommitThatEndsManualMode() throws Exception {
    connection.setAutoCommit(false);
    write(ticket);
    revoke();
    assertRefused(() -> connection.setAutoCommit(true));
  }

  @Test
  void soDoesACommitAfterACopy() throws Exception {
    connection.setAutoCommit(false);
    var copy = connection.unwrap(PGConnection.class).getCopyAPI();
    guard.run(ticket, permit -> copy.copyIn("COPY notes FROM STDIN", new StringReader("a note")));
    write(othersTicket);
    revoke();
    assertRefused(connection::commit);
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "SELECT 1; /* done */ end"})
  void soDoesACommitInSqlUnderAnotherTicket(String sql) throws Exception {
    connection.setAutoCommit(false);
    write(ticket);
    revoke();
    try (Statement plain = connection.createStatement()) {
      assertRefused(() -> guard.run(othersTicket, permit -> plain.execute(sql)));
    }
  }

  @Test
  void soDoesOneInAPreparedStatementsBatch() throws Exception {
    connection.setAutoCommit(false);
    write(ticket);
    revoke();
    try (PreparedStatement commit = connection.prepareStatement("COMMIT")) {
      commit.addBatch();
      assertRefused(() -> guard.run(othersTicket, permit -> commit.executeBatch()));
    }
  }

  /** The test kit declares the server's own port to the gate, and not a proxy's. */
  @Test
  void refusalHasItsOwnStateWhereTheGateWatchesTheSocket() throws Exception {
    try (var proxy = new FaultProxy(postgres.port());
        Connection remote =
            guard.call(
                List.of(othersTicket),
                EffectOptions.DEFAULT,
                permit ->
                    DriverManager.getConnection(TestPostgres.url(proxy.port(), "postgres")))) {
      remote.setAutoCommit(false);
      guard.run(
          ticket,
          permit -> remote.createStatement().execute("INSERT INTO notes VALUES ('a note')"));
      revoke();
      assertThatThrownBy(remote::commit)
          .isInstanceOfSatisfying(
              SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("FL001"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "autosave=never",
        "autosave=conservative",
        "autosave=always",
        "prepareThreshold=-1"
      })
  void validCommitOutlastsAStall(String setting) throws Exception {
    try (var proxy = new FaultProxy(postgres.port())) {
      proxy.holdAfter("COMM");
      Threads.start(() -> {
        await().until(proxy::isHolding);
        LockSupport.parkNanos(1_000_000_000);
        proxy.heal();
      });
      guard.run(
          ticket,
          permit -> {
            try (Connection remote =
                DriverManager.getConnection(
                    TestPostgres.url(proxy.port(), "postgres") + "&" + setting)) {
              remote.setAutoCommit(false);
              remote.createStatement().execute("INSERT INTO notes VALUES ('a note')");
              remote.commit();
            }
          });
    }
    assertThat(rows()).isOne();
  }

  @Test
  void commitThatADeferredConstraintFailsEndsItsTransaction() throws Exception {
    connection.setAutoCommit(false);
    try (Statement plain = connection.createStatement()) {
      write(ticket);
      plain.execute(
          "CREATE TABLE once (n int UNIQUE INITIALLY DEFERRED); INSERT INTO once VALUES (1), (1)");
    }
    assertThatThrownBy(connection::commit).hasMessageContaining("once_n_key");
    write(ticket);
    connection.commit();
    assertThat(rows()).isOne();
  }

  @Test
  void batchThatIsSentAfterTheReceiptIsDropped() throws Exception {
    guard.run(ticket, permit -> insert.addBatch());
    revoke();
    assertRefused(insert::executeBatch);
    guard.run(othersTicket, permit -> insert.addBatch());
    assertThat(insert.executeBatch()).containsExactly(1);
  }

  @Test
  void batchPassesItsTicketsToItsTransaction() throws Exception {
    connection.setAutoCommit(false);
    guard.run(ticket, permit -> insert.addBatch());
    assertThat(insert.executeLargeBatch()).containsExactly(1);
    revoke();
    assertRefused(connection::commit);
  }

  @Test
  void ticketsEndWithTheirTransactionHoweverItEnds() throws Exception {
    connection.setAutoCommit(false);
    try (Statement plain = connection.createStatement()) {
      write(ticket);
      connection.rollback();
      write(ticket);
      plain.execute("COMMIT");
      guard.run(ticket, permit -> insert.addBatch());
      insert.clearBatch();
      revoke();
      insert.addBatch();
      insert.executeBatch();
      connection.commit();
    }
    assertThat(rows()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"NOTIFY jobs", "INSERT INTO far VALUES ('a note')"})
  void refusedCommitFailsAlthoughItsWorkTookNoTransactionId(String sql) throws Exception {
    postgres.execute(
        """
        DROP EXTENSION IF EXISTS postgres_fdw CASCADE; CREATE EXTENSION postgres_fdw;
        CREATE SERVER self FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%d');
        CREATE USER MAPPING FOR postgres SERVER self; CREATE FOREIGN TABLE far (body text) SERVER self OPTIONS (table_name 'notes')
        """
            .formatted(postgres.port()));
    connection.setAutoCommit(false);
    try (Statement plain = connection.createStatement()) {
      guard.run(othersTicket, permit -> plain.execute(sql));
      guard.run(ticket, permit -> plain.execute("SELECT 1"));
    }
    revoke();
    assertRefused(connection::commit);
  }

  @Test
  void soDoesOneWithNoLeaseWhateverItSeemsToHaveDone() throws Exception {
    postgres.execute("CREATE FUNCTION ping() RETURNS void LANGUAGE sql AS 'NOTIFY jobs'");
    connection.setAutoCommit(false);
    try (Statement plain = connection.createStatement()) {
      guard.run(ticket, permit -> plain.execute("SELECT ping()"));
    }
    host.cutOff();
    try {
      await().until(() -> !guard.hasLease());
      assertThatThrownBy(connection::commit).hasMessageStartingWith("lease expired");
    } finally {
      host.heal();
      guard.awaitLease(PATIENCE);
    }
  }

  @Test
  void commitMayHaveMoreThanHalfOfTheTicketsThatAGuardCanHold() throws Exception {
    List<Ticket> many = new ArrayList<>();
    for (int part = 0; part < 17; part++) {
      String patient = "many-" + part;
      IntStream.range(0, 500)
          .mapToObj(n ->
              cluster.client().grant(new Grant(Targets.grant(patient + "-" + n, "app", "labs"), 0)))
          .toList()
          .forEach(granted -> many.add(Ticket.parse(FencelineClient.await(granted))));
    }
    connection.setAutoCommit(false);
    guard.call(many, EffectOptions.DEFAULT, permit -> insert.executeUpdate());
    connection.commit();
    assertThat(rows()).isOne();
  }

  @Test
  void transactionThatOnlyReadEndsQuietly() throws Exception {
    connection.setAutoCommit(false);
    try (Statement query = connection.createStatement()) {
      guard.run(ticket, permit -> query.execute("SELECT * FROM notes"));
    }
    revoke();
    connection.commit();
    assertThat(postgres.number("SELECT count(*) FROM pg_locks WHERE relation = 'notes'::regclass"))
        .isZero();
  }
}
