package io.fenceline.jdbc;

import java.util.List;

/**
 * The short path, if any, for a statement of another process. That process keeps the text, so none
 * is rewritten.
 *
 * @param ticketColumns if there are any, the query's rows decide it, and have their tickets there
 * @param skips whether a revoked row may be left out of that result
 * @param ticketsParameter if not 0, it is an insert whose row has that parameter as its tickets
 */
public record RemoteVerdict(List<Integer> ticketColumns, boolean skips, int ticketsParameter) {
  /** Takes a text in hexadecimal, and its parameters' types. It gives one row of text, or none. */
  public static final String INSPECT = Footing.INSPECT;

  /** What goes before the text, once the server has vouched for it in the same transaction. */
  public static final String MARK = Verdict.MARK;

  /** To run after a query. */
  public static final String AWAIT_DURABLE = VouchedRun.AWAIT_DURABLE;

  /**
   * Judges the row that {@link #INSPECT} gave.
   *
   * @param origins for each of the result's columns, its table's id, a colon and its number there
   */
  public static RemoteVerdict on(List<String> inspection, List<String> origins) {
    Footing footing = Footing.of(inspection, origins);
    if (footing == null) {
      return new RemoteVerdict(List.of(), false, 0);
    }
    TicketsParameter tickets = footing.ticketsParameter();
    return new RemoteVerdict(
        footing.isDecidedByItsRows() ? footing.ticketColumns() : List.of(),
        footing.skips(),
        tickets == null || tickets.isItem() ? 0 : tickets.number());
  }
}
