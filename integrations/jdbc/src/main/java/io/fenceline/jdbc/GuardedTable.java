package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.data.Batches;
import io.fenceline.data.Series;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import javax.sql.DataSource;

/**
 * A PostgreSQL table with tickets on every row. A write cannot commit after its deadline, and a row
 * is checked as it is handed over, so the age of a snapshot does not matter. Any number of threads
 * may share one.
 *
 * <p>A condition is the SQL after {@code WHERE}, with {@code ?} for parameters. The database still
 * sees revoked rows, so it must speak of one row at a time: do joins and sums with {@link
 * Ticketed#combine}.
 *
 * @param <R> a record with one component for each column but {@code tickets}
 */
public final class GuardedTable<R extends Record> {
  private static final int FETCH_ROWS = 1_000;

  private final Guard guard;
  private final DataSource database;
  private final RowFormat<R> format;
  private final Schema schema;

  /** Takes rows that are not known to be revoked, and checks them as it acts. */
  @FunctionalInterface
  public interface Destination<R, X extends Exception> {
    void accept(List<Ticketed<R>> rows) throws Refused, X;
  }

  /**
   * Opens an existing table, which has a primary key and the column {@code tickets text[] NOT
   * NULL}.
   *
   * @throws SQLException naming what makes the table unsafe to use
   */
  public GuardedTable(Guard guard, DataSource database, String table, Class<R> type)
      throws SQLException {
    this.guard = guard;
    this.database = database;
    format = new RowFormat<>(type);
    try (Connection connection = database.getConnection()) {
      schema = Schema.check(connection, table, format.columns());
    }
  }

  /** Stores a row durably, replacing any that has its key. It is safe to repeat after a failure. */
  public void put(Ticketed<R> row) throws Refused, SQLException {
    BitSet revoked = guard.findRevoked(row.tickets());
    if (!revoked.isEmpty()) {
      throw Refused.revoked(row.tickets().get(revoked.nextSetBit(0)));
    }
    write(List.of(row));
  }

  /**
   * Stores the rows that are not revoked, in transactions of at most {@link Batches#MAX_ITEMS}. It
   * is safe to repeat after a failure.
   *
   * @return the indexes of the rows that were left out as revoked
   * @throws Refused if the lease expired
   */
  public BitSet putAll(List<Ticketed<R>> rows) throws Refused, SQLException {
    return Batches.skippingRevoked(guard, rows, this::write);
  }

  /**
   * Hands each matching row to the reader as a direct effect, and skips the revoked ones.
   *
   * @throws Refused if the lease expired
   */
  public <X extends Exception> void read(
      Guard.HandOver<? super R, X> reader, String condition, Object... parameters)
      throws Refused, SQLException, X {
    this.<X>scan(rows -> this.<X>handOver(rows, reader), condition, parameters);
  }

  /** Returns the matching rows that are not known to be revoked, to derive or cache from. */
  public List<Ticketed<R>> fetch(String condition, Object... parameters)
      throws Refused, SQLException {
    List<Ticketed<R>> rows = new ArrayList<>();
    this.<RuntimeException>scan(rows::addAll, condition, parameters);
    return rows;
  }

  /** As {@link #fetch}, for results of any size: the rows come in batches from one snapshot. */
  public <X extends Exception> void scan(
      Destination<R, X> destination, String condition, Object... parameters)
      throws Refused, SQLException, X {
    try (Transaction transaction = Transaction.begin(database);
        ResultSet result = query(transaction, schema.select(condition), parameters)) {
      List<Ticketed<R>> rows = new ArrayList<>();
      for (boolean more = result.next(); more; ) {
        rows.add(format.read(result));
        more = result.next();
        if (!more || rows.size() == FETCH_ROWS) {
          destination.accept(Batches.without(rows, Batches.findRevoked(guard, rows)));
          rows.clear();
        }
      }
    }
  }

  /**
   * Deletes the rows that are known to be revoked, and returns how many. It reads the whole table's
   * tickets, uses two connections, and leaves rows that a writer has locked for the next call.
   */
  public long purge() throws SQLException {
    long purged = 0;
    try (Transaction transaction = Transaction.begin(database);
        ResultSet result = query(transaction, schema.selectTickets())) {
      List<String> places = new ArrayList<>();
      List<Ticket> revoked = new ArrayList<>();
      while (result.next()) {
        List<Ticket> tickets = RowFormat.tickets(result);
        int index = guard.findRevoked(tickets).nextSetBit(0);
        if (index >= 0) {
          places.add(result.getString(1));
          revoked.add(tickets.get(index));
        }
        if (places.size() == FETCH_ROWS) {
          purged += delete(places, revoked);
          places.clear();
          revoked.clear();
        }
      }
      return places.isEmpty() ? purged : purged + delete(places, revoked);
    }
  }

  private void write(List<Ticketed<R>> rows) throws Refused, SQLException {
    try (Transaction transaction = Transaction.begin(database);
        PreparedStatement upsert = transaction.connection().prepareStatement(schema.upsert())) {
      for (Ticketed<R> row : rows) {
        format.bind(upsert, row);
        upsert.addBatch();
      }
      List<Ticket> tickets = Tickets.of(rows);
      GuardedCommit.requirePossible(guard, tickets);
      upsert.executeBatch();
      GuardedCommit.commit(guard, transaction.connection(), tickets);
    } catch (SQLException failure) {
      throw Redacted.copyOf(failure);
    }
  }

  private <X extends Exception> void handOver(
      List<Ticketed<R>> rows, Guard.HandOver<? super R, X> reader) throws Refused, X {
    try (Series series = new Series(guard)) {
      for (Ticketed<R> row : rows) {
        try {
          series.<R, X>use(row, reader);
        } catch (Refused refused) {
          if (refused.reason() != Refused.Reason.REVOKED) {
            throw refused;
          }
        }
      }
    }
  }

  private int delete(List<String> places, List<Ticket> revoked) throws SQLException {
    try (Transaction transaction = Transaction.begin(database);
        PreparedStatement delete =
            transaction.connection().prepareStatement(schema.deleteRevoked())) {
      delete.setObject(1, places.toArray(String[]::new));
      delete.setArray(2, RowFormat.toArray(transaction.connection(), revoked));
      int deleted = delete.executeUpdate();
      transaction.connection().commit();
      return deleted;
    }
  }

  private static ResultSet query(Transaction transaction, String sql, Object... parameters)
      throws SQLException {
    PreparedStatement statement = transaction.connection().prepareStatement(sql);
    statement.closeOnCompletion();
    statement.setFetchSize(FETCH_ROWS);
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i]);
    }
    return statement.executeQuery();
  }
}
