package io.fenceline.jdbc;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.postgresql.util.PSQLState;

/**
 * Puts tickets on the rows that a table already holds, in short transactions. A row is done once
 * its tickets are not null, so a run that was cut short needs no record of its own.
 */
public final class Backfill {
  /** A page holds 291 rows at most, so these are within one request to the log. */
  private static final int PAGES_AT_ONCE = 32;

  /** A wait for the table's lock holds up every query that comes after it. */
  private static final String BRIEF_WAIT = "SET LOCAL lock_timeout = '2s'; ";

  /** What {@link #ticketsColumn} gives for a table that is done. */
  private static final String REQUIRED = "text[] true";

  private static final String PARTS =
      """
      SELECT oid::regclass::text, pg_relation_size(oid) / current_setting('block_size')::int
      FROM pg_class WHERE relkind = 'r'
        AND (oid = ?::regclass OR oid IN (SELECT relid FROM pg_partition_tree(?::regclass)))
      """;

  /**
   * A grant's three parts, or the SQL expressions that give them for a row. Null reads as empty.
   */
  public record Key(String patient, String app, String scope) {}

  /**
   * How far a run has come.
   *
   * @param left the rows for which there was no ticket
   */
  public record Progress(long pages, long pagesDone, long ticketed, long left) {}

  private final Connection connection;
  private final String table;

  /** The connection is the table's owner's. It is left without auto-commit. */
  public Backfill(Connection connection, String table) throws SQLException {
    this.connection = connection;
    connection.setAutoCommit(false);
    this.table = ask("SELECT ?::regclass::text", table);
  }

  /**
   * Adds the column if it is missing, and fills it.
   *
   * @param tickets gives the tickets of those of the grants that have one
   */
  public Progress fill(
      Key columns, Function<List<Key>, Map<Key, String>> tickets, Consumer<Progress> watcher)
      throws SQLException {
    String column = ticketsColumn();
    if (column.equals(REQUIRED)) {
      return new Progress(0, 0, 0, 0);
    }
    // A misspelt expression is found before anything changes, and while errors can quote no row.
    execute("SELECT %s FROM %s LIMIT 0".formatted(select(columns), table));
    if (column.isEmpty()) {
      execute(BRIEF_WAIT + "ALTER TABLE " + table + " ADD tickets text[]");
    } else if (!column.equals("text[] false")) {
      throw Schema.refusal(table, "it has a column 'tickets' that is not of type text[]");
    }
    Map<String, Long> parts = pagesByPart();
    Progress progress = new Progress(parts.values().stream().mapToLong(n -> n).sum(), 0, 0, 0);
    for (Map.Entry<String, Long> part : parts.entrySet()) {
      for (long page = 0; page < part.getValue(); page += PAGES_AT_ONCE) {
        long end = Math.min(page + PAGES_AT_ONCE, part.getValue());
        try {
          progress = fillPages(part.getKey(), page, end, columns, tickets, progress);
        } catch (SQLException failure) {
          throw Redacted.copyOf(failure, "filling " + part.getKey(), List.of());
        }
        watcher.accept(progress);
      }
    }
    return progress;
  }

  /** Requires tickets from now on, and {@linkplain Protection protects} the table. */
  public void finish() throws SQLException, IOException {
    try (Statement statement = connection.createStatement()) {
      if (ask("SELECT to_regproc(?) IS NULL", Catalog.NEWEST_FUNCTION).equals("t")) {
        statement.execute(Protection.script());
      }
      statement.execute(BRIEF_WAIT);
      if (!ticketsColumn().equals(REQUIRED)) {
        statement.execute("ALTER TABLE " + table + " ALTER tickets SET NOT NULL");
      }
      ask("SELECT fenceline_guard.protect(?::regclass)", table);
      connection.commit();
    } catch (SQLException failure) {
      throw PSQLState.NOT_NULL_VIOLATION.getState().equals(failure.getSQLState())
          ? Schema.refusal(
              table,
              "rows without tickets are still being added; stop their writers, and run this again")
          : failure;
    }
  }

  private Progress fillPages(
      String part,
      long from,
      long to,
      Key columns,
      Function<List<Key>, Map<Key, String>> tickets,
      Progress before)
      throws SQLException {
    String pages = "ctid >= '(%s,0)' AND ctid < '(%s,0)' AND tickets IS NULL".formatted(from, to);
    Map<Key, List<String>> places = new LinkedHashMap<>();
    int rows = 0;
    try (Statement query = connection.createStatement()) {
      // An error, where a policy would otherwise hide rows.
      query.execute("SET LOCAL row_security = off");
      ResultSet row =
          query.executeQuery(
              "SELECT %s, ctid::text FROM ONLY %s WHERE %s FOR NO KEY UPDATE"
                  .formatted(select(columns), part, pages));
      for (; row.next(); rows++) {
        Key key = new Key(row.getString(1), row.getString(2), row.getString(3));
        places.computeIfAbsent(key, absent -> new ArrayList<>()).add(row.getString(4));
      }
    }
    int ticketed = rows == 0 ? 0 : store(part, places, tickets.apply(List.copyOf(places.keySet())));
    connection.commit();
    return new Progress(
        before.pages,
        before.pagesDone + to - from,
        before.ticketed + ticketed,
        before.left + rows - ticketed);
  }

  private int store(String part, Map<Key, List<String>> places, Map<Key, String> tickets)
      throws SQLException {
    List<String> where = new ArrayList<>();
    List<String> what = new ArrayList<>();
    tickets.forEach((key, ticket) -> {
      for (String place : places.getOrDefault(key, List.of())) {
        where.add(place);
        what.add(ticket);
      }
    });
    String sql =
        """
        UPDATE ONLY %s AS filled SET tickets = ARRAY[found.ticket]
        FROM unnest(?::tid[], ?::text[]) AS found(place, ticket)
        WHERE filled.ctid = found.place AND filled.ctid = ANY (?::tid[])
        """;
    try (PreparedStatement update = connection.prepareStatement(sql.formatted(part))) {
      update.setObject(1, where.toArray(String[]::new));
      update.setObject(2, what.toArray(String[]::new));
      update.setObject(3, where.toArray(String[]::new));
      return update.executeUpdate();
    }
  }

  private static String select(Key columns) {
    return "coalesce((%s)::text, ''), coalesce((%s)::text, ''), coalesce((%s)::text, '')"
        .formatted(columns.patient, columns.app, columns.scope);
  }

  /**
   * Its type and whether it is required, as a protected table's is, or nothing if it is missing.
   */
  private String ticketsColumn() throws SQLException {
    return ask(
        """
        SELECT coalesce(max(atttypid::regtype || ' ' || (attnotnull OR relkind = 'v')), '')
        FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid
        WHERE attrelid = ?::regclass AND attname = 'tickets'
        """,
        table);
  }

  private Map<String, Long> pagesByPart() throws SQLException {
    Map<String, Long> parts = new LinkedHashMap<>();
    try (PreparedStatement query = connection.prepareStatement(PARTS)) {
      query.setString(1, table);
      query.setString(2, table);
      for (ResultSet part = query.executeQuery(); part.next(); ) {
        parts.put(part.getString(1), part.getLong(2));
      }
    }
    return parts;
  }

  private String ask(String sql, String parameter) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(sql)) {
      query.setString(1, parameter);
      ResultSet answer = query.executeQuery();
      answer.next();
      return answer.getString(1);
    }
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      connection.commit();
    }
  }
}
