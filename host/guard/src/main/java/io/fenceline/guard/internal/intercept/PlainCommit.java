package io.fenceline.guard.internal.intercept;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/**
 * Commits on the driver's own connection within a {@link CommitWindow}, so that a commit which the
 * network holds up cannot land after a receipt. It runs inside a direct effect, which holds the
 * receipt while the server waits for its disk or a standby.
 */
final class PlainCommit {
  private PlainCommit() {}

  /** After a refusal the transaction is still open. After any other failure it is over. */
  static void commit(Connection connection, Guard guard, List<Ticket> tickets)
      throws SQLException, Refused {
    try (Statement statement = connection.createStatement()) {
      // Deferred triggers would run, and wait, inside the commit.
      String open = "SET CONSTRAINTS ALL IMMEDIATE";
      for (int missed = 0; missed < CommitWindow.MAX_MISSED; missed++) {
        statement.execute(open + "; SELECT " + CommitWindow.NOW_MILLIS);
        statement.getMoreResults();
        ResultSet now = statement.getResultSet();
        now.next();
        if (commitWithin(now.getLong(1), statement, guard, tickets)) {
          return;
        }
        open = CommitWindow.REOPEN;
      }
      throw new SQLException(CommitWindow.MISSED, "25P03");
    } catch (SQLException failure) {
      if (!connection.isClosed()) {
        connection.rollback();
      }
      throw failure;
    }
  }

  private static boolean commitWithin(
      long openedMillis, Statement statement, Guard guard, List<Ticket> tickets)
      throws SQLException, Refused {
    try (Permit permit = guard.begin(tickets, CommitWindow.OPTIONS)) {
      try {
        CommitWindow.sendWhole(statement, CommitWindow.commit(openedMillis));
        return true;
      } catch (SQLException failure) {
        if (String.valueOf(failure.getSQLState()).startsWith("08")) {
          permit.outcomeUnknown();
        } else if (CommitWindow.CAME_LATE.equals(failure.getSQLState())) {
          return false;
        }
        throw failure;
      }
    }
  }
}
