package io.fenceline.jdbc;

import io.fenceline.guard.Refused;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that has notified takes one lock of the whole server inside its COMMIT. A wait
 * there must end with the window, and takes the transaction with it. SQL cannot take that lock
 * earlier, so such a transaction waits for its present holder before the window opens.
 */
final class NotifyLock {
  private static final long FIRST_PAUSE_NANOS = 200_000;
  private static final long LONGEST_PAUSE_NANOS = 20_000_000;

  /**
   * The parameters are whether the transaction has named a notification, and the tables that send
   * one.
   */
  private static final String HOLDER =
      """
      SELECT min(virtualtransaction) AS notifier FROM pg_locks WHERE (locktype, classid, objid) = ('object', 'pg_database'::regclass, 0) AND granted
        AND (%b OR EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relation = ANY ('{%s}')))
      """;

  private NotifyLock() {}

  /** Returns at once unless the session's transaction may have notified. */
  static void awaitHolder(Session session) throws SQLException, Refused {
    Transaction transaction = session.transaction();
    String tables = session.source.catalog.notifyingTables();
    if (!transaction.namedNotification && tables.isEmpty()) {
      return;
    }
    String query = HOLDER.formatted(transaction.namedNotification, tables);
    String holder = ask(session, query);
    for (long pause = FIRST_PAUSE_NANOS;
        holder != null && holder.equals(ask(session, query));
        pause = Math.min(2 * pause, LONGEST_PAUSE_NANOS)) {
      transaction.requireNoneAborted();
      session.source.guard.check(transaction.tickets());
      LockSupport.parkNanos(pause);
    }
  }

  private static @Nullable String ask(Session session, String query) throws SQLException {
    try (Statement ask = session.driver.createStatement();
        ResultSet answer = ask.executeQuery(query)) {
      answer.next();
      return answer.getString(1);
    }
  }
}
