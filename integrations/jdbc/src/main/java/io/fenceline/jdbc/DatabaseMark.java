package io.fenceline.jdbc;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells whether a database has been restored, from what any role can read of it. A restore brings
 * purged rows back. journal/noticing-a-restore.md has the cases.
 */
final class DatabaseMark {
  /**
   * The cluster, the database and the timeline; the server's start; the end of its log; and how
   * many protected tables there are, up to which number. Partitions and children are known by the
   * transaction that attached them, since their own numbers may be old.
   */
  private static final String NOW =
      """
      WITH protected AS (
        SELECT stored::oid::bigint AS id FROM fenceline_guard.tables JOIN pg_class ON oid = stored WHERE NOT relispartition),
      attached AS (
        SELECT inhrelid AS id, next - ((next - pg_inherits.xmin::text::bigint) & 4294967295) AS made
        FROM pg_inherits, (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint) AS snapshot (next)
        WHERE inhparent IN (SELECT fenceline_guard.with_children(id::oid)::oid FROM protected)),
      present AS (SELECT
        concat_ws('-', to_hex(system_identifier), (SELECT oid FROM pg_database WHERE datname = current_database()),
          left(pg_walfile_name(pg_current_wal_insert_lsn()), 8)) AS line,
        (extract(epoch FROM pg_postmaster_start_time()) * 1000)::bigint AS started
        FROM pg_control_system())
      """;

  /**
   * Every transaction before {@code settled} had ended at the mark. This tells what the others have
   * attached so far, which is seldom anything.
   */
  private static final String LATELY_ATTACHED =
      """
      (SELECT left(encode(sha256(coalesce(string_agg(id || ':' || made, ' ' ORDER BY id, made), '')::bytea), 'hex'), 12)
        FROM attached WHERE made >= settled)
      """;

  private static final String READ =
      NOW
          + """
          SELECT concat_ws(' ', line, started, pg_current_wal_insert_lsn(),
            (SELECT count(*) || ' ' || coalesce(max(id), 0) FROM protected), settled, %s)
          FROM present, (SELECT pg_snapshot_xmin(pg_current_snapshot())::text::bigint) AS snapshot (settled)
          """
              .formatted(LATELY_ATTACHED);

  /**
   * A copy of a running server's disk ends its recovery before the mark, however much it has
   * written since. A dump makes its tables anew, and protects them only after their rows, so a mark
   * may have been made while they were gone.
   */
  private static final String RESTORED =
      NOW
          + """
          SELECT line <> was OR pg_current_wal_insert_lsn() < reached
            OR coalesce(started <> since AND pg_last_wal_replay_lsn() < reached, false)
            OR (SELECT count(*) FILTER (WHERE id <= newest) < tables AND count(*) FILTER (WHERE id > newest) > 0 FROM protected)
            OR (SELECT count(*) > tables FROM protected WHERE id <= newest)
            OR EXISTS (SELECT FROM protected, fenceline_guard.with_children(id::oid) AS part WHERE id > newest AND pg_relation_size(part) > 0)
            OR CASE WHEN lately = %s THEN false ELSE EXISTS (
              SELECT FROM attached, fenceline_guard.with_children(id) AS part WHERE made >= settled AND pg_relation_size(part) > 0) END
          FROM present, (VALUES (?::text, ?::bigint, ?::pg_lsn, ?::bigint, ?::bigint, ?::bigint, ?::text))
            mark (was, since, reached, tables, newest, settled, lately)
          """
              .formatted(LATELY_ATTACHED);

  private static final Pattern FORM =
      Pattern.compile(
          "(\\S+) (\\d{1,18}) (\\p{XDigit}{1,8}/\\p{XDigit}{1,8}) (\\d{1,9}) (\\d{1,10})"
              + " (\\d{1,18}) (\\p{XDigit}{12})");

  private DatabaseMark() {}

  static String read(Borrowed.Source source) throws SQLException {
    try (Borrowed borrowed = source.borrow();
        PreparedStatement query = borrowed.prepare(READ);
        Permit.Scope own = Gate.exempt()) {
      return onlyRow(query).getString(1);
    }
  }

  /** A mark in another form was made of something else. */
  static boolean wasRestoredSince(Borrowed.Source source, String mark) throws SQLException {
    Matcher parts = FORM.matcher(mark);
    if (!parts.matches()) {
      return true;
    }
    try (Borrowed borrowed = source.borrow();
        PreparedStatement query = borrowed.prepare(RESTORED);
        Permit.Scope own = Gate.exempt()) {
      for (int i = 1; i <= parts.groupCount(); i++) {
        query.setString(i, parts.group(i));
      }
      return onlyRow(query).getBoolean(1);
    }
  }

  private static ResultSet onlyRow(PreparedStatement query) throws SQLException {
    ResultSet found = query.executeQuery();
    found.next();
    return found;
  }
}
