package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.zaxxer.hikari.HikariDataSource;
import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.harness.Child;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.FreePorts;
import io.fenceline.testkit.TestHost;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import javax.sql.DataSource;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.jdbc.datasource.TransactionAwareDataSourceProxy;
import org.springframework.transaction.support.TransactionTemplate;

/** Ordinary JDBC code on a guarded data source. The table {@code events} has no tickets. */
@Tag("java17")
class GuardedDataSourceIT extends Database {
  private static final String EVENT = "INSERT INTO events DEFAULT VALUES";

  private HikariDataSource pool;
  private DataSource source;

  @BeforeEach
  void connect() throws SQLException {
    postgres.execute(
        """
        DROP TABLE IF EXISTS events; CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY);
        GRANT ALL ON events TO component
        """);
    postgres.declareNoPatientData("events");
    pool = pool(postgres.port(), 2, "");
    source = new GuardedDataSource(guard, pool);
  }

  @AfterEach
  void disconnect() {
    pool.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"commit", "auto-commit", "statement", "metadata", "result"})
  void aTransactionIsCheckedHoweverItCommitsAfterItsEffect(String how) throws Exception {
    Ticket ticket = cluster.grant(how, "labs");
    try (Connection connection = begin(source)) {
      Statement statement = connection.createStatement();
      guard.run(ticket, unused -> statement.execute(EVENT));
      ResultSet result = statement.executeQuery("SELECT 1");
      cluster.revoke(how, "labs");
      assertRefused(
          SqlStates.REVOKED,
          () -> {
            switch (how) {
              case "auto-commit" -> connection.setAutoCommit(true);
              case "statement" -> statement.getConnection().commit();
              case "metadata" -> connection.getMetaData().getConnection().commit();
              case "result" -> result.getStatement().getConnection().commit();
              default -> connection.commit();
            }
          });
      assertThat(events()).isZero();

      statement.execute(EVENT);
      connection.commit();
      assertThat(events()).as("the connection's next transaction").isOne();
    }
  }

  @Test
  void aBatchThatAutoCommitsAfterItsEffectIsChecked() throws Exception {
    Ticket ticket = cluster.grant("batched", "labs");
    Ticket other = cluster.grant("batched", "drugs");
    try (Connection connection = source.getConnection();
        Statement statement = connection.createStatement()) {
      guard.run(ticket, unused -> statement.addBatch(EVENT));
      cluster.revoke("batched", "labs");
      assertRefused(SqlStates.REVOKED, statement::executeBatch);
      assertThat(events()).isZero();

      guard.run(other, unused -> statement.addBatch(EVENT));
      assertThat(statement.executeBatch()).containsExactly(1);
      assertThat(events()).isOne();
    }
  }

  @Test
  void aSavepointLetsTheOthersCommitPastAJobThatWasRevokedBeforeItBegan() throws Exception {
    Ticket valid = cluster.grant("saved", "labs");
    Ticket revoked = cluster.grant("saved", "drugs");
    cluster.revoke("saved", "drugs");
    try (Connection connection = begin(source);
        Statement statement = connection.createStatement()) {
      for (Ticket ticket : List.of(valid, revoked, valid)) {
        Savepoint before = connection.setSavepoint();
        try {
          guard.run(ticket, unused -> statement.execute(EVENT));
        } catch (Refused refused) {
          connection.rollback(before);
        }
      }
      connection.commit();
    }
    assertThat(events()).isEqualTo(2);
  }

  /** An ORM notes the write during the effect, and sends it when the transaction ends. */
  @Test
  void aWriteThatIsSentAfterItsEffectAndWaitsForALockDoesNotLand() throws Exception {
    Ticket ticket = cluster.grant("flushed", "labs");
    try (Connection blocker = hold("LOCK TABLE events")) {
      Future<?> work =
          inBackground(() -> {
            try (Connection connection = begin(source)) {
              guard.run(ticket, unused -> {});
              connection.createStatement().execute(EVENT);
              connection.commit();
              return null;
            }
          });
      awaitWaiting("relation");
      cluster.revoke("flushed", "labs");
      blocker.rollback();
      assertThatThrownBy(work::get).hasRootCauseInstanceOf(Refused.class);
    }
    assertThat(events()).isZero();
  }

  @Test
  void aHalfDoneEffectStaysOutEvenIfItsRefusalIsCaughtAndTheLeaseComesBack() throws Exception {
    TestHost host = cluster.addHost("cut-off");
    Guard alone = host.guard("store");
    Ticket ticket = cluster.grant("halfway", "labs");
    try (Connection connection = begin(new GuardedDataSource(alone, pool))) {
      Guard.Effect<Exception> loop =
          permit -> {
            connection.createStatement().execute(EVENT);
            host.cutOff();
            while (true) {
              permit.check();
              Thread.sleep(10);
            }
          };
      assertThatThrownBy(() -> alone.run(ticket, loop)).hasMessageStartingWith("lease expired");
      host.heal();
      assertThat(alone.awaitLease(Duration.ofSeconds(30))).isTrue();
      assertRefused(SqlStates.LEASE_EXPIRED, connection::commit);
    }
    assertThat(events()).isZero();
  }

  /** The effect is direct, so this process would be killed if the wait went on. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevokeCancelsAWaitForALockAndSparesTheConnection(boolean pooler) throws Exception {
    String patient = "waiting-" + pooler;
    Ticket ticket = cluster.grant(patient, "labs");
    int port = FreePorts.one();
    try (Child unused = postgres.startPgBouncer(port, "component");
        var own = pool(pooler ? port : postgres.port(), 1, "&prepareThreshold=0")) {
      var jdbc = new JdbcTemplate(new GuardedDataSource(guard, own));
      try (Connection ignored = hold("LOCK TABLE events")) {
        Future<?> work = runInBackground(ticket, unusedToo -> jdbc.update(EVENT));
        awaitWaiting("relation");
        cluster.revoke(patient, "labs");
        assertThatThrownBy(work::get).cause().hasMessageStartingWith("revoked");
        await().until(() -> postgres.number(sessions() + " AND wait_event = 'relation'") == 0);
      }
      guard.run(cluster.grant("other", "labs"), ignored -> jdbc.update(EVENT));
    }
    assertThat(events()).isOne();
  }

  @Test
  void aRevokeEndsAWaitForAServerThatDoesNotAnswer() throws Exception {
    Ticket ticket = cluster.grant("silent", "labs");
    try (FaultProxy proxy = new FaultProxy(postgres.port());
        var remote = pool(proxy.port(), 1, "")) {
      var jdbc = new JdbcTemplate(new GuardedDataSource(guard, remote));
      proxy.holdAfter("DEFAULT VAL");
      Future<?> work = runInBackground(ticket, unused -> jdbc.update(EVENT));
      await().until(proxy::isHolding);
      cluster.revoke("silent", "labs");
      assertThatThrownBy(work::get).cause().hasMessageStartingWith("revoked");
      proxy.heal();
      guard.run(cluster.grant("other", "labs"), unused -> jdbc.update(EVENT));
    }
    awaitNoComponentSession();
    assertThat(events()).isOne();
  }

  @Test
  void anAutoCommitThatIsHeldInTheNetworkFails() throws Exception {
    Ticket ticket = cluster.grant("held", "labs");
    try (FaultProxy proxy = new FaultProxy(postgres.port());
        var remote = pool(proxy.port(), 1, "")) {
      var jdbc = new JdbcTemplate(new GuardedDataSource(guard, remote));
      proxy.holdAfter("; COMM");
      Future<?> work = runInBackground(ticket, unused -> jdbc.update(EVENT));
      await().until(proxy::isHolding);
      cluster.revoke("held", "labs");
      proxy.heal();
      assertThatThrownBy(work::get).hasCauseInstanceOf(Refused.class);
    }
    awaitNoComponentSession();
    assertThat(events()).isZero();
  }

  @Test
  void aTransactionDependsOnTheRowsThatItWritesAndOnThoseThatItRead() throws Exception {
    notes.put(row("read", 1));
    String[] tickets = {cluster.grant("written", "labs").toString()};
    try (Connection writer = begin(source);
        Connection reader = begin(source)) {
      PreparedStatement insert = writer.prepareStatement("INSERT INTO notes VALUES (2, 'x', ?)");
      insert.setArray(1, writer.createArrayOf("text", tickets));
      insert.addBatch();
      insert.executeBatch();
      cluster.revoke("written", "labs");
      assertRefused(SqlStates.REVOKED, writer::commit);

      for (Connection connection : List.of(reader, writer)) {
        assertThat(connection.createStatement().executeQuery("TABLE notes").next()).isTrue();
      }
      writer.createStatement().execute(EVENT);
      cluster.revoke("read", "labs");
      reader.commit();
      assertRefused(SqlStates.REVOKED, writer::commit);

      notes.put(row("live", 1));
      assertThatThrownBy(() -> writer.createStatement().execute("UPDATE notes SET note_text = ''"))
          .hasMessageContaining("needs a ticket");
    }
    assertThat(stored()).isOne();
    assertThat(events()).isZero();
  }

  @Test
  void aCommitInSqlIsRefusedOnlyUnderATicket() throws Exception {
    Ticket ticket = cluster.grant("sql", "labs");
    try (Connection connection = source.getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; " + EVENT + "; COMMIT");
      statement.execute("VACUUM events");
      for (String sql :
          List.of(EVENT + "; /* done */ commit", "DO 'BEGIN " + EVENT + "; COMMIT; END'")) {
        assertThatThrownBy(() -> guard.run(ticket, unused -> statement.execute(sql)))
            .isInstanceOf(SQLException.class);
      }
      assertThatThrownBy(() -> guard.run(ticket, unused -> connection.unwrap(PGConnection.class)))
          .hasMessageContaining("would commit unchecked");
    }
    assertThat(events()).isOne();
  }

  @Test
  void savepointsCursorsAndGeneratedKeysWorkAsUsual() throws Exception {
    notes.putAll(List.of(row("usual", 1), row("usual", 2), row("usual", 3)));
    try (Connection connection = begin(source)) {
      connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
      Savepoint start = connection.setSavepoint();
      assertThat(connection.createStatement().executeQuery("TABLE notes").next()).isTrue();
      connection.rollback(start);

      PreparedStatement all = connection.prepareStatement("TABLE notes");
      all.setFetchSize(1);
      for (ResultSet rows = all.executeQuery(); rows.next(); ) {
        var insert = connection.prepareStatement(EVENT, Statement.RETURN_GENERATED_KEYS);
        insert.executeUpdate();
        ResultSet keys = insert.getGeneratedKeys();
        assertThat(keys.next() && keys.getInt(1) == rows.getInt("id")).isTrue();
      }
      connection.commit();
    }
    assertThat(events()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTableJoinsItsCallersTransaction(boolean poolAutoCommits) throws Exception {
    pool.setAutoCommit(poolAutoCommits);
    var table =
        new GuardedTable<>(guard, new TransactionAwareDataSourceProxy(source), "notes", Note.class);
    var transactions = new TransactionTemplate(new DataSourceTransactionManager(source));
    String patient = "caller-" + poolAutoCommits;
    var note = row(patient, 1);
    Runnable work =
        () ->
            assertThatCode(
                    () -> {
                      table.put(note);
                      new JdbcTemplate(source).update(EVENT);
                      assertThat(table.fetch("id = 1")).hasSize(1);
                    })
                .doesNotThrowAnyException();

    transactions.executeWithoutResult(status -> {
      work.run();
      status.setRollbackOnly();
    });
    assertThat(stored() + events()).isZero();

    transactions.executeWithoutResult(unused -> work.run());
    table.put(row("alone", 2));
    assertThat(stored() + events()).isEqualTo(3);

    assertThatThrownBy(() ->
            transactions.executeWithoutResult(unused -> {
              work.run();
              cluster.revoke(patient, "labs");
            }))
        .hasRootCauseInstanceOf(Refused.class);
    assertThat(events()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTableRefusesACallersTransactionThatNothingWouldCheck(boolean poolAutoCommits)
      throws Exception {
    pool.setAutoCommit(poolAutoCommits);
    var table =
        new GuardedTable<>(guard, new TransactionAwareDataSourceProxy(pool), "notes", Note.class);
    new TransactionTemplate(new DataSourceTransactionManager(pool))
        .executeWithoutResult(status -> {
          new JdbcTemplate(pool).update(EVENT);
          assertThatThrownBy(() -> table.put(row("unchecked", 1)))
              .hasMessageContaining("put a GuardedDataSource around the pool");
          status.setRollbackOnly();
        });
    assertThat(stored() + events()).isZero();
    table.put(row("unchecked", 1));
    assertThat(stored()).isOne();
  }

  private static Future<?> runInBackground(Ticket ticket, Guard.Effect<Exception> effect) {
    return inBackground(() -> {
      guard.run(ticket, effect);
      return null;
    });
  }

  private static Connection begin(DataSource database) throws SQLException {
    Connection connection = database.getConnection();
    connection.setAutoCommit(false);
    return connection;
  }

  private static void assertRefused(String state, ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasCauseInstanceOf(Refused.class)
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo(state));
  }

  private static long events() throws SQLException {
    return postgres.number("SELECT count(*) FROM events");
  }
}
