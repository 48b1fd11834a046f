package io.fenceline.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.data.CountedPurge;
import io.fenceline.data.Erasure;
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
import javax.sql.DataSource;

/**
 * Purges all of a database's protected tables, and finds out what is left, for a statement of its
 * erasure.
 */
public final class DatabaseErasure implements Erasure {
  /**
   * Every protected table, even one that this role cannot see, and whether it may purge all of it.
   */
  private static final String TABLES =
      """
      SELECT coalesce(shown, stored)::text, coalesce(fenceline_guard.is_purged_by_default(stored, shown)
        AND fenceline_guard.fault(stored) IS NULL AND fenceline_guard.gets_every_row(current_user, stored, '{r}'), false)
      FROM fenceline_guard.tables t WHERE NOT EXISTS (
        SELECT FROM pg_inherits JOIN fenceline_guard.tables p ON p.stored = inhparent WHERE inhrelid = t.stored)
      ORDER BY 1
      """;

  /** With the words around it, that fills a text of exceptions. */
  private static final int MAX_NAME_BYTES = 80;

  private final Guard guard;
  private final Borrowed.Source source;

  public DatabaseErasure(Guard guard, DataSource database) throws SQLException {
    this.guard = guard;
    source = Borrowed.Source.of(guard, database);
  }

  @Override
  public Left erase(long through) throws SQLException {
    long kept = 0;
    List<String> spared = new ArrayList<>();
    for (Map.Entry<String, Boolean> table : tables().entrySet()) {
      if (table.getValue()) {
        TablePurge purge = new TablePurge(guard, source, table.getKey(), true);
        kept += CountedPurge.<SQLException>run(guard, through, purge::forEachRow, purge::run);
      } else {
        spared.add(table.getKey());
      }
    }
    return new Left(kept, spared.isEmpty() ? "" : describe(spared));
  }

  @Override
  public String mark() throws SQLException {
    return DatabaseMark.read(source);
  }

  @Override
  public boolean wasRestoredSince(String mark) throws SQLException {
    return DatabaseMark.wasRestoredSince(source, mark);
  }

  private Map<String, Boolean> tables() throws SQLException {
    Map<String, Boolean> tables = new LinkedHashMap<>();
    try (Borrowed borrowed = source.borrow();
        PreparedStatement query = borrowed.prepare(TABLES);
        Permit.Scope own = Gate.exempt()) {
      for (ResultSet found = query.executeQuery(); found.next(); ) {
        tables.put(found.getString(1), found.getBoolean(2));
      }
    }
    return tables;
  }

  private static String describe(List<String> spared) {
    String first = spared.get(0);
    boolean fits =
        first.getBytes(UTF_8).length <= MAX_NAME_BYTES
            && first.chars().noneMatch(Character::isISOControl);
    String name = fits ? "the table " + first : "a table";
    return spared.size() == 1
        ? name + " is not purged"
        : name + " and " + (spared.size() - 1) + " more are not purged";
  }
}
