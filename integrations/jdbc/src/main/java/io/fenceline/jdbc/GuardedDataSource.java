package io.fenceline.jdbc;

import io.fenceline.data.ReceiverClock;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.List;
import java.util.logging.Logger;
import javax.sql.DataSource;

/**
 * A PostgreSQL data source whose transactions cannot commit after their tickets' deadline, and
 * whose statements treat the revoked rows of a protected table as deleted. Wrap the pool itself,
 * beneath any framework's proxy.
 *
 * <p>A transaction takes on the tickets of every effect that runs on its thread while it is open,
 * and of the protected rows that it reads or writes. They are checked at its commit, however much
 * later that is. A refusal is an {@link SQLException} with one of the {@link SqlStates}. Work that
 * has no tickets and uses no protected table gives what it would without this.
 *
 * <p>If its role may delete from a protected table, it also purges the revoked rows, on a thread of
 * its own and with one of the pool's connections, until the guard is closed.
 */
public final class GuardedDataSource implements DataSource {
  final Guard guard;
  final TicketScope scope;
  final ReceiverClock clock;
  final Catalog catalog;
  final Verdicts verdicts;

  volatile boolean hasMetForeignRows;

  private final DataSource pool;

  public GuardedDataSource(Guard guard, DataSource pool) {
    this(guard, pool, TicketScope.NONE);
  }

  /** For a framework that keeps tickets for each unit of work. */
  public GuardedDataSource(Guard guard, DataSource pool, TicketScope scope) {
    this(guard, pool, scope, new Verdicts(Verdicts.PATIENCE));
  }

  GuardedDataSource(Guard guard, DataSource pool, TicketScope scope, Verdicts verdicts) {
    this.verdicts = verdicts;
    this.guard = guard;
    this.pool = pool;
    this.scope = scope;
    clock = new ReceiverClock(guard);
    catalog = new Catalog(clock, driver -> DefaultPurge.start(guard, pool, driver));
  }

  /**
   * Finds at start-up what would otherwise fail the first statement that it affects.
   *
   * @throws SQLException naming a table, role or driver setting that is unsafe, and the remedy
   */
  public void verify() throws SQLException {
    for (Catalog.Table table : tables()) {
      table.requireSafe();
    }
    boolean isPool = !DefaultPurge.lendsOneConnectionToAll(pool, null);
    try (Permit.Scope own = Gate.exempt();
        Session session = openSession()) {
      session.markSetUp();
      catalog.requireNoOmission(session.driver, isPool);
      if (isPool && !session.driver.getAutoCommit()) {
        // The check may have recorded when it first missed a purger.
        session.driver.commit();
      }
    }
  }

  /** The tables with a {@code tickets} column that this role may use, quoted as needed. */
  public List<String> protectedTables() throws SQLException {
    return tables().stream().filter(Catalog.Table::isUsable).map(Catalog.Table::quoted).toList();
  }

  /** Those that it purges without being asked. */
  public List<String> purgedTables() throws SQLException {
    return tables().stream().filter(Catalog.Table::isPurged).map(Catalog.Table::quoted).toList();
  }

  /** Whether a statement has failed on another cluster's rows, as all from before a restore are. */
  public boolean hasMetForeignRows() {
    return hasMetForeignRows;
  }

  List<Catalog.Table> tables() throws SQLException {
    try (Permit.Scope own = Gate.exempt();
        Session session = openSession()) {
      session.markSetUp();
      GuardedCommit.requireUsable(session.driver);
      return catalog.load(session.driver).tables();
    }
  }

  @Override
  public Connection getConnection() throws SQLException {
    return ConnectionProxy.of(openSession());
  }

  Session openSession() throws SQLException {
    try (Permit.Scope own = Gate.exempt()) {
      return new Session(this, pool.getConnection());
    }
  }

  @Override
  public Connection getConnection(String user, String password) throws SQLException {
    throw new SQLFeatureNotSupportedException(
        "a guarded data source has checked one role; make one for each role");
  }

  @Override
  public PrintWriter getLogWriter() throws SQLException {
    return pool.getLogWriter();
  }

  @Override
  public void setLogWriter(PrintWriter writer) throws SQLException {
    pool.setLogWriter(writer);
  }

  @Override
  public int getLoginTimeout() throws SQLException {
    return pool.getLoginTimeout();
  }

  @Override
  public void setLoginTimeout(int seconds) throws SQLException {
    pool.setLoginTimeout(seconds);
  }

  @Override
  public Logger getParentLogger() throws SQLFeatureNotSupportedException {
    return pool.getParentLogger();
  }

  @Override
  public <T> T unwrap(Class<T> type) throws SQLException {
    return type.isInstance(this) ? type.cast(this) : pool.unwrap(type);
  }

  @Override
  public boolean isWrapperFor(Class<?> type) throws SQLException {
    return type.isInstance(this) || pool.isWrapperFor(type);
  }
}
