package io.fenceline.spring;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table that an {@link EncryptedColumn}'s mapping names under some {@code search_path}.
 *
 * @param name as SQL, with its schema
 * @param identity the same through every connection, unless it is a view, whose rows may differ
 * @param otherRole one that the session may take on, and that may read and change every value
 */
record ColumnTable(
    String name,
    String identity,
    boolean isReadable,
    boolean isWritable,
    @Nullable String otherRole) {
  private static final String QUERY =
      """
      SELECT format('%I.%I', n.nspname, c.relname),
             concat_ws(' ', extract(epoch FROM pg_postmaster_start_time()), current_database(), c.oid,
                       CASE WHEN c.relkind NOT IN ('r', 'p') THEN random() END),
             has_schema_privilege(n.oid, 'USAGE') AND has_column_privilege(c.oid, i.attnum, 'SELECT')
               AND has_column_privilege(c.oid, v.attnum, 'SELECT'),
             has_column_privilege(c.oid, v.attnum, 'UPDATE')
               AND NOT current_setting('transaction_read_only')::boolean,
             (SELECT r.rolname FROM pg_roles r
              WHERE NOT current_setting('transaction_read_only')::boolean AND c.relkind IN ('r', 'p')
                AND NOT r.rolsuper AND r.rolname !~ '^pg_'
                AND pg_has_role(session_user, r.oid,
                      CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END)
                AND has_schema_privilege(r.oid, n.oid, 'USAGE')
                AND has_column_privilege(r.oid, c.oid, i.attnum, 'SELECT')
                AND has_column_privilege(r.oid, c.oid, v.attnum, 'SELECT')
                AND has_column_privilege(r.oid, c.oid, v.attnum, 'UPDATE')
                AND (r.rolbypassrls OR NOT c.relrowsecurity)
              ORDER BY r.oid = c.relowner, 1 LIMIT 1)
      FROM (SELECT ?::text AS mapped) m
      CROSS JOIN parse_ident(mapped) parts
      JOIN pg_class c ON c.relname = parts[cardinality(parts)]::name
      JOIN pg_namespace n ON n.oid = c.relnamespace
      JOIN pg_attribute i ON i.attrelid = c.oid AND i.attname = (parse_ident(?))[1]::name
      JOIN pg_attribute v ON v.attrelid = c.oid AND v.attname = (parse_ident(?))[1]::name
      JOIN pg_type t ON t.oid = v.atttypid AND t.typoutput = 'byteaout'::regproc
      WHERE c.oid = to_regclass(mapped)
         OR cardinality(parts) = 1 AND c.relkind IN ('r', 'p', 'v', 'f') AND c.relpersistence <> 't'
      """;

  static List<ColumnTable> allIn(EntityDatabase database, EncryptedColumn column) {
    return database.inTransaction(connection -> {
      try (PreparedStatement select = connection.prepareStatement(QUERY)) {
        select.setString(1, column.table());
        select.setString(2, column.idColumn());
        select.setString(3, column.column());
        List<ColumnTable> found = new ArrayList<>();
        for (ResultSet rows = select.executeQuery(); rows.next(); ) {
          found.add(
              new ColumnTable(
                  rows.getString(1),
                  rows.getString(2),
                  rows.getBoolean(3),
                  rows.getBoolean(4),
                  rows.getString(5)));
        }
        return found;
      }
    });
  }
}
