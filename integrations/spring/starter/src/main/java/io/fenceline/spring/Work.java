package io.fenceline.spring;

import io.fenceline.base.Ticket;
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
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RunnableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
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

  /** Shows the tickets to the guard's sinks. A transaction's connection keeps track by itself. */
  private final @Nullable UnitOfWork unit;

  private final Sources sources = new Sources();
  private final Set<Ticket> ofParts = ConcurrentHashMap.newKeySet(1);
  private final OpenTasks tasks = new OpenTasks();
  private final List<Runnable> atEnd = new ArrayList<>();
  private volatile Principal principal;
  private volatile @Nullable Refused lastRefusal;
  private volatile @Nullable Refused spoiledBy;
  private volatile @Nullable Throwable objection;

  /** The guard's last refusal, for a hold or for want of a lease, of its own thread. */
  private volatile @Nullable Refused unconfirmed;

  /** The same for all that is inside it, if it is the outermost. */
  private volatile @Nullable Refused anyUnconfirmed;

  private volatile Role role = Role.OTHER;
  private volatile @Nullable Response response;
  private volatile boolean namedReader;
  private boolean ended;
  private volatile boolean partsLeftEntities;
  private volatile @Nullable Consumer<Refused> onSpoiled;

  /** All that it may read, if its results can reach an effect that has no work around it. */
  private volatile @Nullable Set<Ticket> readable;

  private final @Nullable Object originAtStart = Integration.unownedTask();

  /** The last task of such an effect that came to run inside it, as a future's stage can. */
  private volatile @Nullable Permit guest;

  /** Whether it is, or comes from, a later run on a JDK scheduler, for which no job answers. */
  private volatile boolean recurs;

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
    OTHER
  }

  /**
   * Stands for it in the guard.
   *
   * @param limit all that a task's giver could read at the hand-off, or null
   * @param recurs whether the task is, or comes from, a later run on a JDK scheduler
   */
  private record Owner(Work work, @Nullable Set<Ticket> limit, boolean recurs)
      implements TaskOwner {
    @Override
    public TaskOwner atHandOff() {
      Work giver = CURRENT.get();
      return giver == null ? this : new Owner(work, giver.readableNow(), recurs);
    }

    @Override
    public TaskOwner ofRepeats() {
      return new Owner(work, limit, true);
    }

    @Override
    public boolean answersForEveryTask() {
      return work.isForListener();
    }

    @Override
    public void taskRefused(Refused why) {
      if (work.isForListener() && !recurs) {
        work.refused(why);
      }
    }

    @Override
    public void taskNeverStarted() {
      if (!recurs && work.isPartOfJob() && work.outermost().spoiledBy != null) {
        work.outermost().tasks.refuseFutures();
      }
    }

    @Override
    public void futureMade(RunnableFuture<?> future) {
      if (!recurs && work.isPartOfJob()) {
        work.outermost().tasks.addFuture(future);
      }
    }

    @Override
    public void taskFailed(Exception failure) {
      TaskOwner.super.taskFailed(failure);
      if (!recurs) {
        work.failed(failure);
      }
    }

    @Override
    public Runnable taskGiven() {
      return recurs ? UNAWAITED : work.taskGiven();
    }

    /** A task on any thread is work of its own, and part of its giver's. */
    @Override
    public Permit.Scope enterTask(List<Ticket> tickets) {
      if (!recurs) {
        work.requireWanted();
      }
      Work here = CURRENT.get();
      Work task =
          ofTask(work.guard, here != null && here.isWithin(work) ? here : work, null, true, recurs);
      task.depend(tickets);
      task.principal = task.principal.namedByEffect();
      return task.limitedTo(limit).enterUntilEnd();
    }
  }

  /** What a request's response has to know of the works inside it. */
  interface Response {
    /** One of them lacked a lease, whoever caught that. */
    void interrupted(Refused why, boolean inPart);

    void partEnds(Work part);

    /** Data of these tickets outlasts its part, and may yet be sent. */
    void hold(List<Ticket> tickets);
  }

  private Work(
      Guard guard, @Nullable Work outer, boolean reportsBack, boolean hasUnit, Principal alone) {
    this.guard = guard;
    this.outer = outer;
    this.reportsBack = reportsBack;
    unit = hasUnit ? new UnitOfWork(guard) : null;
    principal = outer == null ? alone : outer.principal;
    recurs = outer != null && outer.recurs;
    readable = reportsBack && outer != null ? outer.readable : null;
    if (unit != null) {
      unit.setOwner(new Owner(this, null, recurs));
    }
    dependOnPrincipal();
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
    Work work =
        new Work(guard, CURRENT.get(), false, true, Principal.carried(Kind.JOB, Permit.current()));
    if (work.principal.kind() == Kind.UNKNOWN_THREAD || isInEffect()) {
      work.principal = work.principal.namedByEffect();
    }
    work.role = Role.PART;
    Permit.Scope scope = work.enterUntilEnd();
    return () -> {
      try (scope) {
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
    principal = principal.withReader(reader);
    namedReader = true;
    dependOnPrincipal();
    if (reportsBack && outer != null) {
      outer.readFor(reader);
    }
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
    principal = principal.withNothingFromReaders();
  }

  /** Every ticket that it has come to depend on, as data derived from all of it must carry. */
  public List<Ticket> tickets() {
    List<Ticket> own = sources.ticketsFrom(0);
    return outer == null ? own : union(outer.tickets(), own);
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
    return TaskOwner.of(Permit.current()) instanceof Owner owner ? owner.work() : null;
  }

  /** Advice that makes a call with no work and no permit, for an object that serves everyone. */
  static @Nullable Object proceedOutside(MethodInvocation call) throws Throwable {
    Work before = CURRENT.get();
    CURRENT.set(null);
    try (Permit.Scope noPermit = Permit.outside()) {
      return call.proceed();
    } finally {
      CURRENT.set(before);
    }
  }

  /** Stands for this thread's outermost work. */
  static Object identityOfOutermost() {
    Work work = CURRENT.get();
    return work == null ? NO_WORK : work.outermost().identity;
  }

  /** Stands for the part that this thread is in, or is null. */
  static @Nullable Object identityOfPart() {
    Work work = CURRENT.get();
    while (work != null && work.role != Role.PART) {
      work = work.outer;
    }
    return work == null ? null : work.identity;
  }

  /**
   * For a task that this thread hands to another.
   *
   * @param reportsBack whether the submitter may use its result, as it cannot a recurring task's
   */
  static Work ofTask(
      Guard guard, @Nullable Work submitter, @Nullable Permit permit, boolean reportsBack) {
    return ofTask(guard, submitter, permit, reportsBack, submitter != null && submitter.recurs);
  }

  private static Work ofTask(
      Guard guard,
      @Nullable Work submitter,
      @Nullable Permit permit,
      boolean reportsBack,
      boolean recurs) {
    Work giver = submitter == null ? null : submitter.pastEarlierTasks();
    Work work = new Work(guard, giver, reportsBack, true, Principal.carried(Kind.JOB, permit));
    work.recurs = recurs;
    if (submitter != null) {
      work.principal = submitter.principal;
      work.readable = reportsBack ? submitter.readable : null;
      work.dependOnPrincipal();
    }
    if (reportsBack && giver != null && giver.unit != null && work.unit != null) {
      work.unit.setOwner(new Owner(giver, null, recurs));
    }
    work.role = reportsBack ? Role.OTHER : Role.RECURRING;
    if (permit != null) {
      work.depend(permit.tickets());
      if (!(permit instanceof UnitOfWork)) {
        work.principal = work.principal.namedByEffect();
        if (reportsBack && (submitter == null || submitter.isStandaloneTransaction())) {
          work.readable = Set.copyOf(permit.tickets());
        }
      }
    }
    return work;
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
    Principal now = principal;
    if (now.kind() == Kind.UNKNOWN_THREAD && !isInEffect()) {
      throw unknownThread();
    }
    if (now.kind() == Kind.UNKNOWN_READER && !isInEffect()) {
      throw new NoReaderException();
    }
    if (now.kind() == Kind.READER && !now.readers().isEmpty()) {
      check(now.readers());
    }
    requireReadable(row);
    report(work -> {
      work.sources.addRead(row);
      work.show(row);
    });
  }

  /** Notes a value that may hold data of any of these tickets, so no row can inherit from it. */
  void mayHaveRead(List<Ticket> tickets) {
    requireReadable(tickets);
    report(work -> {
      work.sources.addGuess(tickets);
      work.show(tickets);
    });
  }

  /** Narrows what it may read to what its submitter could at the hand-off. */
  Work limitedTo(@Nullable Set<Ticket> limit) {
    if (limit != null) {
      readable = narrowed(readable, limit);
    }
    return this;
  }

  private void requireReadable(List<Ticket> tickets) {
    Set<Ticket> allowed = readableNow();
    if (allowed != null && !allowed.containsAll(tickets)) {
      throw unknownThread();
    }
  }

  /** Its own limit, narrowed by those of the guests that are open around it. Null for none. */
  @Nullable Set<Ticket> readableNow() {
    Set<Ticket> allowed = readable;
    for (Work work = this; work != null; work = work.reportsBack ? work.outer : null) {
      Permit task = work.openGuest();
      if (task != null) {
        allowed = narrowed(allowed, task.tickets());
      }
    }
    return allowed;
  }

  private static Set<Ticket> narrowed(@Nullable Set<Ticket> allowed, Collection<Ticket> limit) {
    Set<Ticket> both = new HashSet<>(limit);
    if (allowed != null) {
      both.retainAll(allowed);
    }
    return both;
  }

  /** Notes data that may have been seen, so that a response is held to its tickets. */
  void mayHaveSeen(List<Ticket> tickets) {
    report(work -> work.sources.addOther(tickets));
  }

  /** Notes a row that it stores, whose data is then no longer the reader's alone. */
  void stored(List<Ticket> row) {
    report(work -> work.sources.addStored(row));
  }

  /** As {@link #stored}, for data whose tickets no connection sees, and its commit needs. */
  void writes(List<Ticket> data) {
    report(work -> {
      work.sources.addStored(data);
      work.depend(data);
    });
  }

  /** Has this thread's work note the refusal, and returns what to throw. */
  static UncheckedRefused refusal(Refused why) {
    Work work = CURRENT.get();
    if (work != null) {
      work.refused(why);
    }
    return why.unchecked();
  }

  /** Notes a cache's miss, after which the entry is filled with what is read for it. */
  void missed(Object entry) {
    sources.addMissed(entry);
  }

  /** What has been read since the entry was missed, or null if it was not. */
  Sources.@Nullable Origin readSinceMiss(Object entry) {
    Sources.Origin read = sources.takeMissed(entry);
    return read != null || outer == null ? read : outer.readSinceMiss(entry);
  }

  /** Notes a refusal, since the application or a library may catch it. */
  void refused(Refused why) {
    report(work -> work.lastRefusal = why);
    Ticket ticket = why.ticket();
    boolean inPart = false;
    for (Work work = this; work != null; work = work.outer) {
      if (work.recurs == recurs && (ticket == null || work.sources.has(ticket))) {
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

  private boolean isPartOfJob() {
    return isForListener() && !recurs && !isInRecurringTask();
  }

  /** Refuses a task that has yet to start, if its job is to be delivered again. */
  private void requireWanted() {
    if (!isInRecurringTask() && !outermost().tasks.awaitTurn()) {
      Refused why = Refused.leaseExpired("the task's job will be delivered again");
      // A batch may have jobs of partitions that have not gone back yet.
      refused(why);
      outermost().tasks.refuseFutures();
      throw why.unchecked();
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
    while (work != null && work.role != Role.RECURRING) {
      work = work.outer;
    }
    return work != null;
  }

  /** Whether entities that an ended part has loaded are still in a persistence context. */
  boolean havePartsLeftEntities() {
    return outermost().partsLeftEntities;
  }

  /** For a listener's call, the tickets of all that its exception may quote. */
  List<Ticket> ticketsWithParts() {
    return union(tickets(), ofParts);
  }

  boolean wasRefused() {
    return lastRefusal != null;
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

  /** Whether {@link #readFor} was called in it, or in work that it is part of. */
  boolean hasNamedReader() {
    return namedReader || (outer != null && outer.hasNamedReader());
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

  private boolean isWithin(Work other) {
    return equals(other) || (outer != null && outer.isWithin(other));
  }

  Work outermost() {
    return outer == null ? this : outer.outermost();
  }

  /** The refusal that caused a failure of this work, or null. */
  @Nullable Refused refusalBehind(Throwable failure) {
    Refused shown = Refused.find(failure);
    return shown != null ? shown : lastRefusal;
  }

  Principal principal() {
    return principal;
  }

  /** The tickets of one such row or effect, from which data that it stores may come, or null. */
  @Nullable Set<Ticket> findSource(Predicate<Set<Ticket>> wanted) {
    // Inside guard.run the effects that came before it are over, and its own tickets are known.
    Set<Ticket> found = sources.find(wanted, !isInEffect());
    return found != null || outer == null ? found : outer.findSource(wanted);
  }

  /** Whether it holds a value that may have come under other tickets than these. */
  boolean hasGuessBeyond(Set<Ticket> known) {
    return sources.hasGuessBeyond(known) || (outer != null && outer.hasGuessBeyond(known));
  }

  /** What a copy that other readers may be given depends on: all but this reader's own grants. */
  List<Ticket> ticketsOfData() {
    Set<Ticket> all = new LinkedHashSet<>(tickets());
    if (principal.kind() == Kind.READER) {
      principal.readers().forEach(all::remove);
    }
    for (Work work = this; work != null; work = work.outer) {
      all.addAll(work.sources.ofData());
    }
    return List.copyOf(all);
  }

  /** The tickets of the effects that began inside it, if it is a transaction. */
  List<Ticket> ticketsOfTransaction() {
    return unit == null ? sources.ticketsFrom(0) : List.of();
  }

  /** Its own tickets in the order that it got them, from the nth on. */
  List<Ticket> ticketsFrom(int index) {
    return sources.ticketsFrom(index);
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
      outermost().ofParts.addAll(sources.ticketsFrom(0));
      // A part is still the job's work, and may have caught its refusal.
      Refused why = spoiledBy();
      if (why != null && !recurs) {
        outermost().spoil(why);
      }
    }
    Response answer = outermost().response;
    if (answer != null) {
      answer.partEnds(this);
    }
    if (Libraries.HIBERNATE) {
      Contexts.flush();
      List<Ticket> kept = Contexts.release(identity);
      if (!kept.isEmpty()) {
        outermost().partsLeftEntities = true;
      }
      if (answer != null) {
        answer.hold(kept);
      }
    }
  }

  private void show(List<Ticket> tickets) {
    if (unit != null) {
      unit.add(tickets);
    }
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
  }

  private void dependOnPrincipal() {
    depend(principal.tickets());
    if (unit != null) {
      unit.addReaders(principal.readers());
    }
  }

  private void depend(List<Ticket> tickets) {
    sources.addOther(tickets);
    show(tickets);
  }

  private void noteEffect(Permit effect) {
    if (!(effect instanceof UnitOfWork) && equals(CURRENT.get())) {
      noteGuest(effect);
      List<Ticket> tickets = effect.tickets();
      report(work -> work.sources.addEffect(tickets));
    }
  }

  private void noteGuest(Permit effect) {
    Object origin = Integration.unownedTask();
    if (origin != null
        && !origin.equals(originAtStart)
        && role != Role.RECURRING
        && openGuest() == null) {
      guest = effect;
    }
  }

  private @Nullable Permit openGuest() {
    Permit task = guest;
    return task == null || task.remaining().isZero() ? null : task;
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
