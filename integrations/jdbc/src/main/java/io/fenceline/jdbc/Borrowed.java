package io.fenceline.jdbc;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * The transaction for one call on a table: its own, or the caller's if the data source hands that
 * out, as a framework's proxy does. The caller's is left for the caller to end.
 */
final class Borrowed implements AutoCloseable {
  static final int FETCH_ROWS = 1_000;

  final Session session;
  final boolean isCallers;

  /** What to close: a proxy for the session's connection, or the session itself. */
  private final @Nullable Connection proxy;

  private final boolean wasAutoCommit;

  /** A data source of any kind, with the guarded one that is beneath it or stands in for it. */
  record Source(DataSource database, GuardedDataSource guarded) {
    static Source of(Guard guard, DataSource database) throws SQLException {
      return new Source(
          database,
          database.isWrapperFor(GuardedDataSource.class)
              ? database.unwrap(GuardedDataSource.class)
              : new GuardedDataSource(guard, database));
    }

    Borrowed borrow() throws SQLException {
      try (Permit.Scope own = Gate.exempt()) {
        return connect();
      }
    }

    private Borrowed connect() throws SQLException {
      Connection connection = database.getConnection();
      try {
        boolean isCallers = false;
        if (!connection.getAutoCommit()) {
          isCallers = outlivesClose(connection);
          connection = database.getConnection();
        }
        Session session = sessionOf(connection);
        if (session != null) {
          return new Borrowed(session, connection, isCallers && isShared(session));
        }
        if (isCallers) {
          throw SqlStates.unchecked(
              "the caller's transaction would commit unchecked; put a GuardedDataSource around the pool, beneath the transaction manager");
        }
        return new Borrowed(new Session(guarded, connection), null, false);
      } catch (SQLException failure) {
        connection.close();
        throw failure;
      }
    }

    /**
     * A pool may hand out connections without auto-commit too, but then closing one ends it. Some
     * pools leave its statements open, which only a session can tell from a caller's transaction.
     */
    private static boolean outlivesClose(Connection connection) throws SQLException {
      Session session = sessionOf(connection);
      try (Statement probe = connection.createStatement()) {
        connection.close();
        return !probe.isClosed() && (session == null || !session.isClosed());
      }
    }

    /**
     * A pool of guarded connections keeps their sessions open too, but lends each to one at a time.
     */
    @SuppressWarnings("ReferenceEquality") // It is one session, or two.
    private boolean isShared(Session session) throws SQLException {
      try (Connection second = database.getConnection()) {
        return sessionOf(second) == session;
      }
    }

    private static @Nullable Session sessionOf(Connection connection) throws SQLException {
      return connection.isWrapperFor(ConnectionProxy.class)
          ? connection.unwrap(ConnectionProxy.class).session
          : null;
    }
  }

  private Borrowed(Session session, @Nullable Connection proxy, boolean isCallers)
      throws SQLException {
    this.session = session;
    this.proxy = proxy;
    this.isCallers = isCallers;
    wasAutoCommit = session.driver.getAutoCommit();
    session.driver.setAutoCommit(false);
    if (!isCallers) {
      session.markSetUp();
    }
  }

  /** Prepares a statement whose result comes in batches. */
  PreparedStatement prepare(String sql, Object... parameters) throws SQLException {
    PreparedStatement statement = session.driver.prepareStatement(sql);
    statement.setFetchSize(FETCH_ROWS);
    for (int i = 0; i < parameters.length; i++) {
      if (parameters[i] instanceof String text) {
        // The driver's own choice of type suits more conditions than a guess would.
        statement.setString(i + 1, text);
      } else {
        RowFormat.bind(statement, i + 1, parameters[i]);
      }
    }
    return statement;
  }

  /** Runs a query of Fenceline's own that gives one value. */
  String ask(String sql, Object... parameters) throws SQLException {
    try (Permit.Scope own = Gate.exempt();
        PreparedStatement query = prepare(sql, parameters)) {
      ResultSet answer = query.executeQuery();
      answer.next();
      return answer.getString(1);
    }
  }

  /** Commits a transaction that has written only Fenceline's own records, which need no ticket. */
  void commitOwnRecord() throws SQLException {
    try (Permit.Scope own = Gate.exempt()) {
      session.driver.commit();
    }
  }

  /** Runs a call's first query. It is repeated if a migration has changed its columns. */
  Lineage executeFirst(PreparedStatement query, String sql) throws SQLException, Refused {
    try {
      return execute(query, sql);
    } catch (SQLException failure) {
      if (isCallers || !SqlStates.isStalePlan(failure)) {
        throw failure;
      }
      session.restart();
      return execute(query, sql);
    }
  }

  /** Runs a statement, or its batch if it has one, under a check. */
  Lineage execute(PreparedStatement statement, String sql) throws SQLException, Refused {
    var driver = new DriverStatement(session.driver, statement);
    if (sql.indexOf(';') >= 0 && driver.split(sql).size() > 1) {
      throw SqlStates.unchecked("a condition cannot hold a second statement");
    }
    List<DriverStatement.Entry> batch = driver.batch();
    try {
      return execute(driver, sql, batch);
    } catch (StatementCheck.NeedsSplitting mixed) {
      for (DriverStatement.Entry entry : batch) {
        execute(driver, sql, List.of(entry));
      }
      return Lineage.NONE;
    }
  }

  private Lineage execute(DriverStatement driver, String sql, List<DriverStatement.Entry> batch)
      throws SQLException, Refused {
    var request =
        new Request(null, List.of(), !batch.isEmpty(), 1, batch.size() > 1, Request.Caller.LOCAL);
    return execution(driver, sql, batch).forTable(request);
  }

  /** Says whether the short path has stored all the rows of a batch. If not, it has stored none. */
  boolean insertShort(PreparedStatement statement, String sql) throws SQLException, Refused {
    var driver = new DriverStatement(session.driver, statement);
    return execution(driver, sql, driver.batch()).runShort() != null;
  }

  private Execution execution(
      DriverStatement driver, String sql, List<DriverStatement.Entry> batch) {
    PreparedStatement statement = (PreparedStatement) driver.statement;
    Call call =
        batch.isEmpty()
            ? new Call(Call.Wanted.EITHER, statement::execute, () -> {})
            : new Call(Call.Wanted.COUNTS, statement::executeBatch, () -> {});
    session.transaction().hasRun = true;
    return Execution.ofTable(session, driver, sql, batch, call);
  }

  /** Commits, unless that is for the caller to do. */
  void finish(GuardedCommit.@Nullable Window window) throws SQLException {
    if (!isCallers) {
      session.commit(window);
    }
  }

  @Override
  public void close() throws SQLException {
    try (Connection closedLast = proxy;
        Session own = proxy == null ? session : null) {
      if (!isCallers) {
        session.rollback();
        if (!session.driver.isClosed()) {
          session.driver.setAutoCommit(wasAutoCommit);
        }
      }
    }
  }
}
