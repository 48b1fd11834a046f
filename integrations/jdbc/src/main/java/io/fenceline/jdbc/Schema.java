package io.fenceline.jdbc;

import static java.util.stream.Collectors.joining;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * A table that has been checked as fit to guard, and the SQL for it.
 *
 * @param table its name, quoted as needed
 * @param storedId the table that holds its rows
 */
record Schema(
    String table, long storedId, List<String> columns, List<String> key, boolean refersToOthers) {
  private static final String DESCRIBE =
      """
      SELECT
        ARRAY(SELECT attname::text FROM pg_attribute
              WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped),
        ARRAY(SELECT attname::text FROM pg_index JOIN pg_attribute
                ON attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1])
              WHERE indrelid = c.oid AND indisprimary),
        EXISTS(SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = 'tickets'
                 AND atttypid = 'text[]'::regtype AND attnotnull),
        EXISTS(SELECT FROM pg_constraint WHERE conrelid = c.oid AND contype = 'f'),
        c.oid
      FROM CAST(? AS regclass) AS named JOIN pg_class c
        ON c.oid = coalesce((SELECT stored FROM fenceline_guard.tables WHERE shown = named), named)
      """;

  /** A table's name alone, unless the first parameter has a dot outside its quotes. */
  private static final String SPELL =
      """
      SELECT quote_ident(relname) FROM pg_class
      WHERE strpos(regexp_replace(?, '"[^"]*"', '', 'g'), '.') = 0 AND oid = CAST(? AS regclass)
      """;

  /** Checks the table's shape, and that nothing in this role can use it unchecked. */
  static Schema check(Session session, String name) throws SQLException {
    try (Permit.Scope own = Gate.exempt();
        PreparedStatement find = session.driver.prepareStatement("SELECT ?::regclass::oid")) {
      find.setString(1, name);
      ResultSet found = find.executeQuery();
      found.next();
      long id = found.getLong(1);
      Catalog.Table table =
          session.source.catalog.load(session.driver).tables().stream()
              .filter(listed -> listed.shownId() == id && listed.isUsable())
              .findAny()
              .orElseThrow(() ->
                  refusal(
                      name,
                      "it is not a table with 'tickets text[] NOT NULL' that this role may use"));
      if (!session.source.catalog.listing(session.driver).isInstalled()) {
        table.requireSafe();
      }
      Schema schema = describe(session.driver, table.quoted());
      table.requireSafe();
      return schema;
    }
  }

  /** Reads the shape of the table that has this name now. */
  static Schema describe(Connection connection, String name) throws SQLException {
    try (Permit.Scope own = Gate.exempt();
        PreparedStatement describe = connection.prepareStatement(DESCRIBE)) {
      describe.setString(1, name);
      ResultSet found = describe.executeQuery();
      found.next();
      List<String> actual = List.of((String[]) found.getArray(1).getArray());
      List<String> key = List.of((String[]) found.getArray(2).getArray());
      require(found.getBoolean(3), name, "it needs the column 'tickets text[] NOT NULL'");
      return new Schema(name, found.getLong(5), actual, key, found.getBoolean(4));
    }
  }

  /** The same table, with its columns in the order of a record that has every one of them. */
  Schema inOrderOf(List<String> wanted) throws SQLException {
    require(!key.isEmpty(), table, "it needs a primary key");
    require(
        Set.copyOf(columns).equals(Set.copyOf(wanted)),
        table,
        "its columns are %s but the record gives %s; a column left out would keep old data under new tickets"
            .formatted(columns, wanted));
    return new Schema(table, storedId, wanted, key, refersToOthers);
  }

  /** The same shape under the caller's own name for it, which may leave the schema open. */
  Schema named(Connection connection, String name) throws SQLException {
    try (Permit.Scope own = Gate.exempt();
        PreparedStatement spell = connection.prepareStatement(SPELL)) {
      spell.setString(1, name);
      spell.setString(2, table);
      ResultSet found = spell.executeQuery();
      return found.next()
          ? new Schema(found.getString(1), storedId, columns, key, refersToOthers)
          : this;
    }
  }

  /** Replaces every column, so that nothing of an old row survives under the new tickets. */
  String upsert() {
    return insert("UPDATE SET " + list(columns, "%1$s = excluded.%1$s"));
  }

  String insertIfNew() {
    return insert("NOTHING");
  }

  private String insert(String onConflict) {
    return "INSERT INTO %s AS met (%s) VALUES (%s) ON CONFLICT (%s) DO %s"
        .formatted(
            table,
            list(columns, "%s"),
            String.join(", ", Collections.nCopies(columns.size(), "?")),
            list(key, "%s"),
            onConflict);
  }

  /** The same for the unchecked mode, which fails unless any old row has the same tickets. */
  String upsertUnderSameTickets() {
    return upsert() + " WHERE fenceline_guard.require_same(met.tickets, excluded.tickets)";
  }

  String select(String condition) {
    return "SELECT %s FROM %s WHERE %s".formatted(list(columns, "%s"), table, condition);
  }

  private static String list(List<String> names, String pattern) {
    return names.stream()
        .map(name -> pattern.formatted('"' + name.replace("\"", "\"\"") + '"'))
        .collect(joining(", "));
  }

  private static void require(boolean condition, String table, String otherwise)
      throws SQLException {
    if (!condition) {
      throw refusal(table, otherwise);
    }
  }

  static SQLException refusal(String table, String why) {
    return SqlStates.unchecked("cannot guard the table " + table + ": " + why);
  }
}
