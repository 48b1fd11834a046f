package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.spi.CommitWindow;
import io.fenceline.guard.spi.Daemons;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Cancels the PostgreSQL statement that an aborted effect is waiting for, as for a lock. */
final class StatementHooks {
  /** The server ignores a cancel that overtakes its statement, so it is repeated. */
  private static final long REPEAT_MILLIS = 50;

  private StatementHooks() {}

  static @Nullable Object executing(@Nullable Object statement, @Nullable Object arguments)
      throws SQLException, ReflectiveOperationException {
    if (statement instanceof Statement any) {
      CommitHooks.executing(any, arguments);
    }
    EffectIo io = EffectIo.current();
    if (io != null
        && io.statement == null
        && statement instanceof Statement running
        && io.effect.isLeftToGuard()) {
      // A statement that follows the abort is probably tidying up, and is given a moment.
      long delayMillis = io.effect.abortedBy() == null ? 0 : REPEAT_MILLIS;
      CountDownLatch done = new CountDownLatch(1);
      Permit.Scope hook = io.effect.onAbort(() -> stop(io.effect, running, done, delayMillis));
      io.statement =
          () -> {
            done.countDown();
            hook.close();
            if (!running.isClosed()) {
              CommitWindow.requireReplicated(running);
            }
          };
    }
    return null;
  }

  static void executed(@Nullable Object result) throws Exception {
    EffectIo io = EffectIo.existing();
    if (io != null && io.statement != null) {
      AutoCloseable ending = io.statement;
      io.statement = null;
      ending.close();
    }
  }

  /** A silent server leaves the cancel unanswered too, and then the connection is given up. */
  private static void stop(
      OpenEffect effect, Statement statement, CountDownLatch done, long delayMillis) {
    try {
      if (done.await(delayMillis, TimeUnit.MILLISECONDS)) {
        return;
      }
      Connection connection = statement.getConnection();
      Thread canceller =
          Daemons.named("fenceline-cancel").newThread(() -> cancel(connection, done));
      canceller.start();
      TimeUnit.NANOSECONDS.timedJoin(canceller, effect.graceNanos());
      if (canceller.isAlive() || done.getCount() > 0) {
        effect.outcomeUnknown();
        connection.abort(Runnable::run);
      }
    } catch (SQLException | InterruptedException e) {
      throw new IllegalStateException("cannot stop the statement of an aborted effect", e);
    }
  }

  /** {@code Statement.cancel} acts only once, and makes the statement wait for the server. */
  private static void cancel(Connection connection, CountDownLatch done) {
    try {
      do {
        connection.getClass().getMethod("cancelQuery").invoke(connection);
      } while (!done.await(REPEAT_MILLIS, TimeUnit.MILLISECONDS));
    } catch (ReflectiveOperationException | InterruptedException e) {
      // The caller then closes the connection.
    }
  }
}
