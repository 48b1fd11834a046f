package io.fenceline.jdbc;

import io.fenceline.guard.spi.CommitWindow;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.CachedQuery;
import org.postgresql.core.Field;
import org.postgresql.core.Oid;
import org.postgresql.core.ParameterList;
import org.postgresql.core.Query;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.ResultCursor;
import org.postgresql.core.ResultHandlerBase;
import org.postgresql.core.TransactionState;
import org.postgresql.core.Tuple;

/**
 * Several statements that go to the server together. Each is prepared by itself, in the driver's
 * cache, so it keeps its plan whatever others it is sent with. Their results reach no JDBC object.
 */
final class Trip extends ResultHandlerBase implements AutoCloseable {
  private static final String QUERY = "core.v3.SimpleQuery";
  private static final Constructor<?> QUERIES = Internals.constructor("core.v3.CompositeQuery");
  private static final Constructor<?> LISTS =
      Internals.constructor("core.v3.CompositeParameterList");
  private static final Object[] NO_QUERIES = none(QUERY);
  private static final Object[] NO_LISTS = none("core.v3.SimpleParameterList");
  private static final java.lang.reflect.Field EPOCH = Internals.field(QUERY, "deallocateEpoch");
  private static final java.lang.reflect.Field ROW_BYTES =
      Internals.field(QUERY, "cachedMaxResultRowSize");
  private static final Method IS_PREPARED =
      Internals.method(QUERY, "isPreparedFor", int[].class, short.class);

  /**
   * What one statement gave.
   *
   * @param count how many rows it gave or changed
   */
  record Result(List<Field> fields, List<Tuple> rows, long count) {
    /** The fields are the query's own, whose next run may change their format. */
    Field[] copyOfFields() {
      return fields.stream().map(Fields::copyOf).toArray(Field[]::new);
    }

    /** A column of the first row, from 0, which must be of a type that comes as text. */
    String text(int column) {
      byte[] value = rows.get(0).get(column);
      return value == null ? "" : new String(value, StandardCharsets.UTF_8);
    }
  }

  /** One for each statement before the first that failed. */
  final List<Result> results = new ArrayList<>();

  final List<SQLWarning> notices = new ArrayList<>();

  private final BaseConnection connection;
  private final Map<String, CachedQuery> borrowed = new LinkedHashMap<>();
  private final List<Query> queries = new ArrayList<>();
  private final List<ParameterList> lists = new ArrayList<>();

  Trip(BaseConnection connection) {
    this.connection = connection;
  }

  /** Sends statements of our own that take no parameters. */
  static void run(BaseConnection connection, String... statements) throws SQLException {
    try (Trip trip = new Trip(connection)) {
      for (String statement : statements) {
        trip.add(statement);
      }
      new Answer(List.of(), trip.send(null, 0)).orThrow();
    }
  }

  /** Adds one statement, with text parameters, and returns its place. */
  int add(String sql, List<String> parameters) throws SQLException {
    int place = add(sql);
    for (int i = 0; i < parameters.size(); i++) {
      lists.get(place).setStringParameter(i + 1, parameters.get(i), Oid.VARCHAR);
    }
    return place;
  }

  /** The same with a copy of all these lists' parameters in turn. */
  int add(String sql, ParameterList... parameters) throws SQLException {
    CachedQuery cached = borrowed.get(sql);
    if (cached == null) {
      cached = connection.getQueryExecutor().borrowQuery(sql);
      borrowed.put(sql, cached);
    }
    ParameterList all = cached.query.createParameterList();
    for (ParameterList each : parameters) {
      if (each.getParameterCount() > 0) {
        all.appendAll(each);
      }
    }
    // The driver would end the trip at a statement that may have long rows, lest both sides wait to
    // send. Only a few bytes ever follow one here.
    if (cached.query.isStatementDescribed()) {
      Internals.set(ROW_BYTES, cached.query, 0);
    }
    queries.add(cached.query);
    lists.add(all);
    return queries.size() - 1;
  }

  /** Has the server parse the statement at the first place anew, if it is to parse the other. */
  void parseTogether(int first, int other) throws SQLException {
    Query query = queries.get(other);
    Object[] asked = {
      lists.get(other).getTypeOIDs(), Objects.requireNonNull(Internals.<Short>get(EPOCH, query))
    };
    if (!Boolean.TRUE.equals(Forwarder.call(query, IS_PREPARED, asked))) {
      queries.get(first).close();
    }
  }

  /**
   * Sends them, as one transaction in auto-commit mode, and returns the failure if there is one.
   *
   * @param owner whose time limit and {@code cancel} apply
   * @param maxRows of each statement, or 0
   */
  @Nullable SQLException send(@Nullable DriverStatement owner, int maxRows) throws SQLException {
    if (connection.getTransactionState() == TransactionState.IDLE) {
      CommitWindow.forgetEnded(connection);
    }
    int[] offsets = new int[queries.size()];
    var all = (Query) Internals.make(QUERIES, queries.toArray(NO_QUERIES), offsets);
    var parameters = (ParameterList) Internals.make(LISTS, lists.toArray(NO_LISTS), offsets);
    int flags =
        (connection.getAutoCommit() ? QueryExecutor.QUERY_SUPPRESS_BEGIN : 0)
            | (owner != null && owner.takesBinary() ? 0 : QueryExecutor.QUERY_NO_BINARY_TRANSFER)
            | (connection.hintReadOnly() ? QueryExecutor.QUERY_READ_ONLY_HINT : 0);
    try {
      DriverStatement.Execute execute =
          () -> connection.getQueryExecutor().execute(all, parameters, this, maxRows, 0, flags);
      if (owner == null) {
        execute.call();
      } else {
        owner.timed(execute);
      }
      return null;
    } catch (SQLException failure) {
      return failure;
    }
  }

  @Override
  public void handleResultRows(
      Query from, Field[] fields, List<Tuple> rows, @Nullable ResultCursor cursor) {
    results.add(new Result(Arrays.asList(fields), rows, rows.size()));
  }

  @Override
  public void handleCommandStatus(String status, long count, long insertedOid) {
    results.add(new Result(List.of(), List.of(), count));
  }

  @Override
  public void handleWarning(SQLWarning notice) {
    notices.add(notice);
  }

  @Override
  public void close() {
    borrowed.values().forEach(connection.getQueryExecutor()::releaseQuery);
  }

  private static Object[] none(String type) {
    return (Object[]) Array.newInstance(Internals.type(type), 0);
  }
}
