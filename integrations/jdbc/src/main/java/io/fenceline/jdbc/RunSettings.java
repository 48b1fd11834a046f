package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.postgresql.jdbc.PgArray;

/** How a statement's next run is to be made, and that as {@code begin_statement} takes it. */
final class RunSettings {
  static final int ALL_PAGES = 1_000_000;

  /** After how many pages of reports a scan is stopped. */
  enum Reach {
    /** About 500 rows of different grants, which take as long to report as a plan takes to get. */
    SMALL(20),
    /** A query that reports this many is started again, so that no grant is reported twice. */
    MEDIUM(400),
    /** Only the server's own limit applies. */
    WHOLE(ALL_PAGES);

    private final int pages;

    Reach(int pages) {
      this.pages = pages;
    }
  }

  /** Which rows are reported. */
  enum Mode {
    /** All, before any condition sees them, so that even a condition's errors are right. */
    EARLY,
    /** Only those that meet the conditions. The statement has no side effects. */
    LATE,
    /** None. The result shows each row's tickets, and a revoked one can be skipped. */
    QUIET
  }

  Mode mode = Mode.EARLY;

  /** Whether the statement is expected to write, so that the server counts its writes. */
  boolean writes;

  /** What the server is to refuse, as the guard would not permit it: "writes" or "all". */
  @Nullable String refuses;

  /** Whether to fetch all rows at once, since they cannot be checked as they are streamed. */
  boolean fetchesWhole;

  /** How many pages of reports may be sent whole. Later ones are sent line by line. */
  int batchedPages = ALL_PAGES;

  Reach reach = Reach.SMALL;

  /** For a survey, whose result is thrown away, the share of rows to pass on. Otherwise 0. */
  double surveyShare;

  /** Lines of an earlier run's reports, which the server need not repeat. */
  List<String> known = List.of();

  /** What an update's plan gives, once the server has asked for that. */
  @Nullable Constants constants;

  /**
   * Those of one update.
   *
   * @param assigned expressions, as SQL
   * @param sought the values of constants
   */
  record Constants(List<String> assigned, List<String> sought) {
    static final Constants NONE = new Constants(List.of(), List.of());
  }

  /** Whether the server asked for an update's plan, and there is none to give. */
  boolean hasNoPlan;

  private final Request request;

  RunSettings(Request request) {
    this.request = request;
    writes = request.writes();
  }

  void reportEveryRow() {
    mode = Mode.EARLY;
    fetchesWhole = true;
  }

  /**
   * Chooses the fewest reports that a large statement can do with.
   *
   * @param pure its plan, if that calls nothing that has side effects
   * @param unfinished its result, if it is being streamed
   */
  void chooseForLarge(@Nullable Plan pure, Step.@Nullable Rows unfinished, int uses) {
    Plan plan = pure == null || pure.hidesExpressions() ? null : pure;
    mode = plan == null ? Mode.EARLY : Mode.LATE;
    known = List.of();
    // A run that was stopped gave no columns, so the quiet run's own must confirm the choice.
    if (plan != null
        && request.caller() != Request.Caller.REMOTE
        && plan.allowsSkipping()
        && (unfinished == null
            || (!unfinished.isCapped() && plan.showsTickets(unfinished.ticketColumns(), uses)))) {
      mode = Mode.QUIET;
      surveyShare = 0;
    }
    reach = plan == null || plan.writes() ? Reach.WHOLE : Reach.MEDIUM;
    fetchesWhole |= unfinished != null && mode != Mode.QUIET;
  }

  void takeConstants(@Nullable Plan plan) {
    List<String> assigned = plan == null ? null : plan.assignedExpressions();
    hasNoPlan = assigned == null;
    constants =
        plan == null || assigned == null
            ? Constants.NONE
            : new Constants(assigned, plan.soughtConstants());
  }

  List<String> parameters(Collection<Ticket> hidden) {
    List<Object> options = new ArrayList<>();
    Collections.addAll(options, "batched_pages", batchedPages, "scanned_pages", reach.pages);
    add(options, "work", request.work() == null ? null : array(request.work().tickets()));
    add(options, "may_be_readers", request.work() != null && request.work().mayBeReaders());
    List<Ticket> addable = request.work() == null ? List.of() : request.work().addition().tickets();
    add(options, "addable", addable.isEmpty() ? null : array(addable));
    add(options, "bound", !request.bound().isEmpty());
    add(options, "writes", writes);
    add(options, "refuse", refuses);
    add(options, "survey", surveyShare == 0 ? null : surveyShare);
    add(options, "numbered", true);
    add(options, "vouched", request.caller() == Request.Caller.VOUCHED);
    add(options, "has_no_plan", hasNoPlan);
    add(options, "expressions", constants == null ? null : array(constants.assigned));
    add(options, "sought", constants == null ? null : array(constants.sought));
    return List.of(
        mode.name().toLowerCase(Locale.ROOT), array(hidden), array(known), array(options));
  }

  private static void add(List<Object> options, String name, @Nullable Object value) {
    if (value != null && !value.equals(false)) {
      Collections.addAll(options, name, value);
    }
  }

  static String array(Collection<?> items) {
    StringBuilder text = new StringBuilder("{");
    for (Object item : items) {
      PgArray.escapeArrayElement(text.append(text.length() > 1 ? "," : ""), item.toString());
    }
    return text.append('}').toString();
  }
}
