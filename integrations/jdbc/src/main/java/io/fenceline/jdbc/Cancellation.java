package io.fenceline.jdbc;

import io.fenceline.guard.Permit;
import io.fenceline.guard.spi.Daemons;
import java.sql.SQLException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.postgresql.core.BaseConnection;

/**
 * Ends a wait for the server when the effect around it is aborted, so that the kernel need not end
 * the process. It asks the server to cancel, and closes the socket if that is not enough.
 */
final class Cancellation implements AutoCloseable {
  /** Well within the default second between an abort and the kill. */
  private static final long GRACE_MILLIS = 400;

  /** A cancel that overtakes its statement is ignored, so it is repeated. */
  private static final long REPEAT_MILLIS = 50;

  private final CountDownLatch answered = new CountDownLatch(1);
  private final BaseConnection driver;
  private final BooleanSupplier committing;
  private final Permit.Scope hook;

  /**
   * Starts to watch the permit.
   *
   * @param committing whether a commit is under way, whose wait for a standby a cancel would skip
   */
  Cancellation(Permit permit, BaseConnection driver, BooleanSupplier committing) {
    this.driver = driver;
    this.committing = committing;
    hook = permit.onAbort(this::stop);
  }

  /** Waits for a cancel that is under way, so that it cannot hit the connection's next user. */
  @Override
  public void close() {
    answered.countDown();
    hook.close();
  }

  private void stop() {
    // A frozen server leaves a cancel unanswered too, so it gets a thread of its own.
    Thread canceller = Daemons.named("fenceline-cancel").newThread(this::cancelUntilAnswered);
    canceller.start();
    try {
      canceller.join(GRACE_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (canceller.isAlive()) {
      driver.getQueryExecutor().abort();
    }
  }

  private void cancelUntilAnswered() {
    try {
      do {
        if (!committing.getAsBoolean()) {
          driver.getQueryExecutor().sendQueryCancel();
        }
      } while (!answered.await(REPEAT_MILLIS, TimeUnit.MILLISECONDS));
    } catch (SQLException | InterruptedException e) {
      driver.getQueryExecutor().abort();
    }
  }
}
