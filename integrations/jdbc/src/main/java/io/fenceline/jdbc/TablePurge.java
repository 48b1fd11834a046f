package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;

/** Deletes a protected table's revoked rows, whatever its other columns are. It needs no lease. */
public final class TablePurge {
  /** A foreign key's action may update rows, which keep their tickets. */
  private static final String BEGIN =
      "SELECT fenceline_guard.begin_statement(?, options => ARRAY['work', '{}', 'batched_pages', '1000000']::text)";

  private final Guard guard;
  private final Borrowed.Source source;
  private final Schema schema;

  /**
   * Opens a protected table that has a primary key.
   *
   * @throws SQLException naming what makes the table unsafe to use
   */
  public TablePurge(Guard guard, DataSource database, String table) throws SQLException {
    this.guard = guard;
    source = Borrowed.Source.of(guard, database);
    try (Borrowed borrowed = source.borrow()) {
      schema = Schema.check(borrowed.session, table);
    }
  }

  TablePurge(Guard guard, Borrowed.Source source, Schema schema) {
    this.guard = guard;
    this.source = source;
    this.schema = schema;
  }

  /**
   * Deletes the rows that are known to be revoked, and returns how many. It reads the whole table's
   * tickets, uses two connections, and leaves rows that a writer has locked for the next call.
   */
  public long run() throws SQLException {
    long purged = 0;
    try (Borrowed borrowed = source.borrow();
        PreparedStatement query = borrowed.prepare(schema.selectTickets());
        Permit.Scope own = Gate.exempt()) {
      ResultSet result = withRevokedRows(borrowed, query::executeQuery);
      List<String> keys = new ArrayList<>();
      List<Ticket> revoked = new ArrayList<>();
      while (result.next()) {
        List<Ticket> tickets = TicketsColumn.read(result, 2);
        int index = guard.findRevoked(tickets).nextSetBit(0);
        if (index >= 0) {
          keys.add(result.getString(1));
          revoked.add(tickets.get(index));
        }
        if (keys.size() == Borrowed.FETCH_ROWS) {
          purged += delete(keys, revoked);
          keys.clear();
          revoked.clear();
        }
      }
      return keys.isEmpty() ? purged : purged + delete(keys, revoked);
    }
  }

  private int delete(List<String> keys, List<Ticket> revoked) throws SQLException {
    try (Borrowed borrowed = source.borrow();
        PreparedStatement delete =
            borrowed.prepare(
                schema.deleteRevoked(),
                "[" + String.join(",", keys) + "]",
                TicketsColumn.toParameter(revoked))) {
      int deleted = withRevokedRows(borrowed, delete::executeUpdate);
      borrowed.finish(null);
      return deleted;
    }
  }

  private static <T> T withRevokedRows(Borrowed borrowed, Session.Call<T> statement)
      throws SQLException {
    Session session = borrowed.session;
    session.transaction().usedProtected = true;
    return session.await(
        "a purge",
        () -> {
          DriverStatement.send(session.driver, BEGIN, "quiet").orThrow();
          T result = statement.call();
          DriverStatement.send(session.driver, BEGIN, "").orThrow();
          return result;
        });
  }
}
