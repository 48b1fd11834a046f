package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.spi.Prerequisite;
import io.fenceline.jdbc.DriverStatement.Entry;
import io.fenceline.jdbc.Request.Work;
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
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseStatement;
import org.postgresql.util.PSQLState;

/** Joins a statement to its thread's tickets, and makes each of its executions a checked one. */
final class StatementProxy extends Forwarder {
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

  /** The same without their readers', which no row gains. */
  private final Set<Ticket> batchData = new LinkedHashSet<>();

  private final Set<Prerequisite> batchNeeds = new LinkedHashSet<>();
  private final List<String> batchSql = new ArrayList<>();

  /** How many entries the batch has. */
  private int batchSize;

  /** The statement's limits as the pool gave it, which does not learn of changes to them. */
  private final int[] limits;

  private boolean closed;

  /** Whether the driver may hold a result that no check has passed. */
  private boolean failed;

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
    limits =
        new int[] {
          driver.getFetchSize(),
          driver.getMaxRows(),
          driver.getMaxFieldSize(),
          driver.getQueryTimeout()
        };
    // Its last borrower may have closed only the connection.
    forgetValues();
  }

  /** A pool that keeps statements sees none of our calls, and so clears nothing. */
  private void forgetValues() throws SQLException {
    driver.clearBatch();
    if (driver instanceof PreparedStatement statement) {
      statement.clearParameters();
    }
  }

  private void close(Method method) throws SQLException {
    boolean isOurs = !closed && !session.isClosed() && !driver.isClosed();
    closed = true;
    try (Permit.Scope own = Gate.exempt()) {
      if (isOurs) {
        forgetValues();
        driver.getMoreResults(Statement.CLOSE_ALL_RESULTS);
        driver.setFetchSize(limits[0]);
        driver.setMaxRows(limits[1]);
        driver.setMaxFieldSize(limits[2]);
        driver.setQueryTimeout(limits[3]);
      }
    } finally {
      call(pooled, method, NO_ARGUMENTS);
    }
  }

  @Override
  @Nullable Object handle(Object proxy, Method method, Object[] arguments) throws SQLException {
    String name = method.getName();
    if (closed && !name.equals("close") && !driver.isClosed()) {
      if (name.equals("isClosed")) {
        return true;
      }
      throw new SQLException("the statement is closed", PSQLState.OBJECT_NOT_IN_STATE.getState());
    }
    switch (name) {
      case "getConnection" -> {
        return connection;
      }
      case "close" -> {
        close(method);
        return null;
      }
      case "addBatch" -> {
        List<Ticket> bound = boundTickets();
        // The session checks the batch, so the guard must not take it for plain JDBC.
        try (Permit.Scope own = Permit.outside()) {
          forwardQuietly(method, arguments);
        }
        batchSize++;
        if (arguments.length > 0) {
          batchSql.add((String) arguments[0]);
        }
        batchTickets.addAll(bound);
        batchNeeds.addAll(Prerequisite.here());
        Permit effect = Permit.current();
        if (effect != null && !(effect instanceof UnitOfWork)) {
          batchEffects.addAll(effect.tickets());
          List<Ticket> readers = effect.readers();
          effect.tickets().stream().filter(it -> !readers.contains(it)).forEach(batchData::add);
        }
        return null;
      }
      case "closeOnCompletion" -> {
        closesOnCompletion = true;
        return null;
      }
      case "isCloseOnCompletion" -> {
        return closesOnCompletion;
      }
      case "unwrap" -> session.expose();
      case "clearBatch" -> clearBatch();
      case "clearParameters" -> parameters.clear();
      default -> {
        if (name.startsWith("set") && arguments.length > 1) {
          parameters.put(arguments[0], arguments[1]);
          if (driver instanceof PreparedStatement statement
              && OneShotParameters.setCopy(statement, name, arguments)) {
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
    } else if (failed && name.equals("getResultSet")) {
      answer = null;
    } else if (failed
        && (name.equals("getGeneratedKeys")
            || (name.startsWith("get") && method.getDeclaringClass() == CallableStatement.class))) {
      throw new SQLException(
          "the statement failed, and has no result", PSQLState.NO_DATA.getState());
    } else {
      answer = forwardQuietly(method, arguments);
    }
    return answer instanceof ResultSet rows
        ? new ResultSetProxy(session, (Statement) proxy, rows, lineage).as(ResultSet.class)
        : answer;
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
        known == null || (batch && !known.containsAll(batchData))
            ? null
            : Work.of(known, session.source.scope);
    if (batch) {
      session.transaction().join(List.copyOf(batchEffects));
      session.transaction().need(batchNeeds);
    }
    lineage = Lineage.NONE;
    failed = true;
    try (Permit.Scope needs = Prerequisite.requireAllHere(batchNeeds)) {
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
    failed = false;
    // Its values can be taken without a result set.
    if (driver instanceof CallableStatement) {
      lineage.sources().forEach(session.source.scope::add);
    }
    return result;
  }

  private Execution execution(String sql, List<Entry> batch, Method method, Object[] arguments) {
    var call =
        new Call(
            wanted(method, arguments),
            () -> result = forward(method, arguments),
            () -> result = collect(method, batch.size()));
    return new Execution(session, internals, sql, batch, call);
  }

  private Call.Wanted wanted(Method method, Object[] arguments) {
    if (driver instanceof CallableStatement
        || arguments.length != (driver instanceof PreparedStatement ? 0 : 1)) {
      return Call.Wanted.OTHER;
    }
    return switch (method.getName()) {
      case "execute" -> Call.Wanted.EITHER;
      case "executeQuery" -> Call.Wanted.ROWS;
      case "executeUpdate", "executeLargeUpdate" -> Call.Wanted.COUNT;
      default -> Call.Wanted.COUNTS;
    };
  }

  private @Nullable Object collect(Method method, int entries) throws SQLException {
    return switch (method.getName()) {
      case "execute" -> driver.getResultSet() != null;
      case "executeQuery" -> driver.getResultSet();
      case "executeUpdate" -> driver.getUpdateCount();
      case "executeLargeUpdate" -> driver.getLargeUpdateCount();
      case "executeBatch" -> IntStream.range(0, entries).map(entry -> 1).toArray();
      default -> LongStream.range(0, entries).map(entry -> 1).toArray();
    };
  }

  private void executeBatch(Method method, @Nullable Work work, List<Ticket> bound)
      throws SQLException, Refused {
    List<Entry> entries = internals.batch();
    if (entries.size() != batchSize) {
      throw SqlStates.unchecked(
          "this batch has "
              + batchSize
              + " entries, and the driver shows "
              + entries.size()
              + "; add them all through the guarded statement, with version 42.7 of the driver");
    } else if (entries.isEmpty()) {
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
    batchSize = 0;
    batchSql.clear();
    batchTickets.clear();
    batchEffects.clear();
    batchData.clear();
    batchNeeds.clear();
  }
}
