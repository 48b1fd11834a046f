package io.fenceline.jdbc;

import io.fenceline.guard.Refused;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLState;
import org.postgresql.util.ServerErrorMessage;

/** The driver and the server quote rows in their errors, and errors end up in unguarded logs. */
final class Redacted {
  /**
   * Errors whose own message holds only names: those in a statement's names, types or privileges,
   * and broken keys, whose messages Hibernate reads. A syntax error quotes the statement.
   */
  private static final Pattern NAMES_ONLY = Pattern.compile("42(?!601)...|2350[35]");

  private static final Pattern PARAMETER = Pattern.compile("parameter \\$(\\d{1,5})[^\\n]*\\z");

  private Redacted() {}

  /**
   * Keeps the SQL state and the names of what failed, and nothing that could hold a value.
   *
   * @param what such as "a write"
   * @param parameters what to call the statement's parameters, if that is known
   */
  static SQLException copyOf(SQLException failure, String what, List<String> parameters) {
    if (failure instanceof SqlStates.Stated
        || failure.getCause() instanceof Refused
        || (failure instanceof SQLFeatureNotSupportedException && failure.getCause() == null)) {
      return failure;
    }
    String state = failure.getSQLState();
    Stream<String> details = fromServer(failure).flatMap(error -> details(error, parameters));
    String message =
        Stream.concat(Stream.of("SQL state " + state), Stream.concat(meaning(state), details))
            .collect(Collectors.joining(", ", what + " failed: ", ""));
    SQLException copy = new SqlStates.Stated(message, state, null);
    copy.setStackTrace(failure.getStackTrace());
    return copy;
  }

  private static Stream<String> meaning(String state) {
    return Stream.of(PSQLState.values())
        .filter(known -> known.getState().equals(state))
        .map(PSQLState::name)
        .limit(1);
  }

  static Stream<ServerErrorMessage> fromServer(SQLException failure) {
    return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
        .flatMap(cause ->
            cause instanceof PSQLException driver
                ? Stream.ofNullable(driver.getServerErrorMessage())
                : Stream.<ServerErrorMessage>empty())
        .limit(1);
  }

  private static Stream<String> details(ServerErrorMessage error, List<String> parameters) {
    Matcher parameter = PARAMETER.matcher(String.valueOf(error.getWhere()));
    int number = parameter.find() ? Integer.parseInt(parameter.group(1)) : 0;
    return Stream.of(
            error.getTable(),
            error.getColumn(),
            error.getConstraint(),
            number > 0 && number <= parameters.size() ? parameters.get(number - 1) : null,
            holdsOnlyNames(error) ? error.getMessage() : null)
        .filter(Objects::nonNull);
  }

  /** A trigger can raise any state, with any message. */
  private static boolean holdsOnlyNames(ServerErrorMessage error) {
    String state = String.valueOf(error.getSQLState());
    return state.equals(SqlStates.UNCHECKED)
        || (state.equals("P0004") && String.valueOf(error.getHint()).contains("GuardedDataSource"))
        || (NAMES_ONLY.matcher(state).matches() && !"exec_stmt_raise".equals(error.getRoutine()));
  }
}
