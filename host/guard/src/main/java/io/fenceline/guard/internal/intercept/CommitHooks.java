package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.OpenEffect;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What an effect leaves in a PostgreSQL transaction or a statement's batch lands only when that is
 * committed or sent. So that call is made an effect, under the tickets of all that went into it.
 */
final class CommitHooks {
  /** By the connection's executor for a transaction, and by statement for a batch. */
  private static final WeakIdentityMap<Pending> PENDING = new WeakIdentityMap<>();

  private static final ClassValue<Method> STATE = method("getTransactionState");
  private static final ClassValue<Method> EXECUTOR = method("getQueryExecutor");

  /** A match within a constant costs only an early check. */
  private static final Pattern MAY_COMMIT =
      Pattern.compile(
          "(?i)(?:^|;|\\*/|--[^\\n]*+\\n)\\s*+(?:commit|end|prepare\\s++transaction)\\b");

  /** What a commit in SQL runs under, until its statement returns. */
  private static final ThreadLocal<Permit> COMMITTING = new ThreadLocal<>();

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
    Object executor = executorOf(connection);
    forgetIfEnded(executor);
    if (OpenEffect.inProgress() != null && !connection.getAutoCommit()) {
      filling(executor);
    }
  }

  /** A copy or a large object's call is no statement, and fills the transaction all the same. */
  static void startingCall(@Nullable Object executor) throws ReflectiveOperationException {
    if (executor != null) {
      forgetIfEnded(executor);
      filling(executor);
    }
  }

  /** A transaction can end in SQL, or by a rollback, which no hook sees. */
  private static void forgetIfEnded(Object executor) throws ReflectiveOperationException {
    if (PENDING.get(executor) != null && isIdle(executor)) {
      PENDING.remove(executor);
    }
  }

  /** Runs a statement whose text may commit under the tickets of its transaction. */
  static @Nullable Object sending(@Nullable Object subject, @Nullable Object arguments)
      throws SQLException, ReflectiveOperationException {
    if (!(subject instanceof Statement statement) || statement.isClosed()) {
      return null;
    }
    Connection connection = statement.getConnection();
    Object executor = executorOf(connection);
    Pending pending = PENDING.get(executor);
    if (pending == null
        || isIdle(executor)
        || !mayCommit(statement, arguments)
        || isHeld(pending)) {
      return null;
    }
    try {
      COMMITTING.set(pending.guard().begin(List.copyOf(pending.tickets()), EffectOptions.DEFAULT));
    } catch (Refused | IllegalStateException | IllegalArgumentException why) {
      PENDING.remove(executor);
      rollBack(connection, why);
    }
    return null;
  }

  static void sent(@Nullable Object result) {
    Permit permit = COMMITTING.get();
    if (permit != null) {
      COMMITTING.remove();
      permit.close();
    }
  }

  /** The driver's call for a batch has no arguments, and one of texts may hold anything. */
  private static boolean mayCommit(Statement statement, @Nullable Object arguments)
      throws ReflectiveOperationException {
    if (arguments instanceof Object[] given && given.length > 0) {
      Object query = given[0].getClass().getField("query").get(given[0]);
      return MAY_COMMIT.matcher(query.toString()).find();
    }
    return !(statement instanceof PreparedStatement);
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
    if (!(subject instanceof Connection connection)) {
      return null;
    }
    Object executor = executorOf(connection);
    Pending pending = PENDING.remove(executor);
    if (pending == null || isIdle(executor)) {
      return null;
    }
    boolean isOpen = stateOf(executor).equals("OPEN");
    boolean[] began = {false};
    List<Ticket> tickets = List.copyOf(pending.tickets());
    try {
      if (isHeld(pending)) {
        commit(connection, pending.guard(), tickets, isOpen);
        return true;
      }
      return pending.perform(permit -> {
        began[0] = true;
        commit(connection, pending.guard(), tickets, isOpen);
        return true;
      });
    } catch (Refused | IllegalStateException | IllegalArgumentException why) {
      if (began[0] && (connection.isClosed() || isIdle(executor))) {
        throw new SQLException("the commit was cut short, and may have happened", "08007", why);
      }
      rollBack(connection, why);
      return true;
    } finally {
      // The commit's own statements have joined it.
      PENDING.remove(executor);
    }
  }

  /** The driver's own commit of a transaction that has failed rolls it back. */
  private static void commit(
      Connection connection, Guard guard, List<Ticket> tickets, boolean isOpen)
      throws SQLException, Refused {
    if (isOpen && !tickets.isEmpty()) {
      PlainCommit.commit(connection, guard, tickets);
    } else {
      connection.commit();
    }
  }

  /** Throws unless the transaction has only read. No data goes out, so this needs no permit. */
  private static void rollBack(Connection connection, Exception why) throws SQLException {
    boolean wrote = true;
    try (Permit.Scope own = Gate.exempt()) {
      try {
        wrote = hasWritten(connection);
      } catch (SQLException failedAlready) {
        why.addSuppressed(failedAlready);
      }
      connection.rollback();
    }
    if (wrote) {
      throw refusal(why);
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
    return pending == null || isHeld(pending) ? null : pending;
  }

  private static boolean isHeld(Pending pending) {
    OpenEffect effect = OpenEffect.inProgress();
    return effect != null
        && effect.abortedBy() == null
        && Set.copyOf(effect.tickets()).containsAll(pending.tickets());
  }

  static Object executorOf(Connection connection) throws ReflectiveOperationException {
    return EXECUTOR.get(connection.getClass()).invoke(connection);
  }

  private static boolean isIdle(Object executor) throws ReflectiveOperationException {
    return stateOf(executor).equals("IDLE");
  }

  private static String stateOf(Object executor) throws ReflectiveOperationException {
    return String.valueOf(STATE.get(executor.getClass()).invoke(executor));
  }

  /** The driver may be in a class loader that this one cannot see. */
  private static ClassValue<Method> method(String name) {
    return new ClassValue<>() {
      @Override
      protected Method computeValue(Class<?> owner) {
        try {
          return owner.getMethod(name);
        } catch (NoSuchMethodException e) {
          throw new LinkageError("the guard does not know this PostgreSQL driver", e);
        }
      }
    };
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
