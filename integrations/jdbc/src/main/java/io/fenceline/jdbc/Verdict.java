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
 * @param ticketsParameter the one, from 1, that has the tickets of an insert's row. Otherwise 0.
 */
record Verdict(
    Path path,
    Footing footing,
    Plan ownPlan,
    @Nullable Page page,
    String reported,
    List<String> marked,
    String vouch,
    int ticketsParameter) {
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
    /** It has none, since it uses no protected table. */
    PLAIN,
    /** From the server's reports, by a {@link StatementCheck}. */
    REPORTED
  }

  /** Finds a text's footing, with the statement's parameters. */
  interface Surveyor {
    @Nullable Footing survey(String text) throws SQLException;
  }

  /** Null if the text has no footing. */
  static @Nullable Verdict on(String text, Surveyor surveyor) throws SQLException {
    Footing own = surveyor.survey(text);
    if (own == null || (own.width() == 0 && !own.plan().writes())) {
      return null;
    } else if (own.plan().locksRows()) {
      return unchanged(Path.REPORTED, text, own);
    } else if (!own.usesProtected()) {
      return unchanged(Path.PLAIN, text, own);
    } else if (own.plan().writes()) {
      return unchanged(own.ticketsParameter() > 0 ? Path.INSERT : Path.REPORTED, text, own);
    }
    Page page = own.plan().isLimited() ? Page.endOf(text) : null;
    Verdict verdict =
        page == null ? onQuery(text, own, surveyor) : onPage(text, own, page, surveyor);
    return verdict != null ? verdict : unchanged(Path.REPORTED, text, own);
  }

  private static @Nullable Verdict onQuery(String text, Footing own, Surveyor surveyor)
      throws SQLException {
    if (own.isDecidedByItsRows()) {
      return unchanged(Path.ROWS, text, own);
    }
    String grouped = Rewrites.groupedByTickets(text);
    if (grouped == null) {
      return withColumnAdded(text, own, null, surveyor);
    }
    Footing footing = surveyor.survey(grouped);
    return footing != null && footing.countsByTickets()
        ? rewritten(Path.COUNT, text, own, grouped, footing, null)
        : null;
  }

  private static @Nullable Verdict onPage(String text, Footing own, Page page, Surveyor surveyor)
      throws SQLException {
    if (own.ticketColumns().isEmpty()) {
      return withColumnAdded(text, own, page, surveyor);
    }
    Footing whole = surveyor.survey(page.query());
    return whole != null && whole.isDecidedByItsRows() && whole.skips()
        ? rewritten(Path.ROWS, text, own, page.query(), whole, page)
        : null;
  }

  private static @Nullable Verdict withColumnAdded(
      String text, Footing own, @Nullable Page page, Surveyor surveyor) throws SQLException {
    String wider = Rewrites.withTickets(page == null ? text : page.query());
    Footing footing = wider == null ? null : surveyor.survey(wider);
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
    return new Verdict(path, footing, own.plan(), page, reported(text), marked, footing.vouch(), 0);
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
        own.vouch() + (plan.writes() ? GuardedCommit.WINDOW_COLUMNS : ""),
        own.ticketsParameter());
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
