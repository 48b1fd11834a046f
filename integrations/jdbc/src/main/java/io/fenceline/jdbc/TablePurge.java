package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;

/** Deletes a protected table's revoked rows, whatever its other columns are. It needs no lease. */
public final class TablePurge {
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
        ResultSet result = borrowed.query(schema.table(), schema.selectTickets())) {
      List<String> places = new ArrayList<>();
      List<Ticket> revoked = new ArrayList<>();
      while (result.next()) {
        List<Ticket> tickets = TicketsColumn.read(result, 2);
        int index = guard.findRevoked(tickets).nextSetBit(0);
        if (index >= 0) {
          places.add(result.getString(1));
          revoked.add(tickets.get(index));
        }
        if (places.size() == Borrowed.FETCH_ROWS) {
          purged += delete(places, revoked);
          places.clear();
          revoked.clear();
        }
      }
      return places.isEmpty() ? purged : purged + delete(places, revoked);
    }
  }

  private int delete(List<String> places, List<Ticket> revoked) throws SQLException {
    try (Borrowed borrowed = source.borrow();
        PreparedStatement delete =
            borrowed.session.driver.prepareStatement(schema.deleteRevoked())) {
      delete.setObject(1, places.toArray(String[]::new));
      delete.setObject(2, TicketsColumn.toParameter(revoked));
      int deleted =
          borrowed.session.await(
              "a purge",
              () -> {
                borrowed.session.admit(Admission.of(List.of(schema.table())));
                return delete.executeUpdate();
              });
      borrowed.finish(null);
      return deleted;
    }
  }
}
