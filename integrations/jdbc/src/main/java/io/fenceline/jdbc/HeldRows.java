package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Has this thread's queries leave out the rows that are on hold, where they would otherwise fail. A
 * statement that writes, or calls a volatile function, still fails if it needs such a row.
 *
 * {@snippet :
 * try (HeldRows omitted = HeldRows.omit()) {
 *   show(results.fetch("ward = ?", ward), omitted.count());
 * }
 * }
 */
public final class HeldRows implements AutoCloseable {
  private static final ThreadLocal<@Nullable HeldRows> CURRENT = new ThreadLocal<>();

  private final @Nullable HeldRows outer;
  private final Set<Ticket> omitted = ConcurrentHashMap.newKeySet();

  HeldRows(@Nullable HeldRows outer) {
    this.outer = outer;
  }

  /** It lasts until it is closed. One that is open already counts this one's omissions too. */
  public static HeldRows omit() {
    var scope = new HeldRows(CURRENT.get());
    CURRENT.set(scope);
    return scope;
  }

  static @Nullable HeldRows current() {
    return CURRENT.get();
  }

  /**
   * How many held grants have had rows left out so far. If it is 0, every result was whole. It may
   * include a grant whose rows a join or a limit would have dropped anyway.
   */
  public int count() {
    return omitted.size();
  }

  /** Whether a row that has been fetched already is to be left out as held. It is then counted. */
  static boolean omits(Guard guard, List<Ticket> row, Lineage.Skipping skipping)
      throws SQLException {
    HeldRows scope = CURRENT.get();
    List<Ticket> held =
        scope == null ? List.of() : guard.findHeld(row).stream().mapToObj(row::get).toList();
    if (scope == null || held.isEmpty() || !skipping.isAllowed()) {
      return false;
    }
    scope.add(held);
    return true;
  }

  void add(Collection<Ticket> held) {
    omitted.addAll(held);
    if (outer != null) {
      outer.add(held);
    }
  }

  @Override
  public void close() {
    CURRENT.set(outer);
  }
}
