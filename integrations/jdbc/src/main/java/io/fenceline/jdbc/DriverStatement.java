package io.fenceline.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.jdbc.StatementServer.Answer;
import java.lang.reflect.Field;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.ParameterList;
import org.postgresql.core.Parser;
import org.postgresql.core.Query;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.ResultCursor;
import org.postgresql.core.ResultHandlerBase;
import org.postgresql.core.SqlCommand;
import org.postgresql.core.Tuple;
import org.postgresql.core.v3.BatchedQuery;
import org.postgresql.jdbc.PgResultSet;
import org.postgresql.jdbc.PgStatement;
import org.postgresql.util.PSQLWarning;

/**
 * What a statement needs from the driver to be run twice or explained, and JDBC does not give. It
 * reads the driver's own copy of the parameters, since the caller may have changed its objects
 * since it bound them.
 */
final class DriverStatement {
  private static final Field BATCH_QUERIES = field("PgStatement", "batchStatements");
  private static final Field BATCH_PARAMETERS = field("PgStatement", "batchParameters");
  private static final Field PARAMETERS = field("PgPreparedStatement", "preparedParameters");
  private static final Field DESCRIBES_FIRST = field("PgStatement", "forceBinaryTransfers");
  private static final Field ROW = field("PgResultSet", "thisRow");
  private static final Field CURSOR = field("PgResultSet", "cursor");

  /** One statement of a batch. It has no parameters if it was added as text. */
  record Entry(Query query, @Nullable ParameterList parameters) {}

  final PgStatement statement;
  private final BaseConnection connection;

  DriverStatement(BaseConnection connection, Statement statement) throws SQLException {
    this.connection = connection;
    this.statement = statement.unwrap(PgStatement.class);
  }

  List<Entry> batch() {
    List<Query> queries = get(BATCH_QUERIES, statement);
    List<@Nullable ParameterList> parameters = get(BATCH_PARAMETERS, statement);
    List<Entry> entries = new ArrayList<>();
    // With reWriteBatchedInserts, the driver keeps one query for all the lists of parameters.
    for (int i = 0; queries != null && parameters != null && i < parameters.size(); i++) {
      entries.add(new Entry(queries.get(Math.min(i, queries.size() - 1)), parameters.get(i)));
    }
    return entries;
  }

  /** Makes the batch these entries, which are from {@link #batch}. */
  void setBatch(List<Entry> entries) throws SQLException {
    statement.clearBatch();
    List<Query> queries = Objects.requireNonNull(get(BATCH_QUERIES, statement));
    List<@Nullable ParameterList> lists = Objects.requireNonNull(get(BATCH_PARAMETERS, statement));
    for (Entry entry : entries) {
      if (queries.isEmpty() || !(entry.query instanceof BatchedQuery)) {
        queries.add(entry.query);
      }
      lists.add(entry.parameters);
    }
  }

  @Nullable ParameterList parameters() {
    return statement instanceof PreparedStatement ? get(PARAMETERS, statement) : null;
  }

  static boolean isUnfinished(ResultSet rows) throws SQLException {
    return get(CURSOR, rows.unwrap(PgResultSet.class)) != null;
  }

  /** The row that the result's getters read, whatever its cursor's place. */
  static @Nullable Tuple row(ResultSet rows) throws SQLException {
    return get(ROW, rows.unwrap(PgResultSet.class));
  }

  static void showRow(ResultSet rows, @Nullable Tuple row) throws SQLException {
    set(ROW, rows.unwrap(PgResultSet.class), row);
  }

  /** The statements that the driver would make of this text. */
  List<NativeQuery> split(String sql) throws SQLException {
    boolean standard = connection.getStandardConformingStrings();
    String plain = Parser.replaceProcessing(sql, true, standard);
    return Parser.parseJdbcSql(
        plain, standard, statement instanceof PreparedStatement, true, false, false);
  }

  /** Has the server plan each of the statements, and returns the plans. */
  List<String> explain(String sql, @Nullable ParameterList parameters) throws SQLException {
    List<NativeQuery> explains = new ArrayList<>();
    for (NativeQuery each : split(sql)) {
      int[] places =
          Arrays.stream(each.bindPositions).map(at -> at + Plan.EXPLAIN.length()).toArray();
      explains.add(new NativeQuery(Plan.EXPLAIN + each.nativeSql, places, false, SqlCommand.BLANK));
    }
    List<String> plans = new ArrayList<>();
    QueryExecutor executor = connection.getQueryExecutor();
    Query query = executor.wrap(explains);
    var handler =
        new ResultHandlerBase() {
          @Override
          public void handleWarning(SQLWarning warning) {}

          @Override
          public void handleResultRows(
              Query from,
              org.postgresql.core.Field[] fields,
              List<Tuple> rows,
              @Nullable ResultCursor cursor) {
            plans.add(new String(Objects.requireNonNull(rows.get(0).get(0)), UTF_8));
          }
        };
    int flags = QueryExecutor.QUERY_ONESHOT | QueryExecutor.QUERY_NO_BINARY_TRANSFER;
    flags |= connection.getAutoCommit() ? QueryExecutor.QUERY_SUPPRESS_BEGIN : 0;
    executor.execute(query, parameters == null ? null : parameters.copy(), handler, 0, 0, flags);
    return plans;
  }

  /**
   * For several statements of our own. With prepareThreshold=-1 the driver would describe them all
   * before it ran the first, which may be the one that rolls a failure back.
   */
  static PreparedStatement prepareOwn(BaseConnection connection, String sql) throws SQLException {
    PreparedStatement own = connection.prepareStatement(sql);
    set(DESCRIBES_FIRST, own, false);
    return own;
  }

  /** Runs SQL of our own, with text parameters. */
  static Answer send(BaseConnection connection, String sql, String... parameters)
      throws SQLException {
    try (PreparedStatement own = prepareOwn(connection, sql)) {
      for (int i = 0; i < parameters.length; i++) {
        own.setString(i + 1, parameters[i]);
      }
      return new DriverStatement(connection, own).run(own::execute);
    }
  }

  /** A call that executes the statement. */
  interface Execute {
    void call() throws SQLException;
  }

  /** Takes the reports out of the call's warnings, and leaves the others for the caller. */
  Answer run(Execute execute) throws SQLException {
    SQLException failure = null;
    try {
      execute.call();
    } catch (SQLException failed) {
      failure = failed;
    }
    List<String> reports = new ArrayList<>();
    SQLWarning first = statement.isClosed() ? null : statement.getWarnings();
    if (first != null) {
      statement.clearWarnings();
    }
    for (SQLWarning warning = first; warning != null; warning = warning.getNextWarning()) {
      if (!(warning instanceof PSQLWarning notice)) {
        statement.addWarning(new SQLWarning(warning.getMessage(), warning.getSQLState()));
      } else if (Reports.STATE.equals(notice.getSQLState())) {
        reports.add(String.valueOf(notice.getServerErrorMessage().getMessage()));
      } else {
        statement.addWarning(new PSQLWarning(notice.getServerErrorMessage()));
      }
    }
    return new Answer(reports, failure);
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // Each field has one type.
  private static <T> @Nullable T get(Field field, Object owner) {
    try {
      return (T) field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError("the field was made accessible", e);
    }
  }

  private static void set(Field field, Object owner, @Nullable Object value) {
    try {
      field.set(owner, value);
    } catch (IllegalAccessException e) {
      throw new LinkageError("the field was made accessible", e);
    }
  }

  private static Field field(String type, String name) {
    try {
      Field field = Class.forName("org.postgresql.jdbc." + type).getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Fenceline needs version 42.7 of the PostgreSQL driver", e);
    }
  }
}
