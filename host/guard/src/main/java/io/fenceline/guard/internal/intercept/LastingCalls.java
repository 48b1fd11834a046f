package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import io.fenceline.guard.spi.CommitWindow;
import io.fenceline.guard.spi.Observing;
import java.lang.reflect.InvocationTargetException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A call of {@code setval} or of another server acts whenever PostgreSQL gets to it, which may be
 * after the receipt, and no rollback undoes it. So the server is asked first whether a plain
 * connection's statement could lead to one. Callers hold the driver's lock.
 */
final class LastingCalls {
  private static final String SEARCH = "SELECT fenceline_guard.lasting_call_in_text(?)";

  private static final Pattern SETVAL = Pattern.compile("(?i)\\bsetval\\b");

  /** Without protect.sql no call can be followed, so any function that makes one counts. */
  private static final String SEARCH_WITHOUT_SCRIPT =
      """
      SELECT min(proname::text) || ', for all that can be told until protect.sql has been run in this database'
      FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid >= 16384 AND provolatile = 'v'
        AND (prosrc ~* '\\msetval\\M' OR lanispl AND NOT lanpltrusted OR probin ~ '\\m(dblink|http|pg_net|pg_background)\\M')
      """;

  /** The driver's flag that keeps it from beginning a transaction. */
  private static final int QUERY_SUPPRESS_BEGIN = 16;

  // Both are by the connection's executor.
  private static final WeakIdentityMap<Boolean> INSTALLED = new WeakIdentityMap<>();
  private static final WeakIdentityMap<String> LAST_PASSED = new WeakIdentityMap<>();

  private LastingCalls() {}

  /** A text that a transaction repeats is searched only once. */
  static void requireNone(Connection connection, String sql)
      throws SQLException, ReflectiveOperationException {
    Object executor = CommitHooks.executorOf(connection);
    boolean isIdle = CommitHooks.isIdle(executor);
    if (!isIdle && sql.equals(LAST_PASSED.get(executor))) {
      return;
    }
    String call = find(connection, executor, sql);
    if (call != null) {
      String why =
          "a statement that has tickets and may call %s, where a value would outlast a rollback and a revoke; make that call in Gate.exempt() if it passes no patient data"
              .formatted(call);
      if (Observing.refuses(why, Observing.STANDARD_ERROR)) {
        throw new SQLException("the guard refused " + why, "FL003");
      }
    } else if (!isIdle) {
      LAST_PASSED.put(executor, sql);
    }
  }

  /** Whether a search has found protect.sql in the connection's database. */
  static boolean hasFoundScript(Object executor) {
    return INSTALLED.get(executor) != null;
  }

  static void forget(Object executor) {
    LAST_PASSED.remove(executor);
  }

  private static @Nullable String find(Connection connection, Object executor, String sql)
      throws SQLException, ReflectiveOperationException {
    if (hasFoundScript(executor)
        || "true".equals(ask(connection, "SELECT (" + CommitWindow.IS_INSTALLED + ")::text"))) {
      INSTALLED.put(executor, true);
      return ask(
          connection, SEARCH, HexFormat.of().formatHex(sql.getBytes(StandardCharsets.UTF_8)));
    } else if (PlainCommit.isDeclared(executor)) {
      return null;
    }
    return SETVAL.matcher(sql).find() ? "setval" : ask(connection, SEARCH_WITHOUT_SCRIPT);
  }

  private static @Nullable String ask(Connection connection, String query, String... parameters)
      throws SQLException, ReflectiveOperationException {
    try (Permit.Scope own = PlainCommit.sending();
        PreparedStatement ask = connection.prepareStatement(query)) {
      for (int i = 0; i < parameters.length; i++) {
        ask.setString(i + 1, parameters[i]);
      }
      Class.forName("org.postgresql.core.BaseStatement", false, ask.getClass().getClassLoader())
          .getMethod("executeWithFlags", int.class)
          .invoke(ask, QUERY_SUPPRESS_BEGIN);
      ResultSet answer = ask.getResultSet();
      answer.next();
      return answer.getString(1);
    } catch (InvocationTargetException e) {
      throw SelfCommits.failureOf(e);
    }
  }
}
