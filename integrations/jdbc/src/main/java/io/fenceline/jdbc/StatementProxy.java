package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseStatement;

/**
 * Joins a statement to its thread's tickets, and admits it to the protected tables it can check.
 */
final class StatementProxy extends Forwarder {
  private final Session session;
  private final Connection connection;
  private final Statement pooled;
  private final Statement driver;
  private final SqlText prepared;
  private final Map<Object, Object> parameters = new HashMap<>();
  private final List<Ticket> batchTickets = new ArrayList<>();

  /** Of the effects that added to the batch, which may be over by the time that it is sent. */
  private final Set<Ticket> batchEffects = new LinkedHashSet<>();

  private final List<String> batchSql = new ArrayList<>();

  /** The protected tables whose tickets the last statement's results must show. */
  private List<SqlText.Name> shown = List.of();

  StatementProxy(Session session, Connection connection, Statement pooled, String sql)
      throws SQLException {
    super(pooled.unwrap(BaseStatement.class));
    this.session = session;
    this.connection = connection;
    this.pooled = pooled;
    driver = pooled.unwrap(BaseStatement.class);
    prepared = new SqlText(sql);
  }

  @Override
  @Nullable Object handle(Object proxy, Method method, Object[] arguments) throws SQLException {
    String name = method.getName();
    switch (name) {
      case "getConnection" -> {
        return connection;
      }
      case "close" -> {
        return call(pooled, method, arguments);
      }
      case "addBatch" -> {
        if (arguments.length > 0) {
          batchSql.add((String) arguments[0]);
        }
        batchTickets.addAll(boundTickets());
        Permit effect = Permit.current();
        if (effect != null && !(effect instanceof UnitOfWork)) {
          batchEffects.addAll(effect.tickets());
        }
        // The session checks the batch, so the guard must not take it for plain JDBC.
        try (Permit.Scope own = Permit.outside()) {
          return forwardQuietly(method, arguments);
        }
      }
      case "clearBatch" -> clearBatch();
      case "clearParameters" -> parameters.clear();
      default -> {
        if (name.startsWith("set") && arguments.length > 1 && prepared.stores) {
          parameters.put(arguments[0], arguments[1]);
        }
      }
    }
    Object result;
    if (name.startsWith("execute")) {
      result = execute(method, arguments);
    } else if (method.getDeclaringClass() == PreparedStatement.class && name.endsWith("MetaData")) {
      result = session.await("a statement", () -> forward(method, arguments));
    } else {
      result = forwardQuietly(method, arguments);
    }
    return result instanceof ResultSet rows
        ? ResultSetProxy.of(session, (Statement) proxy, rows, shown)
        : result;
  }

  /** The driver quotes a parameter that it cannot convert. */
  private @Nullable Object forwardQuietly(Method method, Object[] arguments) throws SQLException {
    try {
      return forward(method, arguments);
    } catch (SQLException failure) {
      throw arguments.length > 1
          ? Redacted.copyOf(failure, "setting parameter " + arguments[0], List.of())
          : failure;
    }
  }

  private @Nullable Object execute(Method method, Object[] arguments) throws SQLException {
    ConnectionProxy.requireOpen(session);
    boolean batch = method.getName().endsWith("Batch");
    SqlText text =
        arguments.length > 0
            ? new SqlText((String) arguments[0])
            : batch && !batchSql.isEmpty() ? new SqlText(String.join("\n;", batchSql)) : prepared;
    List<Ticket> bound = batch ? List.copyOf(batchTickets) : boundTickets();
    if (batch) {
      session.transaction().join(List.copyOf(batchEffects));
    }
    try {
      return session.await(
          text.writes ? "a write" : "a query",
          () -> execute(text, bound, () -> forward(method, arguments)));
    } finally {
      if (batch && !driver.isClosed()) {
        clearBatch();
        driver.clearBatch();
      }
      if (!session.driver.isClosed() && session.driver.getAutoCommit()) {
        session.abandon();
      }
    }
  }

  private @Nullable Object execute(
      SqlText text, List<Ticket> bound, Session.Call<@Nullable Object> statement)
      throws SQLException, Refused {
    Transaction transaction = session.transaction();
    if (!text.rollsBack) {
      transaction.requireNotRefused();
    }
    session.joinThread();
    session.checkThread();
    List<SqlText.Name> sources =
        session.source.catalog.protectedAmong(text.sources, session.driver);
    List<SqlText.Name> targets =
        session.source.catalog.protectedAmong(text.targets, session.driver);
    List<SqlText.Name> tables = Stream.concat(sources.stream(), targets.stream()).toList();
    shown = text.touchesOldRows || !sources.isEmpty() ? tables : List.of();
    transaction.usedProtected |= !tables.isEmpty();
    transaction.changedSchema |= text.mayChangeSchema;
    if (!targets.isEmpty()) {
      transaction.join(bound);
    }
    requireCheckable(text, sources, targets);
    if (!sources.isEmpty()) {
      session.source.guard.requireLease();
    }
    if (text.writes && !bound.isEmpty() && !targets.isEmpty()) {
      GuardedCommit.requirePossible(session.source.guard, bound.stream().distinct().toList());
    }
    transaction.wrote |= text.writes;
    List<String> names = tables.stream().map(SqlText.Name::written).distinct().toList();
    Admission admitted =
        text.set == null || targets.isEmpty() ? Admission.of(names) : ofUpdate(names, text.set);
    Session.Call<@Nullable Object> admittedStatement = () -> run(text, admitted, statement);
    return session.driver.getAutoCommit() && transaction.isSensitive()
        ? withoutCursor(admittedStatement)
        : admittedStatement.call();
  }

  private Admission ofUpdate(List<String> tables, SetClause set) throws SQLException {
    List<Ticket> work = session.source.scope.ofNewData();
    // One setting serves a whole batch, whose rows may have been added under other tickets.
    boolean mixed = work != null && !work.containsAll(batchEffects);
    try {
      return Admission.ofUpdate(tables, set, mixed ? null : work);
    } catch (IllegalArgumentException unknown) {
      throw SqlStates.unchecked(String.valueOf(unknown.getMessage()));
    }
  }

  private @Nullable Object run(
      SqlText text, Admission admitted, Session.Call<@Nullable Object> statement)
      throws SQLException, Refused {
    if (text.rollsBack && admitted.tables().isEmpty()) {
      session.notePartialRollback();
    } else {
      session.admit(admitted);
    }
    try {
      return statement.call();
    } finally {
      if (text.mayChangeSchema) {
        session.source.catalog.forget();
      }
    }
  }

  /** In auto-commit mode the driver fetches all rows at once, and a cursor would not last. */
  private @Nullable Object withoutCursor(Session.Call<@Nullable Object> statement)
      throws SQLException, Refused {
    int fetchSize = driver.getFetchSize();
    driver.setFetchSize(0);
    try {
      return session.inOwnTransaction(statement);
    } finally {
      driver.setFetchSize(fetchSize);
    }
  }

  private void requireCheckable(
      SqlText text, List<SqlText.Name> sources, List<SqlText.Name> targets) throws SQLException {
    if (text.commits && session.transaction().isSensitive()) {
      throw SqlStates.unchecked(
          "a commit or a held cursor in SQL would escape the check; use Connection.commit()");
    }
    if (!sources.isEmpty() || !targets.isEmpty()) {
      session.source.catalog.requireNoneMerged(text.sources);
    }
    if (!sources.isEmpty() && (text.writes || text.mixesRows)) {
      throw SqlStates.unchecked(
          "this statement would copy or combine unchecked rows of %s; select them with their tickets, and derive in the component"
              .formatted(sources.get(0).table()));
    }
    if (!text.selectsTicketsOfEach(sources)) {
      throw SqlStates.unchecked(
          "this result could come from revoked rows of %s; select the tickets column for each use of that table"
              .formatted(sources.get(0).table()));
    }
    if (text.stores && !targets.isEmpty() && !session.transaction().hasTickets()) {
      throw SqlStates.unchecked(
          "a write to %s needs a ticket; bind the row's tickets as a parameter, or use guard.run"
              .formatted(targets.get(0).table()));
    }
  }

  private List<Ticket> boundTickets() throws SQLException {
    List<Ticket> tickets = new ArrayList<>();
    for (Object value : parameters.values()) {
      tickets.addAll(TicketsColumn.inParameter(value));
    }
    return tickets;
  }

  private void clearBatch() {
    batchSql.clear();
    batchTickets.clear();
    batchEffects.clear();
  }
}
