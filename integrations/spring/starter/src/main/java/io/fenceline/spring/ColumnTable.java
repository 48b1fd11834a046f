package io.fenceline.spring;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.List;

/**
 * A table that an {@link EncryptedColumn}'s mapping names under some {@code search_path}.
 *
 * @param name as SQL, with its schema
 * @param identity the same through every connection, unless it is a view, whose rows may differ
 */
record ColumnTable(String name, String identity, boolean isReadable, boolean isWritable) {
  private static final String QUERY =
      """
      SELECT format('%I.%I', n.nspname, c.relname),
             concat_ws(' ', extract(epoch FROM pg_postmaster_start_time()), current_database(), c.oid,
                       CASE WHEN c.relkind NOT IN ('r', 'p') THEN random() END),
             has_schema_privilege(n.oid, 'USAGE') AND has_column_privilege(c.oid, i.attnum, 'SELECT')
               AND has_column_privilege(c.oid, v.attnum, 'SELECT'),
             has_column_privilege(c.oid, v.attnum, 'UPDATE')
               AND NOT current_setting('transaction_read_only')::boolean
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
                  rows.getString(1), rows.getString(2), rows.getBoolean(3), rows.getBoolean(4)));
        }
        return found;
      }
    });
  }
}
