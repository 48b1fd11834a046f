package io.fenceline.jdbc;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toCollection;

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
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** Deletes a protected table's revoked rows, whatever its other columns are. It needs no lease. */
public final class TablePurge {
  private static final System.Logger LOG = System.getLogger(TablePurge.class.getName());

  private static final String SCAN = "SELECT fenceline_guard.sweep_sql(?::int8::oid, ?::regclass)";
  private static final String BEGIN = "SELECT fenceline_guard.begin_sweep(?::text[], %b)";
  private static final String PURGE = "SELECT * FROM fenceline_guard.purge(?::int8::oid, ?::jsonb)";

  /** How many revoked rows one scan keeps in memory. */
  private static final int MAX_FOUND = 100_000;

  /** A row's key as JSON, and one of its revoked tickets. */
  private record Revoked(String key, Ticket ticket) {}

  /** What became of some revoked rows. */
  private record Counts(long deleted, long stuck) {
    Counts plus(Counts more) {
      return new Counts(deleted + more.deleted, stuck + more.stuck);
    }
  }

  private final Guard guard;
  private final Borrowed.Source source;
  private final String table;

  /** Whether it is the default purge, which the table's owner can turn off. */
  private final boolean isUnasked;

  /**
   * Opens a protected table.
   *
   * @throws SQLException naming what makes the table unsafe to use
   */
  public TablePurge(Guard guard, DataSource database, String table) throws SQLException {
    this.guard = guard;
    source = Borrowed.Source.of(guard, database);
    isUnasked = false;
    try (Borrowed borrowed = source.borrow()) {
      this.table = Schema.check(borrowed.session, table).table();
    }
  }

  TablePurge(Guard guard, Borrowed.Source source, String table, boolean isUnasked) {
    this.guard = guard;
    this.isUnasked = isUnasked;
    this.source = source;
    this.table = table;
  }

  /**
   * Deletes the rows that are known to be revoked, and returns how many. It reads the whole table's
   * tickets, uses one connection at a time, and leaves rows that a writer has locked for the next
   * call. It leaves a row that a live one refers to, and fires none of the table's own triggers.
   */
  public long run() throws SQLException {
    Counts counts = new Counts(0, 0);
    // A migration may have given the name to another table, or the table another key.
    Schema schema;
    String scan;
    try (Borrowed borrowed = source.borrow()) {
      schema = Schema.describe(borrowed.session.driver, table);
      scan = borrowed.ask(SCAN, schema.storedId(), table);
    }
    List<Revoked> found;
    long left = 0;
    do {
      found = find(scan, left);
      long before = counts.deleted;
      // Without a key, one scan deletes all the rows of a ticket.
      List<Revoked> distinct = found.stream().distinct().toList();
      for (int from = 0; from < distinct.size(); from += Borrowed.FETCH_ROWS) {
        int to = Math.min(distinct.size(), from + Borrowed.FETCH_ROWS);
        counts = counts.plus(delete(schema, distinct.subList(from, to)));
      }
      left += Math.max(0, found.size() - (counts.deleted - before));
    } while (found.size() == MAX_FOUND);
    noteSweep(schema);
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

  /** Gives each row's tickets, revoked or not, or null if they are damaged. */
  void forEachRow(Borrowed borrowed, Consumer<@Nullable List<Ticket>> visitor) throws SQLException {
    String scan =
        borrowed.ask(SCAN, Schema.describe(borrowed.session.driver, table).storedId(), table);
    try (PreparedStatement query = borrowed.prepare(scan);
        Permit.Scope own = Gate.exempt()) {
      for (ResultSet rows = withRevokedRows(borrowed, Set.of(), query::executeQuery);
          rows.next(); ) {
        try {
          visitor.accept(TicketsColumn.read(rows, 2));
        } catch (SqlStates.Stated damaged) {
          visitor.accept(null);
        }
      }
    }
  }

  /** Shows the components that purge nothing themselves that something does. */
  private void noteSweep(Schema schema) throws SQLException {
    try (Borrowed borrowed = source.borrow()) {
      if (!borrowed.isCallers) {
        borrowed.ask(
            "SELECT fenceline_guard.note_sweep(?::int8::oid, '1 hour')", schema.storedId());
        borrowed.commitOwnRecord();
      }
    }
  }

  /** Gives its connection back before any row is deleted, since the pool may have no other. */
  private List<Revoked> find(String scan, long toSkip) throws SQLException {
    List<Revoked> found = new ArrayList<>();
    try (Borrowed borrowed = source.borrow();
        PreparedStatement query = borrowed.prepare(scan);
        Permit.Scope own = Gate.exempt()) {
      ResultSet result = withRevokedRows(borrowed, Set.of(), query::executeQuery);
      for (long met = 0; found.size() < MAX_FOUND && result.next(); ) {
        List<Ticket> tickets = ticketsOf(result);
        int index = guard.findRevoked(tickets).nextSetBit(0);
        if (index >= 0 && ++met > toSkip) {
          found.add(new Revoked(result.getString(1), tickets.get(index)));
        }
      }
    }
    return found;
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
  private Counts delete(Schema schema, List<Revoked> rows) throws SQLException {
    String keys = rows.stream().map(Revoked::key).collect(joining(",", "[", "]"));
    Set<Ticket> revoked = rows.stream().map(Revoked::ticket).collect(toCollection(HashSet::new));
    long deleted = 0;
    while (true) {
      try (Borrowed borrowed = source.borrow();
          PreparedStatement purge = borrowed.prepare(PURGE, schema.storedId(), keys)) {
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

  private <T> T withRevokedRows(Borrowed borrowed, Set<Ticket> hidden, Session.Call<T> statement)
      throws SQLException {
    Session session = borrowed.session;
    session.transaction().usedProtected = true;
    session.transaction().isAllVouched = false;
    String begin = BEGIN.formatted(isUnasked);
    return session.await(
        "a purge",
        () -> {
          if (!borrowed.isCallers) {
            DriverStatement.send(session.driver, "SELECT fenceline_guard.limit_silence()")
                .orThrow();
          }
          DriverStatement.send(session.driver, begin, RunSettings.array(hidden)).orThrow();
          T result = statement.call();
          DriverStatement.send(session.driver, "SELECT fenceline_guard.begin_statement('')")
              .orThrow();
          return result;
        });
  }
}
