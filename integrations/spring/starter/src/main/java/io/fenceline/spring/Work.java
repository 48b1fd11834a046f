package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.spring.Principal.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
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

  private final Guard guard;

  /** The work that it is part of. */
  private final @Nullable Work outer;

  /** Whether the outer work may be given what this one reads. */
  private final boolean reportsBack;

  /** Shows the tickets to the guard's sinks. A transaction's connection keeps track by itself. */
  private final @Nullable UnitOfWork unit;

  private final Sources sources = new Sources();
  private final List<Runnable> atEnd = new ArrayList<>();
  private volatile Principal principal;
  private volatile @Nullable Refused lastRefusal;
  private boolean ended;

  private Work(
      Guard guard, @Nullable Work outer, boolean reportsBack, boolean hasUnit, Principal alone) {
    this.guard = guard;
    this.outer = outer;
    this.reportsBack = reportsBack;
    unit = hasUnit ? new UnitOfWork(guard) : null;
    principal = outer == null ? alone : outer.principal;
    dependOnPrincipal();
  }

  /**
   * Begins work on this thread, until the scope is closed. Inside other work it has that work's
   * tickets too, but what it reads stays its own: finish with that data, and flush any buffer of
   * yours that holds it, before closing the scope.
   */
  public static Permit.Scope begin(Guard guard) {
    Work work =
        new Work(guard, CURRENT.get(), false, true, Principal.carried(Kind.JOB, Permit.current()));
    if (work.principal.kind() == Kind.UNKNOWN_THREAD || isInEffect()) {
      work.principal = work.principal.namedByEffect();
    }
    return work.enterUntilEnd();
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
   * No row gains the reader's tickets by being changed.
   *
   * @param reader the tickets of the reader's grants for the patient. With none, only the grants
   *     that the data came under are checked, which suits the app that it came from.
   */
  public void readFor(List<Ticket> reader) throws Refused {
    if (!reader.isEmpty()) {
      guard.check(reader);
    }
    principal = principal.withReader(reader);
    dependOnPrincipal();
    if (reportsBack && outer != null) {
      outer.readFor(reader);
    }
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

  /** For a task that this thread hands to another, and whose result it may use. */
  static Work ofTask(Guard guard, @Nullable Work submitter, @Nullable Permit permit) {
    Work work = new Work(guard, submitter, true, true, Principal.carried(Kind.JOB, permit));
    if (permit != null) {
      work.depend(permit.tickets());
      if (!(permit instanceof UnitOfWork)) {
        work.principal = work.principal.namedByEffect();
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
      guard.check(now.readers());
    }
    mayHaveRead(row);
  }

  /** Notes data that it holds without asking for a reader. */
  void mayHaveRead(List<Ticket> row) {
    report(work -> {
      work.sources.addRead(row);
      if (work.unit != null) {
        work.unit.add(row);
      }
    });
  }

  /** Notes data that may have been seen, so that a response is held to its tickets. */
  void mayHaveSeen(List<Ticket> tickets) {
    report(work -> work.sources.addOther(tickets));
  }

  /** Notes a row that it stores, whose data is then no longer the reader's alone. */
  void stored(List<Ticket> row) {
    report(work -> work.sources.addStored(row));
  }

  /** Notes a cache's miss, after which the entry is filled with what is read for it. */
  void missed(Object entry) {
    sources.addMissed(entry);
  }

  /**
   * The tickets for a cache's entry. One that was not missed is put there by the work's own choice,
   * and may hold what its reader sent.
   */
  List<Ticket> ticketsOfEntry(Object entry) {
    for (Work work = this; work != null; work = work.outer) {
      if (work.sources.takeMissed(entry)) {
        return ticketsOfData();
      }
    }
    return union(tickets(), ticketsOfData());
  }

  /** Notes a refusal, in case the exception that ends the work no longer shows it. */
  void refused(Refused why) {
    report(work -> work.lastRefusal = why);
  }

  @Nullable Refused lastRefusal() {
    return lastRefusal;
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
    if (unit != null) {
      unit.add(tickets);
    }
  }

  private void noteEffect(Permit effect) {
    if (!(effect instanceof UnitOfWork) && equals(CURRENT.get())) {
      List<Ticket> tickets = effect.tickets();
      report(work -> work.sources.addEffect(tickets));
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
