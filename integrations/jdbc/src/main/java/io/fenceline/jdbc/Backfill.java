package io.fenceline.jdbc;

import io.fenceline.guard.spi.CommitWindow;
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
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.postgresql.util.PSQLState;

/**
 * Puts tickets on the rows that a table already holds, in short transactions. A row is done once it
 * has a ticket, so a run that was cut short needs no record of its own.
 */
public final class Backfill {
  /** A page holds 291 rows at most, so these are within one request to the log. */
  private static final int PAGES_AT_ONCE = 32;

  /** A wait for the table's lock holds up every query that comes after it. */
  private static final String BRIEF_WAIT = "SET LOCAL lock_timeout = '2s'; ";

  private static final String UNFILLED = "coalesce(cardinality(tickets), 0) = 0";

  private static final String PARTS =
      """
      WITH RECURSIVE tree(id) AS (SELECT ?::regclass::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id)
      SELECT oid::regclass::text, pg_relation_size(oid) / current_setting('block_size')::int
      FROM pg_class JOIN tree ON id = oid WHERE relkind = 'r'
      """;

  /**
   * Makes a trigger's function, which takes a row's ticket away when an old program moves the row
   * to another grant. Its parameters are the function's name, the grant's three parts and the
   * table.
   */
  private static final String WATCH_MOVES =
      """
      SELECT format('CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path FROM CURRENT AS %L', ?::text, format($body$
        #variable_conflict use_column
        BEGIN
          BEGIN
            IF (SELECT ARRAY[%1$s] FROM (SELECT (OLD).*) AS %2$I) = (SELECT ARRAY[%1$s] FROM (SELECT (NEW).*) AS %2$I) THEN
              RETURN NEW;
            END IF;
          EXCEPTION WHEN OTHERS THEN
            -- The old program's update goes on, and the next run says what is wrong with the row.
          END;
          NEW.tickets := CASE WHEN (SELECT attnotnull FROM pg_attribute WHERE attrelid = TG_RELID AND attname = 'tickets') THEN '{}'::text[] END;
          RETURN NEW;
        END$body$, ?::text, (SELECT relname FROM pg_class WHERE oid = ?::regclass)))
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

  /** The table that holds the rows, which is not the name that a protected one goes by. */
  private final String table;

  private final String alias;
  private final boolean isProtected;

  /** The connection is the table's owner's. It is left without auto-commit. */
  public Backfill(Connection connection, String table) throws SQLException {
    this.connection = connection;
    connection.setAutoCommit(false);
    String stored =
        ask("SELECT to_regclass('fenceline_guard.tables') IS NULL").equals("t")
            ? ""
            : ask(
                "SELECT coalesce(max(stored::text), '') FROM fenceline_guard.tables WHERE ?::regclass IN (stored, shown)",
                table);
    isProtected = !stored.isEmpty();
    alias = ask("SELECT quote_ident(relname) FROM pg_class WHERE oid = ?::regclass", table);
    this.table = isProtected ? stored : ask("SELECT ?::regclass::text", table);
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
    // A misspelt expression is found before anything changes, and while errors can quote no row.
    execute(seeingAllRows() + "SELECT %s FROM %s LIMIT 0".formatted(select(columns), named(table)));
    if (column.isEmpty()) {
      execute(BRIEF_WAIT + "ALTER TABLE " + table + " ADD tickets text[]");
    } else if (!column.equals("text[]")) {
      throw Schema.refusal(table, "it has a column 'tickets' that is not of type text[]");
    }
    Map<String, Long> parts = pagesByPart();
    if (!isProtected) {
      watchMoves(columns, parts.keySet());
    }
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

  /**
   * Counts the rows that have a ticket of another cluster, as all from before a restore have. No
   * ticket can safely replace those, since a revoke may have been lost with that cluster.
   *
   * @param clusters its own id, and those of the logs that it was recovered from
   */
  public long countForeign(long... clusters) throws SQLException {
    long foreign = 0;
    try (Statement query = connection.createStatement()) {
      query.execute(seeingAllRows());
      query.setFetchSize(Borrowed.FETCH_ROWS);
      ResultSet row =
          query.executeQuery(
              "SELECT array_to_string(tickets, ',') FROM " + table + " WHERE NOT " + UNFILLED);
      while (row.next()) {
        foreign +=
            Reports.readable(row.getString(1)).stream()
                    .allMatch(ticket -> LongStream.of(clusters).anyMatch(ticket::isOf))
                ? 0
                : 1;
      }
    }
    connection.commit();
    return foreign;
  }

  /** Requires tickets from now on, and {@linkplain Protection protects} the table. */
  public void finish() throws SQLException, IOException {
    try (Statement statement = connection.createStatement()) {
      if (!ask("SELECT " + CommitWindow.IS_INSTALLED).equals("t")) {
        statement.execute(Protection.script());
      }
      statement.execute(BRIEF_WAIT);
      if (!isProtected) {
        // The constraint is only there to find empty tickets, in the same scan.
        statement.execute(
            "ALTER TABLE "
                + table
                + " ALTER tickets SET NOT NULL, ADD CONSTRAINT fenceline_backfill CHECK (cardinality(tickets) > 0)");
        statement.execute("ALTER TABLE " + table + " DROP CONSTRAINT fenceline_backfill");
        statement.execute("DROP FUNCTION IF EXISTS " + watcher() + " CASCADE");
      }
      ask("SELECT fenceline_guard.protect(?::regclass)", table);
      connection.commit();
    } catch (SQLException failure) {
      throw Set.of(PSQLState.NOT_NULL_VIOLATION.getState(), PSQLState.CHECK_VIOLATION.getState())
              .contains(String.valueOf(failure.getSQLState()))
          ? Schema.refusal(
              table,
              "rows without tickets are still being added; stop their writers, and run this again")
          : failure;
    }
  }

  private void watchMoves(Key columns, Set<String> parts) throws SQLException {
    String watcher = watcher();
    execute(ask(WATCH_MOVES, watcher, select(columns), table));
    for (String part : parts) {
      if (ask(
              "SELECT count(*) FROM pg_trigger WHERE tgrelid = ?::regclass AND tgname = '~backfill'",
              part)
          .equals("0")) {
        execute(
            BRIEF_WAIT
                + "CREATE TRIGGER \"~backfill\" BEFORE UPDATE ON %s FOR EACH ROW WHEN (OLD.tickets = NEW.tickets) EXECUTE FUNCTION %s()"
                    .formatted(part, watcher));
      }
    }
  }

  private String watcher() throws SQLException {
    return ask(
        "SELECT format('%s.%I', relnamespace::regnamespace, left(relname, 50) || '_backfill') FROM pg_class WHERE oid = ?::regclass",
        table);
  }

  /** An error, where a policy of the table's own would otherwise hide rows. */
  private String seeingAllRows() {
    return isProtected
        ? "SET LOCAL fenceline.making_room = on; "
        : "SET LOCAL row_security = off; ";
  }

  /** A part under the name by which the expressions know the table. */
  private String named(String part) {
    return part + " AS " + alias;
  }

  private Progress fillPages(
      String part,
      long from,
      long to,
      Key columns,
      Function<List<Key>, Map<Key, String>> tickets,
      Progress before)
      throws SQLException {
    String pages = "ctid >= '(%s,0)' AND ctid < '(%s,0)' AND %s".formatted(from, to, UNFILLED);
    Map<Key, List<String>> places = new LinkedHashMap<>();
    int rows = 0;
    try (Statement query = connection.createStatement()) {
      query.execute(seeingAllRows());
      ResultSet row =
          query.executeQuery(
              "SELECT %s, ctid::text FROM ONLY %s WHERE %s FOR NO KEY UPDATE"
                  .formatted(select(columns), named(part), pages));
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

  /** Its type, or nothing if it is missing. */
  private String ticketsColumn() throws SQLException {
    return ask(
        """
        SELECT coalesce(max(atttypid::regtype::text), '') FROM pg_attribute
        WHERE attrelid = ?::regclass AND attname = 'tickets'
        """,
        table);
  }

  private Map<String, Long> pagesByPart() throws SQLException {
    Map<String, Long> parts = new LinkedHashMap<>();
    try (PreparedStatement query = connection.prepareStatement(PARTS)) {
      query.setString(1, table);
      for (ResultSet part = query.executeQuery(); part.next(); ) {
        parts.put(part.getString(1), part.getLong(2));
      }
    }
    return parts;
  }

  private String ask(String sql, String... parameters) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(sql)) {
      for (int i = 0; i < parameters.length; i++) {
        query.setString(i + 1, parameters[i]);
      }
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
