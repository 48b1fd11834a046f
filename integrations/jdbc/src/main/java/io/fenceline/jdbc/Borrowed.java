package io.fenceline.jdbc;

import io.fenceline.guard.Guard;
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
      Connection connection = database.getConnection();
      try {
        boolean isCallers = false;
        if (!connection.getAutoCommit()) {
          isCallers = outlivesClose(connection);
          connection = database.getConnection();
        }
        if (connection.isWrapperFor(ConnectionProxy.class)) {
          return new Borrowed(
              connection.unwrap(ConnectionProxy.class).session, connection, isCallers);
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

    /** A pool may hand out connections without auto-commit too, but then closing one ends it. */
    private static boolean outlivesClose(Connection connection) throws SQLException {
      try (Statement probe = connection.createStatement()) {
        connection.close();
        return !probe.isClosed();
      }
    }
  }

  private Borrowed(Session session, @Nullable Connection proxy, boolean isCallers)
      throws SQLException {
    this.session = session;
    this.proxy = proxy;
    this.isCallers = isCallers;
    wasAutoCommit = session.driver.getAutoCommit();
    session.driver.setAutoCommit(false);
  }

  /** Opens a cursor on one protected table. Closing it closes its statement. */
  ResultSet query(String table, String sql, Object... parameters) throws SQLException {
    return session.await(
        "a query",
        () -> {
          session.admit(Admission.of(List.of(table)));
          PreparedStatement statement = session.driver.prepareStatement(sql);
          statement.closeOnCompletion();
          statement.setFetchSize(FETCH_ROWS);
          for (int i = 0; i < parameters.length; i++) {
            if (parameters[i] instanceof String text) {
              // The driver's own choice of type suits more conditions than a guess would.
              statement.setString(i + 1, text);
            } else {
              RowFormat.bind(statement, i + 1, parameters[i]);
            }
          }
          return statement.executeQuery();
        });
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
