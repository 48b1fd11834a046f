package io.fenceline.jdbc;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.ParameterList;
import org.postgresql.core.Query;
import org.postgresql.core.QueryExecutor;

/** Gets a {@link Verdict} on a statement within its open transaction, and leaves nothing behind. */
final class Inspection {
  private static final int MAX_CHARACTERS = 30_000;

  private final BaseConnection connection;
  private final DriverStatement statement;
  private final @Nullable ParameterList parameters;

  Inspection(
      BaseConnection connection, DriverStatement statement, @Nullable ParameterList parameters) {
    this.connection = connection;
    this.statement = statement;
    this.parameters = parameters;
  }

  /** Takes the text as the server gets it. */
  @Nullable Verdict verdictOn(String numbered) throws SQLException {
    Query prepared = statement.prepared();
    String text = prepared == null ? numbered : prepared.toString();
    boolean isFit =
        text.length() <= MAX_CHARACTERS
            && new SqlText(text).isPlannable()
            && parse(text).getNativeSql().equals(numbered);
    if (!isFit) {
      return null;
    }
    // The first text's locks are kept for any other, so that both plans are of one schema.
    DriverStatement.send(connection, "SAVEPOINT fenceline").orThrow();
    Verdict verdict = Verdict.on(text, this::footingOf);
    DriverStatement.send(connection, StatementCheck.UNDO).orThrow();
    return verdict;
  }

  private @Nullable Footing footingOf(String text) throws SQLException {
    try {
      return footingOf(parse(text));
    } catch (SQLException failure) {
      // The statement will meet its own fault again. A cancel or a lost connection must end it now.
      if (SqlStates.endsAnyRun(failure)) {
        throw failure;
      }
      return null;
    }
  }

  private @Nullable Footing footingOf(Query query) throws SQLException {
    int[] types = parameters == null ? new int[0] : parameters.getTypeOIDs();
    try (Trip trip = new Trip(connection)) {
      trip.add(
          Footing.INSPECT,
          List.of(
              SqlText.hex(query.getNativeSql()),
              RunSettings.array(IntStream.of(types).mapToObj(Integer::toUnsignedString).toList())));
      new Answer(List.of(), trip.send(statement, 0)).orThrow();
      Trip.Result found = trip.results.get(0);
      return found.rows().isEmpty()
          ? null
          : Footing.of(
              IntStream.range(0, found.fields().size()).mapToObj(found::text).toList(),
              origins(query));
    }
  }

  /** The inspection has locked the tables, so this does not wait. */
  private List<String> origins(Query query) throws SQLException {
    try (Trip described = new Trip(connection)) {
      int flags = QueryExecutor.QUERY_ONESHOT | QueryExecutor.QUERY_DESCRIBE_ONLY;
      connection
          .getQueryExecutor()
          .execute(query, parameters == null ? null : parameters.copy(), described, 0, 0, flags);
      return described.results.stream()
          .flatMap(result -> result.fields().stream())
          .map(field ->
              Integer.toUnsignedString(field.getTableOid()) + ":" + field.getPositionInTable())
          .toList();
    }
  }

  private Query parse(String text) throws SQLException {
    return connection.getQueryExecutor().createQuery(text, true, true).query;
  }
}
