package io.fenceline.jdbc;

import static java.util.stream.Collectors.joining;

import io.fenceline.data.ReceiverClock;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/**
 * The tables with tickets that a data source's role may use, and what is wrong with their set-up.
 * An old list is safe for a protected table, since the server refuses any statement that is not
 * checked.
 */
final class Catalog {
  private static final long MAX_AGE_NANOS = 30_000_000_000L;
  private static final int MAX_STATEMENTS = 10_000;

  private static final String FACTS =
      "SELECT to_regproc('fenceline_guard.begin_statement') IS NOT NULL, "
          + GuardedCommit.NOW_MILLIS;

  /**
   * The parameters are: whether the driver puts values into the text of its statements, the query
   * for other faults, and the protected tables.
   */
  private static final String TABLES =
      """
      SELECT c.oid, v.oid, n.nspname, v.relname, c.relname, format('%%I.%%I', n.nspname, v.relname), CASE
        WHEN has_any_column_privilege('public', v.oid, 'SELECT, INSERT, UPDATE')
          THEN 'PUBLIC may use it, and so bypass the guard'
        WHEN (SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE rolname = current_user)
            OR (SELECT rolsuper FROM pg_roles WHERE rolname = session_user)
          THEN format('the role %%I is a superuser or has BYPASSRLS, so nothing stops its unchecked queries', session_user)
        WHEN t.stored IS NULL OR NOT c.relrowsecurity
            OR NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = '~fenceline_tickets')
            OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname ~ '^~fenceline_' AND tgenabled = 'D')
          THEN format('a plain SELECT can read its revoked rows; run this release''s protect.sql once, and then as its owner: SELECT fenceline_guard.protect(%%L)', v.oid::regclass)
        WHEN current_setting('log_min_messages') NOT IN ('log', 'fatal', 'panic')
            OR current_setting('log_parameter_max_length') <> '0'
          THEN format('the server would log its values; as a superuser run SELECT fenceline_guard.hide_values(%%L), and reconnect', quote_ident(session_user))
        WHEN %s AND (current_setting('log_statement') IN ('mod', 'all') OR current_setting('log_min_duration_statement') <> '-1')
          THEN 'the server logs statements, and with preferQueryMode=simple they hold its values'
        WHEN NOT row_security_active(c.oid)
          THEN format('this role has its owner''s rights, so nothing checks its use of %%s; give the component a role of its own, or run SELECT fenceline_guard.protect(%%L) again', c.oid::regclass, v.oid::regclass)
        ELSE %s END
      FROM pg_attribute a JOIN pg_class c ON c.oid = a.attrelid LEFT JOIN %s t ON t.stored = c.oid
        JOIN pg_class v ON v.oid = coalesce(t.shown, c.oid) JOIN pg_namespace n ON n.oid = v.relnamespace
      WHERE a.attname = 'tickets' AND a.atttypid = 'text[]'::regtype AND c.relkind IN ('r', 'p')
        AND (has_any_column_privilege(v.oid, 'SELECT, INSERT, UPDATE') OR has_any_column_privilege(c.oid, 'SELECT, INSERT, UPDATE'))
      """;

  /** Which of these tables the transaction has read or written, other than to change its schema. */
  private static final String USED =
      """
      SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND relation IN (%s) GROUP BY relation
      HAVING bool_and(mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock'))
      """;

  /**
   * A table with a tickets column. Once protected, it is shown by a view that has its old name.
   *
   * @param fault why it cannot be guarded, if so
   */
  record Table(
      long storedId,
      long shownId,
      String schema,
      String name,
      String storedName,
      String quoted,
      @Nullable String fault) {
    void requireSafe() throws SQLException {
      if (fault != null) {
        throw Schema.refusal(name, fault);
      }
    }
  }

  /**
   * The tables at one time.
   *
   * @param isInstalled whether protect.sql has been run
   */
  record Listing(boolean isInstalled, List<Table> tables, long loadedNanos) {
    List<Table> faulty() {
      return tables.stream().filter(table -> table.fault != null).toList();
    }

    boolean has(String schema, String name) {
      return tables.stream()
          .anyMatch(table ->
              table.schema.equals(schema)
                  && (table.name.equals(name) || table.storedName.equals(name)));
    }
  }

  private final ReceiverClock clock;
  private volatile @Nullable Listing listing;

  /** Hashes of statements' texts. A wrong guess costs only round trips. */
  private final Set<Integer> usedProtected = ConcurrentHashMap.newKeySet();

  Catalog(ReceiverClock clock) {
    this.clock = clock;
  }

  Listing listing(BaseConnection driver) throws SQLException {
    Listing known = listing;
    return known != null && System.nanoTime() - known.loadedNanos < MAX_AGE_NANOS
        ? known
        : load(driver);
  }

  boolean hasViews() {
    Listing known = listing;
    return known != null
        && known.tables.stream().anyMatch(table -> table.shownId != table.storedId);
  }

  boolean hasUsedProtected(String sql) {
    return usedProtected.contains(sql.hashCode());
  }

  void noteUsedProtected(String sql) {
    if (usedProtected.size() > MAX_STATEMENTS) {
      usedProtected.clear();
    }
    usedProtected.add(sql.hashCode());
    Listing known = listing;
    if (known != null && !known.isInstalled) {
      forget();
    }
  }

  /** Fails the open transaction if it has used a table that is not safe to use. */
  void requireNoneFaulty(BaseConnection driver) throws SQLException {
    if (firstUsed(listing(driver).faulty(), driver) != null) {
      Table table = firstUsed(load(driver).faulty(), driver);
      if (table != null) {
        DriverStatement.send(driver, "SELECT current_setting('an unsafe table was used')");
        table.requireSafe();
      }
    }
  }

  private static @Nullable Table firstUsed(List<Table> faulty, BaseConnection driver)
      throws SQLException {
    if (faulty.isEmpty()) {
      return null;
    }
    String ids = faulty.stream().map(table -> "" + table.storedId).collect(joining(","));
    try (Statement statement = driver.createStatement()) {
      ResultSet used = statement.executeQuery(USED.formatted(ids));
      long id = used.next() ? used.getLong(1) : -1;
      return faulty.stream().filter(table -> table.storedId == id).findAny().orElse(null);
    }
  }

  /** Has the next statement read the list again. */
  void forget() {
    listing = null;
  }

  /** Also reads the server's clock, so that a first commit seldom has to wait for a newer lease. */
  Listing load(BaseConnection driver) throws SQLException {
    List<Table> tables = new ArrayList<>();
    boolean isInstalled;
    try (Permit.Scope own = Gate.exempt();
        Statement statement = driver.createStatement()) {
      ResultSet facts = statement.executeQuery(FACTS);
      facts.next();
      isInstalled = facts.getBoolean(1);
      clock.observe(facts.getLong(2));
      ResultSet row =
          statement.executeQuery(
              TABLES.formatted(
                  driver.getPreferQueryMode() == PreferQueryMode.SIMPLE,
                  isInstalled ? "fenceline_guard.bypass(c.oid)" : "NULL",
                  isInstalled
                      ? "fenceline_guard.tables"
                      : "(SELECT NULL::oid AS stored, NULL::oid AS shown)"));
      while (row.next()) {
        tables.add(
            new Table(
                row.getLong(1),
                row.getLong(2),
                row.getString(3),
                row.getString(4),
                row.getString(5),
                row.getString(6),
                row.getString(7)));
      }
    }
    Listing loaded = new Listing(isInstalled, tables, System.nanoTime());
    listing = loaded;
    return loaded;
  }
}
