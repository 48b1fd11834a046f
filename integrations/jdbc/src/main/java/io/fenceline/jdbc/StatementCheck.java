package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.jdbc.Reports.Fact;
import io.fenceline.jdbc.Request.Caller;
import io.fenceline.jdbc.RunSettings.Mode;
import io.fenceline.jdbc.RunSettings.Reach;
import io.fenceline.jdbc.Step.Reply;
import io.fenceline.jdbc.Step.Rows;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLState;

/**
 * Makes one statement give what it would if all revoked rows had been deleted. It has the statement
 * run from a savepoint, hides the revoked tickets that the server reports, and has it run again
 * until there are none. The server's half is protect.sql, which is made from src/main/sql.
 *
 * <p>It performs nothing: each {@link Reply} gives the next {@link Step}. No run may stand that met
 * a revoked row or used a held one, and no refusal may leave a run behind.
 *
 * <p>Reports cost time for each row. So once a statement proves large, its plan may allow fewer:
 * see {@link Mode}.
 */
final class StatementCheck {
  private static final int MAX_RUNS = 200;

  private static final String BEGIN =
      "SELECT fenceline_guard.begin_statement(?, ?, ?, ?); SAVEPOINT fenceline";
  private static final String TAKE_BACK = "ROLLBACK TO fenceline";
  static final String UNDO = TAKE_BACK + "; RELEASE fenceline";
  private static final String CLOSE_TABLES = "SELECT fenceline_guard.begin_statement('')";
  private static final String NEEDS_BASELINE = "FL101";
  private static final String WROTE_PLAIN = "FL102";

  /** A batch must be checked a statement at a time. Nothing of it is left. */
  static final class NeedsSplitting extends SQLException {}

  /** Each has a method. Some wait for a reply, and the others may first need a {@link Study}. */
  private enum State {
    RUNNING,
    /** The server sends the reports that it has held back. */
    FLUSHING,
    /** Which of the held rows that the run met could have affected it? */
    NARROWING_HOLDS,
    /** Can the run stand, as far as the rows that it met go? */
    WEIGHING,
    /** How few reports does a large statement need? */
    CHOOSING_MODE,
    /** Is what the run read and stored allowed? */
    SETTLING,
    /** The server makes its own checks, and releases the savepoint. */
    ENDING,
    /** Was it only a trigger that wrote a table without tickets? */
    EXCUSING_COPY,
    /** Which tickets does the result come under? */
    TRACING,
    /** These three find the advisory locks of a run that is to be taken back. */
    COUNTING_LOCKS,
    REPEATING,
    RECOUNTING_LOCKS,
    /** These two come before a broken key is reported. */
    AWAITING_DURABLE,
    SEEKING_REMEDY,
    /** The run is taken back for a refusal. */
    UNDOING,
    /** The transaction is left failed, or the session is ended. */
    FAILING,
    OVER
  }

  private final Guard guard;
  private final Request request;
  private final Set<Ticket> hidden;
  private final @Nullable HeldRows omissions;
  private final RunSettings settings;
  private final Study study;

  /** The held tickets that are hidden from this statement alone. */
  private final Set<Ticket> omitted = new HashSet<>();

  private State state = State.RUNNING;
  private int runs;

  /** How many whole runs have met a revoked row. */
  private int misses;

  /** The last run, what came of it, and its reports. */
  private Step.Run run = new Step.Run(new Step.Send("", List.of()), false);

  private Reply result = Reply.of(Answer.NONE);
  private Reports reports = new Reports(null);

  /** The tickets of the rows that it met, and those among them that are on hold. */
  private List<Ticket> met = List.of();

  private final Set<Ticket> held = new HashSet<>();

  /** The session's advisory locks after it. */
  private Set<String> locks = Set.of();

  /** Why the server was told to refuse. */
  private @Nullable Refused notPermitted;

  /** What it ends with, in the states from {@code AWAITING_DURABLE} to {@code FAILING}. */
  private @Nullable Exception ending;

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
      Guard guard, Request request, Study study, Set<Ticket> hidden, @Nullable HeldRows omissions) {
    this.omissions = omissions;
    this.guard = guard;
    this.request = request;
    this.study = study;
    this.hidden = hidden;
    settings = new RunSettings(request);
  }

  /** Whether any run has used a protected table, so that an error could quote its values. */
  boolean usedProtected() {
    return reports.everUsedProtected();
  }

  boolean wasLarge() {
    return reports.everHad(Fact.LARGE);
  }

  boolean metForeignRows() {
    return reports.met().stream().anyMatch(guard::isForeign);
  }

  /**
   * The first step, for the open transaction.
   *
   * @param first SQL to send ahead in the same round trip, which ends with a semicolon if any
   */
  Step.Run start(String first) {
    askGuard();
    isPending = true;
    return run(first);
  }

  /**
   * Takes what came of the last step. The server's own failure is thrown with the transaction
   * failed, as usual. A refusal is thrown with the transaction as it was before.
   */
  Step next(Reply reply) throws SQLException, Refused {
    Step studying = study.isUnderWay() ? study.next(reply) : null;
    if (studying != null) {
      return studying;
    }
    return switch (state) {
      case RUNNING -> running(reply);
      case FLUSHING -> flushing(reply.answer());
      case NARROWING_HOLDS -> narrowingHolds();
      case WEIGHING -> weighing();
      case CHOOSING_MODE -> choosingMode();
      case SETTLING -> settling();
      case ENDING -> ending(reply.answer());
      case EXCUSING_COPY -> excusingCopy();
      case TRACING -> tracing();
      case COUNTING_LOCKS -> countingLocks(reply.answer());
      case REPEATING -> repeating(reply.answer());
      case RECOUNTING_LOCKS -> recountingLocks(reply.answer());
      case AWAITING_DURABLE -> awaitingDurable(reply.answer());
      case SEEKING_REMEDY -> seekingRemedy(reply.answer());
      case UNDOING -> undoing(reply.answer());
      case FAILING -> failing();
      case OVER -> throw new IllegalStateException("the statement is over");
    };
  }

  /** What takes back the run of a check that was cut short, or null if none is left. */
  Step.@Nullable Send abandon() {
    state = State.OVER;
    return isPending ? undo() : null;
  }

  /** Rows that are rolled back still reach the heap and the WAL, so the server must store none. */
  private void askGuard() {
    String refuses = "all";
    try {
      guard.requireLease();
      refuses = "writes";
      if (!request.bound().isEmpty()) {
        GuardedCommit.requirePossible(guard, request.bound());
      }
    } catch (Refused refused) {
      notPermitted = refused;
      settings.refuses = refuses;
    } catch (IllegalArgumentException | IllegalStateException notForAPermit) {
      // They may be mere text for a plain table. Those that a row gets are checked afterwards.
    }
  }

  private Step.Run run(String first) {
    state = State.RUNNING;
    runs++;
    List<String> parameters =
        settings.parameters(Stream.concat(hidden.stream(), omitted.stream()).toList());
    run = new Step.Run(new Step.Send(first + BEGIN, parameters), settings.fetchesWhole);
    return run;
  }

  private Step running(Reply reply) throws SQLException {
    result = reply;
    reports = new Reports(reports);
    reports.add(settings.known);
    reports.add(reply.answer().reports());
    SQLException failure = reply.answer().failure();
    if (failure != null && !isRepeatable(failure)) {
      return fail(failure);
    }
    return failure == null && reports.batchedPages > 0
        ? send(State.FLUSHING, "SELECT fenceline_guard.flush()")
        : flushing(Answer.NONE);
  }

  private boolean isRepeatable(SQLException failure) {
    return usedProtected() && (SqlStates.isOurs(failure) || SqlStates.mayBeOfARow(failure));
  }

  private Step flushing(Answer answer) throws SQLException {
    reports.add(answer.orThrow());
    if (reports.has(Fact.REFUSED) && notPermitted != null) {
      return refuse(notPermitted);
    } else if (reports.has(Fact.UNBOUND_DEFINER)) {
      return refuse(
          "a SECURITY DEFINER function uses a protected table as its owner or as a superuser, which cannot be checked; give the function another owner");
    } else if (reports.lastingCall != null) {
      return refuse(SqlStates.lastingCall(reports.lastingCall));
    }
    met = reports.met();
    // Holds come before revokes, so one that becomes a revoke meanwhile is found as either.
    held.clear();
    guard.findHeld(met).stream().mapToObj(met::get).forEach(held::add);
    return narrowingHolds();
  }

  /**
   * A row that failed its conditions may still have left a trace: in an error, in one that a
   * function caught, or by a condition that has side effects.
   */
  private Step narrowingHolds() throws SQLException {
    state = State.NARROWING_HOLDS;
    if (!held.isEmpty() && result.answer().failure() == null && !reports.isNested()) {
      if (!study.knowsCalls()) {
        return study.ofCalls(Study.Manner.SHIELDED);
      } else if (study.hasPureScans()) {
        held.retainAll(new HashSet<>(reports.used()));
      }
    }
    return weighing();
  }

  private Step weighing() throws SQLException {
    state = State.WEIGHING;
    boolean hidesMore = false;
    if (omissions != null && !(held.isEmpty() && omitted.isEmpty())) {
      // A write would take a hidden row for a revoked one, and delete it if it were in the way.
      if (omitted.isEmpty() && !reports.has(Fact.NESTED_WRITE) && !study.knowsCalls()) {
        return study.ofCalls(Study.Manner.INSTEAD);
      }
      boolean onlyReads = !reports.has(Fact.NESTED_WRITE) && study.isPureQuery();
      hidesMore = omitted.addAll(held);
      if (!onlyReads) {
        return refuse(Refused.held(omitted.iterator().next()));
      }
    }
    hidesMore |= hideRevoked();
    boolean wasSurvey = settings.surveyShare > 0;
    boolean wasStopped = reports.has(Fact.LARGE);
    // A limit or an error shows only a few revoked rows at a time.
    boolean surveys = hidesMore && !wasSurvey && !wasStopped && ++misses > 1;
    settings.surveyShare = surveys ? Math.pow(8, 1 - misses) : 0;
    if (wasStopped) {
      return afterStop(wasSurvey, hidesMore);
    } else if (unfinishedRows() != null && settings.mode != Mode.QUIET) {
      return choosingMode();
    } else if (wasSurvey || hidesMore) {
      settings.batchedPages = settings.batchedPages == 0 ? 0 : RunSettings.ALL_PAGES;
      keepReports(wasSurvey);
      return again();
    }
    return withNoneRevoked();
  }

  private Step afterStop(boolean wasSurvey, boolean hidesMore) {
    return switch (settings.reach) {
      case SMALL -> choosingMode();
      case MEDIUM -> {
        settings.reach = Reach.WHOLE;
        keepReports(wasSurvey);
        yield again();
      }
      case WHOLE ->
          wasSurvey || hidesMore
              ? again()
              : refuse(
                  "this statement meets too many rows of different grants to check; narrow it, or page by key");
    };
  }

  /** For a whole run that reported no revoked row, which may yet have met one. */
  private Step withNoneRevoked() throws SQLException {
    SQLException failure = result.answer().failure();
    if (settings.mode != Mode.EARLY && reports.isNested()) {
      // A function may have caught the error of a row that was not reported.
      settings.reportEveryRow();
      settings.reach = Reach.WHOLE;
      settings.known = List.of();
    } else if (reports.batchedPages > 0 && reports.isNested()) {
      // A function may have caught an error, and its rollback would have lost reports.
      settings.batchedPages = 0;
    } else if (!held.isEmpty()) {
      // A row on hold is not hidden, so no run that read it, changed it or failed on it may stand.
      return refuse(Refused.held(held.iterator().next()));
    } else if (failure == null) {
      return settling();
    } else if (settings.mode != Mode.EARLY) {
      // The row that caused the failure has not been reported, and may be revoked.
      settings.reportEveryRow();
    } else if (reports.batchedPages > 0 && settings.batchedPages == RunSettings.ALL_PAGES) {
      // The next run sends the page on which this one failed line by line.
      settings.batchedPages = reports.batchedPages;
    } else {
      return BrokenKeys.isHeldByRevoked(failure, reports)
          ? refuse(BrokenKeys.HELD_BY_REVOKED)
          : fail(failure);
    }
    return again();
  }

  private @Nullable Rows unfinishedRows() {
    Rows rows = result.rows();
    return rows != null && rows.isUnfinished() && reports.usedProtected() ? rows : null;
  }

  /** A survey reads more than the statement would, and each use of a table parses these lines. */
  private void keepReports(boolean wasSurvey) {
    boolean isOneLargeScan =
        settings.mode == Mode.LATE && request.statements() == 1 && !reports.isNested();
    boolean helps = isOneLargeScan && !wasSurvey && settings.surveyShare == 0;
    settings.known =
        helps
            ? reports.readLines(ticket -> hidden.contains(ticket) || omitted.contains(ticket))
            : List.of();
  }

  private Step choosingMode() {
    state = State.CHOOSING_MODE;
    if (!reports.isNested() && !study.knowsCalls()) {
      return study.ofCalls(Study.Manner.INSTEAD);
    }
    settings.chooseForLarge(
        reports.isNested() ? null : study.planIfPure(), unfinishedRows(), reports.uses);
    return again();
  }

  private Step settling() throws SQLException {
    state = State.SETTLING;
    Rows rows = result.rows();
    if (!reports.usedProtected()) {
      return rows != null && rows.isUnfinished() ? settlingPlainStream() : end();
    } else if (settings.mode == Mode.QUIET && !staysQuiet(rows)) {
      settings.mode = Mode.LATE;
      settings.fetchesWhole = true;
      return again();
    } else if (reports.has(Fact.KEPT_TICKETS) && settings.constants == null) {
      return withConstants();
    }
    Request.Work work = request.work();
    List<List<Ticket>> gaining = reports.gaining.stream().map(Reports::readable).toList();
    if (work != null && !gaining.isEmpty() && !work.addition().suits().test(gaining)) {
      return refuse(
          "this update would tie rows of several grants to its work's ticket, whose revoke would delete them all; add SET tickets = '{}' if their new values hold none of that work's data, or else SET tickets = tickets || ?");
    }
    var copies = new CopyRules(reports, request);
    if (copies.needsPlan() && !study.knowsPlan()) {
      return study.ofPlan(Study.Manner.BESIDE);
    }
    copies.settleWhatWasRead(study.plan());
    try {
      List<Ticket> needed = new ArrayList<>(stored());
      copies.requireNoCopy(Reports.tickets(reports.read));
      if (rows != null && rows.isPlan() && !hidden.isEmpty()) {
        return refuse("this plan's counts would tell of revoked rows; purge first");
      } else if (rows != null && reports.has(Fact.REPLACED_HIDDEN)) {
        return refuse(
            "this upsert replaces a revoked row that others refer to; leave out RETURNING");
      }
      needed.addAll(0, read());
      guard.check(needed);
    } catch (Refused refused) {
      if (!hideRevoked()) {
        return refuse(refused);
      }
      keepReports(false);
      return again();
    } catch (SQLException | IllegalArgumentException unfit) {
      return refuse(unfit);
    }
    return end();
  }

  /** The server would refuse a stream that first used a protected table in a later batch. */
  private Step settlingPlainStream() {
    if (!study.knowsPlan()) {
      return study.ofPlan(Study.Manner.SHIELDED);
    }
    Plan plan = study.plan();
    if (plan == null || !plan.readsProtected()) {
      return end();
    }
    settings.fetchesWhole = true;
    return again();
  }

  private boolean staysQuiet(@Nullable Rows rows) {
    Plan plan = study.plan();
    return rows != null
        && !rows.isCapped()
        && plan != null
        && !reports.isNested()
        && plan.showsTickets(rows.ticketColumns(), reports.uses);
  }

  /** An update may drop a row's old tickets if it gives all its values, which its plan shows. */
  private Step withConstants() {
    if (request.statements() > 1) {
      return refuse(new NeedsSplitting());
    } else if (reports.has(Fact.NESTED_READ)) {
      // A value from a function that reads a protected table counts as computed.
      settings.constants = RunSettings.Constants.NONE;
    } else if (study.knowsValues()) {
      settings.takeConstants(study.plan());
    } else {
      return study.ofPlan(Study.Manner.INSTEAD);
    }
    return again();
  }

  /** The tickets of the rows that the run's values may come from. */
  private Set<Ticket> read() throws SQLException {
    Set<Ticket> read = Reports.tickets(reports.read);
    if (result.rows() != null) {
      read.addAll(Reports.tickets(reports.touched));
    }
    return read;
  }

  private Set<Ticket> stored() throws SQLException {
    Set<Ticket> stored = Reports.tickets(reports.stored);
    stored.addAll(Reports.tickets(reports.handedOver));
    return stored;
  }

  private Step end() {
    boolean isVouched = request.caller() == Caller.VOUCHED;
    boolean scanned =
        reports.has(Fact.SCANNED) || (settings.mode != Mode.EARLY && reports.uses > 0);
    boolean copies = (!reports.read.isEmpty() || scanned) && !onlyTriggersCopy && !isVouched;
    String sql =
        discard()
            + ("SELECT fenceline_guard.require_seen(" + reports.seen + "), ")
            + (isVouched ? "" : "fenceline_guard.require_safe(), ")
            + ("fenceline_guard.await_durable(" + reports.sawStoredRows() + ")");
    if (request.caller() != Caller.REMOTE || request.writes()) {
      sql +=
          ", fenceline_guard.end_statement("
              + usedProtected()
              + ", "
              + copies
              + "); RELEASE fenceline";
    }
    return send(State.ENDING, sql);
  }

  private Step ending(Answer answer) throws SQLException {
    reports.add(answer.reports());
    SQLException failure = answer.failure();
    if (failure == null) {
      isPending = false;
      return tracing();
    }
    String sqlState = String.valueOf(failure.getSQLState());
    if (sqlState.equals(NEEDS_BASELINE) && !settings.writes) {
      settings.writes = true;
      return again();
    } else if (sqlState.equals(SqlStates.UNCHECKED)) {
      return BrokenKeys.isHeldByRevoked(failure, reports)
          ? refuse(BrokenKeys.HELD_BY_REVOKED)
          : refuse(failure);
    } else if (!sqlState.equals(WROTE_PLAIN)) {
      throw failure;
    } else if (reports.read.isEmpty() && settings.mode != Mode.EARLY) {
      // Its plan showed no side effects, but a row that was not reported may have caused this one.
      settings.reportEveryRow();
      return again();
    }
    return excusingCopy();
  }

  /** What a table's own triggers and foreign keys write is its owner's choice. */
  private Step excusingCopy() {
    state = State.EXCUSING_COPY;
    if (!reports.has(Fact.NESTED_READ) && !study.knowsCalls()) {
      return study.ofCalls(Study.Manner.INSTEAD);
    }
    Plan plan = reports.has(Fact.NESTED_READ) ? null : study.planIfPure();
    onlyTriggersCopy = plan != null && plan.onlyChangesProtected();
    return onlyTriggersCopy
        ? again()
        : refuse(
            "this statement reads protected rows and writes a table without tickets, where a copy would outlive a revoke; protect that table, or read and write apart");
  }

  /** A sort or a join reads more rows than it gives, and the work should not depend on those. */
  private Step tracing() throws SQLException {
    state = State.TRACING;
    Rows rows = result.rows();
    if (rows == null || !reports.usedProtected()) {
      return done(Lineage.NONE, null);
    } else if (settings.mode == Mode.QUIET) {
      return done(Lineage.byRow(rows.ticketColumns(), () -> true), null);
    } else if (rows.ticketColumns().isEmpty() || reports.isNested()) {
      return done(sharedLineage(), null);
    }
    int uses = reports.uses;
    Predicate<Plan> shows = plan -> plan.showsTickets(rows.ticketColumns(), uses);
    Predicate<Plan> skips = plan -> plan.allowsSkipping() && !rows.isCapped();
    if (reports.read.size() <= 1) {
      return done(sharedLineage(), shows.and(skips));
    } else if (!study.knowsPlan()) {
      return study.ofPlan(Study.Manner.BESIDE);
    }
    Plan plan = study.plan();
    return plan != null && shows.test(plan)
        ? done(Lineage.byRow(rows.ticketColumns(), () -> skips.test(plan)), null)
        : done(sharedLineage(), null);
  }

  private Lineage sharedLineage() {
    var rows = Stream.concat(reports.read.stream(), reports.touched.stream()).distinct();
    return Lineage.sharing(rows.map(Tickets::parse).toList());
  }

  private Step done(Lineage lineage, @Nullable Predicate<Plan> skipsWith) throws SQLException {
    if (isPending || !held.isEmpty() || settings.surveyShare > 0 || reports.has(Fact.LARGE)) {
      throw new IllegalStateException("a run may stand only if it was whole, and has been ended");
    }
    state = State.OVER;
    if (omissions != null) {
      omissions.add(omitted);
    }
    Set<Ticket> commitUnder = stored();
    if ((result.rows() == null && reports.has(Fact.NESTED_READ)) || result.mayNotify()) {
      commitUnder.addAll(read());
    }
    // An insert that found its row there may repeat one that was not confirmed, and must flush it.
    boolean hasWritten = reports.has(Fact.WROTE) || !reports.touched.isEmpty();
    return new Step.Done(lineage, skipsWith, List.copyOf(commitUnder), hasWritten);
  }

  /**
   * No rollback releases a session's advisory lock, whose key may be from a revoked row. If the
   * session holds any, the last run is first repeated as it was, which shows the ones that it
   * takes.
   */
  private Step again() {
    return request.caller() == Caller.VOUCHED
        ? nextRun()
        : send(State.COUNTING_LOCKS, TAKE_BACK + "; SELECT fenceline_guard.count_locks()");
  }

  private Step countingLocks(Answer answer) throws SQLException {
    locks = Reports.of(answer.orThrow()).locks;
    if (locks.isEmpty()) {
      return nextRun();
    }
    state = State.REPEATING;
    return new Step.Run(new Step.Send(undone() + BEGIN, run.first().parameters()), run.whole());
  }

  private Step repeating(Answer answer) {
    SQLException failure = answer.failure();
    return failure != null && !isRepeatable(failure)
        ? endSession(failure)
        : send(
            State.RECOUNTING_LOCKS,
            TAKE_BACK + "; SELECT fenceline_guard.count_locks(?)",
            "{" + String.join(",", locks) + "}");
  }

  private Step recountingLocks(Answer answer) {
    if (answer.failure() != null) {
      return endSession(answer.failure());
    }
    Set<String> after = Reports.of(answer.reports()).locks;
    if (after.equals(locks)) {
      return nextRun();
    }
    SQLException refusal =
        SqlStates.unchecked(
            "this statement takes a session's advisory locks, and cannot be run again; use pg_advisory_xact_lock, or read first and lock in a second statement");
    // With a new key each time, nothing tells the first run's lock from the session's own.
    return after.size() > locks.size() ? endSession(refusal) : refuse(refusal);
  }

  private Step nextRun() {
    return runs < MAX_RUNS
        ? run(undone())
        : refuse(
            new SqlStates.Stated(
                "revokes keep overtaking this statement; try again, or purge the table",
                PSQLState.SERIALIZATION_FAILURE.getState(),
                null));
  }

  /** Only the session's end is sure to release the locks that its caller does not know of. */
  private Step endSession(SQLException why) {
    isPending = false;
    ending = why;
    return send(State.FAILING, TAKE_BACK + "; SELECT pg_terminate_backend(pg_backend_pid())");
  }

  /**
   * Leaves the transaction failed, as the statement did. A broken key tells the caller that a row
   * is stored, so that row must be durable first.
   */
  private Step fail(SQLException failure) throws SQLException {
    ending = failure;
    if (String.valueOf(failure.getSQLState()).startsWith("23")) {
      isPending = false;
      return send(State.AWAITING_DURABLE, undone() + "SELECT fenceline_guard.await_durable(true)");
    } else if (reports.everHad(Fact.MAY_HAVE_CACHED)) {
      isPending = false;
      return send(State.FAILING, undone() + failAgain());
    }
    throw failure;
  }

  /** A remote caller rolls back by itself, and reports the last error that the server gave. */
  private String failAgain() {
    return request.caller() == Caller.REMOTE
        ? CLOSE_TABLES
        : "SELECT current_setting('the statement failed')";
  }

  private Step awaitingDurable(Answer answer) throws SQLException {
    answer.orThrow();
    List<String> key =
        ending instanceof SQLException failure && reports.stored.isEmpty()
            ? BrokenKeys.foreignKeyOf(failure)
            : List.of();
    return key.isEmpty()
        ? send(State.FAILING, failAgain())
        : send(State.SEEKING_REMEDY, BrokenKeys.SEEK_REMEDY, key.toArray(String[]::new));
  }

  private Step seekingRemedy(Answer answer) {
    if (ending instanceof SQLException failure) {
      ending = BrokenKeys.withRemedy(failure, answer);
    }
    return send(State.FAILING, failAgain());
  }

  private Step refuse(String why) {
    return refuse(SqlStates.unchecked(why));
  }

  private Step refuse(Exception why) {
    state = State.UNDOING;
    ending = why;
    return undo();
  }

  /** Takes back the run, and leaves the tables closed to whatever comes next. */
  private Step.Send undo() {
    isPending = false;
    return new Step.Send(undone() + CLOSE_TABLES, List.of());
  }

  private Step undoing(Answer answer) throws SQLException, Refused {
    answer.orThrow();
    return failing();
  }

  private Step failing() throws SQLException, Refused {
    state = State.OVER;
    if (ending instanceof SQLException failure) {
      throw failure;
    } else if (ending instanceof Refused refused) {
      throw refused;
    }
    throw (RuntimeException) Objects.requireNonNull(ending);
  }

  private boolean hideRevoked() {
    List<Ticket> revoked = guard.findRevoked(met).stream().mapToObj(met::get).toList();
    hidden.addAll(revoked);
    return !revoked.isEmpty();
  }

  private Step send(State next, String sql, String... parameters) {
    state = next;
    return new Step.Send(sql, List.of(parameters));
  }

  private String undone() {
    return UNDO + "; " + discard();
  }

  private String discard() {
    return reports.everHad(Fact.MAY_HAVE_CACHED) ? "DISCARD PLANS; " : "";
  }
}
