package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Which tickets the values of a result come under. At most one of the first three has any items.
 *
 * @param columns where each row has its own
 * @param ofRows each row's own, if they have been read already
 * @param shared those that every row comes under
 * @param sources the same, as the stored rows had them
 */
record Lineage(
    List<Integer> columns,
    List<List<Ticket>> ofRows,
    List<Ticket> shared,
    List<List<Ticket>> sources,
    Skipping skipping) {
  static final Lineage NONE = byRow(List.of(), () -> false);

  /** Whether a result stays right if the rows that are revoked later are left out of it. */
  interface Skipping {
    boolean isAllowed() throws SQLException;
  }

  static Lineage byRow(List<Integer> columns, Skipping skipping) {
    return new Lineage(columns, List.of(), List.of(), List.of(), skipping);
  }

  static Lineage listed(List<List<Ticket>> ofRows, boolean skips) {
    return new Lineage(List.of(), ofRows, List.of(), List.of(), () -> skips);
  }

  static Lineage sharing(List<List<Ticket>> sources) {
    Set<Ticket> shared = new LinkedHashSet<>();
    sources.forEach(shared::addAll);
    return new Lineage(List.of(), List.of(), List.copyOf(shared), sources, () -> false);
  }

  Lineage with(Skipping other) {
    return new Lineage(columns, ofRows, shared, sources, other);
  }

  boolean hasTickets() {
    return !columns.isEmpty() || !ofRows.isEmpty() || !shared.isEmpty();
  }
}
