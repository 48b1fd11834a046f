package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.spi.CommitWindow;
import io.fenceline.guard.spi.Observing;
import java.lang.reflect.Field;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.util.PSQLState;

/**
 * A borrowed connection and its transactions. Settings go through the pool, which resets them.
 * Statements run on the driver itself, because a pool logs the errors that it sees, values and all.
 */
final class Session implements AutoCloseable {
  private static final String FAIL_IF_WRITTEN =
      "SAVEPOINT fenceline; SELECT current_setting('it has written') WHERE "
          + CommitWindow.HAS_WRITTEN
          + "; ";

  /** The driver makes these when a large object or COPY is first used, which no statement shows. */
  private static final List<Field> SIDE_DOORS =
      List.of(
          Internals.field("jdbc.PgConnection", "fastpath"),
          Internals.field("jdbc.PgConnection", "copyManager"));

  /** Something that waits for the server. */
  interface Call<T extends @Nullable Object> {
    @Nullable T call() throws SQLException, Refused;
  }

  final GuardedDataSource source;
  final Connection pooled;
  final BaseConnection driver;

  private volatile Transaction transaction = new Transaction();
  private volatile boolean committing;
  private Permit.@Nullable Scope watch;
  private boolean waiting;
  private boolean closed;

  /** Whether the application has one of the driver's own objects, whose use is not seen here. */
  private boolean isExposed;

  /** Whether the open transaction began with the pool's own settings, which are to outlast it. */
  private boolean hasSetUp;

  /** Whether the pool's own transaction is still open, with nothing of the borrower's in it. */
  private boolean isAsLent;

  /** Closes the connection if it fails. */
  Session(GuardedDataSource source, Connection pooled) throws SQLException {
    this.source = source;
    this.pooled = pooled;
    try {
      if (!pooled.isWrapperFor(BaseConnection.class)) {
        throw SqlStates.unchecked(
            "only PostgreSQL can hold a commit's deadline, and this database is "
                + pooled.getMetaData().getDatabaseProductName());
      }
      driver = pooled.unwrap(BaseConnection.class);
      isAsLent = !isIdle();
      if (!driver.getAutoCommit() && isIdle()) {
        rollbackThroughPool();
      }
    } catch (SQLException failure) {
      pooled.close();
      throw failure;
    }
  }

  /**
   * A connection that has joined a JTA transaction refuses this, and its manager would commit it.
   */
  private void rollbackThroughPool() throws SQLException {
    try {
      pooled.rollback();
    } catch (SQLException failure) {
      if (driver.isClosed()) {
        throw failure;
      }
      throw new SqlStates.Stated(
          "the pool does not let this connection end its transaction, as under JTA, whose commit cannot be checked; use local transactions",
          SqlStates.UNCHECKED,
          failure);
    }
  }

  /**
   * Comes before the library's own use. A pool may lend a connection whose schema or role it has
   * set in a transaction that is still open, and never set them again.
   */
  void markSetUp() throws SQLException {
    isAsLent = false;
    if (driver.getTransactionState() == TransactionState.OPEN && !ask(CommitWindow.HAS_WRITTEN)) {
      DriverStatement.send(driver, "SAVEPOINT fenceline_set_up").orThrow();
      hasSetUp = true;
    }
  }

  /** Takes back all that the transaction has done, but for the pool's settings. */
  void restart() throws SQLException {
    if (hasSetUp) {
      DriverStatement.send(driver, "ROLLBACK TO fenceline_set_up").orThrow();
    } else {
      driver.rollback();
    }
  }

  /** Comes before each rollback, which then finds the pool's settings committed. */
  private void keepSetUp() throws SQLException {
    try {
      if (hasSetUp && !isIdle() && !driver.isClosed()) {
        restart();
        driver.commit();
      }
    } finally {
      hasSetUp = false;
    }
  }

  Transaction transaction() {
    return transaction;
  }

  boolean isClosed() {
    return closed;
  }

  boolean isIdle() {
    return driver.getTransactionState() == TransactionState.IDLE;
  }

  boolean allowsVerdicts() throws SQLException {
    return !isExposed
        && !Observing.isOn()
        && driver.getTransactionState() != TransactionState.FAILED
        && source.catalog.listing(driver).isSound();
  }

  /** Comes before the application gets such an object. A short read has not forbidden a commit. */
  void expose() throws SQLException {
    isExposed = true;
    isAsLent = false;
    if (!closed && transaction.hasRun && driver.getTransactionState() == TransactionState.OPEN) {
      String forbid = transaction.forbidCommit();
      if (!forbid.isEmpty()) {
        await("a statement", () -> DriverStatement.send(driver, forbid).orThrow());
      }
    }
  }

  private boolean isAllVouched() {
    for (Field door : SIDE_DOORS) {
      if (Internals.get(door, driver) != null) {
        return false;
      }
    }
    return transaction.isAllVouched && !isExposed;
  }

  /**
   * While a transaction is open, has each effect on this thread join it. An ORM may only note a
   * write during the effect, and send it at the commit.
   */
  void watchEffects() throws SQLException {
    stopWatching();
    if (!driver.getAutoCommit()) {
      watch = Permit.watch(effect -> transaction.join(effect));
    }
  }

  /** Joins the tickets that this thread works under. */
  void joinThread() {
    Permit effect = Permit.current();
    if (effect != null) {
      transaction.join(effect);
    }
    transaction.join(source.scope.tickets());
  }

  boolean threadHasTickets() {
    Permit effect = Permit.current();
    return (effect != null && !effect.tickets().isEmpty()) || !source.scope.tickets().isEmpty();
  }

  /** Refuses if a ticket that this thread works under, such as a reader's own, has ended. */
  void checkThread() throws Refused {
    Permit effect = Permit.current();
    if (effect != null && !effect.tickets().isEmpty()) {
      effect.check();
    }
    List<Ticket> tickets = source.scope.tickets();
    if (!tickets.isEmpty()) {
      source.guard.check(tickets);
    }
  }

  /**
   * Makes a call that an abort of this thread's effect can end. Its errors quote no guarded value,
   * and a refusal leaves the transaction unable to commit.
   *
   * @param what for messages, such as "a write"
   */
  @SuppressWarnings("NullAway") // It returns null only if the call does.
  <T extends @Nullable Object> T await(String what, Call<T> call) throws SQLException {
    Transaction during = transaction;
    Permit effect = waiting ? null : Permit.current();
    boolean wasWaiting = waiting;
    waiting = true;
    isAsLent = false;
    try (Permit.Scope own = Gate.exempt();
        Cancellation cancellation =
            effect == null ? null : new Cancellation(effect, driver, () -> committing)) {
      return call.call();
    } catch (Refused refused) {
      throw refusal(during, refused);
    } catch (SQLException failure) {
      Refused abort = effect == null || effect instanceof UnitOfWork ? null : effect.abortedBy();
      if (abort != null && !SqlStates.OUTCOME_UNKNOWN.equals(failure.getSQLState())) {
        throw refusal(during, abort);
      }
      source.scope.failed(failure);
      if (SqlStates.UNCHECKED.equals(failure.getSQLState())) {
        source.catalog.forget();
      }
      throw during.isSensitive() ? Redacted.copyOf(failure, what, List.of()) : failure;
    } finally {
      waiting = wasWaiting;
    }
  }

  /** Keeps the transaction from committing, if one is open, and returns what to throw. */
  SQLException refusal(Transaction of, Refused why) throws SQLException {
    source.scope.refused(why);
    if (!closed && !driver.isClosed() && !driver.getAutoCommit()) {
      of.setRollbackOnly(why);
    }
    return SqlStates.of(why);
  }

  /** Runs a statement of a connection in auto-commit mode as a transaction that can be checked. */
  @SuppressWarnings("NullAway") // It returns null only if the call does.
  <T extends @Nullable Object> T inOwnTransaction(Call<T> statement) throws SQLException, Refused {
    if (!isIdle()) {
      throw SqlStates.unchecked(
          "a transaction that was begun in SQL cannot be checked; use setAutoCommit(false)");
    }
    driver.setAutoCommit(false);
    try {
      T result = statement.call();
      commit(null);
      return result;
    } finally {
      abandon();
      if (!driver.isClosed()) {
        driver.setAutoCommit(true);
      }
    }
  }

  /**
   * Commits, or rolls back and throws.
   *
   * @param window the commit's window, if the last statement opened it
   */
  void commit(GuardedCommit.@Nullable Window window) throws SQLException {
    joinThread();
    await(
        "the commit",
        () -> {
          try (Permit.Scope needs = transaction.needingPrerequisites()) {
            commitChecked(window);
          } finally {
            committing = false;
            abandon();
          }
          return true;
        });
  }

  private void commitChecked(GuardedCommit.@Nullable Window window) throws SQLException, Refused {
    transaction.requireNotRefused();
    if (!isIdle()) {
      source.scope.beforeCommit();
    }
    if (transaction.hasTickets() && driver.getTransactionState() == TransactionState.FAILED) {
      throw new SqlStates.Stated(
          "an earlier statement failed, so the transaction was rolled back",
          PSQLState.IN_FAILED_SQL_TRANSACTION.getState(),
          null);
    }
    String fence = source.scope.fence();
    boolean isAllVouched = isAllVouched();
    GuardedCommit.Window recent =
        isAllVouched && window == null && transaction.hasTickets()
            ? transaction.recentWindow()
            : null;
    if (recent != null) {
      window = recent.after(fence);
    } else if (fence != null
        && (transaction.wrote || !isAllVouched)
        && driver.getTransactionState() == TransactionState.OPEN
        && source.catalog.listing(driver).isInstalled()) {
      DriverStatement.send(driver, fence).orThrow();
    }
    // Set before the look at the effects: an abort either is seen there, or sends no cancel.
    committing = true;
    if (isIdle() || !transaction.hasTickets()) {
      driver.commit();
      return;
    } else if (!transaction.wrote && endIfUnwritten()) {
      return;
    }
    transaction.requireNoneAborted();
    List<Ticket> tickets = transaction.tickets();
    if (tickets.size() > Transaction.MAX_TICKETS) {
      throw SqlStates.unchecked(
          "a transaction that writes or may notify can depend on %s tickets at most; split it"
              .formatted(Transaction.MAX_TICKETS));
    }
    if (window == null
        && !source.catalog.listing(driver).isInstalled()
        && !source.catalog.load(driver).isInstalled()) {
      throw SqlStates.unchecked(CommitWindow.NOT_INSTALLED);
    }
    if (!isAllVouched) {
      NotifyLock.awaitHolder(this);
    }
    new GuardedCommit(source.guard, source.clock, driver).commit(tickets, window);
  }

  /**
   * Commits a transaction that has only read, although a ticket is revoked, since a rollback would
   * undo its settings. One that may have queued a notification is left to fail as a write does.
   *
   * @throws Refused without a lease, which is no reason to drop a notification in silence
   */
  private boolean endIfUnwritten() throws SQLException, Refused {
    if (isAllVouched()) {
      var unused = areTicketsCurrent();
      CommitWindow.forgetUnwritten(driver);
      Trip.run(
          driver,
          transaction.hasCursor() ? new String[] {"CLOSE ALL", "COMMIT"} : new String[] {"COMMIT"});
      return true;
    } else if (!transaction.seemsUnwritten && ask(CommitWindow.HAS_WRITTEN)) {
      return false;
    }
    if (!areTicketsCurrent()) {
      if (transaction.notifications.mayBeQueued(driver)
          || (isExposed && CommitWindow.mayHaveNotified(driver))) {
        return false;
      }
      CommitWindow.forgetUnwritten(driver);
    }
    // The question is an error if the answer is no, so that one round trip asks and commits.
    SQLException failure =
        DriverStatement.send(driver, FAIL_IF_WRITTEN + "CLOSE ALL; COMMIT").failure();
    if (failure == null) {
      return true;
    } else if (!PSQLState.UNDEFINED_OBJECT.getState().equals(failure.getSQLState())) {
      throw failure;
    }
    DriverStatement.send(driver, StatementCheck.UNDO).orThrow();
    return false;
  }

  private boolean areTicketsCurrent() throws Refused {
    List<Ticket> tickets = transaction.tickets();
    try {
      source.guard.check(tickets);
      return tickets.size() <= Transaction.MAX_TICKETS;
    } catch (Refused refused) {
      if (refused.reason() != Refused.Reason.REVOKED) {
        throw refused;
      }
      return false;
    } catch (IllegalArgumentException foreign) {
      return false;
    }
  }

  boolean ask(String condition) throws SQLException {
    try (PreparedStatement ask = driver.prepareStatement("SELECT " + condition);
        ResultSet answer = ask.executeQuery()) {
      return answer.next() && answer.getBoolean(1);
    }
  }

  void rollback() throws SQLException {
    await(
        "the rollback",
        () -> {
          try {
            keepSetUp();
            // A lost connection has been rolled back, and saying so would hide why it was lost.
            if (!driver.isClosed()) {
              driver.rollback();
            }
          } finally {
            abandon();
          }
          return true;
        });
  }

  /** Forgets the transaction, and rolls back whatever is left of it. */
  void abandon() {
    transaction = new Transaction();
    try (Permit.Scope own = Gate.exempt()) {
      keepSetUp();
      if (!isIdle() && !driver.isClosed() && !driver.getAutoCommit()) {
        driver.rollback();
      }
    } catch (SQLException failure) {
      driver.getQueryExecutor().abort();
    }
  }

  /** Rolls back what was not committed, whatever the pool would do. */
  @Override
  public void close() throws SQLException {
    if (closed) {
      return;
    }
    closed = true;
    stopWatching();
    try {
      if (!isIdle() && !driver.isClosed() && !driver.getAutoCommit()) {
        boolean isUnused = isAsLent;
        await("the rollback", () -> rollbackForGood(isUnused));
      }
    } finally {
      giveBack();
    }
  }

  /**
   * If a manager has the transaction, its commit must fail, and not find nothing left to commit.
   */
  private boolean rollbackForGood(boolean isUnused) throws SQLException {
    try {
      if (isUnused) {
        markSetUp();
      }
      keepSetUp();
      rollbackThroughPool();
      return true;
    } catch (SQLException failure) {
      driver.getQueryExecutor().abort();
      throw failure;
    } finally {
      abandon();
    }
  }

  private void giveBack() throws SQLException {
    boolean lost = driver.isClosed();
    try (Permit.Scope own = Gate.exempt()) {
      pooled.close();
    } catch (SQLException failure) {
      // This is where the pool learns that the connection is lost, which the caller already knows.
      if (!lost) {
        throw failure;
      }
    }
  }

  private void stopWatching() {
    if (watch != null) {
      watch.close();
      watch = null;
    }
  }
}
