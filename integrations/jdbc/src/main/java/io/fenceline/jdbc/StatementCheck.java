package io.fenceline.jdbc;

import static java.util.stream.Collectors.joining;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.jdbc.Reports.Fact;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLState;

/**
 * Makes one statement give what it would if all revoked rows had been deleted. It runs the
 * statement from a savepoint, hides the revoked tickets that the server reports, and runs it again
 * until there are none. The server's half is protect.sql.
 *
 * <p>Reports cost time for each row. So once a statement proves large, its plan may allow fewer:
 * see {@link Mode}.
 */
final class StatementCheck {
  private static final int MAX_RUNS = 200;
  private static final int ALL_PAGES = 1_000_000;

  /** About 500 rows of different grants, which take as long to report as a plan takes to get. */
  private static final int SMALL_PAGES = 20;

  private static final String BEGIN =
      "SELECT fenceline_guard.begin_statement(?, ?, ?); SAVEPOINT fenceline";
  private static final String UNDO = "ROLLBACK TO fenceline; RELEASE fenceline; ";
  private static final String END =
      "SELECT fenceline_guard.end_statement(%b, %b); RELEASE fenceline";
  private static final String NEEDS_BASELINE = "FL101";
  private static final String WROTE_PLAIN = "FL102";

  /** Failures that are about the connection, locks, resources or a cancel, and not about a row. */
  private static final Pattern NOT_OF_A_ROW = Pattern.compile("(08|25|40|5.|FL)...");

  /** The connection, and the statement that is to run on it. */
  interface Server {
    /** Runs SQL of our own. */
    Reply send(String sql, String... parameters) throws SQLException;

    /**
     * Runs the statement.
     *
     * @param whole whether to fetch all rows at once, whatever the fetch size
     */
    Reply run(boolean whole) throws SQLException;

    /** The result of {@link Plan#EXPLAIN} for it. A batch gives that of its first statement. */
    @Nullable String explain() throws SQLException;

    /** The last run's result, or null if it has none. */
    @Nullable Rows rows() throws SQLException;

    /** Whether the last run's result is a plan, whose counts include the rows that were hidden. */
    default boolean gavePlan() throws SQLException {
      return false;
    }

    /** Whether the caller checks each row by its {@link Lineage}, and skips the revoked ones. */
    default boolean checksRows() {
      return false;
    }
  }

  /** The reports that came, also before a failure. */
  record Reply(List<String> reports, @Nullable SQLException failure) {
    List<String> orThrow() throws SQLException {
      if (failure != null) {
        throw failure;
      }
      return reports;
    }
  }

  /**
   * A result.
   *
   * @param ticketColumns those, from 1, that are a protected table's tickets and can be checked
   * @param isUnfinished whether the server has more rows to send
   * @param isCapped whether the driver stops at a number of rows
   */
  record Rows(List<Integer> ticketColumns, boolean isUnfinished, boolean isCapped) {}

  /**
   * What the caller knows of the statement.
   *
   * @param work the tickets that an update's values come under, or null if they are not known
   * @param bound the tickets in its parameters
   * @param writes whether it is likely to, which saves a run
   * @param statements how many it stands for, as in a batch
   */
  record Request(@Nullable List<Ticket> work, List<Ticket> bound, boolean writes, int statements) {}

  /**
   * Which tickets the values of a result come under.
   *
   * @param columns where each row has its own
   * @param shared those that every row comes under, if there are no such columns
   * @param sources the same, as the stored rows had them
   */
  record Lineage(
      List<Integer> columns, List<Ticket> shared, List<List<Ticket>> sources, Skipping skipping) {
    static final Lineage NONE = byRow(List.of(), () -> false);

    static Lineage byRow(List<Integer> columns, Skipping skipping) {
      return new Lineage(columns, List.of(), List.of(), skipping);
    }
  }

  /** Whether a result stays right if the rows that are revoked later are left out of it. */
  interface Skipping {
    boolean isAllowed() throws SQLException;
  }

  /**
   * What came of it.
   *
   * @param commitUnder the tickets that the commit needs from now on
   * @param hasWritten whether the transaction has written anything
   */
  record Outcome(Lineage lineage, List<Ticket> commitUnder, boolean hasWritten) {}

  /** A batch must be checked a statement at a time. Nothing of it is left. */
  static final class NeedsSplitting extends SQLException {}

  private enum Mode {
    /**
     * Rows are reported before any condition sees them, so even its errors and effects are right.
     */
    EARLY,
    /** Only rows that meet the conditions are reported. The statement has no side effects. */
    LATE,
    /**
     * No row is reported. The result shows each row's tickets, and a revoked one can be skipped.
     */
    QUIET
  }

  private final Guard guard;
  private final Server server;
  private final Request request;
  private final Set<Ticket> hidden;

  private Mode mode = Mode.EARLY;
  private Reports reports = new Reports();
  private boolean usedProtected;
  private @Nullable Refused notPermitted;
  private boolean mayHaveCached;
  private boolean hasLease = true;
  private boolean isLarge;
  private boolean fetchesWhole;
  private boolean writes;
  private boolean onlyTriggersCopy;
  private int batchedPages = ALL_PAGES;
  private int misses;
  private boolean surveys;

  /** Whether this run sends the page on which the last one failed line by line. */
  private boolean seeksFailure;

  /** An update's constants as options, once the server has asked. */
  private @Nullable String constants;

  /** The plan that allowed the quiet mode. */
  private @Nullable Plan quietPlan;

  /**
   * Prepares a check.
   *
   * @param hidden tickets that are known to be revoked, to which it adds
   */
  StatementCheck(Guard guard, Server server, Request request, Set<Ticket> hidden) {
    this.guard = guard;
    this.server = server;
    this.request = request;
    this.hidden = hidden;
    writes = request.writes;
  }

  /** Whether any run has used a protected table, so that an error could quote its values. */
  boolean usedProtected() {
    return usedProtected;
  }

  /**
   * Runs the statement in the open transaction. The server's own failure leaves that failed, as
   * usual. A refusal leaves it as it was before.
   *
   * @param first SQL to send ahead in the same round trip, which ends with a semicolon if any
   */
  Outcome run(String first) throws SQLException, Refused {
    askGuard();
    for (int run = 0; run < MAX_RUNS; run++) {
      server
          .send((run == 0 ? first : UNDO + discard()) + BEGIN, name(mode), hiddenJson(), options())
          .orThrow();
      Reply reply = server.run(fetchesWhole);
      reports = new Reports();
      reports.add(reply.reports);
      usedProtected |= reports.usedProtected();
      SQLException failure = reply.failure;
      boolean isOurs = failure != null && String.valueOf(failure.getSQLState()).startsWith("FL");
      mayHaveCached |= reports.has(Fact.MAY_HAVE_CACHED);
      if (failure != null && !(usedProtected && (isOurs || mayBeOfARow(failure)))) {
        throw failed(failure);
      }
      if (failure == null && reports.batchedPages > 0) {
        reports.add(server.send("SELECT fenceline_guard.flush()").orThrow());
      }
      Outcome outcome = mustRunAgain(failure) ? null : finish();
      if (outcome != null) {
        return outcome;
      }
    }
    throw undone(
        new SqlStates.Stated(
            "revokes keep overtaking this statement; try again, or purge the table",
            PSQLState.SERIALIZATION_FAILURE.getState(),
            null));
  }

  /** Rows that are rolled back still reach the heap and the WAL, so the server must store none. */
  private void askGuard() {
    try {
      guard.requireLease();
    } catch (Refused noLease) {
      hasLease = false;
      notPermitted = noLease;
    }
    if (hasLease && !request.bound.isEmpty()) {
      try {
        GuardedCommit.requirePossible(guard, request.bound);
      } catch (Refused refused) {
        notPermitted = refused;
      } catch (IllegalArgumentException | IllegalStateException notForAPermit) {
        // They may be mere text for a plain table. Those that a row gets are checked afterwards.
      }
    }
  }

  /** Says so if the run's result cannot stand, and prepares the next. */
  private boolean mustRunAgain(@Nullable SQLException failure) throws SQLException, Refused {
    if (reports.has(Fact.REFUSED) && notPermitted != null) {
      throw undone(notPermitted);
    }
    boolean metRevoked = hideRevoked(reports.met());
    boolean wasSurvey = surveys;
    // A limit or an error shows only a few revoked rows at a time.
    surveys = metRevoked && !wasSurvey && ++misses > 1;
    if (reports.has(Fact.LARGE)) {
      if (!isLarge) {
        chooseModeForLarge(null);
      } else if (!wasSurvey && !metRevoked) {
        throw undone(
            SqlStates.unchecked(
                "this statement meets too many rows of different grants to check; narrow it, or page by key"));
      }
      return true;
    }
    Rows rows = failure == null && reports.usedProtected() ? server.rows() : null;
    if (rows != null && rows.isUnfinished && mode != Mode.QUIET) {
      chooseModeForLarge(rows);
      return true;
    }
    if (wasSurvey || metRevoked) {
      batchedPages = seeksFailure ? ALL_PAGES : batchedPages;
      seeksFailure = false;
      return true;
    }
    if (reports.batchedPages > 0 && reports.isNested()) {
      // A function may have caught an error, and its rollback would have lost reports.
      batchedPages = 0;
      return true;
    }
    if (failure == null) {
      return false;
    }
    // The row that caused the failure has not been reported, and may be revoked.
    if (mode != Mode.EARLY) {
      mode = Mode.EARLY;
      fetchesWhole = true;
    } else if (reports.batchedPages > 0 && !seeksFailure) {
      seeksFailure = true;
      batchedPages = reports.batchedPages;
    } else {
      throw isKeyHeld(failure) ? undone(keyHeld()) : failed(failure);
    }
    return true;
  }

  private void chooseModeForLarge(@Nullable Rows unfinished) throws SQLException {
    int uses = reports.uses;
    boolean nested = reports.isNested();
    Plan plan = nested ? null : planIfPure();
    isLarge = true;
    mode = plan == null ? Mode.EARLY : Mode.LATE;
    // A run that was stopped gave no columns, so the quiet run's own must confirm the choice.
    if (plan != null
        && server.checksRows()
        && plan.allowsSkipping()
        && (unfinished == null
            || (!unfinished.isCapped && plan.showsTickets(unfinished.ticketColumns, uses)))) {
      mode = Mode.QUIET;
      quietPlan = plan;
      surveys = false;
    }
    fetchesWhole |= unfinished != null && mode != Mode.QUIET;
  }

  /** Takes back the run. */
  private @Nullable Plan planIfPure() throws SQLException {
    Reports names = new Reports();
    names.add(
        server.send("ROLLBACK TO fenceline; SELECT fenceline_guard.report_volatile()").orThrow());
    Plan plan = Plan.parse(server.explain());
    return plan != null && plan.callsNoneOf(names.volatileNames) ? plan : null;
  }

  /** Judges a run that met no revoked row. Null means that it must run again after all. */
  private @Nullable Outcome finish() throws SQLException, Refused {
    if (!reports.usedProtected()) {
      return end() ? new Outcome(Lineage.NONE, List.of(), reports.has(Fact.WROTE)) : null;
    }
    Rows rows = server.rows();
    if (mode == Mode.QUIET && !staysQuiet(rows)) {
      mode = Mode.LATE;
      fetchesWhole = true;
      return null;
    }
    if (reports.has(Fact.KEPT_TICKETS) && constants == null) {
      askForConstants();
      return null;
    }
    Set<Ticket> read;
    Set<Ticket> stored;
    try {
      read = Reports.tickets(reports.read);
      stored = Reports.tickets(reports.stored);
      requireNoCopy(read);
      if (!hidden.isEmpty() && server.gavePlan()) {
        throw SqlStates.unchecked("this plan's counts would tell of revoked rows; purge first");
      }
      if (rows != null) {
        read.addAll(Reports.tickets(reports.touched));
        if (reports.has(Fact.REPLACED_HIDDEN)) {
          throw SqlStates.unchecked(
              "this upsert replaces a revoked row that others refer to; leave out RETURNING");
        }
      }
      guard.check(Stream.concat(read.stream(), stored.stream()).toList());
    } catch (SQLException unfit) {
      throw undone(unfit);
    } catch (Refused refused) {
      if (hideRevoked(reports.met())) {
        return null;
      }
      throw undone(refused);
    } catch (IllegalArgumentException foreign) {
      throw undone(foreign);
    }
    if (!end()) {
      return null;
    }
    Lineage lineage = lineage(rows, read);
    if (rows == null && reports.has(Fact.NESTED_READ)) {
      stored.addAll(read);
    }
    return new Outcome(lineage, List.copyOf(stored), reports.has(Fact.WROTE));
  }

  private boolean staysQuiet(@Nullable Rows rows) {
    return rows != null
        && !rows.isCapped
        && quietPlan != null
        && !reports.isNested()
        && quietPlan.showsTickets(rows.ticketColumns, reports.uses);
  }

  /** An update may drop a row's old tickets if it gives all its values, which its plan shows. */
  private void askForConstants() throws SQLException {
    if (request.statements > 1) {
      throw undone(new NeedsSplitting());
    }
    server.send("ROLLBACK TO fenceline").orThrow();
    Plan plan = reports.has(Fact.NESTED_READ) ? null : Plan.parse(server.explain());
    constants =
        ",\"assigned\":%s,\"sought\":%s"
            .formatted(
                json(plan == null ? List.of() : plan.assignedConstants()),
                json(plan == null ? List.of() : plan.soughtConstants()));
  }

  /** Only an update that uses one table once is sure to keep each row's values in that row. */
  private void requireNoCopy(Set<Ticket> read) throws SQLException {
    if (reports.uses > 1 || reports.has(Fact.NESTED_READ) || reports.has(Fact.INSERTED)) {
      for (String row : reports.stored) {
        if (!Set.copyOf(TicketsColumn.parse(row)).containsAll(read)) {
          throw request.statements > 1
              ? new NeedsSplitting()
              : SqlStates.unchecked(
                  "this statement stores a row without the tickets of every row that it reads; give it those, or read first and write each row under its own");
        }
      }
    }
  }

  /** False if the statement must run again. */
  private boolean end() throws SQLException {
    boolean copies = !reports.read.isEmpty() && !onlyTriggersCopy;
    Reply reply = server.send(discard() + END.formatted(usedProtected, copies));
    reports.add(reply.reports);
    if (reply.failure == null) {
      return true;
    }
    String state = String.valueOf(reply.failure.getSQLState());
    if (state.equals(NEEDS_BASELINE) && !writes) {
      writes = true;
      return false;
    } else if (!state.equals(WROTE_PLAIN)) {
      SQLException failure = isKeyHeld(reply.failure) ? keyHeld() : reply.failure;
      throw state.equals(SqlStates.UNCHECKED) ? undone(failure) : failure;
    }
    // What a table's own triggers and foreign keys write is its owner's choice.
    Plan plan = reports.has(Fact.NESTED_READ) ? null : planIfPure();
    onlyTriggersCopy = plan != null && plan.onlyChangesProtected();
    if (!onlyTriggersCopy) {
      throw undone(
          SqlStates.unchecked(
              "this statement reads protected rows and writes a table without tickets, where a copy would outlive a revoke; protect that table, or read and write apart"));
    }
    return false;
  }

  /** A sort or a join reads more rows than it gives, and the work should not depend on those. */
  private Lineage lineage(@Nullable Rows rows, Set<Ticket> read) throws SQLException {
    if (rows == null) {
      return Lineage.NONE;
    } else if (mode == Mode.QUIET) {
      return Lineage.byRow(rows.ticketColumns, () -> true);
    } else if (reports.read.size() <= 1) {
      // The plan is not worth a round trip unless a revoke comes while the result is being read.
      return shared(read, () -> allowsSkipping(rows, planShowing(rows)));
    }
    Plan plan = planShowing(rows);
    return plan == null
        ? shared(read, () -> false)
        : Lineage.byRow(rows.ticketColumns, () -> allowsSkipping(rows, plan));
  }

  private Lineage shared(Set<Ticket> read, Skipping skipping) {
    var rows = Stream.concat(reports.read.stream(), reports.touched.stream()).distinct();
    return new Lineage(List.of(), List.copyOf(read), rows.map(Tickets::parse).toList(), skipping);
  }

  /** The plan, if it shows that each row of the result has all its tickets. */
  private @Nullable Plan planShowing(Rows rows) throws SQLException {
    Plan plan =
        rows.ticketColumns.isEmpty() || reports.isNested() ? null : Plan.parse(server.explain());
    return plan != null && plan.showsTickets(rows.ticketColumns, reports.uses) ? plan : null;
  }

  private static boolean allowsSkipping(Rows rows, @Nullable Plan plan) {
    return plan != null && plan.allowsSkipping() && !rows.isCapped;
  }

  private boolean hideRevoked(List<Ticket> met) {
    List<Ticket> revoked = guard.findRevoked(met).stream().mapToObj(met::get).toList();
    hidden.addAll(revoked);
    return !revoked.isEmpty();
  }

  /** Takes back the run, and leaves the tables closed to whatever comes next. */
  private <X extends Exception> X undone(X refusal) throws SQLException {
    server.send(UNDO + discard() + "SELECT fenceline_guard.begin_statement('')").orThrow();
    return refusal;
  }

  private boolean isKeyHeld(SQLException failure) {
    return reports.has(Fact.KEY_HELD)
        && Set.of("23505", "23P01", SqlStates.UNCHECKED)
            .contains(String.valueOf(failure.getSQLState()));
  }

  private static SQLException keyHeld() {
    return SqlStates.unchecked(
        "a revoked row holds this key, and live rows refer to it or a trigger would see its deletion; purge it first, or upsert every column");
  }

  /** Leaves the transaction failed, as the statement did. */
  private SQLException failed(SQLException failure) throws SQLException {
    if (mayHaveCached) {
      server.send(UNDO + discard() + "SELECT current_setting('the statement failed')");
    }
    return failure;
  }

  private String discard() {
    return mayHaveCached ? "DISCARD PLANS; " : "";
  }

  private String hiddenJson() {
    return hidden.stream().map(ticket -> "\"" + ticket + "\":0").collect(joining(",", "{", "}"));
  }

  private String options() {
    List<String> options = new ArrayList<>();
    options.add("\"batched_pages\":" + batchedPages);
    if (!isLarge) {
      options.add("\"scanned_pages\":" + SMALL_PAGES);
    }
    if (request.work != null) {
      Set<Ticket> work = new LinkedHashSet<>(request.work);
      options.add(work.stream().map(Ticket::toString).collect(joining(",", "\"work\":\"{", "}\"")));
    }
    if (!request.bound.isEmpty()) {
      options.add("\"bound\":true");
    }
    if (writes) {
      options.add("\"writes\":true");
    }
    if (notPermitted != null) {
      options.add("\"refuse\":\"" + (hasLease ? "writes" : "all") + "\"");
    }
    if (surveys) {
      options.add("\"survey\":" + Math.pow(8, 1 - misses));
    }
    return "{" + String.join(",", options) + (constants == null ? "" : constants) + "}";
  }

  private static String json(Collection<String> texts) {
    return texts.stream().map(StatementCheck::json).collect(joining(",", "[", "]"));
  }

  private static String json(String text) {
    StringBuilder quoted = new StringBuilder("\"");
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      quoted.append(c < ' ' || c == '"' || c == '\\' ? "\\u%04x".formatted((int) c) : c);
    }
    return quoted.append('"').toString();
  }

  private static String name(Mode mode) {
    return mode.name().toLowerCase(Locale.ROOT);
  }

  static boolean mayBeOfARow(SQLException failure) {
    return !NOT_OF_A_ROW.matcher(String.valueOf(failure.getSQLState())).matches();
  }
}
