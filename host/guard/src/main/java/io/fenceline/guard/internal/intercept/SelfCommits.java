package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.gate.Callers;
import io.fenceline.guard.internal.gate.Exemptions;
import io.fenceline.guard.internal.gate.WriteGate;
import io.fenceline.guard.internal.intercept.SqlPieces.Kind;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * A statement in auto-commit mode, or a {@code COMMIT} in SQL, commits whenever it reaches
 * PostgreSQL, and nothing calls back bytes that are in the network. So the first gets a transaction
 * of its own, and both end in a {@link PlainCommit}.
 *
 * <p>Threads may share a connection in auto-commit mode. Another's statement must never join that
 * transaction, where a rollback would lose it, so the driver's lock is held throughout.
 */
final class SelfCommits {
  /** The state of a command such as {@code VACUUM} in a transaction. */
  private static final String NEEDS_NO_TRANSACTION = "25001";

  private static final String BROKEN_CONSTRAINT = "23";

  private static final String UNCHECKED =
      "under a ticket, a string or a batch of several statements may not commit in SQL or go on"
          + " after a ROLLBACK, and a COMMIT may not chain, since the server could not refuse it if"
          + " it came late; send COMMIT or ROLLBACK alone, or use setAutoCommit(false) and commit()";

  private static final String TWO_PHASES =
      "a transaction that has tickets cannot be prepared, since any session could then commit it at"
          + " any time; use local transactions";

  /** The driver's classes, which may be in a class loader that this one cannot see. */
  private record Driver(
      Method single, Method batch, Field queries, Field lock, Field copy, Method awaitCopy) {}

  private static final ClassValue<Driver> DRIVERS =
      new ClassValue<>() {
        @Override
        protected Driver computeValue(Class<?> any) {
          try {
            return findDriver(any.getClassLoader());
          } catch (ReflectiveOperationException e) {
            throw new LinkageError("the guard does not know this PostgreSQL driver", e);
          }
        }
      };

  private final Statement statement;
  private final Connection connection;
  private final Driver driver;

  /** Those of the driver's method for one statement. Its method for a batch has none. */
  private final Object[] arguments;

  /** Whether it may read a declared table, where a guarded commit shows its rows early. */
  private boolean awaitsDurable;

  private SelfCommits(Statement statement, Object[] arguments) throws SQLException {
    this.statement = statement;
    this.arguments = arguments;
    connection = statement.getConnection();
    driver = DRIVERS.get(statement.getClass());
  }

  /** Gives a result if it has run the statement. */
  static @Nullable Object sending(@Nullable Object subject, @Nullable Object arguments)
      throws SQLException, ReflectiveOperationException {
    if (!(subject instanceof Statement statement)
        || !(arguments instanceof Object[] given)
        || statement.isClosed()
        || Exemptions.isExempt()
        || PlainCommit.isSending()) {
      return null;
    }
    Object executor = CommitHooks.executorOf(statement.getConnection());
    boolean hasTickets = hasTickets(executor);
    if (!hasTickets && !CommitHooks.isPending(executor)) {
      return null;
    }
    try (Permit.Scope alone = lock(statement.getConnection())) {
      return new SelfCommits(statement, given).send(executor, hasTickets);
    } catch (SQLException failure) {
      // A batch that was refused must not leave with the statement's next one.
      if (given.length == 0 && !statement.isClosed()) {
        statement.clearBatch();
      }
      throw failure;
    }
  }

  /** The effect whose deadline the guard must hold for what this thread sends, if there is one. */
  static @Nullable OpenEffect effectWithTickets() {
    OpenEffect effect = Exemptions.isExempt() ? null : OpenEffect.inProgress();
    return effect != null && effect.isDirect() && !effect.tickets().isEmpty() ? effect : null;
  }

  /** The unit of work under whose tickets the gate lets this thread send there, if there is one. */
  static @Nullable UnitOfWork unitWithTickets(Object executor)
      throws SQLException, ReflectiveOperationException {
    return Permit.current() instanceof UnitOfWork unit
            && WriteGate.isEnforcing()
            && !Exemptions.isExempt()
            && OpenEffect.inProgress() == null
            && !unit.tickets().isEmpty()
            && !PlainCommit.isDeclared(executor)
        ? unit
        : null;
  }

  /** Whether what this thread sends there needs a checked commit. */
  static boolean hasTickets(Object executor) throws SQLException, ReflectiveOperationException {
    return effectWithTickets() != null || unitWithTickets(executor) != null;
  }

  /**
   * Keeps other threads from the connection. It waits out their copy too, whose transaction ends
   * with it. An abort's interrupt ends either wait.
   */
  static Permit.Scope lock(Connection connection)
      throws SQLException, ReflectiveOperationException {
    Lock lock = lockOf(connection);
    try {
      if (!lock.tryLock()) {
        lock.lockInterruptibly();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw interrupted(e);
    }
    try {
      DRIVERS.get(connection.getClass()).awaitCopy.invoke(CommitHooks.executorOf(connection));
    } catch (InvocationTargetException e) {
      lock.unlock();
      throw interrupted(e.getCause());
    }
    return lock::unlock;
  }

  private static SQLException interrupted(@Nullable Throwable cause) {
    return new SQLException("interrupted while another thread had the connection", "57014", cause);
  }

  /** The caller holds the lock. */
  static boolean isCopying(Connection connection) throws ReflectiveOperationException {
    return DRIVERS.get(connection.getClass()).copy.get(CommitHooks.executorOf(connection)) != null;
  }

  static Lock lockOf(Connection connection) throws ReflectiveOperationException {
    return (Lock) DRIVERS.get(connection.getClass()).lock.get(CommitHooks.executorOf(connection));
  }

  static void begin(Connection connection) throws SQLException {
    try (Permit.Scope own = PlainCommit.sending();
        Statement begin = connection.createStatement()) {
      begin.execute("BEGIN");
    }
  }

  private @Nullable Object send(Object executor, boolean hasTickets)
      throws SQLException, ReflectiveOperationException {
    boolean isIdle = CommitHooks.isIdle(executor);
    if (!hasTickets && isIdle) {
      return null;
    }
    List<Kind> kinds = kinds();
    int rollback = kinds.indexOf(Kind.ROLLBACK);
    if (kinds.equals(List.of(Kind.COMMIT))) {
      return CommitHooks.commitPending(connection) == null ? null : sendSpentCommit();
    } else if (kinds.contains(Kind.PREPARE)) {
      // So does the server when a PREPARE fails.
      PlainCommit.rollBack(connection);
      throw new SQLException(TWO_PHASES, "FL003");
    } else if (kinds.contains(Kind.COMMIT)
        || kinds.contains(Kind.COMMIT_AND_CHAIN)
        || (hasTickets && rollback >= 0 && rollback < kinds.size() - 1)) {
      CommitHooks.requireCurrent(connection);
      throw new SQLException(UNCHECKED, "FL003");
    }
    if (!hasTickets || Callers.isDriverUpkeep()) {
      return null;
    }
    String sql = String.join("\n;", texts());
    boolean mayRead = kinds.contains(Kind.ORDINARY) && !SqlPieces.isControl(sql);
    if (mayRead) {
      LastingCalls.requireNone(connection, sql);
      awaitsDurable = LastingCalls.hasFoundScript(executor);
    }
    boolean commitsItself =
        isIdle
            && connection.getAutoCommit()
            && !kinds.isEmpty()
            && kinds.stream().allMatch(Kind.ORDINARY::equals);
    try {
      return commitsItself ? sendInOwnTransaction() : awaitsDurable ? onceDurable(proceed()) : null;
    } catch (SQLException failure) {
      // A broken key tells of a row. A transaction that has failed can wait for nothing.
      if (awaitsDurable
          && String.valueOf(failure.getSQLState()).startsWith(BROKEN_CONSTRAINT)
          && (CommitHooks.isIdle(executor) || CommitHooks.isOpen(executor))) {
        awaitDurable(true);
      }
      throw failure;
    }
  }

  private List<Kind> kinds() throws ReflectiveOperationException {
    List<Kind> kinds = new ArrayList<>();
    for (String text : texts()) {
      kinds.addAll(SqlPieces.of(text, connection));
    }
    return kinds;
  }

  /** A prepared statement's batch has one query many times. */
  private List<String> texts() throws ReflectiveOperationException {
    List<?> queries =
        arguments.length == 0 ? (List<?>) driver.queries.get(statement) : List.of(query());
    return queries.stream().distinct().map(Object::toString).toList();
  }

  private Object query() throws ReflectiveOperationException {
    return arguments[0].getClass().getField("query").get(arguments[0]);
  }

  /** It has nothing left to commit, and gives the caller's statement its result. */
  private Object sendSpentCommit() throws SQLException {
    try (Permit.Scope noData = Gate.exempt()) {
      return proceed();
    }
  }

  private Object sendInOwnTransaction() throws SQLException, ReflectiveOperationException {
    try (Permit.Scope ending = this::rollBackTheRest) {
      begin(connection);
      Object result = onceDurable(proceedWithoutCursor());
      OpenEffect effect = effectWithTickets();
      if (effect != null) {
        PlainCommit.commit(connection, effect.guard(), effect.tickets(), true);
      } else if (CommitHooks.commitPending(connection) == null) {
        throw new IllegalStateException("a statement's transaction has lost its tickets");
      }
      return result;
    } catch (Refused | IllegalArgumentException why) {
      throw CommitHooks.refusal(why);
    } catch (BatchUpdateException failure) {
      throw wholeBatchFailed(failure);
    } catch (SQLException failure) {
      if (arguments.length == 0
          || !NEEDS_NO_TRANSACTION.equals(failure.getSQLState())
          || SqlPieces.ofEach(query().toString(), connection).size() > 1) {
        throw failure;
      }
      // No such command stores a value that it is given, but another in its string could.
      return proceed();
    }
  }

  /** Keeps a result back until no crash or failover can take away a row that it may show. */
  private Object onceDurable(Object result) throws SQLException, ReflectiveOperationException {
    if (awaitsDurable && CommitHooks.isOpen(CommitHooks.executorOf(connection))) {
      awaitDurable(false);
    }
    return result;
  }

  private void awaitDurable(boolean sawRows) throws SQLException {
    try (Permit.Scope own = PlainCommit.sending();
        Statement await = connection.createStatement()) {
      await.execute("SELECT fenceline_guard.await_durable(" + sawRows + ")");
    }
  }

  private void rollBackTheRest() {
    PlainCommit.rollBack(connection);
  }

  /** In a transaction the driver would fetch by a cursor, which the commit closes. */
  private Object proceedWithoutCursor() throws SQLException {
    int fetchSize = statement.getFetchSize();
    statement.setFetchSize(0);
    try {
      return proceed();
    } finally {
      if (!statement.isClosed()) {
        statement.setFetchSize(fetchSize);
      }
    }
  }

  /** The driver takes the first parts of a large batch in auto-commit mode for committed. */
  private static SQLException wholeBatchFailed(BatchUpdateException failure) {
    long[] counts = new long[failure.getLargeUpdateCounts().length];
    Arrays.fill(counts, Statement.EXECUTE_FAILED);
    SQLException whole =
        new BatchUpdateException(
            failure.getMessage(), failure.getSQLState(), 0, counts, failure.getCause());
    whole.setNextException(failure.getNextException());
    return whole;
  }

  /** Calls the driver's method, for which this hook then stands aside. */
  private Object proceed() throws SQLException {
    Method method = arguments.length == 0 ? driver.batch : driver.single;
    try (Permit.Scope own = PlainCommit.sending()) {
      return Objects.requireNonNullElse(method.invoke(statement, arguments), true);
    } catch (InvocationTargetException e) {
      throw failureOf(e);
    } catch (IllegalAccessException e) {
      throw new LinkageError("the guard does not know this PostgreSQL driver", e);
    }
  }

  /** What one of the driver's methods threw. It throws that itself if it is unchecked. */
  static SQLException failureOf(InvocationTargetException call) {
    if (call.getCause() instanceof SQLException failure) {
      return failure;
    } else if (call.getCause() instanceof Error failure) {
      throw failure;
    }
    throw (RuntimeException) Objects.requireNonNull(call.getCause());
  }

  private static Driver findDriver(ClassLoader loader) throws ReflectiveOperationException {
    Class<?> statement = Class.forName("org.postgresql.jdbc.PgStatement", false, loader);
    Class<?> executor = Class.forName("org.postgresql.core.v3.QueryExecutorImpl", false, loader);
    Driver found =
        new Driver(
            statement.getDeclaredMethod(
                "executeInternal",
                Class.forName("org.postgresql.core.CachedQuery", false, loader),
                Class.forName("org.postgresql.core.ParameterList", false, loader),
                int.class),
            statement.getDeclaredMethod("internalExecuteBatch"),
            statement.getDeclaredField("batchStatements"),
            Class.forName("org.postgresql.core.QueryExecutorBase", false, loader)
                .getDeclaredField("lock"),
            executor.getDeclaredField("lockedFor"),
            executor.getDeclaredMethod("waitOnLock"));
    List.of(found.single, found.batch, found.queries, found.lock, found.copy, found.awaitCopy)
        .forEach(member -> member.setAccessible(true));
    return found;
  }
}
