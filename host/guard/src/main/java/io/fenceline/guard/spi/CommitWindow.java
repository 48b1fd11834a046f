package io.fenceline.guard.spi;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.internal.intercept.CommitHooks;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * How PostgreSQL is made to refuse a late commit. The client reads the server's clock, gets a
 * permit, and sends one message that commits only within a window from that reading.
 */
public final class CommitWindow {
  public static final String NOW_MILLIS = "(date_part('epoch', clock_timestamp()) * 1000)::int8";

  /** How long the server waits for the commit and its locks, on its own clock. */
  public static final int MILLIS = 400;

  /** For a commit that arrives at the last moment. */
  private static final int FINISH_MILLIS = 200;

  /** The guard allows for the two clocks' rates itself. */
  public static final Duration LIMIT = Duration.ofMillis(MILLIS + FINISH_MILLIS);

  /** A commit that has been sent cannot be called back, so an abort does nothing. */
  public static final EffectOptions OPTIONS =
      EffectOptions.receiverEnforced(LIMIT).withReceiverClock().withAbort(() -> {});

  /** How many windows a commit may miss. */
  public static final int MAX_MISSED = 10;

  /** The state of a message that came late. */
  public static final String CAME_LATE = "22023";

  /** Takes back the failure of such a message, and leaves the transaction as it was. */
  public static final String REOPEN = "ROLLBACK TO fenceline_commit";

  public static final String MISSED =
      "the commit missed its window of " + MILLIS + " ms, and was rolled back";

  public static final String UNCONFIRMED =
      "the commit was not confirmed as durable, and may or may not have happened";

  /** Whether this release's protect.sql has been run in the database. */
  public static final String IS_INSTALLED =
      "to_regproc('fenceline_guard.serves_version_6') IS NOT NULL";

  public static final String NOT_INSTALLED =
      "a table that is written under a ticket must be protected, or declared to hold no patient"
          + " data; run this release's protect.sql in this database";

  /** Whether the transaction has written. A write to a foreign table takes no transaction id. */
  public static final String HAS_WRITTEN =
      """
      (txid_current_if_assigned() IS NOT NULL OR EXISTS (SELECT FROM pg_foreign_table) AND EXISTS (
        SELECT FROM pg_locks JOIN pg_foreign_table ON ftrelid = relation WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock'))
      """;

  private CommitWindow() {}

  /**
   * Comes before a transaction that begins by no JDBC statement. The guard would otherwise take it
   * for the last one, and check its commit against that one's tickets.
   */
  public static void forgetEnded(Connection driver) {
    forget(driver, false);
  }

  /**
   * Comes before the commit of a transaction that has only read, whose tickets may be revoked. If
   * it turns out to have written, the caller must check them itself.
   */
  public static void forgetUnwritten(Connection driver) {
    forget(driver, true);
  }

  /** As {@link Notifications#mayBeQueued}, for all that has run on the driver's own connection. */
  public static boolean mayHaveNotified(Connection driver) throws SQLException {
    try {
      return CommitHooks.notificationsOf(CommitHooks.executorOf(driver)).mayBeQueued(driver);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the guard does not know this PostgreSQL driver", e);
    }
  }

  private static void forget(Connection driver, boolean evenIfOpen) {
    try {
      Object executor = CommitHooks.executorOf(driver);
      CommitHooks.forgetIfEnded(executor);
      if (evenIfOpen) {
        CommitHooks.clearing(executor);
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the guard does not know this PostgreSQL driver", e);
    }
  }

  /** Throws if the statement's wait for a standby was cancelled, which ends with a mere warning. */
  public static void requireReplicated(Statement statement) throws SQLException {
    for (SQLWarning next = statement.getWarnings(); next != null; next = next.getNextWarning()) {
      if (next.getClass().getName().equals("org.postgresql.util.PSQLWarning")
          && "SyncRepWaitForLSN".equals(routineOf(next))) {
        throw new SQLException(UNCONFIRMED, "08007", next);
      }
    }
  }

  private static @Nullable Object routineOf(SQLWarning warning) {
    try {
      Object message = warning.getClass().getMethod("getServerErrorMessage").invoke(warning);
      return message.getClass().getMethod("getRoutine").invoke(message);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the guard does not know this PostgreSQL driver", e);
    }
  }

  /**
   * The message. It makes the time that is left its limit for locks, one of which NOTIFY takes
   * inside COMMIT. A negative limit is an error, and the odd bit keeps it from being 0, which means
   * none. More time than the window has shows that the clock has stepped back, and is an error too.
   */
  public static String commit(long openedMillis) {
    return "SAVEPOINT fenceline_commit; SELECT set_config('lock_timeout', CASE WHEN rest > "
        + MILLIS
        + " THEN '-1' ELSE (rest | 1)::text END, true) FROM CAST("
        + (openedMillis + MILLIS)
        + " - "
        + NOW_MILLIS
        + " AS int8) AS rest; COMMIT";
  }

  /**
   * Sends the text as one message. The driver would make one of each statement, or several with
   * {@code Connection.commit}, and the network could hold up all but the first.
   *
   * @param statement the driver's own, whose classes this one's loader may not see
   */
  public static void sendWhole(Statement statement, String sql) throws SQLException {
    try {
      WholeText.of(statement).send(statement, sql);
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof SQLException failure) {
        throw failure;
      } else if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw new LinkageError("the guard does not know this PostgreSQL driver", e);
    }
  }

  /** The driver's means to send one text in one message. */
  private record WholeText(
      Object command,
      Constructor<?> text,
      Method wrap,
      Constructor<?> query,
      Method execute,
      Object flags) {
    private static final ClassValue<AtomicReference<@Nullable WholeText>> FOUND =
        new ClassValue<>() {
          @Override
          protected AtomicReference<@Nullable WholeText> computeValue(Class<?> statements) {
            return new AtomicReference<>();
          }
        };

    static WholeText of(Statement statement) throws ReflectiveOperationException {
      WholeText found = FOUND.get(statement.getClass()).get();
      if (found == null) {
        Class<?> command = driverClass(statement, "SqlCommand");
        Class<?> executors = driverClass(statement, "QueryExecutor");
        Class<?> cached = driverClass(statement, "CachedQuery");
        found =
            new WholeText(
                command.getField("BLANK").get(null),
                driverClass(statement, "NativeQuery").getConstructor(String.class, command),
                executors.getMethod("wrap", List.class),
                cached.getConstructor(Object.class, driverClass(statement, "Query"), boolean.class),
                driverClass(statement, "BaseStatement")
                    .getMethod("executeWithFlags", cached, int.class),
                executors.getField("QUERY_EXECUTE_AS_SIMPLE").get(null));
        FOUND.get(statement.getClass()).set(found);
      }
      return found;
    }

    void send(Statement statement, String sql) throws ReflectiveOperationException, SQLException {
      Object executor = CommitHooks.executorOf(statement.getConnection());
      Object whole = wrap.invoke(executor, List.of(text.newInstance(sql, command)));
      execute.invoke(statement, query.newInstance(sql, whole, false), flags);
    }
  }

  private static Class<?> driverClass(Statement beside, String name) throws ClassNotFoundException {
    return Class.forName("org.postgresql.core." + name, true, beside.getClass().getClassLoader());
  }
}
