package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.data.Batches;
import io.fenceline.data.Series;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;

/**
 * A PostgreSQL table with tickets on every row. A write cannot commit after its deadline, and a row
 * is checked as it is handed over, so the age of a snapshot does not matter. Any number of threads
 * may share one.
 *
 * <p>Each call is a transaction of its own, unless the data source hands out the caller's. It then
 * joins that, which must be of a {@link GuardedDataSource} and is checked when the caller commits.
 *
 * <p>A condition is the SQL after {@code WHERE}, with {@code ?} for parameters. It treats revoked
 * rows as deleted, in its limit and subqueries too.
 *
 * @param <R> a record with one component for each column but {@code tickets}
 */
public final class GuardedTable<R extends Record> {
  /** A new row needs no check, and nor does one that replaces a row under the same tickets. */
  private static final String REPLACE =
      "SELECT fenceline_guard.begin_statement('replace', options => '{numbered,true}')";

  /** A row that may be revoked holds one of its keys, or a trigger needs the full check. */
  private static final Set<String> NEED_CHECK =
      Set.of("23505", "23P01", "P0004", SqlStates.UNCHECKED);

  private final Guard guard;
  private final Borrowed.Source source;
  private final RowFormat<R> format;
  private final Schema schema;
  private final String insert;
  private final String upsert;
  private final String replace;

  /** All that one row's transaction sends before its check, for a single round trip. */
  private final String upsertAlone;

  /** Takes rows whose tickets were current a moment ago, and checks them as it acts. */
  @FunctionalInterface
  public interface Destination<R, X extends Exception> {
    void accept(List<Ticketed<R>> rows) throws Refused, X;
  }

  /**
   * Opens a {@linkplain Protection protected} table, which has a primary key and the column {@code
   * tickets text[] NOT NULL}. As in SQL, a name without a schema is looked up in the search path of
   * each call's connection.
   *
   * @throws SQLException naming what makes the table unsafe to use
   */
  public GuardedTable(Guard guard, DataSource database, String table, Class<R> type)
      throws SQLException {
    this.guard = guard;
    source = Borrowed.Source.of(guard, database);
    format = new RowFormat<>(type);
    try (Borrowed borrowed = source.borrow()) {
      schema =
          Schema.check(borrowed.session, table)
              .inOrderOf(format.columns())
              .named(borrowed.session.driver, table);
    }
    insert = schema.insertIfNew();
    upsert = schema.upsert();
    replace = schema.upsertUnderSameTickets();
    upsertAlone = String.join("; ", REPLACE, replace, GuardedCommit.OPEN_WINDOW);
  }

  /** Stores a row durably, replacing any that has its key. It is safe to repeat after a failure. */
  public void put(Ticketed<R> row) throws Refused, SQLException {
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
   * Hands each matching row to the reader as a direct effect, and skips the revoked ones. Use it
   * where the component itself is the reader.
   *
   * @throws Refused if the lease expired, or a ticket of the thread's permit is revoked
   */
  public <X extends Exception> void read(
      Guard.HandOver<? super R, X> reader, String condition, Object... parameters)
      throws Refused, SQLException, X {
    this.<X>select(null, rows -> this.<X>handOver(rows, reader), condition, parameters);
  }

  /**
   * Reads for an app. Each row needs the app's own grant as well as those that it was stored under.
   *
   * @param app the ticket of the app's grant for the patient that the condition selects
   * @throws Refused if the app's grant is revoked, before or during the read, or the lease expired
   */
  public <X extends Exception> void read(
      Ticket app, Guard.HandOver<? super R, X> reader, String condition, Object... parameters)
      throws Refused, SQLException, X {
    this.<X>select(app, rows -> this.<X>handOver(rows, reader), condition, parameters);
  }

  /**
   * Returns the matching rows whose tickets are current, to derive or cache from.
   *
   * @throws Refused if the lease expired, or a ticket of the thread's permit is revoked
   */
  public List<Ticketed<R>> fetch(String condition, Object... parameters)
      throws Refused, SQLException {
    List<Ticketed<R>> rows = new ArrayList<>();
    this.<RuntimeException>scan(rows::addAll, condition, parameters);
    return rows;
  }

  /** Fetches for an app, whose ticket must be current, and which each row then carries too. */
  public List<Ticketed<R>> fetch(Ticket app, String condition, Object... parameters)
      throws Refused, SQLException {
    List<Ticketed<R>> rows = new ArrayList<>();
    this.<RuntimeException>scan(app, rows::addAll, condition, parameters);
    return rows;
  }

  /** As {@code fetch}, for results of any size: the rows come in batches from one snapshot. */
  public <X extends Exception> void scan(
      Destination<R, X> destination, String condition, Object... parameters)
      throws Refused, SQLException, X {
    this.<X>select(
        null, rows -> destination.accept(Batches.current(guard, rows)), condition, parameters);
  }

  /** Scans for an app, whose ticket must be current, and which each row then carries too. */
  public <X extends Exception> void scan(
      Ticket app, Destination<R, X> destination, String condition, Object... parameters)
      throws Refused, SQLException, X {
    this.<X>select(
        app, rows -> destination.accept(Batches.current(guard, rows)), condition, parameters);
  }

  /** Runs a {@link TablePurge}, and returns how many rows it deleted. */
  public long purge() throws SQLException {
    return new TablePurge(guard, source, schema.table(), false).run();
  }

  private void write(List<Ticketed<R>> rows) throws Refused, SQLException {
    List<Ticket> tickets = Tickets.of(rows);
    GuardedCommit.requirePossible(guard, tickets);
    try (Borrowed borrowed = source.borrow()) {
      Session session = borrowed.session;
      // Again, since a wait for the pool can be long.
      GuardedCommit.requirePossible(guard, tickets);
      session.checkThread();
      session.joinThread();
      session.transaction().join(tickets);
      session.transaction().wrote = true;
      borrowed.finish(session.await("a write", () -> send(borrowed, rows)));
    } catch (SQLException failure) {
      throw unlessRefusal(failure);
    }
  }

  /** Returns the commit's window, if it could be opened in the same round trip. */
  private GuardedCommit.@Nullable Window send(Borrowed borrowed, List<Ticketed<R>> rows)
      throws SQLException, Refused {
    BaseConnection driver = borrowed.session.driver;
    try {
      if (!schema.refersToOthers()) {
        try (PreparedStatement statement = batchOf(driver, insert, rows)) {
          if (borrowed.insertShort(statement, insert)) {
            return null;
          }
        }
      }
      if (!borrowed.isCallers && !schema.refersToOthers()) {
        try {
          return replace(driver, rows);
        } catch (SQLException failure) {
          if (!NEED_CHECK.contains(String.valueOf(failure.getSQLState()))) {
            throw failure;
          }
          borrowed.session.restart();
        }
      }
      try (PreparedStatement statement = batchOf(driver, upsert, rows)) {
        borrowed.execute(statement, upsert);
        return null;
      }
    } catch (SQLException failure) {
      throw Redacted.copyOf(failure, "a write", format.columns());
    }
  }

  private GuardedCommit.@Nullable Window replace(BaseConnection driver, List<Ticketed<R>> rows)
      throws SQLException {
    if (rows.size() == 1) {
      try (PreparedStatement statement = DriverStatement.prepareOwn(driver, upsertAlone)) {
        format.bind(statement, rows.get(0));
        statement.execute();
        return GuardedCommit.Window.lastResultOf(statement);
      }
    }
    try (PreparedStatement statement = batchOf(driver, replace, rows)) {
      DriverStatement.send(driver, REPLACE).orThrow();
      statement.executeBatch();
      return null;
    }
  }

  private PreparedStatement batchOf(BaseConnection driver, String sql, List<Ticketed<R>> rows)
      throws SQLException {
    PreparedStatement statement = driver.prepareStatement(sql);
    for (Ticketed<R> row : rows) {
      format.bind(statement, row);
      statement.addBatch();
    }
    return statement;
  }

  /** Passes on batches that have yet to be checked, for as long as the reader may read. */
  private <X extends Exception> void select(
      @Nullable Ticket app, Destination<R, X> destination, String condition, Object[] parameters)
      throws Refused, SQLException, X {
    List<Ticket> reader = app == null ? List.of() : List.of(app);
    try (Borrowed borrowed = source.borrow()) {
      Session session = borrowed.session;
      checkReader(session, reader);
      String sql = schema.select(condition);
      try (PreparedStatement query =
          session.await("a query", () -> borrowed.prepare(sql, parameters))) {
        Lineage lineage = session.await("a query", () -> borrowed.executeFirst(query, sql));
        ResultSet result = query.getResultSet();
        List<Ticketed<R>> rows;
        do {
          rows = session.await("a query", () -> nextBatch(result, lineage, app));
          checkReader(session, reader);
          if (!rows.isEmpty()) {
            destination.accept(rows);
            // Rows that were left out for the reader's own revoke must not pass for a whole result.
            checkReader(session, reader);
            // Nor must a page that a revoke has made short pass for the last.
            if (!Batches.findRevoked(guard, rows).isEmpty()
                && !session.await("a query", lineage.skipping()::isAllowed)) {
              guard.check(Tickets.of(rows));
            }
          }
        } while (rows.size() == Borrowed.FETCH_ROWS);
      }
      borrowed.finish(null);
    } catch (SQLException failure) {
      throw unlessRefusal(failure);
    }
  }

  private void checkReader(Session session, List<Ticket> reader) throws Refused {
    session.checkThread();
    guard.check(reader);
  }

  private List<Ticketed<R>> nextBatch(ResultSet result, Lineage lineage, @Nullable Ticket app)
      throws SQLException {
    List<Ticketed<R>> rows = new ArrayList<>();
    while (rows.size() < Borrowed.FETCH_ROWS && result.next()) {
      Ticketed<R> row = format.read(result, lineage.shared()).checkedBy(guard);
      if (!HeldRows.omits(guard, row.tickets(), lineage.skipping())) {
        rows.add(app == null ? row : row.and(app));
      }
    }
    return rows;
  }

  private <X extends Exception> void handOver(
      List<Ticketed<R>> rows, Guard.HandOver<? super R, X> reader) throws Refused, X {
    try (Series series = new Series(guard)) {
      for (Ticketed<R> row : rows) {
        try {
          series.<R, X>use(row, reader);
        } catch (Refused refused) {
          if (refused.reason() != Refused.Reason.REVOKED || !row.isKnownRevoked(guard)) {
            throw refused;
          }
        }
      }
    }
  }

  private static SQLException unlessRefusal(SQLException failure) throws Refused {
    if (failure.getCause() instanceof Refused refused) {
      throw refused;
    }
    return failure;
  }
}
