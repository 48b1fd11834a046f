package io.fenceline.jdbc;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the server has found out about a text that has a footing. Such a statement uses only tables
 * whose set-up is safe, runs no code of the owner's, has no effect but on the rows that it writes,
 * copies nothing to a table without tickets, and leaves nothing for its commit to do.
 *
 * @param plan one in which no parameter has a value
 * @param lock for a write, the statement that keeps its table as it is. Otherwise empty.
 * @param vouch a query that fails unless all of this still holds, to be sent after that lock
 * @param ticketColumns those of the result's columns, from 1, that are a protected table's tickets
 * @param width how many columns the result has
 * @param ticketsPlace the column {@code tickets}, from 1, of the table that it writes, or 0
 * @param draws whether it may make up a value, as {@code nextval} does
 * @param isLinked whether the table that it writes refers to a protected one or to itself, unless
 *     it is an update that a trigger keeps from changing such a key
 * @param mayOffset whether its text has the word. No plan shows an offset, but SQL has no other way
 *     to spell one. It calls no function that could, and a view's rows never show their origin.
 * @param skips whether to leave a revoked row out of its result is to delete that row
 */
record Footing(
    Plan plan,
    String lock,
    String vouch,
    boolean usesProtected,
    List<Integer> ticketColumns,
    int width,
    int ticketsPlace,
    boolean draws,
    boolean isLinked,
    boolean mayOffset,
    boolean skips) {
  /** Takes a text in hexadecimal, and its parameters' types. It gives one row of text, or none. */
  static final String INSPECT =
      "SELECT plan, coalesce(lock, ''), vouch, origins, tickets_place::text, draws::text, is_linked::text, may_offset::text FROM fenceline_guard.inspect(?, ?::oid[])";

  /**
   * Reads that row.
   *
   * @param origins for each of the result's columns, its table's id, a colon and its number there
   */
  static @Nullable Footing of(List<String> inspection, List<String> origins) {
    if (inspection.size() != 8) {
      throw new IllegalArgumentException("an inspection has eight columns");
    }
    Plan plan = Plan.parse(inspection.get(0));
    if (plan == null || (plan.writes() && !plan.isOneWrite())) {
      return null;
    }
    List<String> ofTickets = List.of(inspection.get(3).split(",", -1));
    return new Footing(
        plan,
        inspection.get(1),
        inspection.get(2),
        !inspection.get(3).isEmpty(),
        IntStream.rangeClosed(1, origins.size())
            .filter(column -> ofTickets.contains(origins.get(column - 1)))
            .boxed()
            .toList(),
        origins.size(),
        Integer.parseInt(inspection.get(4)),
        Boolean.parseBoolean(inspection.get(5)),
        Boolean.parseBoolean(inspection.get(6)),
        Boolean.parseBoolean(inspection.get(7)),
        plan.allowsSkipping());
  }

  /** Whether it is a query whose result shows the tickets of every row that decided it. */
  boolean isDecidedByItsRows() {
    return isPureQuery()
        && (skips || !mayOffset)
        && plan.showsTickets(ticketColumns, 0)
        && plan.isDecidedByItsRows();
  }

  /** Whether it is a query that counts the rows of one use of a table, by their tickets. */
  boolean countsByTickets() {
    return isPureQuery() && width == 2 && ticketColumns.equals(List.of(2)) && plan.groupsOneUse();
  }

  /** That of an insert which meets no other row unless it fails. Otherwise null. */
  @Nullable TicketsParameter ticketsParameter() {
    return isLinked ? null : plan.insertedParameter(ticketsPlace);
  }

  /**
   * Whether it is an update on which no protected row has any bearing but those that it changes.
   */
  boolean updatesOnlyWhatItReads() {
    return ticketsPlace > 0 && width == 0 && !isLinked && plan.updatesOneUse();
  }

  private boolean isPureQuery() {
    return !draws && !ticketColumns.isEmpty() && !plan.writes() && !plan.locksRows();
  }
}
