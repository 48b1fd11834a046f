package io.fenceline.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.data.CountedPurge;
import io.fenceline.data.Erasure;
import io.fenceline.guard.Guard;
import java.sql.SQLException;
import java.util.SortedSet;
import javax.sql.DataSource;

/**
 * Purges all of a database's protected tables, and finds out what is left, for a statement of its
 * erasure.
 */
public final class DatabaseErasure implements Erasure {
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
    var sweep = new DatabaseSweep(guard, source);
    long kept = CountedPurge.<SQLException>run(guard, through, sweep::forEachRow, sweep::purge);
    return new Left(kept, sweep.spared().isEmpty() ? "" : describe(sweep.spared()));
  }

  @Override
  public String mark() throws SQLException {
    return DatabaseMark.read(source);
  }

  @Override
  public boolean wasRestoredSince(String mark) throws SQLException {
    return DatabaseMark.wasRestoredSince(source, mark);
  }

  private static String describe(SortedSet<String> spared) {
    String first = spared.first();
    boolean fits =
        first.getBytes(UTF_8).length <= MAX_NAME_BYTES
            && first.chars().noneMatch(Character::isISOControl);
    String name = fits ? "the table " + first : "a table";
    return spared.size() == 1
        ? name + " is not purged"
        : name + " and " + (spared.size() - 1) + " more are not purged";
  }
}
