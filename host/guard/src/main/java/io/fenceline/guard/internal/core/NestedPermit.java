package io.fenceline.guard.internal.core;

import static java.util.Objects.requireNonNull;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Prerequisite;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What all permits share: being a thread's current one, and being nested in another. */
public abstract class NestedPermit implements Permit {
  static final Scope NOTHING_TO_UNDO = () -> {};

  private static final ThreadLocal<@Nullable NestedPermit> CURRENT = new ThreadLocal<>();
  private static final ThreadLocal<List<Consumer<Permit>>> WATCHERS =
      ThreadLocal.withInitial(CopyOnWriteArrayList::new);

  private @Nullable Guard guard;
  private volatile @Nullable NestedPermit enclosing;
  private volatile List<Ticket> readers = List.of();
  private volatile List<Prerequisite> prerequisites = List.of();
  private volatile @Nullable Object owner;

  private volatile @Nullable Fetched fetched;

  /** For a unit of work, those of the open effects in it. This permit's monitor guards it. */
  private @Nullable Set<Gains> gainers;

  public static @Nullable NestedPermit current() {
    NestedPermit current = CURRENT.get();
    if (current == null) {
      return BegunPermits.newest();
    }
    OpenEffect begun =
        current instanceof OpenEffect effect && !effect.isEndingHere()
            ? BegunPermits.newestUnder(current)
            : null;
    return begun == null ? current : begun;
  }

  /** The permit of the thread's innermost {@link #makeCurrent}, or null. */
  static @Nullable NestedPermit innermost() {
    return CURRENT.get();
  }

  /** The newest permit that this thread has begun since another became current, or null. */
  public static @Nullable Permit begunInside() {
    return BegunPermits.newestUnder(CURRENT.get());
  }

  /** The newest permit that this thread has begun for itself, even if another is current. */
  public static @Nullable Permit begun() {
    return BegunPermits.newest();
  }

  public static Scope addWatcher(Consumer<Permit> watcher) {
    List<Consumer<Permit>> watchers = WATCHERS.get();
    watchers.add(watcher);
    return () -> watchers.remove(watcher);
  }

  public static Scope outside() {
    NestedPermit before = CURRENT.get();
    CURRENT.set(null);
    Runnable resume = BegunPermits.suspend();
    return () -> {
      CURRENT.set(before);
      resume.run();
    };
  }

  /** Called once, before anyone else has the permit. */
  public final void setGuard(Guard guard) {
    this.guard = guard;
  }

  @Override
  public final Guard guard() {
    return requireNonNull(guard);
  }

  public final @Nullable NestedPermit enclosing() {
    return enclosing;
  }

  protected abstract List<Ticket> ownTickets();

  /** Without those of the permits that it is nested in. */
  public final List<Ticket> namedTickets() {
    return ownTickets();
  }

  /** Told of each effect that was cut short anywhere inside this permit. */
  protected void innerEffectAborted(Refused why) {}

  /** For a unit of work that is given these tickets, whether or not it had them already. */
  protected final synchronized void tellEffectsInside(Collection<Ticket> tickets) {
    if (gainers != null) {
      gainers.forEach(gains -> gains.add(tickets));
    }
  }

  /** Has the units of work from here out to the next effect add to these, until the scope ends. */
  final Scope feed(Gains gains) {
    synchronized (this) {
      if (gainers == null) {
        gainers = new HashSet<>();
      }
      gainers.add(gains);
    }
    NestedPermit outer = enclosing;
    Scope further =
        outer == null || outer instanceof OpenEffect ? NOTHING_TO_UNDO : outer.feed(gains);
    return () -> {
      further.close();
      synchronized (this) {
        requireNonNull(gainers).remove(gains);
      }
    };
  }

  /** Called when it first becomes nested. */
  void nestedIn(NestedPermit outer) {}

  @Override
  public final List<Ticket> tickets() {
    return tickets(true);
  }

  /** Without those that it or the permits around it have only {@linkplain Fetched fetched}. */
  public final List<Ticket> firmTickets() {
    return tickets(false);
  }

  private List<Ticket> tickets(boolean withFetched) {
    NestedPermit outer = enclosing;
    List<Ticket> own = withFetched ? union(ownTickets(), fetchedTickets()) : ownTickets();
    return outer == null
        ? own
        : union(own, outer.tickets(withFetched && !(this instanceof OpenEffect)));
  }

  final List<Ticket> fetchedTickets() {
    Fetched known = fetched;
    return known == null ? List.of() : known.tickets();
  }

  /** For an effect, those that its code has been given while it ran. */
  public final List<Ticket> fetchedInside() {
    Fetched known = fetched;
    return known == null ? List.of() : known.listAdded();
  }

  /** Those that it, or the nearest effect around it, needs as it {@link Fetched#doubt}s them. */
  public final List<Ticket> doubtedTickets() {
    if (this instanceof OpenEffect) {
      Fetched known = fetched;
      return known == null ? List.of() : known.doubted();
    }
    NestedPermit outer = enclosing;
    return outer == null ? List.of() : outer.doubtedTickets();
  }

  /** Its tickets, without those that it has for a doubt alone. */
  public final List<Ticket> undoubtedTickets() {
    if (doubtedTickets().isEmpty()) {
      return tickets();
    }
    Set<Ticket> onlyDoubted = new HashSet<>(doubtedTickets());
    union(firmTickets(), fetchedInside()).forEach(onlyDoubted::remove);
    return tickets().stream().filter(ticket -> !onlyDoubted.contains(ticket)).toList();
  }

  public final synchronized Fetched fetched() {
    if (fetched == null) {
      fetched = new Fetched();
    }
    return fetched;
  }

  @Override
  public final List<Ticket> readers() {
    NestedPermit outer = enclosing;
    return union(readers, outer == null ? List.of() : outer.readers());
  }

  /** Says that these of its tickets are only a reader's. */
  public final synchronized void markReaders(Collection<Ticket> tickets) {
    readers = union(readers, List.copyOf(tickets));
  }

  /** A framework's own record of the work that this permit, or the nearest around it, is for. */
  public final @Nullable Object owner() {
    NestedPermit outer = enclosing;
    return owner != null || outer == null ? owner : outer.owner();
  }

  public final void setOwner(@Nullable Object work) {
    owner = work;
  }

  /** What the effects that begin inside it need. */
  final List<Prerequisite> prerequisites() {
    return prerequisites;
  }

  final synchronized void require(Prerequisite added) {
    if (!prerequisites.contains(added)) {
      prerequisites = union(prerequisites, List.of(added));
    }
  }

  static <T> List<T> union(List<T> own, List<T> inherited) {
    if (inherited.isEmpty() || own.isEmpty()) {
      return own.isEmpty() ? inherited : own;
    }
    Set<T> all = new LinkedHashSet<>(own);
    all.addAll(inherited);
    return List.copyOf(all);
  }

  @Override
  public final Scope makeCurrent() {
    NestedPermit before = CURRENT.get();
    boolean unused = nestIn(before);
    announce();
    CURRENT.set(this);
    return () -> {
      CURRENT.set(before);
      BegunPermits.moveOut(this, before);
    };
  }

  /** Makes this the current permit, without nesting it in the one that was. */
  final Scope takeOverThread() {
    NestedPermit before = CURRENT.get();
    CURRENT.set(this);
    return () -> CURRENT.set(before);
  }

  /** False if it is nested already, or cannot be. */
  final boolean nestIn(@Nullable NestedPermit outer) {
    if (outer == null || enclosing != null || outer.isWithin(this)) {
      return false;
    }
    enclosing = outer;
    nestedIn(outer);
    return true;
  }

  final void unnest() {
    enclosing = null;
  }

  final void announce() {
    WATCHERS.get().forEach(watcher -> watcher.accept(this));
  }

  private boolean isWithin(NestedPermit other) {
    NestedPermit outer = enclosing;
    return equals(other) || (outer != null && outer.isWithin(other));
  }

  @Override
  public Scope onAbort(Runnable hook) {
    NestedPermit outer = enclosing;
    return outer == null ? NOTHING_TO_UNDO : outer.onAbort(hook);
  }

  @Override
  public boolean onFinish(Finisher step) {
    return false;
  }

  /** Throws if an effect that this one is nested in, and that is still open, should stop. */
  final void checkEnclosing() throws Refused {
    for (NestedPermit outer = enclosing; outer != null; outer = outer.enclosing) {
      if (outer instanceof OpenEffect effect) {
        effect.checkIfOpen();
      }
    }
  }

  /** Tells this permit, and those that it is nested in, of a refusal that its code never saw. */
  public final void reportSwallowed(Refused why) {
    innerEffectAborted(why);
    reportAbort(why);
  }

  /**
   * Tells the current permit of a refusal for want of a lease or of room, which its code may catch.
   * Unlike a revoke, that may have left no sign by the time that the work ends.
   */
  public static void reportIfPassing(Refused why) {
    NestedPermit permit = current();
    if (permit != null && why.ticket() == null) {
      permit.reportSwallowed(why);
    }
  }

  final void reportAbort(Refused why) {
    for (NestedPermit outer = enclosing; outer != null; outer = outer.enclosing) {
      outer.innerEffectAborted(why);
    }
  }
}
