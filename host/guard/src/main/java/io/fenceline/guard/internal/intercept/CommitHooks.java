package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.OpenEffect;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What an effect leaves in a PostgreSQL transaction or a statement's batch lands only when that is
 * committed or sent. So that call is made an effect, under the tickets of all that went into it.
 */
final class CommitHooks {
  /** By connection for a transaction, and by statement for a batch. */
  private static final WeakIdentityMap<Pending> PENDING = new WeakIdentityMap<>();

  /** The driver may be in a class loader that this one cannot see. */
  private static final ClassValue<Method> STATE =
      new ClassValue<>() {
        @Override
        protected Method computeValue(Class<?> connection) {
          try {
            return connection.getMethod("getTransactionState");
          } catch (NoSuchMethodException e) {
            throw new LinkageError("the guard does not know this PostgreSQL driver", e);
          }
        }
      };

  private CommitHooks() {}

  private record Pending(Guard guard, Set<Ticket> tickets) {
    Object perform(Guard.Call<Object, SQLException> call) throws SQLException, Refused {
      return guard.call(List.copyOf(tickets), EffectOptions.DEFAULT, call);
    }
  }

  /** Runs before every statement, in an effect or not. */
  static void executing(Statement statement) throws SQLException, ReflectiveOperationException {
    if (statement.isClosed()) {
      return;
    }
    Connection connection = statement.getConnection();
    // A transaction can end in SQL too, which no hook sees.
    if (PENDING.get(connection) != null && isIdle(connection)) {
      PENDING.remove(connection);
    }
    if (OpenEffect.inProgress() != null && !connection.getAutoCommit()) {
      filling(connection);
    }
  }

  static void filling(@Nullable Object holder) {
    OpenEffect effect = OpenEffect.inProgress();
    if (holder != null && effect != null && effect.isDirect()) {
      PENDING
          .computeIfAbsent(holder, () -> new Pending(effect.guard(), ConcurrentHashMap.newKeySet()))
          .tickets()
          .addAll(effect.tickets());
    }
  }

  static void clearing(@Nullable Object statement) {
    if (statement != null) {
      PENDING.remove(statement);
    }
  }

  static @Nullable Object committing(@Nullable Object subject, @Nullable Object unused)
      throws SQLException, ReflectiveOperationException {
    Pending pending = take(subject);
    if (pending == null || !(subject instanceof Connection connection) || isIdle(connection)) {
      return null;
    }
    boolean[] sent = {false};
    try {
      return pending.perform(permit -> {
        sent[0] = true;
        connection.commit();
        return true;
      });
    } catch (Refused | IllegalStateException | IllegalArgumentException why) {
      if (sent[0]) {
        throw new SQLException("the commit was cut short, and may have happened", "08007", why);
      }
      boolean wrote = true;
      try {
        wrote = hasWritten(connection);
      } catch (SQLException failedAlready) {
        why.addSuppressed(failedAlready);
      }
      connection.rollback();
      if (wrote) {
        throw refusal(why);
      }
      return true;
    }
  }

  static @Nullable Object sendingBatch(@Nullable Object statement, @Nullable Object unused)
      throws SQLException {
    return send(statement, permit -> ((Statement) requireNonNull(statement)).executeBatch());
  }

  static @Nullable Object sendingLargeBatch(@Nullable Object statement, @Nullable Object unused)
      throws SQLException {
    return send(statement, permit -> ((Statement) requireNonNull(statement)).executeLargeBatch());
  }

  private static @Nullable Object send(
      @Nullable Object subject, Guard.Call<Object, SQLException> call) throws SQLException {
    Pending pending = take(subject);
    if (pending == null || !(subject instanceof Statement statement)) {
      return null;
    }
    try {
      return pending.perform(call);
    } catch (Refused | IllegalStateException | IllegalArgumentException why) {
      statement.clearBatch();
      throw refusal(why);
    }
  }

  /** Null also if it is all the current effect's own, and so is held already. */
  private static @Nullable Pending take(@Nullable Object holder) {
    Pending pending = holder == null ? null : PENDING.remove(holder);
    OpenEffect effect = pending == null ? null : OpenEffect.inProgress();
    boolean held =
        pending != null
            && effect != null
            && effect.abortedBy() == null
            && Set.copyOf(effect.tickets()).containsAll(pending.tickets());
    return held ? null : pending;
  }

  private static boolean isIdle(Connection connection) throws ReflectiveOperationException {
    return String.valueOf(STATE.get(connection.getClass()).invoke(connection)).equals("IDLE");
  }

  private static boolean hasWritten(Connection connection) throws SQLException {
    try (Statement ask = connection.createStatement();
        ResultSet answer = ask.executeQuery("SELECT txid_current_if_assigned() IS NOT NULL")) {
      return answer.next() && answer.getBoolean(1);
    }
  }

  /** With the states that a guarded data source gives. */
  private static SQLException refusal(Exception why) {
    String state =
        !(why instanceof Refused refused)
            ? "FL003"
            : refused.reason() == Refused.Reason.REVOKED ? "FL001" : "FL002";
    return new SQLException(why.getMessage(), state, why);
  }
}
