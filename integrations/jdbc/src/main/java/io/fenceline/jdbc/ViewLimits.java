package io.fenceline.jdbc;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.postgresql.util.ServerErrorMessage;

/** The server's errors for what a table can do and a view cannot, which do not name the remedy. */
final class ViewLimits {
  /** MERGE before version 17, ON CONSTRAINT, and TABLESAMPLE. */
  private static final Set<String> ROUTINES =
      Set.of("transformMergeStmt", "get_relation_constraint_attnos", "transformFromClauseItem");

  /** A GROUP BY that relies on a primary key, and a command that needs a table. */
  private static final Set<String> STATES = Set.of("42803", "42809");

  private static final Pattern SYSTEM_COLUMN =
      Pattern.compile("\\b(ctid|tableoid|[xc]min|[xc]max)\\b");

  private ViewLimits() {}

  static boolean mayExplain(SQLException failure) {
    return Redacted.fromServer(failure).anyMatch(ViewLimits::mayExplain);
  }

  private static boolean mayExplain(ServerErrorMessage error) {
    String state = String.valueOf(error.getSQLState());
    return STATES.contains(state)
        || ROUTINES.contains(String.valueOf(error.getRoutine()))
        || (state.equals("42703")
            && SYSTEM_COLUMN.matcher(String.valueOf(error.getMessage())).find());
  }

  static SQLException withRemedy(SQLException failure) {
    return new SqlStates.Stated(
        Redacted.copyOf(failure, "a statement", List.of()).getMessage()
            + "; a protected table's name is that of a view, so where a statement needs the table itself, name NAME_stored and grant the role its use",
        String.valueOf(failure.getSQLState()),
        null);
  }
}
