package io.fenceline.guard.intercept;

import io.fenceline.guard.Permit;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Cancels the PostgreSQL statement that an aborted effect is waiting for, as for a lock. */
final class BareStatements {
  /** The server ignores a cancel that overtakes its statement, so it is repeated. */
  private static final long REPEAT_MILLIS = 50;

  private BareStatements() {}

  static @Nullable Object executing(@Nullable Object statement, @Nullable Object unused) {
    Bare bare = Bare.current();
    if (bare != null && statement != null && bare.statement == null && bare.effect.hasDefaultAbort()) {
      // A statement that follows the abort is probably tidying up, and is given a moment.
      long delayMillis = bare.effect.abortedBy() == null ? 0 : REPEAT_MILLIS;
      CountDownLatch done = new CountDownLatch(1);
      Permit.Scope hook = bare.effect.onAbort(() -> cancel(statement, done, delayMillis));
      bare.statement =
          () -> {
            done.countDown();
            hook.close();
          };
    }
    return null;
  }

  static @Nullable Object executed(@Nullable Object result, @Nullable Object unused) {
    Bare bare = Bare.existing();
    if (bare != null && bare.statement != null) {
      bare.statement.close();
      bare.statement = null;
    }
    return null;
  }

  private static void cancel(Object statement, CountDownLatch done, long delayMillis) {
    try {
      for (long wait = delayMillis; !done.await(wait, TimeUnit.MILLISECONDS); wait = REPEAT_MILLIS) {
        ((Statement) statement).cancel();
      }
    } catch (SQLException | InterruptedException e) {
      throw new IllegalStateException("cannot cancel the statement of an aborted effect", e);
    }
  }
}
