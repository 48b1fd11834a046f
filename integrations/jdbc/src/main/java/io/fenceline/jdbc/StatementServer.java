package io.fenceline.jdbc;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The connection, and the statement that is to run on it. */
interface StatementServer {
  /** The reports that came, also before a failure. */
  record Answer(List<String> reports, @Nullable SQLException failure) {
    List<String> orThrow() throws SQLException {
      if (failure != null) {
        throw failure;
      }
      return reports;
    }
  }

  /**
   * A result.
   *
   * @param ticketColumns those, from 1, that are a protected table's tickets and can be checked
   * @param isUnfinished whether the server has more rows to send
   * @param isCapped whether the driver stops at a number of rows
   */
  record Rows(List<Integer> ticketColumns, boolean isUnfinished, boolean isCapped) {}

  /** Runs SQL of our own. */
  Answer send(String sql, String... parameters) throws SQLException;

  /**
   * Runs SQL of our own, and then the statement.
   *
   * @param whole whether to fetch all rows at once, whatever the fetch size
   */
  Answer run(String first, String[] parameters, boolean whole) throws SQLException;

  /** The result of {@link Plan#EXPLAIN} for it. A batch gives that of its first statement. */
  @Nullable String explain() throws SQLException;

  /** The last run's result, or null if it has none. */
  @Nullable Rows rows() throws SQLException;

  /** Whether the transaction is known to be open, and has not failed. */
  default boolean canUndo() {
    return false;
  }

  /** Whether it is several executions, which could be made one at a time. */
  default boolean isBatch() {
    return false;
  }

  /** Whether the last run may send what it read at the commit, though it stores none of it. */
  boolean mayNotify() throws SQLException;

  /** Whether the last run's result is a plan, whose counts include the rows that were hidden. */
  default boolean gavePlan() throws SQLException {
    return false;
  }
}
