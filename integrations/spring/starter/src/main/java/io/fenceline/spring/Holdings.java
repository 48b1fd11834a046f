package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.spi.Integration;
import io.fenceline.spring.Principal.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tickets of one {@link Work}. Its commits, sends and sinks are checked under those of its
 * unit, its response under those of its sources, and its rows inherit from its sources and its
 * principal. A ticket that one of them missed would let data out, so nothing else changes any of
 * them.
 *
 * <ul>
 *   <li>No ticket is ever taken away.
 *   <li>Those of the principal, and of all that has been read, are among the sources' and the
 *       unit's.
 *   <li>If it {@link #reportsBack}, the outer work has read all that it has.
 *   <li>Nothing is read beyond {@link #readableNow}.
 * </ul>
 */
final class Holdings {
  private final @Nullable Holdings outer;

  /** Whether the outer work may be given what this one reads. */
  private final boolean reportsBack;

  /** Shows the tickets to the guard's sinks. A transaction has none: its connection keeps track. */
  private final @Nullable UnitOfWork unit;

  private final Sources sources = new Sources();

  /** One serves the outermost work and all inside it. */
  private Leftovers leftovers;

  /** For a listener's call, those of its parts that have ended. */
  private final Set<Ticket> ofParts = ConcurrentHashMap.newKeySet(1);

  private final Map<Set<Ticket>, Set<Set<Ticket>>> updated = new ConcurrentHashMap<>();

  /** The running tasks between it and the outer work, which may be waiting for its result. */
  private volatile List<Holdings> waiters = List.of();

  private volatile boolean hasEnded;

  /** For a plain task, all that it may have been given by its giver. */
  private List<Ticket> atStart = List.of();

  private volatile Principal principal;
  private volatile boolean namedReader;

  /** All that it may read, if its results can reach an effect that has no work around it. */
  private volatile @Nullable Set<Ticket> readable;

  /** The last task of such an effect that came to run inside it, as a future's stage can. */
  private volatile @Nullable Permit guest;

  private final @Nullable Object originAtStart = Integration.unownedTask();

  /** The principal counts only if there is no outer work. */
  Holdings(
      @Nullable Holdings outer, boolean reportsBack, @Nullable UnitOfWork unit, Principal alone) {
    this.outer = outer;
    this.reportsBack = reportsBack;
    this.unit = unit;
    leftovers = outer == null ? new Leftovers() : outer.leftovers;
    principal = outer == null ? alone : outer.principal;
    readable = reportsBack && outer != null ? outer.readable : null;
    actFor(principal);
  }

  Leftovers leftovers() {
    return leftovers;
  }

  /** For a part of a transaction that no work is around, and whose reads no other unit shows. */
  void showOuterReads() {
    for (Holdings each = outer; each != null; each = each.outer) {
      show(List.copyOf(each.ticketsRead()));
    }
  }

  /** Those of all that it may have read itself. */
  Set<Ticket> ticketsRead() {
    return sources.ofReads();
  }

  Principal principal() {
    return principal;
  }

  /** The earlier principal's tickets stay. */
  void actFor(Principal next) {
    depend(next.tickets());
    if (unit != null && !next.readers().isEmpty()) {
      unit.addReaders(next.readers());
    }
    principal = next;
  }

  /** For a task, whose submitter may be further in than the work that it reports to. */
  void takeAfter(Holdings submitter) {
    readable = reportsBack ? submitter.readable : null;
    actFor(submitter.principal);
    Holdings whole = outer;
    while (whole != null && whole.unit == null) {
      whole = whole.outer;
    }
    if (reportsBack && unit != null && whole != null && whole.unit != null) {
      // It may be given what its giver or another task reads later.
      Integration.follow(unit, whole.unit);
    }
    if (reportsBack) {
      waiters =
          Stream.concat(submitter.waiters.stream(), Stream.of(submitter))
              .filter(each -> !each.hasEnded && !each.equals(outer))
              .toList();
    }
  }

  void noteStart(List<Ticket> given) {
    atStart = given;
  }

  /** A copy of what it and the work around it have by now, which follows nothing further. */
  Holdings snapshot() {
    var copy = new Holdings(null, false, null, principal);
    copy.leftovers = leftovers;
    copy.namedReader = hasNamedReader();
    Set<Ticket> known = new LinkedHashSet<>(tickets());
    copy.mayHaveSeen(List.copyOf(known));
    known.addAll(ticketsOfData());
    known.addAll(askers());
    allSources().forEach(each -> copy.sources.addAll(each.within(known)));
    return copy;
  }

  /** Its own, and then those of the work that it is part of. */
  List<Sources> allSources() {
    List<Sources> all = new ArrayList<>();
    for (Holdings each = this; each != null; each = each.outer) {
      all.add(each.sources);
    }
    return all;
  }

  /** Starts from what that task began with and has read itself, and follows nothing further. */
  void copyKnownTo(Holdings task, List<Ticket> firm) {
    Set<Ticket> known = new LinkedHashSet<>(firm);
    known.addAll(task.atStart);
    known.addAll(task.ticketsFrom(0));
    depend(firm);
    mayHaveSeen(List.copyOf(known));
    Integration.addFetched(Objects.requireNonNull(unit), known);
    task.allSources().forEach(each -> sources.addAll(each.within(known)));
    show(List.copyOf(sources.ofReads()));
  }

  /** Those that a task which is given under that permit depends on from its start. */
  static List<Ticket> firmUnder(Permit permit, boolean hasGiver) {
    return hasGiver && permit instanceof UnitOfWork
        ? Integration.firmTickets(permit)
        : Integration.undoubtedTickets(permit);
  }

  void addReader(List<Ticket> reader) {
    report(each -> {
      each.actFor(each.principal.withReader(reader));
      each.namedReader = true;
    });
  }

  /** Whether a reader was named in it, or in work that it is part of. */
  boolean hasNamedReader() {
    return namedReader || (outer != null && outer.hasNamedReader());
  }

  /** For tickets that this work alone needs, and that no data came under. */
  void depend(List<Ticket> tickets) {
    show(tickets);
    sources.addOther(tickets);
  }

  void addRead(List<Ticket> row) {
    requireReadable(row);
    Set<Ticket> source = Set.copyOf(row);
    report(each -> {
      each.showRead(row);
      each.sources.addRead(source, row);
    });
    mayHaveReached(row);
  }

  /** Notes all that an entity leads to, if an ended part has left one with these tickets. */
  void mayHaveReached(List<Ticket> entity) {
    if (!leftovers.isEmpty() && leftovers.has(Set.copyOf(entity))) {
      mayHaveRead(leftovers.reachedFrom(List.of(Set.copyOf(entity))));
    }
  }

  /** Notes a value that may hold data of any of these tickets, so no row can inherit from it. */
  void mayHaveRead(List<Ticket> tickets) {
    requireReadable(tickets);
    mayBeGiven(tickets);
  }

  /** The same for a value that other work hands it. No limit of its own may fail that work. */
  void mayBeGiven(List<Ticket> tickets) {
    report(each -> {
      each.showRead(tickets);
      each.sources.addGuess(tickets);
    });
  }

  /** Notes data that may have been seen, so that a response is held to its tickets. */
  void mayHaveSeen(List<Ticket> tickets) {
    report(each -> each.sources.addOther(tickets));
  }

  /** Notes a row that it stores, whose data is then no longer the reader's alone. */
  void stored(List<Ticket> row) {
    report(each -> each.sources.addStored(row));
  }

  /**
   * As {@link #stored}, for data whose tickets no connection sees, and its commit needs. They are a
   * guess for its other rows, which would otherwise gain them from the unit.
   */
  void writes(List<Ticket> data) {
    List<Ticket> gained = data.stream().filter(t -> !principal.readers().contains(t)).toList();
    report(each -> {
      each.depend(data);
      each.sources.addGuess(gained);
    });
    stored(data);
  }

  /** Notes an effect that has begun inside it. A run of a recurring task has no guests. */
  void addEffect(Permit effect, boolean mayBeGuest) {
    Object origin = Integration.unownedTask();
    if (mayBeGuest && origin != null && !origin.equals(originAtStart) && openGuest() == null) {
      guest = effect;
    }
    List<Ticket> tickets = Integration.firmTickets(effect);
    List<Ticket> named = Integration.namedTickets(effect);
    List<Ticket> readers = principal.readers().stream().filter(named::contains).toList();
    List<Ticket> askers = readers.isEmpty() || EffectOpener.isOutput() ? readers : List.of();
    List<Ticket> ofData = named.stream().filter(ticket -> !askers.contains(ticket)).toList();
    report(each -> {
      each.sources.addAskers(askers);
      each.sources.addEffect(tickets, ofData);
    });
    List<Ticket> values = ticketsReturned();
    if (!values.isEmpty() && !EffectOpener.isOutput()) {
      Integration.doubt(effect, values);
    }
    if (!isCovered(effect, named) && !EffectOpener.isOutput()) {
      Integration.passOutward(effect);
      report(each -> {
        if (each.unit != null) {
          Integration.addFetched(each.unit, named);
        }
        each.waiters.forEach(waiter -> waiter.sources.addOther(named));
      });
    }
  }

  /** Notes a value that an effect has returned, and that any later effect may use. */
  void addReturned(List<Ticket> value) {
    report(each -> each.sources.addReturned(value));
  }

  private List<Ticket> ticketsReturned() {
    List<Ticket> own = sources.returned();
    List<Ticket> around = outer == null ? List.of() : outer.ticketsReturned();
    return around.isEmpty() ? own : Work.union(around, own);
  }

  /** Whether the effect only repeats its work's tickets, as most of Fenceline's outputs do. */
  private boolean isCovered(Permit effect, List<Ticket> named) {
    return unit == null
        ? outer != null && outer.isCovered(effect, named)
        : unit.hasAll(named) && !Integration.isInsideEffect(effect);
  }

  /** Notes a call to another service, whose answer may be meant for its readers. */
  void addOwnAskers() {
    addAskers(principal.readers());
  }

  void addAskers(Collection<Ticket> readers) {
    report(each -> each.sources.addAskers(readers));
  }

  /** A value of the reader's own is a source too, although its effect brings no new ticket. */
  void addHandedOver(List<Ticket> value) {
    if (principal.readers().containsAll(value)) {
      report(each -> each.sources.addHandedOver(value));
    }
  }

  void addEndedPart(Holdings part) {
    ofParts.addAll(part.ticketsFrom(0));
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

  /** Narrows what it may read. */
  void limitTo(Collection<Ticket> limit) {
    readable = narrowed(readable, limit);
  }

  /** Its own limit, narrowed by those of the guests that are open around it. Null for none. */
  @Nullable Set<Ticket> readableNow() {
    Set<Ticket> allowed = readable;
    for (Holdings each = this; each != null; each = each.reportsBack ? each.outer : null) {
      Permit task = each.openGuest();
      if (task != null) {
        allowed = narrowed(allowed, task.tickets());
      }
    }
    return allowed;
  }

  /** Its own, and those of the work that it is part of. */
  List<Ticket> tickets() {
    return outer == null ? ticketsFrom(0) : Work.union(outer.tickets(), ticketsFrom(0));
  }

  /** Its own tickets in the order that it got them, from the nth on. */
  List<Ticket> ticketsFrom(int index) {
    return sources.ticketsFrom(index);
  }

  /** Whether it, or the work that it is part of, has saved data under the ticket. */
  boolean hasStored(Ticket ticket) {
    return sources.hasStored(ticket) || (outer != null && outer.hasStored(ticket));
  }

  /**
   * For its caller to fill with the tickets of the rows that SQL has changed under those. A work
   * shares it with its transactions and tasks, but not with its parts.
   */
  Set<Set<Ticket>> rowsUpdatedUnder(Set<Ticket> tickets) {
    return reportsBack && outer != null
        ? outer.rowsUpdatedUnder(tickets)
        : updated.computeIfAbsent(tickets, unused -> ConcurrentHashMap.newKeySet());
  }

  boolean hasOwn(Ticket ticket) {
    return sources.has(ticket);
  }

  /** For a listener's call, the tickets of all that its exception may quote. */
  List<Ticket> ticketsWithParts() {
    return Work.union(tickets(), ofParts);
  }

  /** What a copy that other readers may be given depends on: all but this reader's own grants. */
  List<Ticket> ticketsOfData() {
    return ticketsOfData(allSources(), principal);
  }

  static List<Ticket> ticketsOfData(List<Sources> sources, Principal principal) {
    Set<Ticket> all = new LinkedHashSet<>();
    for (int i = sources.size() - 1; i >= 0; i--) {
      all.addAll(sources.get(i).ticketsFrom(0));
    }
    if (principal.kind() == Kind.READER) {
      principal.readers().forEach(all::remove);
    }
    sources.forEach(each -> all.addAll(each.ofData()));
    return List.copyOf(all);
  }

  /**
   * The readers for whom it may have had an answer from outside, besides {@link #ticketsOfData}.
   */
  Set<Ticket> askers() {
    Set<Ticket> all = new HashSet<>();
    for (Holdings each = this; each != null; each = each.outer) {
      all.addAll(each.sources.askers());
    }
    if (!all.isEmpty()) {
      ticketsOfData().forEach(all::remove);
    }
    return all;
  }

  /** The tickets of the effects that began inside it, if it is a transaction. */
  List<Ticket> ticketsOfTransaction() {
    return unit == null ? ticketsFrom(0) : List.of();
  }

  /** The tickets of one such row or effect, from which data that it stores may come, or null. */
  @Nullable Set<Ticket> findSource(Predicate<Set<Ticket>> wanted) {
    // Inside guard.run the effects that came before it are over, and its own tickets are known.
    Permit permit = Permit.current();
    Predicate<Set<Ticket>> counts;
    if (permit != null && Work.isInEffect()) {
      List<Ticket> inner = Integration.fetchedInside(permit);
      counts = effect -> !Collections.disjoint(effect, inner);
    } else {
      // Nor is one that is open around a part a source apart from the others.
      Set<Ticket> open = Integration.ticketsOfEffectsAround(permit);
      counts = effect -> !open.containsAll(effect);
    }
    Set<Ticket> found = sources.find(wanted, counts);
    return found != null || outer == null ? found : outer.findSource(wanted);
  }

  /** Whether it holds a value that may have come under any of some such tickets. */
  boolean hasGuess(Predicate<Set<Ticket>> wanted) {
    return sources.hasGuess(wanted) || (outer != null && outer.hasGuess(wanted));
  }

  boolean hasEnded() {
    return hasEnded;
  }

  void end() {
    hasEnded = true;
    // A relay of tasks must not keep all the earlier ones alive.
    waiters = waiters.stream().filter(each -> !each.hasEnded).toList();
    assertInvariants();
  }

  /**
   * Call it as the work ends. Other threads may still be adding, which {@link #report} allows for.
   */
  void assertInvariants() {
    Set<Ticket> needed = sources.ofReads();
    if (reportsBack && outer != null && !outer.sources.hasAll(needed)) {
      throw new AssertionError("a work has read data whose tickets the work around it lacks");
    }
    needed.addAll(principal.tickets());
    if (!sources.hasAll(needed) || (unit != null && !unit.hasAll(needed))) {
      throw new AssertionError("a work's outputs are not checked under all that it has read");
    }
  }

  private void requireReadable(List<Ticket> tickets) {
    Set<Ticket> allowed = readableNow();
    if (allowed != null && !allowed.containsAll(tickets)) {
      throw Work.unknownThread();
    }
  }

  private static Set<Ticket> narrowed(@Nullable Set<Ticket> allowed, Collection<Ticket> limit) {
    Set<Ticket> both = new HashSet<>(limit);
    if (allowed != null) {
      both.retainAll(allowed);
    }
    return both;
  }

  private @Nullable Permit openGuest() {
    Permit task = guest;
    return task == null || task.remaining().isZero() ? null : task;
  }

  private void showRead(List<Ticket> tickets) {
    show(tickets);
    waiters.forEach(waiter -> waiter.show(tickets));
  }

  private void show(List<Ticket> tickets) {
    if (unit != null) {
      unit.add(tickets);
    }
  }

  /** From the outside in, so that the invariants hold at every moment. */
  private void report(Consumer<Holdings> note) {
    if (reportsBack && outer != null) {
      outer.report(note);
    }
    note.accept(this);
  }
}
