package io.fenceline.jdbc;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.postgresql.util.PSQLState;

/** The broken keys that a revoked row may be the cause of, and what to tell the caller then. */
final class BrokenKeys {
  static final String HELD_BY_REVOKED =
      "a revoked row holds this key, and live rows refer to it or a trigger would be handed it; purge it first, or upsert every column if no update trigger reads the old row";

  /** Where no trigger clears a table's revoked rows, they can hold back a change of its parent. */
  static final String SEEK_REMEDY = "SELECT fenceline_guard.require_cleared(?, ?, ?)";

  private BrokenKeys() {}

  static boolean isHeldByRevoked(SQLException failure, Reports reports) {
    return reports.has(Reports.Fact.KEY_HELD)
        && Set.of("23505", "23P01", SqlStates.UNCHECKED)
            .contains(String.valueOf(failure.getSQLState()));
  }

  /** The parameters of {@link #SEEK_REMEDY}, or none if no foreign key is broken. */
  static List<String> foreignKeyOf(SQLException failure) {
    return Redacted.fromServer(failure)
        .filter(key -> PSQLState.FOREIGN_KEY_VIOLATION.getState().equals(failure.getSQLState()))
        .flatMap(key -> Stream.of(key.getSchema(), key.getTable(), key.getConstraint()))
        .map(String::valueOf)
        .toList();
  }

  static SQLException withRemedy(SQLException failure, Answer sought) {
    return Stream.ofNullable(sought.failure())
        .filter(answer -> SqlStates.UNCHECKED.equals(answer.getSQLState()))
        .flatMap(Redacted::fromServer)
        .<SQLException>map(remedy ->
            new SqlStates.Stated(
                Redacted.copyOf(failure, "a statement", List.of()).getMessage()
                    + "; "
                    + remedy.getMessage(),
                PSQLState.FOREIGN_KEY_VIOLATION.getState(),
                null))
        .findAny()
        .orElse(failure);
  }
}
