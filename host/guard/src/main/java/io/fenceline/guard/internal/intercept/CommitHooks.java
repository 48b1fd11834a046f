package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.spi.CommitWindow;
import io.fenceline.guard.spi.Notifications;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What an effect leaves in a PostgreSQL transaction or a statement's batch lands only when that is
 * committed or sent. So that call is made an effect, under the tickets of all that went into it.
 */
public final class CommitHooks {
  /** By the connection's executor for a transaction, and by statement for a batch. */
  private static final WeakIdentityMap<Pending> PENDING = new WeakIdentityMap<>();

  /** By the executor too. A transaction may notify before any effect has added to it. */
  private static final WeakIdentityMap<Notifications> NOTIFICATIONS = new WeakIdentityMap<>();

  private static final ClassValue<Method> STATE = method("getTransactionState");
  private static final ClassValue<Method> EXECUTOR = method("getQueryExecutor");

  /** A match within a constant costs only an early check. */
  private static final Pattern MAY_COMMIT =
      Pattern.compile(
          "(?i)(?:^|;|\\*/|--[^\\n]*+\\n)\\s*+(?:commit|end|prepare\\s++transaction)\\b");

  /** The server shows no notification before the commit sends it. */
  private static final Pattern MAY_NOTIFY = Pattern.compile("(?i)notify\\b");

  /** A cursor of a revoked transaction's own must not outlast it. */
  private static final String COMMIT_WITHOUT_CURSORS =
      """
      DO $$BEGIN EXECUTE (SELECT coalesce(string_agg(format('CLOSE %I', name), ';'), '')
        FROM pg_cursors WHERE is_holdable AND creation_time >= now()); END$$; COMMIT
      """;

  /** What a commit in SQL runs under, until its statement returns. */
  private static final ThreadLocal<Permit> COMMITTING = new ThreadLocal<>();

  private CommitHooks() {}

  /**
   * What effects have added.
   *
   * @param mayHoldData whether any did so outside an exempt scope
   */
  private record Pending(Guard guard, Set<Ticket> tickets, AtomicBoolean mayHoldData) {
    Pending(Guard guard) {
      this(guard, ConcurrentHashMap.newKeySet(), new AtomicBoolean());
    }

    Object perform(Guard.Call<Object, SQLException> call) throws SQLException, Refused {
      return guard.call(List.copyOf(tickets), EffectOptions.DEFAULT, call);
    }
  }

  /** Runs before every statement, in an effect or not. */
  static void executing(Statement statement, @Nullable Object arguments)
      throws SQLException, ReflectiveOperationException {
    if (statement.isClosed()) {
      return;
    }
    // Whatever the mode, since a transaction can begin in SQL.
    Object executor = executorOf(statement.getConnection());
    startingCall(executor);
    if (isPending(executor) || !statement.getConnection().getAutoCommit() || !isIdle(executor)) {
      String sql = textOf(arguments);
      if (sql == null || MAY_NOTIFY.matcher(sql).find()) {
        notificationsOf(executor).expect();
      } else {
        notificationsOf(executor).note(sql);
      }
    }
  }

  public static Notifications notificationsOf(Object executor) {
    return NOTIFICATIONS.computeIfAbsent(executor, Notifications::new);
  }

  /** A copy or a large object's call is no statement, and fills the transaction all the same. */
  static void startingCall(@Nullable Object executor)
      throws SQLException, ReflectiveOperationException {
    if (executor != null) {
      forgetIfEnded(executor);
      fillingTransaction(executor);
    }
  }

  /** A unit of work holds each write only until the server has it, and so it counts here too. */
  static void fillingTransaction(Object executor)
      throws SQLException, ReflectiveOperationException {
    filling(executor);
    UnitOfWork unit = SelfCommits.unitWithTickets(executor);
    if (unit != null) {
      Pending pending = PENDING.computeIfAbsent(executor, () -> new Pending(unit.guard()));
      pending.tickets().addAll(unit.tickets());
      pending.mayHoldData().set(true);
    }
  }

  /** A transaction can end in SQL, or by a rollback, which no hook sees. */
  public static void forgetIfEnded(Object executor) throws ReflectiveOperationException {
    if (isIdle(executor)) {
      PENDING.remove(executor);
      NOTIFICATIONS.remove(executor);
      LastingCalls.forget(executor);
    }
  }

  static boolean isPending(Object executor) {
    return PENDING.get(executor) != null;
  }

  /** Rolls back and throws if the open transaction could not commit. */
  static void requireCurrent(Connection connection)
      throws SQLException, ReflectiveOperationException {
    Object executor = executorOf(connection);
    Pending pending = PENDING.get(executor);
    if (pending != null && !isIdle(executor)) {
      try {
        pending.guard().check(List.copyOf(pending.tickets()));
      } catch (Refused why) {
        PlainCommit.rollBack(connection);
        throw refusal(why);
      }
    }
  }

  /**
   * Runs a text that may commit under the tickets of its transaction, if {@link SelfCommits} has
   * left it alone, as in an exempt scope.
   */
  static @Nullable Object sending(@Nullable Object subject, @Nullable Object arguments)
      throws SQLException, ReflectiveOperationException {
    if (!(subject instanceof Statement statement)
        || statement.isClosed()
        || PlainCommit.isSending()) {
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
      endRefused(connection, why);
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

  /** A batch of texts may hold anything. */
  private static boolean mayCommit(Statement statement, @Nullable Object arguments)
      throws ReflectiveOperationException {
    String sql = textOf(arguments);
    return sql == null ? !(statement instanceof PreparedStatement) : MAY_COMMIT.matcher(sql).find();
  }

  /** Null for a batch, for which the driver's call has no arguments. */
  private static @Nullable String textOf(@Nullable Object arguments)
      throws ReflectiveOperationException {
    return arguments instanceof Object[] given && given.length > 0
        ? given[0].getClass().getField("query").get(given[0]).toString()
        : null;
  }

  static void filling(@Nullable Object holder) {
    OpenEffect effect = OpenEffect.inProgress();
    if (holder != null && effect != null && effect.isDirect()) {
      Pending pending = PENDING.computeIfAbsent(holder, () -> new Pending(effect.guard()));
      pending.tickets().addAll(effect.tickets());
      if (SelfCommits.effectWithTickets() != null) {
        pending.mayHoldData().set(true);
      }
    }
  }

  /** Forgets what effects have added to a statement's batch, or to an executor's transaction. */
  public static void clearing(@Nullable Object holder) {
    if (holder != null) {
      PENDING.remove(holder);
    }
  }

  /** The driver refuses this call in auto-commit mode. */
  static @Nullable Object committing(@Nullable Object subject, @Nullable Object unused)
      throws SQLException, ReflectiveOperationException {
    return subject instanceof Connection connection
            && !connection.isClosed()
            && !connection.getAutoCommit()
        ? commitPending(connection)
        : null;
  }

  /** Gives a result if it has ended the transaction, and null if no effect has filled one. */
  static @Nullable Object commitPending(Connection connection)
      throws SQLException, ReflectiveOperationException {
    Object executor = executorOf(connection);
    Pending pending = PENDING.remove(executor);
    if (pending == null || isIdle(executor)) {
      return null;
    }
    boolean isOpen = isOpen(executor);
    boolean[] began = {false};
    try {
      if (isHeld(pending)) {
        commit(connection, pending, isOpen);
        return true;
      }
      return pending.perform(permit -> {
        began[0] = true;
        commit(connection, pending, isOpen);
        return true;
      });
    } catch (Refused | IllegalStateException | IllegalArgumentException why) {
      if (began[0] && (connection.isClosed() || isIdle(executor))) {
        throw new SQLException("the commit was cut short, and may have happened", "08007", why);
      }
      endRefused(connection, why);
      return true;
    } finally {
      // The commit's own statements have joined it.
      PENDING.remove(executor);
    }
  }

  /** The driver's own commit of a transaction that has failed rolls it back. */
  private static void commit(Connection connection, Pending pending, boolean isOpen)
      throws SQLException, Refused {
    List<Ticket> tickets = List.copyOf(pending.tickets());
    if (isOpen && !tickets.isEmpty()) {
      PlainCommit.commit(connection, pending.guard(), tickets, pending.mayHoldData().get());
    } else if (connection.getAutoCommit()) {
      try (Permit.Scope own = PlainCommit.sending();
          Statement statement = connection.createStatement()) {
        statement.execute("COMMIT");
      }
    } else {
      connection.commit();
    }
  }

  /**
   * Rolls back and throws, unless a ticket is revoked and the transaction has only read. That one
   * is committed, to keep its settings. No data goes out, so this needs no permit.
   */
  private static void endRefused(Connection connection, Exception why)
      throws SQLException, ReflectiveOperationException {
    boolean isLoss = true;
    try (Permit.Scope own = Gate.exempt()) {
      try {
        isLoss =
            !(why instanceof Refused refused && refused.reason() == Refused.Reason.REVOKED)
                || hasWritten(connection)
                || notificationsOf(executorOf(connection)).mayBeQueued(connection);
      } catch (SQLException failedAlready) {
        why.addSuppressed(failedAlready);
      }
      if (isLoss) {
        PlainCommit.rollBack(connection);
        throw refusal(why);
      }
      try (Permit.Scope checked = PlainCommit.sending();
          Statement statement = connection.createStatement()) {
        statement.execute(COMMIT_WITHOUT_CURSORS);
      }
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

  public static Object executorOf(Connection connection) throws ReflectiveOperationException {
    return EXECUTOR.get(connection.getClass()).invoke(connection);
  }

  static boolean isIdle(Object executor) throws ReflectiveOperationException {
    return stateOf(executor).equals("IDLE");
  }

  /** Whether it has a transaction that has not failed. */
  static boolean isOpen(Object executor) throws ReflectiveOperationException {
    return stateOf(executor).equals("OPEN");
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
        ResultSet answer = ask.executeQuery("SELECT " + CommitWindow.HAS_WRITTEN)) {
      return answer.next() && answer.getBoolean(1);
    }
  }

  /** With the states that a guarded data source gives. */
  static SQLException refusal(Exception why) {
    String state =
        !(why instanceof Refused refused)
            ? "FL003"
            : refused.reason() == Refused.Reason.REVOKED ? "FL001" : "FL002";
    return new SQLException(why.getMessage(), state, why);
  }
}
