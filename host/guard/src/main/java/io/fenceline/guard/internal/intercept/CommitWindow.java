package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.EffectOptions;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;

/**
 * How PostgreSQL is made to refuse a late commit. The client reads the server's clock, gets a
 * permit, and sends one message that commits only within a window from that reading.
 */
public final class CommitWindow {
  public static final String NOW_MILLIS = "(date_part('epoch', clock_timestamp()) * 1000)::int8";

  /** How long the server waits for the commit and its locks, on its own clock. */
  private static final int MILLIS = 400;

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

  private CommitWindow() {}

  /**
   * The message. It makes the time that is left its limit for locks, one of which NOTIFY takes
   * inside COMMIT. A negative limit is an error, and the odd bit keeps it from being 0, which means
   * none.
   */
  public static String commit(long openedMillis) {
    return "SAVEPOINT fenceline_commit; SELECT set_config('lock_timeout', (least("
        + (openedMillis + MILLIS)
        + " - "
        + NOW_MILLIS
        + ", "
        + MILLIS
        + ") | 1)::text, true); COMMIT";
  }

  /**
   * Sends the text as one message. The driver would make one of each statement, or several with
   * {@code Connection.commit}, and the network could hold up all but the first.
   *
   * @param statement the driver's own, whose classes this one's loader may not see
   */
  public static void sendWhole(Statement statement, String sql) throws SQLException {
    try {
      Class<?> command = driverClass(statement, "SqlCommand");
      Class<?> executors = driverClass(statement, "QueryExecutor");
      Class<?> cached = driverClass(statement, "CachedQuery");
      Object text =
          driverClass(statement, "NativeQuery")
              .getConstructor(String.class, command)
              .newInstance(sql, command.getField("BLANK").get(null));
      Object executor = CommitHooks.executorOf(statement.getConnection());
      Object whole = executors.getMethod("wrap", List.class).invoke(executor, List.of(text));
      Object query =
          cached
              .getConstructor(Object.class, driverClass(statement, "Query"), boolean.class)
              .newInstance(sql, whole, false);
      driverClass(statement, "BaseStatement")
          .getMethod("executeWithFlags", cached, int.class)
          .invoke(statement, query, executors.getField("QUERY_EXECUTE_AS_SIMPLE").get(null));
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof SQLException failure) {
        throw failure;
      } else if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw new LinkageError("the guard does not know this PostgreSQL driver", e);
    }
  }

  private static Class<?> driverClass(Statement beside, String name) throws ClassNotFoundException {
    return Class.forName("org.postgresql.core." + name, true, beside.getClass().getClassLoader());
  }
}
