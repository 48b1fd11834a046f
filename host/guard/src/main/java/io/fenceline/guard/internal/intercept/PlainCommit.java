package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.core.Origin;
import io.fenceline.guard.internal.gate.Destination;
import io.fenceline.guard.internal.gate.Output;
import io.fenceline.guard.internal.gate.WriteGate;
import io.fenceline.guard.spi.CommitWindow;
import java.io.FileDescriptor;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.Socket;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Commits on the driver's own connection within a {@link CommitWindow}, so that a commit which the
 * network holds up cannot land after a receipt. It runs inside a direct effect, which holds the
 * receipt while the server waits for its disk or a standby.
 */
final class PlainCommit {
  /** A cancelled wait for a standby shows only as one. */
  private static final String SHOW_WARNINGS =
      ", set_config('client_min_messages', 'warning', true)";

  /** It has the lock of a write even if it found its row there already. */
  private static final String HAS_TRIED_TO_WRITE =
      """
      EXISTS (SELECT FROM pg_locks JOIN pg_class c ON c.oid = relation
        WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relkind = 'r' AND NOT pg_is_in_recovery())
      """;

  private static final String WAITS_FOR_STANDBY =
      "current_setting('synchronous_standby_names') <> '' AND current_setting('synchronous_commit') NOT IN ('off', 'local')";

  private static final String NEEDS_GUARDED_SOURCE =
      "this commit would wait for a synchronous standby, and its rows could then appear after a receipt."
          + " Write through a GuardedDataSource, or in Gate.exempt() if the rows hold no patient data";

  /**
   * Deferred triggers would run, and wait, inside the commit. One that only notifies has nothing
   * for a standby, and must not wait for one.
   */
  private static final String OPEN_WINDOW =
      """
      SET CONSTRAINTS ALL IMMEDIATE;
      SELECT %s, wrote, %s, %s, CASE WHEN NOT wrote THEN set_config('synchronous_commit', 'local', true) END%s
      FROM (SELECT %s OR %s AS wrote OFFSET 0) AS facts
      """
          .formatted(
              CommitWindow.NOW_MILLIS,
              CommitWindow.IS_INSTALLED,
              WAITS_FOR_STANDBY,
              SHOW_WARNINGS,
              CommitWindow.HAS_WRITTEN,
              HAS_TRIED_TO_WRITE);

  /**
   * A write that changed nothing may repeat one that was not confirmed as durable. The message
   * makes its commit wait for all that came before.
   */
  private static final String CHECK_WRITES =
      """
      SELECT %s, fenceline_guard.require_declared(),
        CASE WHEN txid_current_if_assigned() IS NULL THEN pg_logical_emit_message(true, 'fenceline', ''::text) END
      """
          .formatted(CommitWindow.NOW_MILLIS);

  private static final ThreadLocal<Boolean> SENDING = ThreadLocal.withInitial(() -> false);

  private PlainCommit() {}

  /** Marks this thread's statements as ones whose commit is seen to already. */
  static Permit.Scope sending() {
    boolean before = SENDING.get();
    SENDING.set(true);
    return () -> SENDING.set(before);
  }

  static boolean isSending() {
    return SENDING.get();
  }

  /**
   * Rolls back what is open, in auto-commit mode too. If it cannot, it gives up the connection,
   * where later statements would join a transaction that never commits.
   */
  static void rollBack(Connection connection) {
    try (Permit.Scope noData = Gate.exempt()) {
      if (!connection.isClosed() && !CommitHooks.isIdle(CommitHooks.executorOf(connection))) {
        try (Statement statement = connection.createStatement()) {
          statement.execute("ROLLBACK");
        } catch (SQLException failure) {
          connection.abort(Runnable::run);
        }
      }
    } catch (SQLException | ReflectiveOperationException e) {
      throw new IllegalStateException("cannot end a transaction that was not committed", e);
    }
  }

  /**
   * After a refusal the transaction is still open. After any other failure it is over.
   *
   * @param mayHoldData false if effects added to it only in exempt scopes
   */
  static void commit(Connection connection, Guard guard, List<Ticket> tickets, boolean mayHoldData)
      throws SQLException, Refused {
    try (Permit.Scope own = sending();
        AutoSave off = withoutAutoSave(connection);
        Statement statement = connection.createStatement()) {
      for (int missed = 0; missed < CommitWindow.MAX_MISSED; missed++) {
        if (commitWithin(openWindow(statement, mayHoldData), statement, guard, tickets)) {
          return;
        }
        // The driver may describe any other text first, which a failed transaction refuses.
        CommitWindow.sendWhole(statement, CommitWindow.REOPEN);
      }
      throw new SQLException(CommitWindow.MISSED, "25P03");
    } catch (SQLException failure) {
      rollBack(connection);
      throw failure;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the guard does not know this PostgreSQL driver", e);
    }
  }

  /** Gives the server's time, or refuses a write that is not declared or could appear late. */
  private static long openWindow(Statement statement, boolean mayHoldData)
      throws SQLException, ReflectiveOperationException {
    statement.execute(OPEN_WINDOW);
    statement.getMoreResults();
    ResultSet facts = statement.getResultSet();
    facts.next();
    if (mayHoldData && facts.getBoolean(2)) {
      Object executor = CommitHooks.executorOf(statement.getConnection());
      if (facts.getBoolean(4) && !isDeclared(executor)) {
        // The server goes on waiting when its client is gone, and nothing then holds the receipt.
        Output server = server(executor);
        WriteGate.refuseUse(
            server == null ? new Destination.Unnamed() : server.destination(),
            new SQLException(NEEDS_GUARDED_SOURCE, "FL003"));
      }
      if (facts.getBoolean(3)) {
        facts = statement.executeQuery(CHECK_WRITES);
        facts.next();
      } else if (!isDeclared(executor)) {
        throw new SQLException(CommitWindow.NOT_INSTALLED, "FL003");
      }
    }
    return facts.getLong(1);
  }

  /** Whether the server itself is declared to get no patient data. */
  static boolean isDeclared(Object executor) throws SQLException, ReflectiveOperationException {
    Output server = server(executor);
    return server != null && server.isFree();
  }

  /** Null if the connection is over a socket that the guard cannot follow. */
  private static @Nullable Output server(Object executor)
      throws SQLException, ReflectiveOperationException {
    Field field = executor.getClass().getSuperclass().getDeclaredField("pgStream");
    field.setAccessible(true);
    Object stream = field.get(executor);
    Socket socket = (Socket) stream.getClass().getMethod("getSocket").invoke(stream);
    try {
      FileDescriptor descriptor = Descriptors.beneath(socket.getOutputStream());
      return descriptor == null ? null : Outputs.of(descriptor);
    } catch (IOException e) {
      throw new SQLException("the connection has been lost", "08006", e);
    }
  }

  /** Puts the driver's setting back. */
  private interface AutoSave extends AutoCloseable {
    @Override
    void close() throws ReflectiveOperationException;
  }

  /** The driver's own savepoints would keep a message that came late from being taken back. */
  private static AutoSave withoutAutoSave(Connection connection)
      throws ReflectiveOperationException {
    Method get = connection.getClass().getMethod("getAutosave");
    Method set = connection.getClass().getMethod("setAutosave", get.getReturnType());
    Object before = get.invoke(connection);
    set.invoke(connection, get.getReturnType().getField("NEVER").get(null));
    return () -> set.invoke(connection, before);
  }

  private static boolean commitWithin(
      long openedMillis, Statement statement, Guard guard, List<Ticket> tickets)
      throws SQLException, Refused {
    // The effect shows these tickets already, and a guard may have no room for them twice.
    try (Permit.Scope sharing = new Origin(requireNonNull(OpenEffect.inProgress())).enter();
        Permit permit = guard.begin(tickets, CommitWindow.OPTIONS)) {
      try {
        CommitWindow.sendWhole(statement, CommitWindow.commit(openedMillis));
        CommitWindow.requireReplicated(statement);
        return true;
      } catch (SQLException failure) {
        String state = String.valueOf(failure.getSQLState());
        if (state.startsWith("08")) {
          permit.outcomeUnknown();
        } else if (state.equals(CommitWindow.CAME_LATE)) {
          return false;
        }
        throw failure;
      }
    }
  }
}
