package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Refused;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLState;

/** Sends every way to commit through a session's check. */
final class ConnectionProxy extends Forwarder {
  /** A protected table's view has no keys, so its stored table answers these. */
  private static final Set<String> ABOUT_KEYS =
      Set.of(
          "getPrimaryKeys",
          "getImportedKeys",
          "getExportedKeys",
          "getIndexInfo",
          "getBestRowIdentifier");

  final Session session;

  private ConnectionProxy(Session session) {
    super(session.pooled);
    this.session = session;
  }

  static GuardedConnection of(Session session) throws SQLException {
    session.watchEffects();
    return new ConnectionProxy(session).as(GuardedConnection.class);
  }

  /** The driver's connection may serve another borrower by now. */
  static void requireOpen(Session session) throws SQLException {
    if (session.isClosed()) {
      throw new SQLException(
          "the connection is closed", PSQLState.CONNECTION_DOES_NOT_EXIST.getState());
    }
  }

  @Override
  @Nullable Object handle(Object proxy, Method method, Object[] arguments) throws SQLException {
    switch (method.getName()) {
      case "close" -> session.close();
      case "join" ->
          session
              .transaction()
              .join(((List<?>) arguments[0]).stream().map(Ticket.class::cast).toList());
      case "setRollbackOnly" -> session.transaction().setRollbackOnly((Refused) arguments[0]);
      case "setAutoCommit" -> setAutoCommit((Boolean) arguments[0]);
      case "commit", "rollback" -> end(method, arguments);
      case "unwrap" -> {
        // What is done on the driver's own connection, such as COPY, is not seen here.
        session.expose();
        if (!session.pooled.getAutoCommit()) {
          session.joinThread();
          session.transaction().hasRun = true;
        } else if (session.threadHasTickets()) {
          throw SqlStates.unchecked(
              "the driver's own connection would commit unchecked; call setAutoCommit(false) first");
        }
        return forward(method, arguments);
      }
      case "createStatement", "prepareStatement", "prepareCall" -> {
        Statement statement = (Statement) Objects.requireNonNull(forward(method, arguments));
        String sql = method.getName().equals("createStatement") ? "" : (String) arguments[0];
        return new StatementProxy(session, (Connection) proxy, statement, sql)
            .as(method.getReturnType());
      }
      case "getMetaData" -> {
        return metaData((Connection) proxy);
      }
      case "setSavepoint", "releaseSavepoint" -> {
        return session.await("a savepoint", () -> forward(method, arguments));
      }
      default -> {
        return forward(method, arguments);
      }
    }
    return null;
  }

  private void setAutoCommit(boolean on) throws SQLException {
    requireOpen(session);
    if (on != session.pooled.getAutoCommit()) {
      if (on) {
        session.commit(null);
      }
      session.pooled.setAutoCommit(on);
      session.watchEffects();
    }
  }

  private void end(Method method, Object[] arguments) throws SQLException {
    requireOpen(session);
    if (arguments.length > 0) {
      session.transaction().noteMayHaveRolledBack();
      session.await("the rollback", () -> forward(method, arguments));
    } else if (method.getName().equals("commit")) {
      session.commit(null);
    } else {
      session.rollback();
    }
  }

  private DatabaseMetaData metaData(Connection connection) throws SQLException {
    return new Forwarder(session.pooled.getMetaData()) {
      @Override
      @Nullable Object handle(Object proxy, Method method, Object[] arguments) throws SQLException {
        Object answer =
            method.getName().equals("getConnection") ? connection : forward(method, arguments);
        if (answer instanceof ResultSet rows
            && ABOUT_KEYS.contains(method.getName())
            && !rows.isBeforeFirst()) {
          String stored =
              session.source.catalog.listing(session.driver).storedName(arguments[1], arguments[2]);
          if (stored != null) {
            rows.close();
            arguments[2] = stored;
            return forward(method, arguments);
          }
        }
        return answer;
      }
    }.as(DatabaseMetaData.class);
  }
}
