package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.data.ReceiverClock;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.CommitWindow;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.jdbc.AutoSave;
import org.postgresql.util.PSQLState;

/**
 * Commits an open transaction so that PostgreSQL holds the deadline. All that can wait is done
 * before the check, after the commit, or under a time limit, and the server refuses a late commit.
 */
final class GuardedCommit {
  /** After how much silence the server ends a committing session, to free its locks. */
  static final int SILENCE_MILLIS = 5_000;

  /**
   * Deferred triggers and constraints would run, and wait, inside the commit. So would the flush to
   * disk and to standbys, with the rows still hidden. It gives the transaction's own durability
   * however often it is run.
   */
  static final String OPEN_WINDOW =
      """
      CLOSE ALL; SET CONSTRAINTS ALL IMMEDIATE; SELECT fenceline_guard.require_declared();
      SELECT coalesce(nullif(current_setting('fenceline.durability', true), ''),
          set_config('fenceline.durability', current_setting('synchronous_commit'), true)),
        set_config('synchronous_commit', 'off', true),
        set_config('idle_in_transaction_session_timeout', '%s', true), %s\
      """
          .formatted(SILENCE_MILLIS, CommitWindow.NOW_MILLIS);

  /** What a query must add to its one column, to give a window's durability and time. */
  static final String WINDOW_COLUMNS =
      ", current_setting('synchronous_commit'), " + CommitWindow.NOW_MILLIS + "::text";

  /** What is left of {@link #OPEN_WINDOW} if all of a transaction was vouched for. */
  private static final String PREPARE =
      "CLOSE ALL; SET LOCAL idle_in_transaction_session_timeout = " + SILENCE_MILLIS + "; ";

  /** The errors of a commit that missed its window: the timer, the clock, and the lock's limit. */
  static final Set<String> LATE = Set.of(SqlStates.TOO_LATE, CommitWindow.CAME_LATE, "55P03");

  /**
   * A reading of the server's clock, from which a commit's time is counted.
   *
   * @param durability the transaction's own {@code synchronous_commit}
   * @param first what the commit's message must do before its check of the time
   */
  record Window(String durability, long openedMillis, String first) {
    /** From the {@link #WINDOW_COLUMNS} of a vouched write. */
    static Window ofWrite(String durability, long openedMillis) {
      return new Window(durability, openedMillis, PREPARE);
    }

    /** A wait in that query only makes the message late. */
    Window after(@Nullable String query) {
      return query == null ? this : new Window(durability, openedMillis, first + query + "; ");
    }

    /** Reads it from a statement whose last result it is. */
    static Window lastResultOf(Statement statement) throws SQLException {
      ResultSet last = statement.getResultSet();
      while (statement.getMoreResults(Statement.KEEP_CURRENT_RESULT)
          || statement.getUpdateCount() >= 0) {
        last = statement.getResultSet();
      }
      last.next();
      return new Window(last.getString(1), last.getLong(4), "");
    }
  }

  private final Guard guard;
  private final ReceiverClock clock;
  private final BaseConnection driver;

  GuardedCommit(Guard guard, ReceiverClock clock, BaseConnection driver) {
    this.guard = guard;
    this.clock = clock;
    this.driver = driver;
  }

  /**
   * SQL after which a commit fails, until {@code CLOSE ALL}. A commit runs a held cursor's query,
   * and this one is an error that the planner cannot see.
   */
  static String forbid(int number) {
    return "DECLARE fenceline_%s CURSOR WITH HOLD FOR SELECT current_setting('a commit in SQL would escape the check')"
        .formatted(number);
  }

  static void requireUsable(BaseConnection driver) {
    if (driver.getQueryExecutor().getAutoSave() != AutoSave.NEVER) {
      throw new IllegalStateException(
          "the driver's autosave must be 'never': its savepoints would restart the server's timer");
    }
  }

  /**
   * Throws unless a commit would be permitted now. Rows that are rolled back still reach the heap
   * and the WAL, so a component without a lease must not send them at all.
   */
  static void requirePossible(Guard guard, List<Ticket> tickets) throws Refused {
    guard.begin(tickets, CommitWindow.OPTIONS).close();
  }

  /**
   * On return the transaction is durable. After a failure it may still be open: roll it back.
   *
   * @param opened the window, if the transaction's last statement opened it
   */
  void commit(List<Ticket> tickets, @Nullable Window opened) throws Refused, SQLException {
    requireUsable(driver);
    boolean isInTime = commitWithin(opened == null ? openWindow() : opened, tickets);
    try {
      for (int missed = 1; !isInTime && missed < CommitWindow.MAX_MISSED; missed++) {
        DriverStatement.send(driver, CommitWindow.REOPEN).orThrow();
        isInTime = commitWithin(openWindow(), tickets);
      }
    } catch (Refused meanwhile) {
      throw missedWindow();
    }
    if (!isInTime) {
      throw missedWindow();
    }
  }

  /** False if the server found the message late, and the transaction can be reopened. */
  private boolean commitWithin(Window window, List<Ticket> tickets) throws Refused, SQLException {
    long openedMillis = window.openedMillis;
    for (long since = System.nanoTime(); !isLeasedByServersClock(clock, openedMillis); ) {
      requirePossible(guard, tickets);
      ReceiverClock.requireWithinTimeout(since);
      LockSupport.parkNanos(ReceiverClock.RETRY.toNanos());
      openedMillis = openWindow().openedMillis;
    }
    String message = window.first + message(openedMillis, window.durability);
    try (Statement statement = driver.createStatement();
        Permit permit = guard.begin(tickets, CommitWindow.OPTIONS)) {
      try {
        CommitWindow.sendWhole(statement, message);
        CommitWindow.requireReplicated(statement);
      } catch (SQLException failure) {
        if (CommitWindow.CAME_LATE.equals(failure.getSQLState())
            && driver.getTransactionState() == TransactionState.FAILED) {
          return false;
        }
        throw explain(failure, permit);
      } catch (RuntimeException | Error failure) {
        permit.outcomeUnknown();
        throw failure;
      }
      return true;
    }
  }

  /**
   * The second transaction writes to the WAL alone, and its commit makes the first durable. It is
   * in the same message, since a pooler may give the next message to another server. Readers wait
   * for it.
   */
  static String message(long openedMillis, String durability) {
    return "SAVEPOINT fenceline_commit; SELECT set_config('lock_timeout', fenceline_guard.close_window("
        + (openedMillis + CommitWindow.MILLIS)
        + ", "
        + CommitWindow.MILLIS
        + "), true); COMMIT; SELECT fenceline_guard.make_durable('"
        + durability
        + "')";
  }

  static boolean isLeasedByServersClock(ReceiverClock clock, long openedMillis) {
    clock.observe(openedMillis);
    return clock.covers(openedMillis + CommitWindow.LIMIT.toMillis());
  }

  private Window openWindow() throws SQLException {
    try (PreparedStatement statement = DriverStatement.prepareOwn(driver, OPEN_WINDOW)) {
      statement.execute();
      return Window.lastResultOf(statement);
    }
  }

  private SQLException explain(SQLException failure, Permit permit) {
    String state = String.valueOf(failure.getSQLState());
    if (LATE.contains(state)) {
      return missedWindow();
    }
    // A transaction that is left failed has not reached its COMMIT.
    if (state.equals(PSQLState.SERIALIZATION_FAILURE.getState())
        || driver.getTransactionState() == TransactionState.FAILED) {
      return failure;
    }
    permit.outcomeUnknown();
    return unconfirmed(Redacted.copyOf(failure, "the commit", List.of()));
  }

  private static SQLException missedWindow() {
    return new SqlStates.Stated(CommitWindow.MISSED, SqlStates.TOO_LATE, null);
  }

  private static SQLException unconfirmed(SQLException cause) {
    return new SqlStates.Stated(CommitWindow.UNCONFIRMED, SqlStates.OUTCOME_UNKNOWN, cause);
  }
}
