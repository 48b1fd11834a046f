package io.fenceline.jdbc;

import java.sql.SQLException;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLState;
import org.postgresql.util.ServerErrorMessage;

/** The driver and the server quote rows in their errors, and errors end up in unguarded logs. */
final class Redacted {
  private Redacted() {}

  /** Keeps the SQL state and the names of what failed, and nothing that could hold a value. */
  static SQLException copyOf(SQLException failure) {
    String state = failure.getSQLState();
    String message =
        Stream.concat(
                Stream.of("SQL state " + state), Stream.concat(meaning(state), names(failure)))
            .collect(Collectors.joining(", ", "a write failed: ", ""));
    SQLException copy = new SQLException(message, state, failure.getErrorCode());
    copy.setStackTrace(failure.getStackTrace());
    return copy;
  }

  private static Stream<String> meaning(String state) {
    return Stream.of(PSQLState.values())
        .filter(known -> known.getState().equals(state))
        .map(PSQLState::name)
        .limit(1);
  }

  private static Stream<String> names(SQLException failure) {
    return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
        .flatMap(cause ->
            cause instanceof PSQLException driver
                ? Stream.ofNullable(driver.getServerErrorMessage())
                : Stream.<ServerErrorMessage>empty())
        .limit(1)
        .flatMap(error -> Stream.of(error.getTable(), error.getColumn(), error.getConstraint()))
        .filter(Objects::nonNull);
  }
}
