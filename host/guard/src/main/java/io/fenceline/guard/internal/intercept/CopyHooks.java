package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Gives an effect's {@code COPY} in auto-commit mode a transaction of its own, as {@link
 * SelfCommits} does for a statement. Between its start and its end the driver itself keeps other
 * threads waiting, so the lock is needed only around those two.
 */
final class CopyHooks {
  /** The copies that have such a transaction, by their executors. */
  private static final WeakIdentityMap<Copy> COPYING = new WeakIdentityMap<>();

  private record Copy(WeakReference<Connection> connection, boolean isToClient) {}

  /** What an entry hook leaves for its exit hook. */
  private record Step(Connection connection, Permit.Scope lock) {}

  private static final ThreadLocal<Step> STARTING = new ThreadLocal<>();

  /** The driver cancels a copy within its start, if it goes the wrong way. */
  private static final ThreadLocal<Step> ENDING = new ThreadLocal<>();

  private CopyHooks() {}

  static @Nullable Object starting(@Nullable Object manager, @Nullable Object arguments)
      throws SQLException, ReflectiveOperationException {
    String sql = GateHooks.last(String.class, arguments);
    if (manager != null && sql != null) {
      start(manager, sql);
    }
    return null;
  }

  private static void start(Object manager, String sql)
      throws SQLException, ReflectiveOperationException {
    Class<?> managers =
        Class.forName(
            "org.postgresql.copy.CopyManager", false, manager.getClass().getClassLoader());
    Field field = managers.getDeclaredField("connection");
    field.setAccessible(true);
    Connection connection = (Connection) field.get(manager);
    if (!SelfCommits.hasTickets(CommitHooks.executorOf(connection))) {
      return;
    }
    Permit.Scope lock = SelfCommits.lock(connection);
    try {
      LastingCalls.requireNone(connection, sql);
      if (connection.getAutoCommit() && CommitHooks.isIdle(CommitHooks.executorOf(connection))) {
        SelfCommits.begin(connection);
        STARTING.set(new Step(connection, lock));
      }
    } finally {
      if (STARTING.get() == null) {
        lock.close();
      }
    }
  }

  static void started(@Nullable Object copy) throws ReflectiveOperationException {
    Step step = take(STARTING);
    if (step != null) {
      try (Permit.Scope lock = step.lock) {
        if (copy == null) {
          PlainCommit.rollBack(step.connection);
        } else {
          boolean isToClient = copy.getClass().getSimpleName().startsWith("CopyOut");
          COPYING.put(
              CommitHooks.executorOf(step.connection),
              new Copy(new WeakReference<>(step.connection), isToClient));
        }
      }
    }
  }

  /**
   * A copy that has no transaction commits at its end, whoever ends it. Replication stores none.
   */
  static @Nullable Object writing(@Nullable Object executor, @Nullable Object arguments)
      throws SQLException, ReflectiveOperationException {
    if (executor == null) {
      return null;
    }
    if (SelfCommits.hasTickets(executor)
        && CommitHooks.isIdle(executor)
        && arguments instanceof Object[] given
        && !given[0].getClass().getSimpleName().startsWith("CopyDual")) {
      throw new SQLException(
          "this COPY would commit unchecked; begin it inside an effect, or after setAutoCommit(false)",
          "FL003");
    }
    CommitHooks.fillingTransaction(executor);
    return null;
  }

  /** A copy to the client ends within one of its reads. */
  static void mayEnd(@Nullable Object executor) throws ReflectiveOperationException {
    Copy copy = executor == null ? null : COPYING.get(executor);
    Connection connection = copy == null ? null : copy.connection.get();
    if (connection != null) {
      Lock lock = SelfCommits.lockOf(connection);
      lock.lock();
      ENDING.set(new Step(connection, lock::unlock));
    }
  }

  static void mayHaveEnded(@Nullable Object unused)
      throws SQLException, ReflectiveOperationException {
    settle(false);
  }

  static void cancelled(@Nullable Object unused) throws SQLException, ReflectiveOperationException {
    settle(true);
  }

  private static void settle(boolean isCancelled)
      throws SQLException, ReflectiveOperationException {
    Step step = take(ENDING);
    if (step == null) {
      return;
    }
    try (Permit.Scope lock = step.lock) {
      Object executor = CommitHooks.executorOf(step.connection);
      Copy copy = SelfCommits.isCopying(step.connection) ? null : COPYING.remove(executor);
      if (copy != null && isCancelled && copy.isToClient) {
        // The driver leaves the rest of its answer unread, and would take that for the rollback's.
        step.connection.abort(Runnable::run);
      } else if (copy != null) {
        end(step.connection, executor);
      }
    }
  }

  /** A copy that has failed, or was cancelled, has left its transaction failed. */
  private static void end(Connection connection, Object executor)
      throws SQLException, ReflectiveOperationException {
    try (Permit.Scope rest = () -> PlainCommit.rollBack(connection)) {
      if (!connection.isClosed()
          && CommitHooks.isOpen(executor)
          && CommitHooks.commitPending(connection) == null) {
        throw new IllegalStateException("a copy's transaction has lost its tickets");
      }
    }
  }

  private static @Nullable Step take(ThreadLocal<Step> left) {
    Step step = left.get();
    left.remove();
    return step;
  }
}
