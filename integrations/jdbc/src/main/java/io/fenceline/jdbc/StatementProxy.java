package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.jdbc.DriverStatement.Entry;
import io.fenceline.jdbc.StatementCheck.Lineage;
import io.fenceline.jdbc.StatementCheck.Work;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.sql.CallableStatement;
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
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseStatement;
import org.postgresql.util.PSQLState;

/** Joins a statement to its thread's tickets, and makes each of its executions a checked one. */
final class StatementProxy extends Forwarder {
  private static final Set<String> STREAMED = Set.of("setBinaryStream", "setObject");

  private final Session session;
  private final Connection connection;
  private final Statement pooled;
  private final Statement driver;
  private final DriverStatement internals;
  private final String prepared;
  private final Map<Object, Object> parameters = new HashMap<>();
  private final List<Ticket> batchTickets = new ArrayList<>();

  /** Of the effects that added to the batch, which may be over by the time that it is sent. */
  private final Set<Ticket> batchEffects = new LinkedHashSet<>();

  private final List<String> batchSql = new ArrayList<>();

  /** What the driver returned from the last run. */
  private @Nullable Object result;

  /** Of the last execution's results. */
  private Lineage lineage = Lineage.NONE;

  /** The driver would close the statement between two runs, so it is not told. */
  private boolean closesOnCompletion;

  StatementProxy(Session session, Connection connection, Statement pooled, String sql)
      throws SQLException {
    super(pooled.unwrap(BaseStatement.class));
    this.session = session;
    this.connection = connection;
    this.pooled = pooled;
    driver = pooled.unwrap(BaseStatement.class);
    internals = new DriverStatement(session.driver, driver);
    prepared = sql;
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
      case "closeOnCompletion" -> {
        closesOnCompletion = true;
        return null;
      }
      case "isCloseOnCompletion" -> {
        return closesOnCompletion;
      }
      case "clearBatch" -> clearBatch();
      case "clearParameters" -> parameters.clear();
      default -> {
        if (name.startsWith("set") && arguments.length > 1) {
          parameters.put(arguments[0], arguments[1]);
          if (arguments[1] instanceof InputStream stream && STREAMED.contains(name)) {
            setBytes(
                (Integer) arguments[0],
                stream,
                name.equals("setObject") ? null : lengthIn(arguments));
            return null;
          }
        }
      }
    }
    Object answer;
    if (name.startsWith("execute")) {
      answer = execute(method, arguments);
    } else if (method.getDeclaringClass() == PreparedStatement.class && name.endsWith("MetaData")) {
      answer = session.await("a statement", () -> forward(method, arguments));
    } else {
      answer = forwardQuietly(method, arguments);
    }
    return answer instanceof ResultSet rows
        ? new ResultSetProxy(session, (Statement) proxy, rows, lineage).as(ResultSet.class)
        : answer;
  }

  private static @Nullable Number lengthIn(Object[] arguments) {
    return arguments.length > 2 ? (Number) arguments[2] : null;
  }

  /** The driver would read the stream as it sends, which it can do only once. */
  private void setBytes(int index, InputStream stream, @Nullable Number length)
      throws SQLException {
    try {
      int limit = length == null ? Integer.MAX_VALUE : Math.toIntExact(length.longValue());
      byte[] bytes = stream.readNBytes(limit);
      if (length != null && bytes.length < limit) {
        throw new EOFException("the stream is shorter than its stated length");
      }
      ((PreparedStatement) driver).setBytes(index, bytes);
    } catch (IOException failure) {
      throw new SQLException(
          "reading parameter " + index + " failed", PSQLState.IO_ERROR.getState(), failure);
    }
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
    boolean writes = batch || method.getName().endsWith("Update");
    List<Ticket> bound = (batch ? batchTickets : boundTickets()).stream().distinct().toList();
    List<Ticket> known = session.source.scope.ofNewData();
    // One list serves a whole batch, whose rows may have been added under other tickets.
    Work work =
        known == null || (batch && !known.containsAll(batchEffects))
            ? null
            : new Work(known, !session.source.scope.knowsReaders());
    if (batch) {
      session.transaction().join(List.copyOf(batchEffects));
    }
    lineage = Lineage.NONE;
    try {
      session.await(
          writes ? "a write" : "a statement",
          () -> {
            if (batch) {
              executeBatch(method, work, bound);
            } else {
              String sql = arguments.length > 0 ? (String) arguments[0] : prepared;
              lineage =
                  execution(sql, List.of(), method, arguments).forApplication(work, bound, writes);
            }
            return true;
          });
    } finally {
      if (batch && !driver.isClosed()) {
        clearBatch();
        driver.clearBatch();
      }
      if (!session.driver.isClosed() && session.driver.getAutoCommit()) {
        session.abandon();
      }
    }
    // Its values can be taken without a result set.
    if (driver instanceof CallableStatement) {
      lineage.sources().forEach(session.source.scope::add);
    }
    return result;
  }

  private Execution execution(String sql, List<Entry> batch, Method method, Object[] arguments) {
    return new Execution(session, internals, sql, batch, () -> result = forward(method, arguments));
  }

  private void executeBatch(Method method, @Nullable Work work, List<Ticket> bound)
      throws SQLException, Refused {
    List<Entry> entries = internals.batch();
    if (entries.isEmpty()) {
      result = forward(method, NO_ARGUMENTS);
      return;
    }
    String sql = batchSql.isEmpty() ? prepared : String.join("\n;", batchSql);
    Transaction before = session.transaction();
    try {
      lineage = execution(sql, entries, method, NO_ARGUMENTS).forApplication(work, bound, true);
    } catch (StatementCheck.NeedsSplitting mixed) {
      if (internals.statement.wantsGeneratedKeysAlways) {
        throw SqlStates.unchecked(
            "this batch must be checked a statement at a time, which would lose its generated keys; execute each alone");
      }
      session.transaction().join(before.tickets());
      Session.Call<Object> each = () -> executeEach(entries, method, work, bound);
      result = session.driver.getAutoCommit() ? session.inOwnTransaction(each) : each.call();
    }
  }

  /** Returns the counts, in the array that the method would. */
  private Object executeEach(
      List<Entry> entries, Method method, @Nullable Work work, List<Ticket> bound)
      throws SQLException, Refused {
    Object counts = Array.newInstance(method.getReturnType().getComponentType(), entries.size());
    for (int i = 0; i < entries.size(); i++) {
      String sql = batchSql.isEmpty() ? prepared : batchSql.get(i);
      execution(sql, List.of(entries.get(i)), method, NO_ARGUMENTS)
          .forApplication(work, bound, true);
      System.arraycopy(Objects.requireNonNull(result), 0, counts, i, 1);
    }
    return counts;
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
