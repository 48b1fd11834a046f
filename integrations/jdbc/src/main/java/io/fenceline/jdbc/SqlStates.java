package io.fenceline.jdbc;

import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Observing;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;

/** The SQL states that a guarded connection adds to PostgreSQL's own. */
public final class SqlStates {
  /** A ticket is revoked. The cause is the {@link Refused}, and the transaction cannot commit. */
  public static final String REVOKED = "FL001";

  /** No lease confirms the tickets. The cause is the {@link Refused}; try the transaction again. */
  public static final String LEASE_EXPIRED = "FL002";

  /** The statement, the table or the role cannot be checked. The message says why. */
  public static final String UNCHECKED = "FL003";

  /** The commit missed its window, and was rolled back. It is the state of the server's timer. */
  public static final String TOO_LATE = "25P03";

  /** The commit was sent and not confirmed as durable. It may or may not have happened. */
  public static final String OUTCOME_UNKNOWN = "08007";

  /** Failures that are about the connection, locks, resources or a cancel. */
  private static final Pattern ENDS_ANY_RUN = Pattern.compile("(08|40|5.)...|25P0.");

  private SqlStates() {}

  static boolean endsAnyRun(SQLException failure) {
    return ENDS_ANY_RUN.matcher(String.valueOf(failure.getSQLState())).matches();
  }

  static boolean isOurs(SQLException failure) {
    return String.valueOf(failure.getSQLState()).startsWith("FL");
  }

  static boolean mayBeOfARow(SQLException failure) {
    return !endsAnyRun(failure)
        && !isOurs(failure)
        && !String.valueOf(failure.getSQLState()).startsWith("25");
  }

  static SQLException lastingCall(String function) {
    return unchecked(
        "this statement has tickets or uses a protected table, and may call %s, where a value would outlast a rollback and a revoke; read first, and make that call in a second statement, in a transaction that has no tickets"
            .formatted(function));
  }

  static SQLException of(Refused refused) {
    String message = String.valueOf(refused.getMessage());
    return refused.reason() == Refused.Reason.REVOKED
        ? new Stated(message, REVOKED, refused)
        : new SQLTransactionRollbackException(message, LEASE_EXPIRED, refused);
  }

  /**
   * Gives the refusal of a query a kind. Hibernate 7's {@code find} takes an error of no known
   * kind, or one of the connection, for a missing row.
   */
  static SQLException ofQuery(SQLException failure) {
    String state = String.valueOf(failure.getSQLState());
    if (!state.startsWith("FL") || failure instanceof SQLTransactionRollbackException) {
      return failure;
    }
    var known =
        new SQLTransactionRollbackException(failure.getMessage(), state, failure.getCause());
    known.setStackTrace(failure.getStackTrace());
    return known;
  }

  static SQLException unchecked(String why) {
    return new Stated(why, UNCHECKED, null);
  }

  /** Has a message of our own, which quotes no value. */
  static final class Stated extends SQLException {
    Stated(String message, String state, @Nullable Throwable cause) {
      super(message, state, cause);
    }
  }

  /** For a refusal that the library makes itself, and that a guard which observes only reports. */
  static void refuseUnlessObserving(SQLException refusal) throws SQLException {
    if (Observing.refuses(
        "this, which passes only because the guard observes: " + refusal.getMessage(),
        SqlStates::warn)) {
      throw refusal;
    }
  }

  static void warn(String text) {
    System.getLogger(SqlStates.class.getPackageName()).log(System.Logger.Level.WARNING, text);
  }

  /** Whether a prepared query failed before it ran, as its result would now have other columns. */
  static boolean isStalePlan(SQLException failure) {
    return failure instanceof PSQLException own
        && own.getServerErrorMessage() != null
        && "RevalidateCachedQuery".equals(own.getServerErrorMessage().getRoutine());
  }
}
