package io.fenceline.jdbc;

import io.fenceline.data.Purger;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import java.lang.System.Logger.Level;
import java.lang.ref.WeakReference;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Purges a pool's protected tables without being asked, since dumps and replicas are above any
 * check. The database says which: see {@code is_purged_by_default}. A data source is never closed,
 * so this ends with its guard, or once nothing else refers to the pool.
 */
final class DefaultPurge implements Purger.Sweep {
  private static final System.Logger LOG = System.getLogger(DefaultPurge.class.getName());

  /** Many tables and data sources may share a pool, and need one purger between them. */
  private static final Map<DataSource, Set<Guard>> STARTED = new WeakHashMap<>();

  private final Guard guard;
  private final WeakReference<DataSource> pool;

  /** One that the application has borrowed from the pool. */
  private final WeakReference<Connection> borrowed;

  private DefaultPurge(Guard guard, DataSource pool, Connection borrowed) {
    this.guard = guard;
    this.pool = new WeakReference<>(pool);
    this.borrowed = new WeakReference<>(borrowed);
  }

  static synchronized void start(Guard guard, DataSource pool, Connection borrowed) {
    Set<Guard> guards =
        STARTED.computeIfAbsent(pool, any -> Collections.newSetFromMap(new WeakHashMap<>()));
    if (guards.add(guard)) {
      try (Permit.Scope own = Permit.outside()) {
        var unused = Purger.start(guard, new DefaultPurge(guard, pool, borrowed));
      }
    }
  }

  /** One table's failure keeps no other's rows. */
  @Override
  public void run() throws SQLException, InterruptedException {
    DataSource database = pool.get();
    if (database == null) {
      throw new InterruptedException("the pool is gone");
    } else if (lendsOneConnectionToAll(database, borrowed.get())) {
      LOG.log(Level.WARNING, "revoked rows are not purged, as the data source has one connection");
      throw new InterruptedException("a purge would end the application's transactions");
    }
    var source = new GuardedDataSource(guard, database);
    SQLException failure = null;
    for (Catalog.Table table : source.tables()) {
      try {
        if (table.isPurged()) {
          new TablePurge(guard, new Borrowed.Source(source, source), table.quoted(), true).run();
        }
      } catch (SQLException failed) {
        if (failure != null) {
          failed.addSuppressed(failure);
        }
        failure = failed;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** Such a source gives the application's own again, or one that cannot be closed. */
  @SuppressWarnings("ReferenceEquality") // It is one connection, or two.
  static boolean lendsOneConnectionToAll(DataSource database, @Nullable Connection borrowed)
      throws SQLException {
    try (Permit.Scope own = Gate.exempt()) {
      Connection probe = database.getConnection();
      if (probe == borrowed) {
        return true;
      }
      probe.close();
      return !probe.isClosed();
    }
  }
}
