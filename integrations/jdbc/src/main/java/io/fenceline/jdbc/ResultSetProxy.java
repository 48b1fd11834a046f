package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.jdbc.StatementCheck.Lineage;
import java.lang.reflect.Method;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks a result's tickets again as each row is reached, and hands them to the work. */
final class ResultSetProxy extends Forwarder {
  private final Session session;
  private final Statement statement;
  private final ResultSet rows;
  private final Lineage lineage;
  private final boolean isGuarded;

  /** The guard's position when the shared tickets were last checked. */
  private long checkedAt = -1;

  private @Nullable Boolean skips;
  private int skipped;

  ResultSetProxy(Session session, Statement statement, ResultSet rows, Lineage lineage) {
    super(rows);
    this.session = session;
    this.statement = statement;
    this.rows = rows;
    this.lineage = lineage;
    isGuarded = !lineage.columns().isEmpty() || !lineage.shared().isEmpty();
  }

  @Override
  @Nullable Object handle(Object proxy, Method method, Object[] arguments) throws SQLException {
    switch (method.getName()) {
      case "getStatement" -> {
        return statement;
      }
      case "next", "previous", "first", "last", "absolute", "relative" -> {
        return move(method, arguments);
      }
      case "getRow" -> {
        return Math.max(0, rows.getRow() - skipped);
      }
      case "close" -> {
        forward(method, arguments);
        if (statement.isCloseOnCompletion()) {
          statement.close();
        }
        return null;
      }
      case "insertRow", "updateRow", "deleteRow" -> {
        if (isGuarded || session.threadHasTickets()) {
          throw SqlStates.unchecked("a result set's writes are not checked; use a statement");
        }
        return forward(method, arguments);
      }
      default -> {
        try {
          return forward(method, arguments);
        } catch (SQLException failure) {
          // The driver quotes a value that it cannot convert.
          throw !isGuarded || arguments.length == 0
              ? failure
              : Redacted.copyOf(failure, "reading column " + arguments[0], List.of());
        }
      }
    }
  }

  private boolean move(Method method, Object[] arguments) throws SQLException {
    try {
      while (true) {
        // Only a cursor waits for the server here.
        boolean found =
            Boolean.TRUE.equals(
                DriverStatement.isUnfinished(rows)
                    ? fetch(method, arguments)
                    : forward(method, arguments));
        if (!isGuarded || (!found && (checkedAt >= 0 || lineage.shared().isEmpty()))) {
          return found;
        }
        // That there is no row can depend on the shared tickets too.
        if (mayHandOver() || !found) {
          return found;
        }
      }
    } catch (Refused refused) {
      throw session.refusal(session.transaction(), refused);
    }
  }

  /** The server filters no row of a guarded cursor, and the query cannot be run again by now. */
  private @Nullable Object fetch(Method method, Object[] arguments) throws SQLException {
    try {
      return session.await("a query", () -> forward(method, arguments));
    } catch (SQLException failure) {
      throw isGuarded && StatementCheck.mayBeOfARow(failure)
          ? SqlStates.unchecked(
              failure.getMessage()
                  + "; a revoked row may be the cause, so run it without a fetch size")
          : failure;
    }
  }

  private boolean mayHandOver() throws SQLException, Refused {
    Permit reader = Permit.current();
    // A unit of work also holds the tickets of earlier rows, which are no concern of this one.
    if (reader != null && !(reader instanceof UnitOfWork)) {
      reader.check();
    }
    Guard guard = session.source.guard;
    long position = guard.position();
    List<Ticket> tickets = new ArrayList<>(position == checkedAt ? List.of() : lineage.shared());
    for (int column : lineage.columns()) {
      tickets.addAll(TicketsColumn.read(rows, column));
    }
    try {
      guard.check(tickets);
    } catch (Refused refused) {
      if (refused.ticket() == null || !skips()) {
        throw refused;
      }
      skipped++;
      return false;
    }
    if (!tickets.isEmpty() && (checkedAt < 0 || lineage.shared().isEmpty())) {
      if (!session.isIdle()) {
        session.transaction().join(tickets);
      }
      (lineage.shared().isEmpty() ? List.of(tickets) : lineage.sources())
          .forEach(session.source.scope::add);
    }
    checkedAt = position;
    return true;
  }

  private boolean skips() throws SQLException {
    if (skips == null) {
      skips = session.await("a query", lineage.skipping()::isAllowed);
    }
    return skips;
  }
}
