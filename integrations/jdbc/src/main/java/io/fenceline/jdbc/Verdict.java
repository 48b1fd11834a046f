package io.fenceline.jdbc;

import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * How a text that has a {@link Footing} is run. It holds for any parameters, and for as long as the
 * server vouches for the footing.
 *
 * @param footing that of the text which the short path sends, without any page's clause
 * @param ownPlan the plan of the statement itself
 * @param reported the statement's text for a run with reports
 * @param marked the texts for the short path, in which the server leaves out its filters. A page
 *     has a second with rows to spare. An insert may have more, for 2, 4, 8 and more rows.
 * @param vouch the footing's query, which for a write also gives the durability and the time
 * @param tickets where a short write of a protected table has them
 */
record Verdict(
    Path path,
    Footing footing,
    Plan ownPlan,
    @Nullable Page page,
    String reported,
    List<String> marked,
    String vouch,
    @Nullable TicketsParameter tickets) {
  /** It differs in each process, so that a text which is copied from a log never has its plan. */
  static final String MARK = "/*fenceline " + UUID.randomUUID().toString().substring(0, 8) + "*/ ";

  /** How the statement's tickets are learnt. All but the last are short: they need no report. */
  enum Path {
    /** From the rows that come back. */
    ROWS,
    /** From a last column that is added to those. */
    ROWS_WITH_COLUMN_ADDED,
    /** From a count for each list of tickets. */
    COUNT,
    /** From a parameter of an insert. */
    INSERT,
    /** From a parameter of an update, whose rows must have those very tickets already. */
    UPDATE,
    /** It has none, since it uses no protected table. */
    PLAIN,
    /** From the server's reports, by a {@link StatementCheck}. */
    REPORTED
  }

  /** Finds a text's footing, with the statement's parameters. */
  interface Inspector {
    @Nullable Footing inspect(String text) throws SQLException;
  }

  /** Null if the text has no footing. */
  static @Nullable Verdict on(String text, Inspector inspector) throws SQLException {
    Footing own = inspector.inspect(text);
    if (own == null || (own.width() == 0 && !own.plan().writes())) {
      return null;
    } else if (own.plan().locksRows()) {
      return unchanged(Path.REPORTED, text, own);
    } else if (!own.usesProtected()) {
      return unchanged(Path.PLAIN, text, own);
    } else if (own.plan().writes()) {
      return onWrite(text, own);
    }
    Page page = own.plan().isLimited() ? Page.endOf(text) : null;
    Verdict verdict =
        page == null ? onQuery(text, own, inspector) : onPage(text, own, page, inspector);
    return verdict != null ? verdict : unchanged(Path.REPORTED, text, own);
  }

  private static Verdict onWrite(String text, Footing own) throws SQLException {
    Rewrites.KeepingTickets update =
        own.updatesOnlyWhatItReads() ? Rewrites.keepingTickets(text) : null;
    if (update == null) {
      return unchanged(own.ticketsParameter() == null ? Path.REPORTED : Path.INSERT, text, own);
    }
    List<String> marked = List.of(MARK + update.text());
    return new Verdict(
        Path.UPDATE, own, own.plan(), null, reported(text), marked, vouch(own), update.tickets());
  }

  private static @Nullable Verdict onQuery(String text, Footing own, Inspector inspector)
      throws SQLException {
    if (own.isDecidedByItsRows()) {
      return unchanged(Path.ROWS, text, own);
    }
    String grouped = Rewrites.groupedByTickets(text);
    if (grouped == null) {
      return withColumnAdded(text, own, null, inspector);
    }
    Footing footing = inspector.inspect(grouped);
    return footing != null && footing.countsByTickets()
        ? rewritten(Path.COUNT, text, own, grouped, footing, null)
        : null;
  }

  private static @Nullable Verdict onPage(String text, Footing own, Page page, Inspector inspector)
      throws SQLException {
    if (own.ticketColumns().isEmpty()) {
      return withColumnAdded(text, own, page, inspector);
    }
    Footing whole = inspector.inspect(page.query());
    return whole != null && whole.isDecidedByItsRows() && whole.skips()
        ? rewritten(Path.ROWS, text, own, page.query(), whole, page)
        : null;
  }

  private static @Nullable Verdict withColumnAdded(
      String text, Footing own, @Nullable Page page, Inspector inspector) throws SQLException {
    String wider = Rewrites.withTickets(page == null ? text : page.query());
    Footing footing = wider == null ? null : inspector.inspect(wider);
    return wider != null
            && footing != null
            && footing.isDecidedByItsRows()
            && (page == null || footing.skips())
            && footing.width() == own.width() + 1
            && footing.ticketColumns().equals(List.of(footing.width()))
        ? rewritten(Path.ROWS_WITH_COLUMN_ADDED, text, own, wider, footing, page)
        : null;
  }

  private static Verdict rewritten(
      Path path, String text, Footing own, String sent, Footing footing, @Nullable Page page) {
    List<String> marked =
        page == null
            ? List.of(MARK + sent)
            : List.of(MARK + sent + page.clause(false), MARK + sent + page.clause(true));
    return new Verdict(
        path, footing, own.plan(), page, reported(text), marked, vouch(footing), null);
  }

  private static Verdict unchanged(Path path, String text, Footing own) throws SQLException {
    Plan plan = own.plan();
    boolean isBatched = path != Path.REPORTED && plan.insertsOneRow() && !own.isLinked();
    return new Verdict(
        path,
        own,
        plan,
        null,
        reported(text),
        isBatched ? Rewrites.forSeveralRows(MARK + text) : List.of(MARK + text),
        vouch(own),
        own.ticketsParameter());
  }

  private static String vouch(Footing footing) {
    return footing.vouch() + (footing.plan().writes() ? GuardedCommit.WINDOW_COLUMNS : "");
  }

  /** The driver lends each text's query to one statement at a time, and the caller's has it. */
  private static String reported(String text) {
    return "/*reported*/ " + text;
  }

  boolean writes() {
    return !footing.lock().isEmpty();
  }

  boolean usesProtected() {
    return footing.usesProtected();
  }

  boolean givesRows() {
    return footing.width() > 0;
  }
}
