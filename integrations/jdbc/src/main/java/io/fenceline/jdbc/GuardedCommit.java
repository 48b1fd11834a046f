package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.BaseStatement;
import org.postgresql.core.QueryExecutor;
import org.postgresql.jdbc.AutoSave;

/**
 * Commits an open transaction so that PostgreSQL holds the deadline. All that can wait is done
 * before the check or after the commit, and the server ends the session if the commit is late.
 */
final class GuardedCommit {
  /** How long the server waits for the commit, on its own clock. */
  private static final int WINDOW_MILLIS = 400;

  /** For a commit that arrives at the last moment. It waits for no lock, disk or standby. */
  private static final int FINISH_MILLIS = 200;

  private static final int ANSWER_MILLIS = 5_000;

  /** The guard allows for the two clocks' rates itself. */
  private static final Duration LIMIT = Duration.ofMillis(WINDOW_MILLIS + FINISH_MILLIS);

  /** A commit that has been sent cannot be called back, so an abort does nothing. */
  private static final EffectOptions OPTIONS =
      EffectOptions.receiverEnforced(LIMIT).withAbort(() -> {});

  /**
   * Deferred triggers and constraints would run, and wait, inside the commit. So would the flush to
   * disk and to standbys, with the rows still hidden. The timer is running when the answer comes.
   */
  private static final String START_TIMER =
      "SET CONSTRAINTS ALL IMMEDIATE; SET LOCAL synchronous_commit = off;"
          + " SET LOCAL idle_in_transaction_session_timeout = "
          + WINDOW_MILLIS;

  /** A transaction that writes to the WAL alone. Its commit makes all earlier ones durable. */
  private static final String FLUSH = "SELECT pg_logical_emit_message(true, 'fenceline', '')";

  private GuardedCommit() {}

  /**
   * Throws unless a commit would be permitted now. Rows that are rolled back still reach the heap
   * and the WAL, so a component without a lease must not send them at all.
   */
  static void requirePossible(Guard guard, List<Ticket> tickets) throws Refused {
    guard.begin(tickets, OPTIONS).close();
  }

  /** On return the transaction is durable. After a refusal it is still open: roll it back. */
  static void commit(Guard guard, Connection connection, List<Ticket> tickets)
      throws Refused, SQLException {
    int usualTimeoutMillis = connection.getNetworkTimeout();
    if (connection.unwrap(BaseConnection.class).getQueryExecutor().getAutoSave()
        != AutoSave.NEVER) {
      throw new IllegalStateException(
          "the driver's autosave must be 'never': its savepoints would restart the server's timer");
    }
    try (Statement statement = connection.createStatement()) {
      BaseStatement simple = statement.unwrap(BaseStatement.class);
      send(simple, START_TIMER);
      try (Permit permit = guard.begin(tickets, OPTIONS)) {
        commitUnder(permit, connection, simple);
      }
      connection.setNetworkTimeout(Runnable::run, usualTimeoutMillis);
      connection.setAutoCommit(true);
      statement.execute(FLUSH);
    }
  }

  private static void commitUnder(Permit permit, Connection connection, BaseStatement statement)
      throws SQLException {
    try {
      connection.setNetworkTimeout(Runnable::run, ANSWER_MILLIS);
      send(statement, "COMMIT");
    } catch (SQLException | RuntimeException | Error failure) {
      permit.outcomeUnknown();
      throw failure;
    }
  }

  /**
   * Sends whole statements as single messages. {@code Connection.commit} may send several, of which
   * the first stops the server's timer while the rest can still be held up.
   */
  private static void send(BaseStatement statement, String sql) throws SQLException {
    statement.executeWithFlags(sql, QueryExecutor.QUERY_EXECUTE_AS_SIMPLE);
  }
}
