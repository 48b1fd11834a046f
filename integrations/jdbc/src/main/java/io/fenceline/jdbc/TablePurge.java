package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import java.lang.System.Logger.Level;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.sql.DataSource;

/** Deletes a protected table's revoked rows, whatever its other columns are. It needs no lease. */
public final class TablePurge {
  private static final System.Logger LOG = System.getLogger(TablePurge.class.getName());

  /** No page of reports is held back, since a row that cannot be deleted would take it along. */
  private static final String BEGIN =
      "SELECT fenceline_guard.begin_statement(?, ?, options => '{work,\"{}\",batched_pages,0}')";

  private static final String PURGE = "SELECT * FROM fenceline_guard.purge(?::int8::oid, ?::jsonb)";

  /** What became of some revoked rows. */
  private record Counts(long deleted, long stuck) {
    Counts plus(Counts more) {
      return new Counts(deleted + more.deleted, stuck + more.stuck);
    }
  }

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
   * tickets, uses two connections, and leaves rows that a writer has locked for the next call. It
   * leaves a row that a live one refers to, and fires none of the table's own triggers.
   */
  public long run() throws SQLException {
    Counts counts = new Counts(0, 0);
    try (Borrowed borrowed = source.borrow();
        PreparedStatement query = borrowed.prepare(schema.selectTickets());
        Permit.Scope own = Gate.exempt()) {
      ResultSet result = withRevokedRows(borrowed, Set.of(), query::executeQuery);
      List<String> keys = new ArrayList<>();
      Set<Ticket> revoked = new HashSet<>();
      while (result.next()) {
        List<Ticket> tickets = ticketsOf(result);
        int index = guard.findRevoked(tickets).nextSetBit(0);
        if (index >= 0) {
          keys.add(result.getString(1));
          revoked.add(tickets.get(index));
        }
        if (keys.size() == Borrowed.FETCH_ROWS) {
          counts = counts.plus(delete(keys, revoked));
          keys.clear();
          revoked.clear();
        }
      }
      counts = keys.isEmpty() ? counts : counts.plus(delete(keys, revoked));
    }
    if (counts.stuck > 0) {
      LOG.log(
          Level.WARNING,
          counts.stuck
              + " revoked rows of "
              + schema.table()
              + " stay, as live rows or a rule need them");
    }
    return counts.deleted;
  }

  /** A row whose tickets are damaged is not known to be revoked, and must not keep the others. */
  private static List<Ticket> ticketsOf(ResultSet row) throws SQLException {
    try {
      return TicketsColumn.read(row, 2);
    } catch (SqlStates.Stated damaged) {
      return List.of();
    }
  }

  /** The server reports the rows that refer to these. If some are revoked too, it tries again. */
  private Counts delete(List<String> keys, Set<Ticket> revoked) throws SQLException {
    long deleted = 0;
    while (true) {
      try (Borrowed borrowed = source.borrow();
          PreparedStatement purge =
              borrowed.prepare(PURGE, schema.storedId(), "[" + String.join(",", keys) + "]")) {
        var driver = new DriverStatement(borrowed.session.driver, purge);
        Reports reports = new Reports(null);
        reports.add(withRevokedRows(borrowed, revoked, () -> driver.run(purge::execute).orThrow()));
        ResultSet counts = purge.getResultSet();
        counts.next();
        deleted += counts.getLong(1);
        long stuck = counts.getLong(2);
        borrowed.finish(null);
        List<Ticket> met = reports.met();
        if (stuck == 0
            || !revoked.addAll(guard.findRevoked(met).stream().mapToObj(met::get).toList())) {
          return new Counts(deleted, stuck);
        }
      }
    }
  }

  private static <T> T withRevokedRows(
      Borrowed borrowed, Set<Ticket> hidden, Session.Call<T> statement) throws SQLException {
    Session session = borrowed.session;
    session.transaction().usedProtected = true;
    return session.await(
        "a purge",
        () -> {
          DriverStatement.send(session.driver, BEGIN, "quiet", RunSettings.array(hidden)).orThrow();
          T result = statement.call();
          DriverStatement.send(session.driver, BEGIN, "", "{}").orThrow();
          return result;
        });
  }
}
