package io.fenceline.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Purges all of a database's protected tables, and finds out what is left, for a statement of its
 * erasure. It counts by looking again, since a purge passes over locked rows in silence.
 */
public final class DatabaseErasure {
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

  private static final int MAX_TICKETS = 100_000;

  /** With the words around it, that fills a text of exceptions. */
  private static final int MAX_NAME_BYTES = 80;

  /**
   * What may be left of the revokes.
   *
   * @param kept the rows that are revoked and still there, or that could not be judged
   * @param exceptions names the tables that were not purged, or is empty
   */
  public record Left(long kept, String exceptions) {}

  private final Guard guard;
  private final Borrowed.Source source;

  public DatabaseErasure(Guard guard, DataSource database) throws SQLException {
    this.guard = guard;
    source = Borrowed.Source.of(guard, database);
  }

  /** Deletes the revoked rows, and says what may be left of the revokes through a position. */
  public Left erase(long through) throws SQLException {
    long kept = 0;
    List<String> spared = new ArrayList<>();
    for (Map.Entry<String, Boolean> table : tables().entrySet()) {
      if (table.getValue()) {
        kept += erase(new TablePurge(guard, source, table.getKey(), true), through);
      } else {
        spared.add(table.getKey());
      }
    }
    return new Left(kept, spared.isEmpty() ? "" : describe(spared));
  }

  /** A note of the database's present state, for {@link #wasRestoredSince}. */
  public String mark() throws SQLException {
    return DatabaseMark.read(source);
  }

  /** Whether the database may have lost deletions that it had when that mark was made. */
  public boolean wasRestoredSince(String mark) throws SQLException {
    return DatabaseMark.wasRestoredSince(source, mark);
  }

  private long erase(TablePurge table, long through) throws SQLException {
    Census before = new Census(through, null);
    table.forEachRow(before);
    if (before.revoked == 0) {
      return before.unjudged;
    }
    table.run();
    // Rows that were revoked meanwhile are beyond the position, and must not count against it.
    Census after = new Census(through, before.tickets.size() < MAX_TICKETS ? before.tickets : null);
    table.forEachRow(after);
    return after.revoked + Math.max(before.unjudged, after.unjudged);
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

  /** One look at every row. */
  private final class Census implements Consumer<@Nullable List<Ticket>> {
    final Set<Ticket> tickets = new HashSet<>();
    long revoked;
    long unjudged;
    private final long through;

    /** If given, only rows with one of these count as revoked. */
    private final @Nullable Set<Ticket> wanted;

    Census(long through, @Nullable Set<Ticket> wanted) {
      this.through = through;
      this.wanted = wanted;
    }

    @Override
    public void accept(@Nullable List<Ticket> row) {
      if (row == null) {
        unjudged++;
        return;
      }
      if (wanted != null) {
        revoked += row.stream().anyMatch(wanted::contains) ? 1 : 0;
        return;
      }
      // A guard that changes tables during a call finds nothing, so one such answer settles
      // nothing.
      boolean known = true;
      for (int look = 0; look < 2; look++) {
        known &= guard.position() >= through;
        int index = guard.findRevoked(row).nextSetBit(0);
        if (index >= 0) {
          revoked++;
          if (tickets.size() < MAX_TICKETS) {
            tickets.add(row.get(index));
          }
          return;
        }
        known &= row.stream().noneMatch(guard::isForeign);
      }
      unjudged +=
          known && row.stream().allMatch(this::hasVerdict) && guard.position() >= through ? 0 : 1;
    }

    /** A damaged cell is not found to be revoked, and may show that once it has been rebuilt. */
    private boolean hasVerdict(Ticket ticket) {
      try {
        guard.check(List.of(ticket));
        return true;
      } catch (Refused why) {
        return why.isHeld();
      } catch (IllegalArgumentException foreignByNow) {
        return false;
      }
    }
  }
}
