package io.fenceline.jdbc;

import io.fenceline.data.ReceiverClock;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/**
 * The tables with tickets that a data source's role may use. An old list is safe for a protected
 * table, since the server refuses every statement that was not admitted.
 */
final class Catalog {
  private static final long MAX_AGE_NANOS = 30_000_000_000L;

  /** The parameter says whether the driver puts values into the text of its statements. */
  private static final String TABLES =
      """
      SELECT n.nspname, c.relname, format('%%I.%%I', n.nspname, c.relname), CASE
        WHEN has_any_column_privilege('public', c.oid, 'SELECT, INSERT, UPDATE')
          THEN 'PUBLIC may use it, and so bypass the guard'
        WHEN (SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE rolname = current_user)
          THEN format('the role %%I is a superuser or has BYPASSRLS, so nothing stops its unchecked queries', current_user)
        WHEN NOT row_security_active(c.oid)
            OR NOT EXISTS (SELECT FROM pg_policy WHERE polrelid = c.oid AND polname = 'fenceline')
            OR NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'fenceline' AND tgenabled <> 'D')
          THEN format('a plain SELECT can read its revoked rows; run protect.sql once, and then as its owner: SELECT fenceline_guard.protect(%%L)', c.oid::regclass)
        WHEN current_setting('log_min_messages') NOT IN ('log', 'fatal', 'panic')
            OR current_setting('log_parameter_max_length') <> '0'
          THEN format('the server would log its values; as a superuser run SELECT fenceline_guard.hide_values(%%L), and reconnect', quote_ident(session_user))
        WHEN %s AND (current_setting('log_statement') IN ('mod', 'all') OR current_setting('log_min_duration_statement') <> '-1')
          THEN 'the server logs statements, and with preferQueryMode=simple they hold its values'
        ELSE (SELECT format('the view %%s shows its rows unchecked; drop it, or revoke SELECT on it', v.oid::regclass)
              FROM pg_depend d JOIN pg_rewrite r ON r.oid = d.objid AND d.classid = 'pg_rewrite'::regclass
                JOIN pg_class v ON v.oid = r.ev_class JOIN pg_roles o ON o.oid = v.relowner
              WHERE d.refclassid = 'pg_class'::regclass AND d.refobjid = c.oid
                AND (v.relkind = 'm' OR v.relkind = 'v' AND (o.rolsuper OR o.rolbypassrls))
                AND has_any_column_privilege(v.oid, 'SELECT') LIMIT 1)
        END
      FROM pg_attribute a JOIN pg_class c ON c.oid = a.attrelid JOIN pg_namespace n ON n.oid = c.relnamespace
      WHERE a.attname = 'tickets' AND a.atttypid = 'text[]'::regtype AND c.relkind IN ('r', 'p')
        AND has_any_column_privilege(c.oid, 'SELECT, INSERT, UPDATE')
      """;

  /**
   * The views and functions that the planner merges into a statement, so that what they read would
   * be admitted along with it. The server does not record what a function's text reads.
   */
  private static final String MERGED =
      """
      WITH RECURSIVE merged(class, id, name) AS (
        SELECT 'pg_class'::regclass::oid, polrelid, NULL::name FROM pg_policy WHERE polname = 'fenceline'
        UNION SELECT 'pg_proc'::regclass, p.oid, proname FROM pg_proc p JOIN pg_language l ON l.oid = prolang
          WHERE lanname = 'sql' AND proretset AND provolatile <> 'v'
            AND pronamespace NOT IN ('pg_catalog'::regnamespace, 'information_schema'::regnamespace)
        UNION SELECT 'pg_class'::regclass, v.oid, v.relname FROM merged
          JOIN pg_depend d ON d.refclassid = class AND d.refobjid = id AND d.classid = 'pg_rewrite'::regclass
          JOIN pg_rewrite r ON r.oid = d.objid JOIN pg_class v ON v.oid = r.ev_class AND v.relkind = 'v')
      SELECT name FROM merged WHERE name IS NOT NULL
      """;

  /**
   * A table with a tickets column.
   *
   * @param fault why it cannot be guarded, if so
   */
  record Table(String schema, String name, String quoted, @Nullable String fault) {
    boolean isCalled(SqlText.Name other) {
      return name.equals(other.table())
          && (other.schema() == null || schema.equals(other.schema()));
    }

    void requireSafe() throws SQLException {
      if (fault != null) {
        throw Schema.refusal(name, fault);
      }
    }
  }

  private record Listing(List<Table> tables, long loadedNanos) {}

  private final ReceiverClock clock;
  private volatile @Nullable Listing listing;
  private volatile Set<String> merged = Set.of();

  Catalog(ReceiverClock clock) {
    this.clock = clock;
  }

  /**
   * The names that are of protected tables.
   *
   * @throws SQLException if one has tickets and is not safe to use
   */
  List<SqlText.Name> protectedAmong(List<SqlText.Name> names, BaseConnection driver)
      throws SQLException {
    if (names.isEmpty()) {
      return names;
    }
    Listing known = listing;
    boolean usable =
        known != null
            && System.nanoTime() - known.loadedNanos < MAX_AGE_NANOS
            && known.tables.stream()
                .noneMatch(
                    table -> table.fault != null && names.stream().anyMatch(table::isCalled));
    List<Table> tables = known != null && usable ? known.tables : load(driver);
    List<SqlText.Name> found = new ArrayList<>();
    for (SqlText.Name name : names) {
      boolean isProtected = false;
      for (Table table : tables) {
        if (table.isCalled(name)) {
          table.requireSafe();
          isProtected = true;
        }
      }
      if (isProtected) {
        found.add(name);
      }
    }
    return found;
  }

  /** For the sources of a statement that {@link #protectedAmong} has found a protected table in. */
  void requireNoneMerged(List<SqlText.Name> sources) throws SQLException {
    for (SqlText.Name source : sources) {
      if (merged.contains(source.table())) {
        throw SqlStates.unchecked(
            "%s could bring unchecked rows of a protected table into this statement; query it apart"
                .formatted(source.written()));
      }
    }
  }

  /** Has the next statement read the list again. */
  void forget() {
    listing = null;
  }

  /** Also reads the server's clock, so that a first commit seldom has to wait for a newer lease. */
  List<Table> load(BaseConnection driver) throws SQLException {
    List<Table> tables = new ArrayList<>();
    try (Statement statement = driver.createStatement()) {
      ResultSet now = statement.executeQuery("SELECT " + GuardedCommit.NOW_MILLIS);
      now.next();
      clock.observe(now.getLong(1));
      boolean inlinesValues = driver.getPreferQueryMode() == PreferQueryMode.SIMPLE;
      ResultSet row = statement.executeQuery(TABLES.formatted(inlinesValues));
      while (row.next()) {
        tables.add(
            new Table(row.getString(1), row.getString(2), row.getString(3), row.getString(4)));
      }
      Set<String> names = new HashSet<>();
      for (ResultSet name = statement.executeQuery(MERGED); name.next(); ) {
        names.add(name.getString(1));
      }
      merged = names;
    }
    listing = new Listing(tables, System.nanoTime());
    return tables;
  }
}
