package io.fenceline.jdbc;

import static io.fenceline.jdbc.Internals.field;
import static io.fenceline.jdbc.Internals.get;
import static io.fenceline.jdbc.Internals.set;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.CachedQuery;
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
import org.postgresql.jdbc.AutoSave;
import org.postgresql.jdbc.PgResultSet;
import org.postgresql.jdbc.PgStatement;
import org.postgresql.jdbc.PreferQueryMode;
import org.postgresql.jdbc.ResultWrapper;
import org.postgresql.util.PSQLWarning;

/**
 * What a statement needs from the driver to be run twice or explained, and JDBC does not give. It
 * reads the driver's own copy of the parameters, since the caller may have changed its objects
 * since it bound them.
 */
final class DriverStatement {
  private static final String STATEMENT = "jdbc.PgStatement";
  private static final String PREPARED = "jdbc.PgPreparedStatement";
  private static final Field BATCH_QUERIES = field(STATEMENT, "batchStatements");
  private static final Field BATCH_PARAMETERS = field(STATEMENT, "batchParameters");
  private static final Field DESCRIBES_FIRST = field(STATEMENT, "forceBinaryTransfers");
  private static final Field RESULT = field(STATEMENT, "result");
  private static final Field FIRST_UNCLOSED = field(STATEMENT, "firstUnclosedResult");
  private static final Field KEYS = field(STATEMENT, "generatedKeys");
  private static final Method FORGET_RESULTS = Internals.method(STATEMENT, "closeForNextExecution");
  private static final Method START_TIMER = Internals.method(STATEMENT, "startTimer");
  private static final Method STOP_TIMER = Internals.method(STATEMENT, "killTimerTask");
  private static final Field QUERY = field(PREPARED, "preparedQuery");
  private static final Field PARAMETERS = field(PREPARED, "preparedParameters");
  private static final Field ROW = field("jdbc.PgResultSet", "thisRow");
  private static final Field CURSOR = field("jdbc.PgResultSet", "cursor");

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

  private @Nullable CachedQuery cached() {
    return statement instanceof PreparedStatement ? get(QUERY, statement) : null;
  }

  /**
   * Whether the driver would by now ask for binary values, some of which read differently as text.
   */
  boolean takesBinary() {
    CachedQuery cached = cached();
    return cached != null && cached.getExecuteCount() >= statement.getPrepareThreshold();
  }

  @Nullable Query prepared() {
    CachedQuery cached = cached();
    return cached == null ? null : cached.query;
  }

  /** A prepared statement's text as the server gets it, or else the given one. */
  String numbered(String sql) {
    Query prepared = prepared();
    return prepared == null ? sql : prepared.getNativeSql();
  }

  /** Whether the server keeps its plans. If not, vouching costs more than it saves. */
  boolean keepsPlans() {
    return statement.getPrepareThreshold() > 0
        && connection.getPreferQueryMode() != PreferQueryMode.SIMPLE
        && connection.getQueryExecutor().getAutoSave() == AutoSave.NEVER;
  }

  /** Makes a call that the statement's time limit and its {@code cancel} can end. */
  void timed(Execute call) throws SQLException {
    Forwarder.call(statement, START_TIMER, Forwarder.NO_ARGUMENTS);
    try {
      call.call();
    } finally {
      Forwarder.call(statement, STOP_TIMER, Forwarder.NO_ARGUMENTS);
    }
  }

  void forgetResults() throws SQLException {
    Forwarder.call(statement, FORGET_RESULTS, Forwarder.NO_ARGUMENTS);
  }

  /** Leaves the statement as if it had given this itself. */
  void setResult(Trip.Result given) throws SQLException {
    ResultWrapper result = new ResultWrapper(given.count(), 0);
    if (!given.fields().isEmpty()) {
      var rows =
          new ResultWrapper(
              statement.createResultSet(null, given.copyOfFields(), given.rows(), null));
      if (statement.wantsGeneratedKeysAlways) {
        set(KEYS, statement, rows);
      } else {
        result = rows;
      }
    }
    CachedQuery cached = cached();
    if (cached != null) {
      cached.increaseExecuteCount();
    }
    set(RESULT, statement, result);
    set(FIRST_UNCLOSED, statement, result);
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
    SQLWarning first = statement.isClosed() ? null : statement.getWarnings();
    if (first != null) {
      statement.clearWarnings();
    }
    return new Answer(
        takeNotices(Stream.iterate(first, Objects::nonNull, SQLWarning::getNextWarning).toList()),
        failure);
  }

  /** Returns the reports among these, and gives the statement the others as its warnings. */
  List<String> takeNotices(List<SQLWarning> notices) {
    List<String> reports = new ArrayList<>();
    for (SQLWarning warning : notices) {
      if (!(warning instanceof PSQLWarning notice)) {
        statement.addWarning(new SQLWarning(warning.getMessage(), warning.getSQLState()));
      } else if (Reports.STATE.equals(notice.getSQLState())) {
        reports.add(String.valueOf(notice.getServerErrorMessage().getMessage()));
      } else {
        statement.addWarning(new PSQLWarning(notice.getServerErrorMessage()));
      }
    }
    return reports;
  }
}
