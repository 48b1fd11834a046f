package io.fenceline.spring;

import static java.util.Objects.requireNonNull;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UncheckedRefused;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.spi.Counts;
import io.fenceline.guard.spi.Integration;
import io.fenceline.guard.spi.TaskOwner;
import io.fenceline.spring.Principal.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;

/**
 * The tickets that one request, listener call or task depends on: its reader's or its job's, and
 * those of all that it has read. Its commits, sends and response are checked under them.
 *
 * <p>The starter begins one wherever Spring starts work. Begin one yourself on any other thread, or
 * to keep one patient's part of a long job apart from the rest.
 */
public final class Work {
  private static final ThreadLocal<@Nullable Work> CURRENT = new ThreadLocal<>();

  /** Stands for the outermost work on a thread that has none. */
  private static final Object NO_WORK = new Object();

  static {
    Counts.REFUSALS.listen(Work::noteUnconfirmed);
  }

  private final Guard guard;

  /** Stands for it in objects that outlive it. */
  private final Object identity = new Object();

  /** The work that it is part of. */
  private final @Nullable Work outer;

  /** Whether the outer work may be given what this one reads. */
  private final boolean reportsBack;

  /** Null for a transaction. Only {@link #holdings} gives it tickets. */
  private final @Nullable UnitOfWork unit;

  private final Holdings holdings;
  private final OpenTasks tasks = new OpenTasks();

  /** The monitor guards these two. No step is added once it has ended. */
  private final List<Runnable> atEnd = new ArrayList<>();

  private boolean ended;

  /** These two are set before it is first entered, but any task may turn out to be a timer. */
  private volatile Role role = Role.OTHER;

  /** Whether it is, or comes from, a later run on a JDK scheduler, for which no job answers. */
  private volatile boolean recurs;

  /** Whether its thread may serve other work, which would never hear of its reads. */
  private volatile boolean mayServeOthers;

  // Refusals, which an application may catch. Once set, none of these is null again.

  /** The last in it, or in work that reports to it, whoever's ticket it named. */
  private volatile @Nullable Refused lastRefusal;

  /** One that named no ticket, or else the first that named one of its own. */
  private volatile @Nullable Refused spoiledBy;

  /** The guard's last refusal, for a hold or for want of a lease, of its own thread. */
  private volatile @Nullable Refused unconfirmed;

  // Only the outermost work has the rest.

  /** The last {@link #unconfirmed} of any work inside it. */
  private volatile @Nullable Refused anyUnconfirmed;

  /** If a listener's call has one, it is spoiled too. */
  private volatile @Nullable Throwable objection;

  private volatile @Nullable Consumer<Refused> onSpoiled;
  private volatile @Nullable Response response;

  private enum Role {
    /** Begun by the application. */
    PART,
    LISTENER,
    /** A listener's call that follows a refused one. */
    LISTENER_AGAIN,
    /** A scheduler's task that only starts the runs of a recurring one. */
    TIMER,
    /** One of those runs. */
    RECURRING,
    /** One that does nothing but call its submitter's {@code HandOff}. */
    RECURRING_EFFECT,
    /** A task on a thread that is not Spring's, and that may serve other patients too. */
    PLAIN_TASK,
    OTHER
  }

  /** What a request's response has to know of the works inside it. */
  interface Response {
    /** One of them lacked a lease, whoever caught that. */
    void interrupted(Refused why, boolean inPart);

    void partEnds(Work part);

    /** It will send a result that it has been given, on whichever thread. */
    void resultGivenBy(EarlyResults.Giver giver);

    /** Data of these tickets outlasts its part, and may yet be sent. */
    void hold(List<Ticket> tickets);
  }

  private Work(
      Guard guard, @Nullable Work outer, boolean reportsBack, boolean hasUnit, Principal alone) {
    this(guard, outer, outer == null ? null : outer.holdings, reportsBack, hasUnit, alone);
  }

  private Work(
      Guard guard,
      @Nullable Work outer,
      @Nullable Holdings around,
      boolean reportsBack,
      boolean hasUnit,
      Principal alone) {
    this.guard = guard;
    this.outer = outer;
    this.reportsBack = reportsBack;
    unit = hasUnit ? new UnitOfWork(guard) : null;
    holdings = new Holdings(around, reportsBack, unit, alone);
    recurs = outer != null && outer.recurs;

    if (unit != null) {
      unit.setOwner(new Giver(this, recurs));
    }
  }

  /**
   * Begins work on this thread, until the scope is closed. Inside other work it has that work's
   * tickets too, but what it reads stays its own: finish with that data, and flush any buffer of
   * yours that holds it, before closing the scope. A JPA transaction around it is flushed as it
   * begins and ends, so that each change gets the tickets of the work that made it.
   */
  public static Permit.Scope begin(Guard guard) {
    if (Libraries.HIBERNATE) {
      Contexts.flush();
    }
    Work around = CURRENT.get();
    Permit permit = Permit.current();
    // Its thread may outlive its starter, whose later reads are none of this job's.
    Work starter =
        around != null && around.role == Role.PLAIN_TASK && !isInEffect() ? around : null;
    Work work =
        starter == null
            ? new Work(guard, around, false, true, Principal.carried(Kind.JOB, permit))
            : new Work(guard, null, false, true, starter.principal().namedByEffect());
    if (starter != null) {
      work.holdings.copyKnownTo(starter.holdings, Integration.firmTickets(permit));
    }
    work.role = Role.PART;
    if (work.principal().kind() == Kind.UNKNOWN_THREAD || isInEffect() || work.isJobOfThread()) {
      work.nameByEffect();
    }
    if (work.outer != null && work.outer.isStandaloneTransaction()) {
      work.holdings.showOuterReads();
    }
    Permit.Scope entities = Libraries.HIBERNATE ? work.followEntities() : () -> {};
    Permit.Scope apart = starter == null ? () -> {} : Permit.outside();
    Permit.Scope scope = work.enterUntilEnd();
    return () -> {
      try (apart;
          scope;
          entities) {
        work.endPart();
      }
    };
  }

  /**
   * This thread's work.
   *
   * @throws IllegalStateException if there is none
   */
  public static Work current() {
    Work work = CURRENT.get();
    if (work == null) {
      throw unknownThread();
    }
    return work;
  }

  /**
   * Names the app that this work reads for. From now on it needs that grant as well as the data's.
   * No row gains the reader's tickets by being changed; see {@link #readerAddsNothing}.
   *
   * @param reader the tickets of the reader's grants for the patient. With none, only the grants
   *     that the data came under are checked, which suits the app that it came from.
   */
  public void readFor(List<Ticket> reader) throws Refused {
    if (!reader.isEmpty()) {
      check(reader);
    }
    holdings.addReader(reader);
  }

  /**
   * Says that the stored rows which this work changes get none of the reader's own data, as when it
   * marks them as viewed. They then outlive the reader's grant. Without this word, a change to a
   * row that lacks the reader's tickets fails unless it states the row's tickets.
   *
   * <p>Inside a transaction or a part, it holds until that ends. It also holds for the
   * transactions, parts and tasks of Spring's executors that begin inside this work from now on.
   */
  public void readerAddsNothing() {
    holdings.actFor(principal().withNothingFromReaders());
  }

  /** Every ticket that it has come to depend on, as data derived from all of it must carry. */
  public List<Ticket> tickets() {
    return holdings.tickets();
  }

  Guard guard() {
    return guard;
  }

  Holdings holdings() {
    return holdings;
  }

  static @Nullable Work orNull() {
    return CURRENT.get();
  }

  static Work ofRequest(Guard guard) {
    return new Work(guard, null, false, true, Principal.carried(Kind.UNKNOWN_READER, null));
  }

  static Work ofJobs(Guard guard, Principal jobs) {
    return new Work(guard, null, false, true, jobs);
  }

  static Work ofListener(Guard guard, Principal jobs, boolean again) {
    Work work = ofJobs(guard, jobs);
    work.role = again ? Role.LISTENER_AGAIN : Role.LISTENER;
    return work;
  }

  /** The work that handed this thread its effect, or null. */
  static @Nullable Work behindEffect() {
    return TaskOwner.of(Permit.current()) instanceof Giver giver ? giver.whole() : null;
  }

  /** Advice that makes a call with no work and no permit, for an object that serves everyone. */
  static @Nullable Object proceedOutside(MethodInvocation call) throws Throwable {
    try (Permit.Scope noWork = unheard();
        Permit.Scope noPermit = Permit.outside()) {
      return call.proceed();
    }
  }

  /** Keeps this thread's work from hearing of effects and refusals, until the scope is closed. */
  static Permit.Scope unheard() {
    Work before = CURRENT.get();
    CURRENT.set(null);
    return () -> CURRENT.set(before);
  }

  /** Stands for this thread's outermost work. */
  static Object identityOfOutermost() {
    Work work = CURRENT.get();
    return work == null ? NO_WORK : work.served().identity;
  }

  /** For a task that was handed to another thread, and whose result its submitter may use. */
  static Work ofTask(Guard guard, @Nullable Work submitter, @Nullable Permit permit) {
    return ofTask(guard, submitter, permit, submitter != null && submitter.recurs);
  }

  static Work ofTask(
      Guard guard, @Nullable Work submitter, @Nullable Permit permit, boolean recurs) {
    Work giver = submitter == null ? null : submitter.pastEarlierTasks();
    Work work = new Work(guard, giver, true, true, Principal.carried(Kind.JOB, permit));
    work.recurs = recurs;
    if (submitter != null) {
      work.holdings.takeAfter(submitter.holdings);
    }
    if (giver != null && giver.unit != null && work.unit != null) {
      work.unit.setOwner(new Giver(giver, recurs));
    }
    if (permit != null) {
      work.holdings.depend(Holdings.firmUnder(permit, giver != null));
      if (!(permit instanceof UnitOfWork)) {
        work.nameByEffect();
        if (submitter == null || submitter.isStandaloneTransaction()) {
          work.holdings.limitTo(permit.tickets());
        }
      }
    }
    return work;
  }

  /**
   * Makes the runs of a recurring task that this thread is scheduling. Each starts from what the
   * thread's work has now, and reports nothing to it.
   */
  static Supplier<Work> ofRuns(Guard guard) {
    Work submitter = CURRENT.get();
    Permit permit = Permit.current();
    boolean isEffect = isInEffect();
    Work giver = submitter == null ? null : submitter.pastEarlierTasks();
    Holdings known = submitter == null ? null : submitter.holdings.snapshot();
    Principal alone = Principal.carried(Kind.JOB, permit);
    List<Ticket> firm = permit == null ? List.of() : Holdings.firmUnder(permit, giver != null);
    List<Ticket> all = Tickets.withCurrent(List.of());
    return () -> {
      Work run = new Work(guard, giver, known, false, true, alone);
      run.role = isEffect ? Role.RECURRING_EFFECT : Role.RECURRING;
      if (submitter != null) {
        run.recurs = submitter.recurs;
        run.holdings.takeAfter(submitter.holdings);
      }
      run.holdings.depend(firm);
      Integration.addFetched(requireNonNull(run.unit), all);
      if (isEffect) {
        run.nameByEffect();
      }
      return run;
    };
  }

  /**
   * For a transaction.
   *
   * @param mayRead whether it may read even if it is not part of other work
   */
  static Work ofTransaction(Guard guard, boolean mayRead) {
    Kind kind = mayRead ? Kind.JOB : Kind.UNKNOWN_THREAD;
    return new Work(guard, CURRENT.get(), true, false, Principal.carried(kind, Permit.current()));
  }

  /** Makes it this thread's work for a while. */
  Permit.Scope enter() {
    Work before = CURRENT.get();
    CURRENT.set(this);
    Permit.Scope shown = unit == null ? () -> {} : unit.makeCurrent();
    Permit.Scope watch = Permit.watch(this::noteEffect);
    return () -> {
      watch.close();
      shown.close();
      CURRENT.set(before);
    };
  }

  Permit.Scope enterUntilEnd() {
    Permit.Scope scope = enter();
    return () -> {
      try (scope) {
        end();
        reportCaughtRefusal();
      }
    };
  }

  /** Checks the reader's grants before it is given a row, and notes the row's. */
  void read(List<Ticket> row) throws Refused {
    Principal now = principal();
    if (now.kind() == Kind.UNKNOWN_THREAD && !isInEffect()) {
      throw unknownThread();
    }
    if (mayServeOthers() && !isNamedByEffect(row)) {
      throw new IllegalStateException(
          "guarded data was read on a thread that is not Spring's, and that may serve work which"
              + " would never learn the data's tickets: use one of Spring's executors, or do all of"
              + " the work inside Work.begin(guard)");
    }
    if (now.kind() == Kind.UNKNOWN_READER && !isInEffect()) {
      throw new NoReaderException();
    }
    if (now.kind() == Kind.READER && !now.readers().isEmpty()) {
      check(now.readers());
    }
    holdings.addRead(row);
  }

  /**
   * Notes a kept value that may have been fetched for these readers. The response ends with their
   * grants, as does a copy in a cache or a session, but no row or record gains their tickets.
   */
  void foundAnswerFor(Collection<Ticket> askers) {
    holdings.addAskers(askers);
    Response answer = response();
    if (answer != null) {
      answer.hold(List.copyOf(askers));
    }
  }

  /** Narrows what it may read to what its submitter could at the hand-off. */
  Work limitedTo(@Nullable Set<Ticket> limit) {
    if (limit != null) {
      holdings.limitTo(limit);
    }
    return this;
  }

  /** Has this thread's work note the refusal, and returns what to throw. */
  static UncheckedRefused refusal(Refused why) {
    Work work = CURRENT.get();
    if (work != null) {
      work.refused(why);
    }
    return why.unchecked();
  }

  /** Notes a refusal, since the application or a library may catch it. */
  void refused(Refused why) {
    report(work -> work.lastRefusal = why);
    Ticket ticket = why.ticket();
    boolean inPart = false;
    for (Work work = this; work != null; work = work.outer) {
      if (work.recurs == recurs && (ticket == null || work.holdings.hasOwn(ticket))) {
        work.spoil(why);
      }
      inPart |= work.role == Role.PART;
      Response answer = work.response;
      if (answer != null && ticket == null) {
        answer.interrupted(why, inPart);
      }
    }
  }

  /**
   * Why some of its effects may have been refused or cut short, or null. The refusal of a ticket
   * that it does not depend on stops only what was done under that ticket, and does not count.
   */
  @Nullable Refused spoiledBy() {
    if (spoiledBy != null || unit == null) {
      return spoiledBy;
    }
    List<Ticket> tickets = unit.tickets();
    int revoked = guard.findRevoked(tickets).nextSetBit(0);
    if (revoked >= 0) {
      return Refused.revoked(tickets.get(revoked));
    }
    int held = guard.findHeld(tickets).nextSetBit(0);
    if (held >= 0) {
      return Refused.held(tickets.get(held));
    }
    Refused abort = unit.abortedBy();
    return abort != null ? abort : unconfirmed;
  }

  /** The guard's last refusal inside it for a hold or for want of a lease, whoever caught it. */
  @Nullable Refused anyUnconfirmed() {
    return anyUnconfirmed;
  }

  /** A sink that finds the guard full may wait and go on, so that is left to the unit. */
  private static void noteUnconfirmed(Refused why) {
    Work work = CURRENT.get();
    if (work != null && why.ticket() == null && !why.isGuardFull()) {
      work.outermost().anyUnconfirmed = why;
      while (work.unit == null && work.outer != null) {
        work = work.outer;
      }
      work.unconfirmed = why;
    }
  }

  /** Has the step hear, at once or later and perhaps often, that a task of it was refused. */
  void whenSpoiled(Consumer<Refused> step) {
    onSpoiled = step;
    Refused why = spoiledBy;
    if (why != null) {
      step.accept(why);
    }
  }

  /** Notes one of the {@link Objections}, after which a listener's job must run again. */
  void objected(Throwable what) {
    if (isPartOfJob()) {
      Work job = outermost();
      job.objection = what;
      job.spoil(Refused.leaseExpired("the job will be delivered again: " + what.getMessage()));
    }
  }

  /** Takes what it has thrown, or a task of it. */
  void failed(Throwable failure) {
    Throwable found = Objections.find(failure);
    if (found != null) {
      objected(found);
    }
  }

  /** For a listener's call, the last objection to it or to a task of it, or null. */
  @Nullable Throwable objection() {
    return objection;
  }

  /** As {@link TaskOwner#taskGiven}. Only a listener's offset waits, and for no recurring task. */
  Runnable taskGiven() {
    return isPartOfJob() ? outermost().tasks.add() : TaskOwner.UNAWAITED;
  }

  boolean isPartOfJob() {
    return isForListener() && !recurs && !isInRecurringTask();
  }

  /** Refuses a task that has yet to start, if its job is to be delivered again. */
  void requireWanted() {
    if (!isInRecurringTask() && !outermost().tasks.awaitTurn()) {
      Refused why = Refused.leaseExpired("the task's job will be delivered again");
      // A batch may have jobs of partitions that have not gone back yet.
      refused(why);
      outermost().tasks.refuseFutures();
      throw why.unchecked();
    }
  }

  void refuseFuturesIfSpoiled() {
    if (isPartOfJob() && outermost().spoiledBy != null) {
      outermost().tasks.refuseFutures();
    }
  }

  /** Refuses a commit for a job whose partition may have another owner, who has got further. */
  void requirePartition() throws Refused {
    if (isPartOfJob() && outermost().tasks.mayBeOvertaken()) {
      throw Refused.leaseExpired("the job will be delivered again, perhaps to another consumer");
    }
  }

  /** Those of the listener's call that it is part of, if they may be queued. */
  ListenerSends.@Nullable Call sends() {
    return isPartOfJob() ? outermost().tasks.sends() : null;
  }

  /** Waits for the sends that its commit must not overtake, and refuses it if one has failed. */
  void requireSent() throws Refused {
    ListenerSends.Call sends = sends();
    if (sends != null) {
      sends.beforeCommit();
    }
  }

  /** As {@link #refused}. A part that has ended can no longer pass its refusal on to the job. */
  void sendRefused(Refused why) {
    refused(why);
    Ticket revoked = why.ticket();
    if (revoked != null && tickets().contains(revoked)) {
      outermost().spoil(why);
    }
  }

  /** What its commits must show their database, if it is part of a job. */
  Tenures.@Nullable Claim claim() {
    return isPartOfJob() ? outermost().tasks.claim() : null;
  }

  /** For a listener's call. */
  OpenTasks tasks() {
    return tasks;
  }

  private void spoil(Refused why) {
    if (why.ticket() == null || spoiledBy == null) {
      spoiledBy = why;
    }
    Consumer<Refused> step = onSpoiled;
    if (step != null && !isInRecurringTask()) {
      step.accept(why);
    }
  }

  /** Its next run makes up for one that was refused. */
  private static boolean isInRecurringTask() {
    Work work = CURRENT.get();
    while (work != null && !work.isRecurringRun()) {
      work = work.outer;
    }
    return work != null;
  }

  private boolean isRecurringRun() {
    return role == Role.RECURRING || role == Role.RECURRING_EFFECT;
  }

  @Nullable Refused lastRefusal() {
    return lastRefusal;
  }

  @Nullable Response response() {
    return served().response;
  }

  /** Whether that is what {@link #identityOfOutermost} gave inside it. */
  boolean hasIdentity(Object other) {
    return identity.equals(other);
  }

  Object identity() {
    return identity;
  }

  void answerWith(Response answer) {
    response = answer;
  }

  boolean isForListener() {
    return outermost().role == Role.LISTENER || isForListenerAgain();
  }

  boolean isForListenerAgain() {
    return outermost().role == Role.LISTENER_AGAIN;
  }

  void becomeTimer() {
    role = Role.TIMER;
  }

  boolean isTimer() {
    return role == Role.TIMER;
  }

  /**
   * The work that a new task becomes part of. Earlier tasks and ended transactions have reported
   * all to it, and a long relay of tasks must not nest without end.
   */
  private Work pastEarlierTasks() {
    boolean hasReported = reportsBack && (unit != null || hasEnded());
    return hasReported && outer != null ? outer.pastEarlierTasks() : this;
  }

  /** Whether it is that giver, a transaction of it, or a run of its recurring effect. */
  boolean isThreadOf(Work giver) {
    if (role == Role.RECURRING_EFFECT) {
      return isWithin(giver.lastReportedTo());
    }
    return equals(giver) || (unit == null && outer != null && outer.isThreadOf(giver));
  }

  boolean isWithin(Work other) {
    return equals(other) || (outer != null && outer.isWithin(other));
  }

  /** The outermost work that is given all that this one reads. */
  Work lastReportedTo() {
    return reportsBack && outer != null ? outer.lastReportedTo() : this;
  }

  Work outermost() {
    return outer == null ? this : outer.outermost();
  }

  /** The outermost work, or the job that a thread of the application's own has begun inside it. */
  Work served() {
    return outer == null || isJobOfThread() ? this : outer.served();
  }

  private boolean isJobOfThread() {
    return role == Role.PART && outer != null && outer.isPlainTask();
  }

  /** Or a transaction of one. */
  boolean isPlainTask() {
    return role == Role.PLAIN_TASK || (unit == null && outer != null && outer.isPlainTask());
  }

  void becomePlainTask(List<Ticket> given) {
    role = Role.PLAIN_TASK;
    holdings.noteStart(given);
  }

  boolean mayServeOthers() {
    return mayServeOthers || (unit == null && outer != null && outer.mayServeOthers());
  }

  void setMayServeOthers(boolean value) {
    mayServeOthers = value;
  }

  /** The refusal that caused a failure of this work, or null. */
  @Nullable Refused refusalBehind(Throwable failure) {
    Refused shown = Refused.find(failure);
    return shown != null ? shown : lastRefusal;
  }

  Principal principal() {
    return holdings.principal();
  }

  /** Whether it is a transaction that is part of no other work, and so ends before its caller. */
  boolean isStandaloneTransaction() {
    return unit == null && (outer == null || outer.isStandaloneTransaction());
  }

  @Nullable Work outer() {
    return outer;
  }

  /** Whether the outer work has all of its tickets. */
  boolean reportsBack() {
    return reportsBack && outer != null;
  }

  synchronized boolean hasEnded() {
    return ended;
  }

  /** Returns false if it has ended. */
  synchronized boolean atEnd(Runnable step) {
    return !ended && atEnd.add(step);
  }

  static IllegalStateException unknownThread() {
    return new IllegalStateException(
        "guarded data was read on a thread that belongs to no request, listener or task, so its"
            + " tickets would be lost on the way to where it is used: use one of Spring's"
            + " executors, or do all of the work inside Work.begin(guard)");
  }

  /** Whether the thread is inside {@code guard.run}, which says under whose grant it acts. */
  static boolean isInEffect() {
    Permit permit = Permit.current();
    return permit != null && !(permit instanceof UnitOfWork);
  }

  private static boolean isNamedByEffect(List<Ticket> row) {
    return isInEffect() && Tickets.withCurrent(List.of()).containsAll(row);
  }

  /** Checks the tickets, and notes a missing lease. */
  void check(List<Ticket> tickets) throws Refused {
    try {
      guard.check(tickets);
    } catch (Refused refused) {
      if (refused.ticket() == null) {
        refused(refused);
      }
      throw refused;
    }
  }

  private void endPart() {
    if (isForListener()) {
      outermost().holdings.addEndedPart(holdings);
      // A part is still the job's work, and may have caught its refusal.
      Refused why = spoiledBy();
      if (why != null && !recurs) {
        outermost().spoil(why);
      }
    }
    Response answer = response();
    if (answer != null) {
      answer.partEnds(this);
    }
  }

  private Permit.Scope followEntities() {
    var entities = new PartEntities(this);
    Response answer = response();
    return () -> entities.end(answer == null ? kept -> {} : answer::hold);
  }

  /** A listener's task may have caught a refusal that only its unit knows of. */
  private void reportCaughtRefusal() {
    if (unit != null && spoiledBy == null && reportsBack() && isForListener()) {
      Refused why = spoiledBy();
      if (why != null) {
        refused(why);
      }
    }
  }

  private void end() {
    List<Runnable> steps;
    synchronized (this) {
      ended = true;
      steps = List.copyOf(atEnd);
    }
    steps.forEach(Runnable::run);
    holdings.end();
  }

  void nameByEffect() {
    holdings.actFor(principal().namedByEffect());
  }

  private void noteEffect(Permit effect) {
    if (!(effect instanceof UnitOfWork) && equals(CURRENT.get())) {
      holdings.addEffect(effect, !isRecurringRun());
    }
  }

  private void report(Consumer<Work> note) {
    note.accept(this);
    if (reportsBack && outer != null) {
      outer.report(note);
    }
  }

  static List<Ticket> union(Collection<Ticket> first, Collection<Ticket> second) {
    Set<Ticket> all = new LinkedHashSet<>(first);
    all.addAll(second);
    return List.copyOf(all);
  }
}
