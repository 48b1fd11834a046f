package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import java.lang.reflect.Method;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGResultSetMetaData;

/** Checks each row of a protected table as it is reached, and passes over the revoked ones. */
final class ResultSetProxy extends Forwarder {
  private final Session session;
  private final Statement statement;
  private final ResultSet rows;
  private final List<Integer> ticketColumns;

  private ResultSetProxy(
      Session session, Statement statement, ResultSet rows, List<Integer> ticketColumns) {
    super(rows);
    this.session = session;
    this.statement = statement;
    this.rows = rows;
    this.ticketColumns = ticketColumns;
  }

  /**
   * Wraps a statement's result.
   *
   * @param tables each use of a protected table, which needs a tickets column of its own
   */
  static ResultSet of(
      Session session, Statement statement, ResultSet rows, List<SqlText.Name> tables)
      throws SQLException {
    List<Integer> columns =
        tables.isEmpty() ? List.of() : session.await("a query", () -> ticketColumns(rows, tables));
    return new ResultSetProxy(session, statement, rows, columns).as(ResultSet.class);
  }

  private static List<Integer> ticketColumns(ResultSet rows, List<SqlText.Name> tables)
      throws SQLException {
    ResultSetMetaData result = rows.getMetaData();
    PGResultSetMetaData origin = result.unwrap(PGResultSetMetaData.class);
    List<String> named = tables.stream().map(SqlText.Name::table).toList();
    List<String> missing = new ArrayList<>(named);
    List<Integer> columns = new ArrayList<>();
    for (int column = 1; column <= result.getColumnCount(); column++) {
      if (origin.getBaseColumnName(column).equals(TicketsColumn.NAME)
          && named.contains(origin.getBaseTableName(column))) {
        missing.remove(origin.getBaseTableName(column));
        columns.add(column);
      }
    }
    boolean anyResult = result.getColumnCount() > 0;
    if (anyResult && (!missing.isEmpty() || rows.getType() != ResultSet.TYPE_FORWARD_ONLY)) {
      rows.close();
      throw SqlStates.unchecked(
          missing.isEmpty()
              ? "rows of a protected table are checked in order; use TYPE_FORWARD_ONLY"
              : "this result could come from revoked rows of %s; select the tickets column for each use of that table, and count or sum in the component"
                  .formatted(missing.get(0)));
    }
    return columns;
  }

  @Override
  @Nullable Object handle(Object proxy, Method method, Object[] arguments) throws SQLException {
    switch (method.getName()) {
      case "getStatement" -> {
        return statement;
      }
      case "next" -> {
        // Only a cursor waits for the server here.
        return rows.getFetchSize() > 0 ? session.await("a query", this::next) : nextAtHand();
      }
      case "insertRow", "updateRow", "deleteRow" -> {
        if (!ticketColumns.isEmpty() || session.threadHasTickets()) {
          throw SqlStates.unchecked("a result set's writes are not checked; use a statement");
        }
        return forward(method, arguments);
      }
      default -> {
        try {
          return forward(method, arguments);
        } catch (SQLException failure) {
          // The driver quotes a value that it cannot convert.
          throw ticketColumns.isEmpty() || arguments.length == 0
              ? failure
              : Redacted.copyOf(failure, "reading column " + arguments[0], List.of());
        }
      }
    }
  }

  private boolean nextAtHand() throws SQLException {
    try {
      return next();
    } catch (Refused refused) {
      throw session.refusal(session.transaction(), refused);
    }
  }

  private boolean next() throws SQLException, Refused {
    while (rows.next()) {
      if (ticketColumns.isEmpty() || mayHandOver()) {
        return true;
      }
    }
    return false;
  }

  private boolean mayHandOver() throws SQLException, Refused {
    Permit reader = Permit.current();
    // A unit of work also holds the tickets of earlier rows, which are no concern of this one.
    if (reader != null && !(reader instanceof UnitOfWork)) {
      reader.check();
    }
    List<Ticket> tickets = new ArrayList<>();
    for (int column : ticketColumns) {
      tickets.addAll(TicketsColumn.read(rows, column));
    }
    if (tickets.isEmpty()) {
      session.source.guard.requireLease();
      return true;
    }
    try {
      session.source.guard.check(tickets);
    } catch (Refused refused) {
      if (refused.ticket() != null) {
        session.source.scope.passedOver(refused.ticket());
        return false;
      }
      throw refused;
    }
    if (!session.isIdle()) {
      session.transaction().join(tickets);
    }
    session.source.scope.add(tickets);
    return true;
  }
}
