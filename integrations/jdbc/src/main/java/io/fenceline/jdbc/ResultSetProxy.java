package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import java.lang.reflect.Method;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Tuple;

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

  /** How many rows have been handed over, if the result only moves forward. */
  private int handed;

  private boolean isOver;

  /** Where the driver's cursor is, if a question about the next row has moved it on. */
  private @Nullable Ahead ahead;

  /** The next live row, or null if there is none. */
  private record Ahead(@Nullable Tuple row) {}

  ResultSetProxy(Session session, Statement statement, ResultSet rows, Lineage lineage) {
    super(rows);
    this.session = session;
    this.statement = statement;
    this.rows = rows;
    this.lineage = lineage;
    isGuarded = lineage.hasTickets();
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
      case "getRow", "isFirst", "isLast", "isBeforeFirst", "isAfterLast" -> {
        return isGuarded && rows.getType() == ResultSet.TYPE_FORWARD_ONLY
            ? place(method.getName())
            : forward(method, arguments);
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
        session.transaction().isAllVouched = false;
        return forward(method, arguments);
      }
      case "unwrap" -> {
        session.expose();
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

  /** The driver would count the revoked rows that are yet to be skipped. */
  private Object place(String question) throws SQLException {
    return switch (question) {
      case "getRow" -> isOver ? 0 : handed;
      case "isFirst" -> !isOver && handed == 1;
      case "isAfterLast" -> isOver && handed > 0;
      case "isBeforeFirst" -> !isOver && handed == 0 && hasNext();
      default -> !isOver && handed > 0 && !hasNext();
    };
  }

  private boolean hasNext() throws SQLException {
    if (ahead == null) {
      Tuple current = DriverStatement.row(rows);
      boolean found;
      do {
        found = advance(rows::next);
      } while (found && passesOver(ticketsOfRow(lineage.shared())));
      ahead = new Ahead(DriverStatement.row(rows));
      DriverStatement.showRow(rows, current);
    }
    return ahead.row != null;
  }

  private boolean move(Method method, Object[] arguments) throws SQLException {
    Session.Call<Boolean> step = () -> (Boolean) forward(method, arguments);
    Ahead looked = ahead;
    ahead = null;
    if (looked != null) {
      DriverStatement.showRow(rows, looked.row);
    }
    boolean found = looked == null ? advance(step) : looked.row != null;
    Refused skipped = null;
    try {
      // That there is no row can depend on the shared tickets too.
      while (isGuarded && (found || (checkedAt < 0 && !lineage.shared().isEmpty()))) {
        Refused revoked = handOver();
        if (revoked == null || !found) {
          break;
        }
        skipped = revoked;
        found = advance(step);
      }
      // The caller was told of a next row, and may have left its last step for that.
      if (looked != null && !found && skipped != null) {
        throw skipped;
      }
    } catch (Refused refused) {
      DriverStatement.showRow(rows, null);
      throw session.refusal(session.transaction(), refused);
    }
    handed += found ? 1 : 0;
    isOver = !found;
    return found;
  }

  /** Only a cursor waits for the server here. */
  private boolean advance(Session.Call<Boolean> step) throws SQLException {
    try {
      return Boolean.TRUE.equals(DriverStatement.isUnfinished(rows) ? fetch(step) : step.call());
    } catch (Refused refused) {
      throw session.refusal(session.transaction(), refused);
    }
  }

  /** The server filters no row of a guarded cursor, and the query cannot be run again by now. */
  private Boolean fetch(Session.Call<Boolean> step) throws SQLException {
    try {
      return session.await("a query", step);
    } catch (SQLException failure) {
      throw isGuarded && SqlStates.mayBeOfARow(failure)
          ? SqlStates.unchecked(
              failure.getMessage()
                  + "; a revoked row may be the cause, so run it without a fetch size")
          : failure;
    }
  }

  private List<Ticket> ticketsOfRow(List<Ticket> shared) throws SQLException {
    if (!lineage.ofRows().isEmpty()) {
      return lineage.ofRows().get(rows.getRow() - 1);
    }
    List<Ticket> tickets = new ArrayList<>(shared);
    for (int column : lineage.columns()) {
      tickets.addAll(TicketsColumn.read(rows, column));
    }
    return tickets;
  }

  /** Returns why the row is to be skipped, if it is. */
  private @Nullable Refused handOver() throws SQLException, Refused {
    Permit reader = Permit.current();
    // A unit of work also holds the tickets of earlier rows, which are no concern of this one.
    if (reader != null && !(reader instanceof UnitOfWork)) {
      reader.check();
    }
    Guard guard = session.source.guard;
    long position = guard.position();
    List<Ticket> tickets = ticketsOfRow(position == checkedAt ? List.of() : lineage.shared());
    try {
      guard.check(tickets);
    } catch (Refused refused) {
      if (refused.isHeld() ? !omits(tickets) : refused.ticket() == null || !skips()) {
        throw refused;
      }
      return refused;
    }
    if (!tickets.isEmpty() && (checkedAt < 0 || lineage.shared().isEmpty())) {
      if (!session.isIdle()) {
        session.transaction().join(tickets);
      }
      (lineage.shared().isEmpty() ? List.of(tickets) : lineage.sources())
          .forEach(session.source.scope::add);
    }
    checkedAt = position;
    return null;
  }

  private boolean passesOver(List<Ticket> tickets) throws SQLException {
    return session.source.guard.findRevoked(tickets).isEmpty() ? omits(tickets) : skips();
  }

  private boolean omits(List<Ticket> tickets) throws SQLException {
    return HeldRows.omits(session.source.guard, tickets, this::skips);
  }

  private boolean skips() throws SQLException {
    if (skips == null) {
      skips = session.await("a query", lineage.skipping()::isAllowed);
    }
    return skips;
  }
}
