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
import org.postgresql.core.CachedQuery;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.Query;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.SqlCommand;
import org.postgresql.jdbc.AutoSave;
import org.postgresql.util.PSQLState;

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

  private static final String NOW_MILLIS = "extract(epoch FROM clock_timestamp())::numeric * 1000";

  /**
   * Deferred triggers and constraints would run, and wait, inside the commit. So would the flush to
   * disk and to standbys, with the rows still hidden. The timer is running when the answer comes.
   */
  private static final String START_TIMER =
      """
      SET CONSTRAINTS ALL IMMEDIATE; SET LOCAL synchronous_commit = off;
      SET LOCAL idle_in_transaction_session_timeout = %1$d;
      SELECT set_config('fenceline.commit_by', (%2$s + %1$d)::text, true)\
      """
          .formatted(WINDOW_MILLIS, NOW_MILLIS);

  /**
   * Any message stops the server's timer, and the driver may put one of its own first, to close a
   * discarded statement. So the commit also reads the clock, and divides by zero if it is late.
   */
  private static final String COMMIT_IN_TIME =
      "SELECT 1 / (%s <= current_setting('fenceline.commit_by')::numeric)::int; COMMIT"
          .formatted(NOW_MILLIS);

  /** The SQL state with which the server's timer ends a session. */
  private static final String IDLE_TOO_LONG = "25P03";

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
    QueryExecutor driver = connection.unwrap(BaseConnection.class).getQueryExecutor();
    if (driver.getAutoSave() != AutoSave.NEVER) {
      throw new IllegalStateException(
          "the driver's autosave must be 'never': its savepoints would restart the server's timer");
    }
    try (Statement statement = connection.createStatement()) {
      BaseStatement simple = statement.unwrap(BaseStatement.class);
      send(driver, simple, START_TIMER);
      try (Permit permit = guard.begin(tickets, OPTIONS)) {
        commitUnder(permit, connection, driver, simple);
      }
      connection.setNetworkTimeout(Runnable::run, usualTimeoutMillis);
      connection.setAutoCommit(true);
      statement.execute(FLUSH);
    }
  }

  private static void commitUnder(
      Permit permit, Connection connection, QueryExecutor driver, BaseStatement statement)
      throws SQLException {
    try {
      connection.setNetworkTimeout(Runnable::run, ANSWER_MILLIS);
      send(driver, statement, COMMIT_IN_TIME);
    } catch (SQLException | RuntimeException | Error failure) {
      permit.outcomeUnknown();
      if (failure instanceof SQLException late
          && PSQLState.DIVISION_BY_ZERO.getState().equals(late.getSQLState())) {
        throw new SQLException("the commit came too late", IDLE_TOO_LONG, late);
      }
      throw failure;
    }
  }

  /**
   * Sends the text as one message. The driver would make one of each statement, or several with
   * {@code Connection.commit}, and the network could hold up all but the first.
   */
  private static void send(QueryExecutor driver, BaseStatement statement, String sql)
      throws SQLException {
    Query whole = driver.wrap(List.of(new NativeQuery(sql, SqlCommand.BLANK)));
    statement.executeWithFlags(
        new CachedQuery(sql, whole, false), QueryExecutor.QUERY_EXECUTE_AS_SIMPLE);
  }
}
