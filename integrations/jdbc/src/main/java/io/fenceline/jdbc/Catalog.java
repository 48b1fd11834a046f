package io.fenceline.jdbc;

import static java.util.stream.Collectors.joining;

import io.fenceline.data.ReceiverClock;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import io.fenceline.guard.spi.CommitWindow;
import io.fenceline.guard.spi.Notifications;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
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

  /**
   * The last two are the functions whose source leads to a notification, and the tables that have
   * one as a trigger. A name that is missed costs a transaction that only notifies its deadline's
   * exactness, and no more: see {@link Session}.
   */
  private static final String FACTS =
      """
      %s SELECT %s, %s, (SELECT coalesce(string_agg('|' || name, ''), '') FROM notifying WHERE NOT is_trigger AND name ~ '^\\w+$'),
        (SELECT coalesce(string_agg(tgrelid::text, ','), '') FROM notifying n JOIN pg_trigger ON tgfoid = n.oid)
      """
          .formatted(
              Notifications.WITH_FUNCTIONS, CommitWindow.IS_INSTALLED, CommitWindow.NOW_MILLIS);

  /** The parameter is those functions. Whatever follows a comment is taken to fit. */
  private static final String NOTIFYING =
      """
      (?ixU) \\bnotify\\b \\s*+ (?: --|/\\* | (?:(?:U&)?"[^"]++"|[\\w$]++) \\s*+ (?: $|;|--|/\\* | , \\s*+ (?: --|/\\* | (?:E|U&)?['$] )))
      | \\b (?:pg_notify%s) "? \\s*+ (?: \\(|--|/\\* )
      """;

  /** The parameter is whether the driver puts values into the text of its statements. */
  private static final String TABLES =
      """
      SELECT stored, shown, schema, name, stored_name, format('%%I.%%I', schema, name), is_usable, coalesce(fault, CASE
        WHEN %s AND (current_setting('log_statement') IN ('mod', 'all') OR current_setting('log_min_duration_statement') <> '-1')
          THEN 'the server logs statements, and with preferQueryMode=simple they hold its values' END),
        fenceline_guard.is_purged_by_default(stored, shown)
      FROM fenceline_guard.catalog()
      """;

  /** Without this release's functions, nothing that has tickets is safe to use. */
  private static final String TABLES_UNINSTALLED =
      """
      SELECT c.oid, c.oid, nspname, relname, relname, format('%I.%I', nspname, relname), true,
        format('run this release''s protect.sql once, and then as its owner: SELECT fenceline_guard.protect(%L)', c.oid::regclass), false
      FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
      WHERE attname = 'tickets' AND atttypid IN ('text[]'::regtype, 'varchar[]'::regtype) AND relkind IN ('r', 'p', 'v', 'm')
        AND has_any_column_privilege(c.oid, 'SELECT, INSERT, UPDATE')
      """;

  private static final String OMISSIONS =
      "SELECT * FROM fenceline_guard.omissions() UNION ALL SELECT * FROM fenceline_guard.unpurged(%b)";

  /** Which of these tables the transaction has read or written, other than to change its schema. */
  private static final String USED =
      """
      SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND relation IN (%s) GROUP BY relation
      HAVING bool_and(mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock'))
      """;

  /**
   * A table with a tickets column. Once protected, it is shown by a view that has its old name.
   *
   * @param isUsable false if the role reaches it only through another's view
   * @param fault why it cannot be guarded, if so
   * @param isPurged whether this role is to purge it without being asked
   */
  record Table(
      long storedId,
      long shownId,
      String schema,
      String name,
      String storedName,
      String quoted,
      boolean isUsable,
      @Nullable String fault,
      boolean isPurged) {
    void requireSafe() throws SQLException {
      if (fault != null) {
        throw Schema.refusal(name, fault);
      }
    }
  }

  /**
   * The tables at one time.
   *
   * @param isInstalled whether this release's protect.sql has been run
   * @param notifying finds, in a statement, what may queue a notification
   * @param notifyingTables the ids of the tables whose triggers may, with commas between them
   */
  record Listing(
      boolean isInstalled,
      List<Table> tables,
      Pattern notifying,
      String notifyingTables,
      long loadedNanos) {
    /** Whether the functions are installed, and no table is faulty. */
    boolean isSound() {
      for (Table table : tables) {
        if (table.fault != null) {
          return false;
        }
      }
      return isInstalled;
    }

    List<Table> faulty() {
      return tables.stream().filter(table -> table.fault != null).toList();
    }

    /** The name under which the rows of that view are stored, or null. Any schema matches null. */
    @Nullable String storedName(@Nullable Object schema, @Nullable Object name) {
      return tables.stream()
          .filter(
              table -> table.name.equals(name) && (schema == null || table.schema.equals(schema)))
          .map(Table::storedName)
          .findAny()
          .orElse(null);
    }

    boolean has(String schema, String name) {
      return tables.stream()
          .anyMatch(table ->
              table.schema.equals(schema)
                  && (table.name.equals(name) || table.storedName.equals(name)));
    }
  }

  private final ReceiverClock clock;
  private final Consumer<BaseConnection> startPurge;
  private volatile @Nullable Listing listing;

  /** Hashes of statements' texts. A wrong guess costs only round trips. */
  private final Set<Integer> usedProtected = ConcurrentHashMap.newKeySet();

  /** It calls the second whenever it finds, on a connection, a table that is to be purged. */
  Catalog(ReceiverClock clock, Consumer<BaseConnection> startPurge) {
    this.clock = clock;
    this.startPurge = startPurge;
  }

  Listing listing(BaseConnection driver) throws SQLException {
    Listing known = listing;
    return known != null && System.nanoTime() - known.loadedNanos < MAX_AGE_NANOS
        ? known
        : load(driver);
  }

  /**
   * As last listed. A table that is missed costs a commit only its wait for the {@link NotifyLock}.
   */
  String notifyingTables() {
    Listing known = listing;
    return known == null ? "" : known.notifyingTables;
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

  /** Refuses a set-up that is safe for each statement, and would still let its users down. */
  void requireNoOmission(BaseConnection driver, boolean canPurge) throws SQLException {
    if (!listing(driver).isInstalled) {
      return;
    }
    try (Permit.Scope own = Gate.exempt();
        Statement statement = driver.createStatement()) {
      ResultSet omission = statement.executeQuery(OMISSIONS.formatted(canPurge));
      while (omission.next()) {
        SqlStates.refuseUnlessObserving(
            Schema.refusal(omission.getString(1), omission.getString(2)));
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
    Pattern notifying;
    String notifyingTables;
    try (Permit.Scope own = Gate.exempt();
        Statement statement = driver.createStatement()) {
      ResultSet facts = statement.executeQuery(FACTS);
      facts.next();
      isInstalled = facts.getBoolean(1);
      clock.observe(facts.getLong(2));
      notifying = Pattern.compile(NOTIFYING.formatted(facts.getString(3)));
      notifyingTables = facts.getString(4);
      ResultSet row =
          statement.executeQuery(
              isInstalled
                  ? TABLES.formatted(driver.getPreferQueryMode() == PreferQueryMode.SIMPLE)
                  : TABLES_UNINSTALLED);
      while (row.next()) {
        tables.add(
            new Table(
                row.getLong(1),
                row.getLong(2),
                row.getString(3),
                row.getString(4),
                row.getString(5),
                row.getString(6),
                row.getBoolean(7),
                row.getString(8),
                row.getString(8) == null && row.getBoolean(9)));
      }
    }
    Listing loaded =
        new Listing(isInstalled, tables, notifying, notifyingTables, System.nanoTime());
    listing = loaded;
    if (tables.stream().anyMatch(Table::isPurged)) {
      startPurge.accept(driver);
    }
    return loaded;
  }
}
