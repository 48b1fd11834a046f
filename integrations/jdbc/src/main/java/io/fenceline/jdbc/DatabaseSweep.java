package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One sweep of all of a database's protected tables. */
final class DatabaseSweep {
  /**
   * Every protected table that no other's scan covers, even one that this role cannot see, and
   * whether it may purge all of it. A parent's scan skips a partition that is being detached. The
   * smallest come first, so that their locks are soon given back. Each name has its schema, since a
   * pool's connections may have different paths.
   */
  private static final String TABLES =
      """
      SELECT (pg_identify_object('pg_class'::regclass, coalesce(shown, stored), 0)).identity, coalesce(fenceline_guard.is_purged_by_default(stored, shown)
        AND fenceline_guard.fault(stored) IS NULL AND fenceline_guard.gets_every_row(current_user, stored, '{r}'), false)
      FROM fenceline_guard.tables t WHERE NOT EXISTS (
        SELECT FROM pg_inherits JOIN fenceline_guard.tables p ON p.stored = inhparent WHERE inhrelid = t.stored AND NOT inhdetachpending)
      ORDER BY (SELECT sum(relpages) FROM fenceline_guard.with_children(stored) AS part JOIN pg_class c ON c.oid = part), 1
      """;

  /**
   * None of these takes the snapshot. A wait for a lock ends before the server would look for a
   * deadlock, so that it is never the owner's transaction that fails.
   */
  private static final String BEGIN =
      """
      SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET LOCAL lock_timeout = '500ms';
      SET LOCAL idle_in_transaction_session_timeout = '5s'
      """;

  private static final String LOCK = "SAVEPOINT fenceline_sweep; LOCK %s IN ACCESS SHARE MODE";
  private static final String UNLOCK = "ROLLBACK TO fenceline_sweep; RELEASE fenceline_sweep";

  /** A commit that waits for the disk takes all earlier ones with it. */
  private static final String FLUSH =
      """
      SELECT CASE WHEN pg_current_wal_flush_lsn() < pg_current_wal_insert_lsn() THEN concat(
        set_config('synchronous_commit', 'local', true), pg_logical_emit_message(true, 'fenceline', ''::text)) ELSE '' END
      """;

  private final Guard guard;
  private final Borrowed.Source source;
  private final SortedSet<String> spared = new TreeSet<>();
  private final List<String> purged = new ArrayList<>();

  DatabaseSweep(Guard guard, Borrowed.Source source) {
    this.guard = guard;
    this.source = source;
  }

  /**
   * Gives the tickets of every row that one snapshot has, so that a row which moves between tables
   * is met. A snapshot does not hold against TRUNCATE or ALTER, so each table is locked from before
   * it until that table has been read. No crash brings back a row that this did not find, whoever
   * deleted that and however it was committed.
   */
  void forEachRow(Consumer<@Nullable List<Ticket>> visitor) throws SQLException {
    try (Borrowed borrowed = source.borrow()) {
      if (borrowed.isCallers) {
        throw SqlStates.unchecked("erase a database outside any transaction of the application's");
      }
      Map<String, Boolean> tables = tables(borrowed);
      purged.clear();
      tables.forEach((table, isPurged) -> (isPurged ? purged : spared).add(table));
      borrowed.session.rollback();
      send(borrowed, BEGIN);
      for (int i = purged.size() - 1; i >= 0; i--) {
        send(borrowed, LOCK.formatted(purged.get(i)));
      }
      if (!tables(borrowed).equals(tables)) {
        throw new SQLException("the protected tables changed as the sweep began; sweep again");
      }
      for (String table : purged) {
        new TablePurge(guard, source, table, true).forEachRow(borrowed, visitor);
        send(borrowed, UNLOCK);
      }
      // On the scan's own connection, which a crash in between would have ended.
      borrowed.ask(FLUSH);
      borrowed.commitOwnRecord();
    }
  }

  /** Deletes the revoked rows of the tables that were last read. */
  void purge() throws SQLException {
    for (String table : purged) {
      new TablePurge(guard, source, table, true).run();
    }
  }

  /** The tables that some scan had to leave out. */
  SortedSet<String> spared() {
    return spared;
  }

  private static Map<String, Boolean> tables(Borrowed borrowed) throws SQLException {
    Map<String, Boolean> tables = new LinkedHashMap<>();
    try (PreparedStatement query = borrowed.prepare(TABLES);
        Permit.Scope own = Gate.exempt()) {
      for (ResultSet found = query.executeQuery(); found.next(); ) {
        tables.put(found.getString(1), found.getBoolean(2));
      }
    }
    return tables;
  }

  private static void send(Borrowed borrowed, String sql) throws SQLException {
    try (Permit.Scope own = Gate.exempt()) {
      DriverStatement.send(borrowed.session.driver, sql).orThrow();
    }
  }
}
