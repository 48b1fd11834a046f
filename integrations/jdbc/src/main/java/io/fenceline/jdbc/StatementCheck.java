package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.jdbc.Reports.Fact;
import io.fenceline.jdbc.RunSettings.Mode;
import io.fenceline.jdbc.StatementServer.Answer;
import io.fenceline.jdbc.StatementServer.Rows;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLState;
import org.postgresql.util.ServerErrorMessage;

/**
 * Makes one statement give what it would if all revoked rows had been deleted. It runs the
 * statement from a savepoint, hides the revoked tickets that the server reports, and runs it again
 * until there are none. The server's half is protect.sql, which is made from src/main/sql.
 *
 * <p>Reports cost time for each row. So once a statement proves large, its plan may allow fewer:
 * see {@link Mode}.
 */
final class StatementCheck {
  private static final int MAX_RUNS = 200;

  /** A query that reports this many is started again, so that no grant is reported twice. */
  private static final int MEDIUM_PAGES = 400;

  private static final String BEGIN =
      "SELECT fenceline_guard.begin_statement(?, ?, ?, ?); SAVEPOINT fenceline";
  private static final String UNDO = "ROLLBACK TO fenceline; RELEASE fenceline; ";
  private static final String VERIFY =
      "SELECT fenceline_guard.require_seen(%s), fenceline_guard.require_safe(), fenceline_guard.await_durable(%b)";
  private static final String END = ", fenceline_guard.end_statement(%b, %b); RELEASE fenceline";
  private static final String NEEDS_BASELINE = "FL101";
  private static final String WROTE_PLAIN = "FL102";

  /** Failures that are about the connection, locks, resources or a cancel, and not about a row. */
  private static final Pattern NOT_OF_A_ROW = Pattern.compile("(08|25|40|5.|FL)...");

  /**
   * What the caller knows of the statement.
   *
   * @param work what an update's values come under, or null if that is not known
   * @param bound the tickets in its parameters
   * @param writes whether it is likely to, which saves a run
   * @param statements how many it stands for, as in a batch
   * @param isRemote whether the caller takes a query's rows as they are, and then rolls back
   */
  record Request(
      @Nullable Work work, List<Ticket> bound, boolean writes, int statements, boolean isRemote) {}

  /**
   * The tickets that a statement runs under.
   *
   * @param mayBeReaders whether some may be a reader's, so that no row may gain them unasked
   */
  record Work(List<Ticket> tickets, boolean mayBeReaders) {}

  /**
   * What came of it.
   *
   * @param commitUnder the tickets that the commit needs from now on
   * @param hasWritten whether the transaction has written anything
   */
  record Outcome(Lineage lineage, List<Ticket> commitUnder, boolean hasWritten) {}

  /** A batch must be checked a statement at a time. Nothing of it is left. */
  static final class NeedsSplitting extends SQLException {}

  private final Guard guard;
  private final StatementServer server;
  private final Request request;
  private final Set<Ticket> hidden;
  private final @Nullable HeldRows omissions;
  private final RunSettings settings;

  /** The held tickets that are hidden from this statement alone. */
  private final Set<Ticket> omitted = new HashSet<>();

  private Reports reports = new Reports(null);

  /** Why the server was told to refuse. */
  private @Nullable Refused notPermitted;

  /** How many whole runs have met a revoked row. */
  private int misses;

  /** The plan that allowed the quiet mode. */
  private @Nullable Plan quietPlan;

  /** Whether any write to a table without tickets is a trigger's or a foreign key's. */
  private boolean onlyTriggersCopy;

  /** Whether a run stands in the transaction that has been neither passed nor taken back. */
  private boolean isPending;

  /**
   * Prepares a check.
   *
   * @param hidden tickets that are known to be revoked, to which it adds
   * @param omissions null unless the caller has asked that held rows be left out
   */
  StatementCheck(
      Guard guard,
      StatementServer server,
      Request request,
      Set<Ticket> hidden,
      @Nullable HeldRows omissions) {
    this.omissions = omissions;
    this.guard = guard;
    this.server = server;
    this.request = request;
    this.hidden = hidden;
    settings = new RunSettings(request);
  }

  /** Whether any run has used a protected table, so that an error could quote its values. */
  boolean usedProtected() {
    return reports.everUsedProtected();
  }

  boolean metForeignRows() {
    return reports.met().stream().anyMatch(guard::isForeign);
  }

  /**
   * Runs the statement in the open transaction. The server's own failure leaves that failed, as
   * usual. A refusal leaves it as it was before.
   *
   * @param first SQL to send ahead in the same round trip, which ends with a semicolon if any
   */
  Outcome run(String first) throws SQLException, Refused {
    askGuard();
    isPending = true;
    try {
      return runUntilSettled(first);
    } finally {
      if (isPending && server.canUndo()) {
        undo();
      }
    }
  }

  private Outcome runUntilSettled(String first) throws SQLException, Refused {
    for (int run = 0; run < MAX_RUNS; run++) {
      String begin = (run == 0 ? first : UNDO + discard()) + BEGIN;
      String[] parameters =
          settings.parameters(Stream.concat(hidden.stream(), omitted.stream()).toList());
      boolean whole = settings.fetchesWhole;
      Answer answer = server.run(begin, parameters, whole);
      reports = new Reports(reports);
      reports.add(settings.known);
      reports.add(answer.reports());
      SQLException failure = answer.failure();
      requireRepeatable(failure);
      if (failure == null && reports.batchedPages > 0) {
        reports.add(server.send("SELECT fenceline_guard.flush()").orThrow());
      }
      Outcome outcome = mustRunAgain(failure) ? null : finish();
      if (outcome != null) {
        if (omissions != null) {
          omissions.add(omitted);
        }
        return outcome;
      }
      requireNoSessionLock(parameters, whole);
    }
    throw undone(
        new SqlStates.Stated(
            "revokes keep overtaking this statement; try again, or purge the table",
            PSQLState.SERIALIZATION_FAILURE.getState(),
            null));
  }

  private void requireRepeatable(@Nullable SQLException failure) throws SQLException {
    boolean isOurs = failure != null && String.valueOf(failure.getSQLState()).startsWith("FL");
    if (failure != null && !(usedProtected() && (isOurs || mayBeOfARow(failure)))) {
      throw failed(failure);
    }
  }

  /**
   * No rollback releases a session's advisory lock, whose key may be from a revoked row. If the
   * session holds any, the last run is repeated as it was, which shows the ones that it takes.
   */
  private void requireNoSessionLock(String[] parameters, boolean whole) throws SQLException {
    Set<String> before = countLocks("");
    if (before.isEmpty()) {
      return;
    }
    Set<String> after;
    try {
      requireRepeatable(server.run(UNDO + discard() + BEGIN, parameters, whole).failure());
      after = countLocks("?", "{" + String.join(",", before) + "}");
    } catch (SQLException cutShort) {
      throw sessionEnded(cutShort);
    }
    if (!after.equals(before)) {
      SQLException refusal =
          SqlStates.unchecked(
              "this statement takes a session's advisory locks, and cannot be run again; use pg_advisory_xact_lock, or read first and lock in a second statement");
      // With a new key each time, nothing tells the first run's lock from the session's own.
      throw after.size() > before.size() ? sessionEnded(refusal) : undone(refusal);
    }
  }

  /** Only the session's end is sure to release the locks that its caller does not know of. */
  private SQLException sessionEnded(SQLException why) throws SQLException {
    isPending = false;
    server.send("ROLLBACK TO fenceline; SELECT pg_terminate_backend(pg_backend_pid())");
    return why;
  }

  private Set<String> countLocks(String arguments, String... parameters) throws SQLException {
    String count = "ROLLBACK TO fenceline; SELECT fenceline_guard.count_locks(" + arguments + ")";
    Reports counted = new Reports(null);
    counted.add(server.send(count, parameters).orThrow());
    return counted.locks;
  }

  /** Rows that are rolled back still reach the heap and the WAL, so the server must store none. */
  private void askGuard() {
    String refuses = "all";
    try {
      guard.requireLease();
      refuses = "writes";
      if (!request.bound.isEmpty()) {
        GuardedCommit.requirePossible(guard, request.bound);
      }
    } catch (Refused refused) {
      notPermitted = refused;
      settings.refuses = refuses;
    } catch (IllegalArgumentException | IllegalStateException notForAPermit) {
      // They may be mere text for a plain table. Those that a row gets are checked afterwards.
    }
  }

  /** Says so if the run's result cannot stand, and prepares the next. */
  private boolean mustRunAgain(@Nullable SQLException failure) throws SQLException, Refused {
    if (reports.has(Fact.REFUSED) && notPermitted != null) {
      throw undone(notPermitted);
    } else if (reports.has(Fact.UNBOUND_DEFINER)) {
      throw undone(
          SqlStates.unchecked(
              "a SECURITY DEFINER function uses a protected table as its owner or as a superuser, which cannot be checked; give the function another owner"));
    } else if (reports.lastingCall != null) {
      throw undone(lastingCall(reports.lastingCall));
    }
    List<Ticket> met = reports.met();
    // In this order, a hold that becomes a revoke meanwhile is found as one or the other.
    Set<Ticket> held =
        guard.findHeld(met).stream()
            .mapToObj(met::get)
            .collect(Collectors.toCollection(HashSet::new));
    if (!held.isEmpty() && failure == null && !mayHaveUsedScannedRows()) {
      held.retainAll(new HashSet<>(reports.used()));
    }
    Rows rows = failure == null && reports.usedProtected() ? server.rows() : null;
    boolean hidesMore = hideRevoked(met);
    hidesMore |= omit(held);
    boolean wasSurvey = settings.surveyShare > 0;
    boolean wasStopped = reports.has(Fact.LARGE);
    // A limit or an error shows only a few revoked rows at a time.
    boolean surveys = hidesMore && !wasSurvey && !wasStopped && ++misses > 1;
    settings.surveyShare = surveys ? Math.pow(8, 1 - misses) : 0;
    if (wasStopped && settings.scannedPages == RunSettings.ALL_PAGES) {
      if (!wasSurvey && !hidesMore) {
        throw undone(
            SqlStates.unchecked(
                "this statement meets too many rows of different grants to check; narrow it, or page by key"));
      }
      return true;
    } else if (wasStopped && settings.scannedPages == MEDIUM_PAGES) {
      settings.scannedPages = RunSettings.ALL_PAGES;
      keepReports(wasSurvey);
      return true;
    } else if (wasStopped || (rows != null && rows.isUnfinished() && settings.mode != Mode.QUIET)) {
      chooseModeForLarge(rows);
      return true;
    } else if (wasSurvey || hidesMore) {
      settings.batchedPages = settings.batchedPages == 0 ? 0 : RunSettings.ALL_PAGES;
      keepReports(wasSurvey);
      return true;
    } else if (settings.mode != Mode.EARLY && reports.isNested()) {
      // A function may have caught the error of a row that was not reported.
      settings.mode = Mode.EARLY;
      settings.scannedPages = RunSettings.ALL_PAGES;
      settings.known = List.of();
      settings.fetchesWhole = true;
      return true;
    } else if (reports.batchedPages > 0 && reports.isNested()) {
      // A function may have caught an error, and its rollback would have lost reports.
      settings.batchedPages = 0;
      return true;
    } else if (!held.isEmpty()) {
      // A row on hold is not hidden, so no run that read it, changed it or failed on it may stand.
      throw undone(Refused.held(held.iterator().next()));
    } else if (failure == null) {
      return false;
    }
    // The row that caused the failure has not been reported, and may be revoked.
    if (settings.mode != Mode.EARLY) {
      settings.mode = Mode.EARLY;
      settings.fetchesWhole = true;
    } else if (reports.batchedPages > 0 && settings.batchedPages == RunSettings.ALL_PAGES) {
      // The next run sends the page on which this one failed line by line.
      settings.batchedPages = reports.batchedPages;
    } else {
      throw isKeyHeld(failure) ? undone(keyHeld()) : failed(failure);
    }
    return true;
  }

  /** A survey reads more than the statement would, and each use of a table parses these lines. */
  private void keepReports(boolean wasSurvey) {
    boolean isOneLargeScan =
        settings.mode == Mode.LATE && request.statements == 1 && !reports.isNested();
    boolean helps = isOneLargeScan && !wasSurvey && settings.surveyShare == 0;
    settings.known =
        helps
            ? reports.readLines(ticket -> hidden.contains(ticket) || omitted.contains(ticket))
            : List.of();
  }

  private void chooseModeForLarge(@Nullable Rows unfinished) throws SQLException {
    Plan pure = reports.isNested() ? null : planIfPure();
    Plan plan = pure == null || pure.hidesExpressions() ? null : pure;
    settings.mode = plan == null ? Mode.EARLY : Mode.LATE;
    settings.known = List.of();
    // A run that was stopped gave no columns, so the quiet run's own must confirm the choice.
    if (plan != null
        && !request.isRemote
        && plan.allowsSkipping()
        && (unfinished == null
            || (!unfinished.isCapped()
                && plan.showsTickets(unfinished.ticketColumns(), reports.uses)))) {
      settings.mode = Mode.QUIET;
      settings.surveyShare = 0;
      quietPlan = plan;
    }
    settings.scannedPages = plan == null || plan.writes() ? RunSettings.ALL_PAGES : MEDIUM_PAGES;
    settings.fetchesWhole |= unfinished != null && settings.mode != Mode.QUIET;
  }

  /** Takes back the run. */
  private @Nullable Plan planIfPure() throws SQLException {
    Reports names = new Reports(null);
    names.add(
        server.send("ROLLBACK TO fenceline; SELECT fenceline_guard.report_volatile()").orThrow());
    Plan plan = Plan.parse(server.explain());
    return plan != null && plan.callsNoneOf(names.volatileNames) ? plan : null;
  }

  /** Judges a run that met no revoked row. Null means that it must run again after all. */
  private @Nullable Outcome finish() throws SQLException, Refused {
    Rows rows = server.rows();
    if (!reports.usedProtected()) {
      if (rows != null && rows.isUnfinished() && mayReadLater()) {
        settings.fetchesWhole = true;
        return null;
      }
      return end() ? new Outcome(Lineage.NONE, List.of(), reports.has(Fact.WROTE)) : null;
    }
    if (settings.mode == Mode.QUIET && !staysQuiet(rows)) {
      settings.mode = Mode.LATE;
      settings.fetchesWhole = true;
      return null;
    }
    if (reports.has(Fact.KEPT_TICKETS) && settings.constants == null) {
      askForConstants();
      return null;
    }
    var copies = new CopyRules(server, reports, request.statements);
    copies.settleWhatWasRead();
    Set<Ticket> read;
    Set<Ticket> stored;
    try {
      read = Reports.tickets(reports.read);
      stored = Reports.tickets(reports.stored);
      stored.addAll(Reports.tickets(reports.handedOver));
      copies.requireNoCopy(read);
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
        keepReports(false);
        return null;
      }
      throw undone(refused);
    } catch (IllegalArgumentException foreign) {
      throw undone(foreign);
    }
    if (!end()) {
      return null;
    }
    Lineage lineage = Lineage.of(server, reports, settings.mode, rows, read);
    if ((rows == null && reports.has(Fact.NESTED_READ)) || server.mayNotify()) {
      stored.addAll(read);
    }
    // An insert that found its row there may repeat one that was not confirmed, and must flush it.
    boolean hasWritten = reports.has(Fact.WROTE) || !reports.touched.isEmpty();
    return new Outcome(lineage, List.copyOf(stored), hasWritten);
  }

  /** The server would refuse a stream that first used a protected table in a later batch. */
  private boolean mayReadLater() throws SQLException {
    Plan plan = planKeepingRun();
    return plan != null && plan.readsProtected();
  }

  /**
   * Whether a row that failed its conditions may still have left a trace: in an error that a
   * function caught, or by a condition that has side effects.
   */
  private boolean mayHaveUsedScannedRows() throws SQLException {
    if (reports.isNested()) {
      return true;
    }
    Reports names = new Reports(null);
    names.add(server.send("SELECT fenceline_guard.report_volatile()").orThrow());
    Plan plan = planKeepingRun();
    return plan == null || !plan.scansCallNoneOf(names.volatileNames);
  }

  private @Nullable Plan planKeepingRun() throws SQLException {
    server.send("SAVEPOINT fenceline").orThrow();
    Plan plan = Plan.parse(server.explain());
    server.send("ROLLBACK TO fenceline; RELEASE fenceline").orThrow();
    return plan;
  }

  private boolean staysQuiet(@Nullable Rows rows) {
    return rows != null
        && !rows.isCapped()
        && quietPlan != null
        && !reports.isNested()
        && quietPlan.showsTickets(rows.ticketColumns(), reports.uses);
  }

  /** An update may drop a row's old tickets if it gives all its values, which its plan shows. */
  private void askForConstants() throws SQLException {
    if (request.statements > 1) {
      throw undone(new NeedsSplitting());
    }
    server.send("ROLLBACK TO fenceline").orThrow();
    settings.constants = new RunSettings.Constants(List.of(), List.of());
    // A value from a function that reads a protected table counts as computed.
    if (!reports.has(Fact.NESTED_READ)) {
      Plan plan = Plan.parse(server.explain());
      List<String> assigned = plan == null ? null : plan.assignedExpressions();
      if (plan == null || assigned == null) {
        settings.hasNoPlan = true;
      } else {
        settings.constants = new RunSettings.Constants(assigned, plan.soughtConstants());
      }
    }
  }

  /** False if the statement must run again. */
  private boolean end() throws SQLException {
    boolean scanned =
        reports.has(Fact.SCANNED) || (settings.mode != Mode.EARLY && reports.uses > 0);
    boolean copies = (!reports.read.isEmpty() || scanned) && !onlyTriggersCopy;
    boolean isRolledBack = request.isRemote && !request.writes;
    Answer answer =
        server.send(
            discard()
                + VERIFY.formatted(reports.seen, reports.sawStoredRows())
                + (isRolledBack ? "" : END.formatted(usedProtected(), copies)));
    reports.add(answer.reports());
    if (answer.failure() == null) {
      isPending = false;
      return true;
    }
    String state = String.valueOf(answer.failure().getSQLState());
    if (state.equals(NEEDS_BASELINE) && !settings.writes) {
      settings.writes = true;
      return false;
    } else if (!state.equals(WROTE_PLAIN)) {
      SQLException failure = isKeyHeld(answer.failure()) ? keyHeld() : answer.failure();
      throw state.equals(SqlStates.UNCHECKED) ? undone(failure) : failure;
    } else if (reports.read.isEmpty() && settings.mode != Mode.EARLY) {
      // Its plan showed no side effects, but a row that was not reported may have caused this one.
      settings.mode = Mode.EARLY;
      settings.fetchesWhole = true;
      return false;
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

  private boolean hideRevoked(List<Ticket> met) {
    List<Ticket> revoked = guard.findRevoked(met).stream().mapToObj(met::get).toList();
    hidden.addAll(revoked);
    return !revoked.isEmpty();
  }

  /**
   * Hides those tickets too, if the caller has asked for that and the statement only reads. A write
   * would take a hidden row for a revoked one, and delete it if it were in the way.
   */
  private boolean omit(Set<Ticket> held) throws SQLException, Refused {
    if (omissions == null || (held.isEmpty() && omitted.isEmpty())) {
      return false;
    }
    boolean onlyReads = !reports.has(Fact.NESTED_WRITE) && (!omitted.isEmpty() || isPureQuery());
    boolean hidesMore = omitted.addAll(held);
    if (!onlyReads) {
      throw undone(Refused.held(omitted.iterator().next()));
    }
    return hidesMore;
  }

  private boolean isPureQuery() throws SQLException {
    Plan plan = planIfPure();
    return plan != null && !plan.writes() && !plan.hidesExpressions();
  }

  /** Takes back the run, and leaves the tables closed to whatever comes next. */
  private <X extends Exception> X undone(X refusal) throws SQLException {
    undo();
    return refusal;
  }

  private void undo() throws SQLException {
    isPending = false;
    server.send(UNDO + discard() + "SELECT fenceline_guard.begin_statement('')").orThrow();
  }

  private boolean isKeyHeld(SQLException failure) {
    return reports.has(Fact.KEY_HELD)
        && Set.of("23505", "23P01", SqlStates.UNCHECKED)
            .contains(String.valueOf(failure.getSQLState()));
  }

  static SQLException lastingCall(String function) {
    return SqlStates.unchecked(
        "this statement has tickets or uses a protected table, and may call %s, where a value would outlast a rollback and a revoke; read first, and make that call in a second statement, in a transaction that has no tickets"
            .formatted(function));
  }

  private static SQLException keyHeld() {
    return SqlStates.unchecked(
        "a revoked row holds this key, and live rows refer to it or a trigger would be handed it; purge it first, or upsert every column if no update trigger reads the old row");
  }

  /**
   * Leaves the transaction failed, as the statement did. A broken key tells the caller that a row
   * is stored, so that row must be durable first.
   */
  private SQLException failed(SQLException failure) throws SQLException {
    String fail = "SELECT current_setting('the statement failed')";
    if (String.valueOf(failure.getSQLState()).startsWith("23")) {
      server.send(UNDO + discard() + "SELECT fenceline_guard.await_durable(true)").orThrow();
      SQLException explained = reports.stored.isEmpty() ? withRemedyForParent(failure) : failure;
      server.send(fail);
      return explained;
    } else if (reports.everHad(Fact.MAY_HAVE_CACHED)) {
      server.send(UNDO + discard() + fail);
    }
    return failure;
  }

  /** Where no trigger clears a table's revoked rows, they can hold back a change of its parent. */
  private SQLException withRemedyForParent(SQLException failure) throws SQLException {
    String state = PSQLState.FOREIGN_KEY_VIOLATION.getState();
    ServerErrorMessage key = Redacted.fromServer(failure).findAny().orElse(null);
    if (key == null || !state.equals(failure.getSQLState())) {
      return failure;
    }
    String[] names =
        Stream.of(key.getSchema(), key.getTable(), key.getConstraint())
            .map(String::valueOf)
            .toArray(String[]::new);
    return Stream.ofNullable(
            server.send("SELECT fenceline_guard.require_cleared(?, ?, ?)", names).failure())
        .filter(answer -> SqlStates.UNCHECKED.equals(answer.getSQLState()))
        .flatMap(Redacted::fromServer)
        .<SQLException>map(remedy ->
            new SqlStates.Stated(
                Redacted.copyOf(failure, "a statement", List.of()).getMessage()
                    + "; "
                    + remedy.getMessage(),
                state,
                null))
        .findAny()
        .orElse(failure);
  }

  private String discard() {
    return reports.everHad(Fact.MAY_HAVE_CACHED) ? "DISCARD PLANS; " : "";
  }

  static boolean mayBeOfARow(SQLException failure) {
    return !NOT_OF_A_ROW.matcher(String.valueOf(failure.getSQLState())).matches();
  }
}
