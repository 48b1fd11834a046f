package io.fenceline.guard.spi;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.internal.core.Fetched;
import io.fenceline.guard.internal.core.GiverLink;
import io.fenceline.guard.internal.core.NestedPermit;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.core.OpenGuards;
import io.fenceline.guard.internal.core.Origin;
import io.fenceline.guard.internal.core.TaskRuns;
import io.fenceline.guard.internal.gate.Declarations;
import io.fenceline.guard.internal.intercept.MapperCaches;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What an integration tells this JVM's guards, and asks of them. */
public final class Integration {
  private Integration() {}

  /**
   * For destinations that the integration guards itself. As {@link Gate#declare}, but the gate does
   * not look at the tickets of the thread that writes.
   */
  public static void declareOwn(String... destinations) {
    Declarations.INTEGRATIONS.add(List.of(destinations));
  }

  /** Leaves the caches of these MyBatis namespaces on, since they hold no patient's data. */
  public static void keepCaches(Collection<String> names) {
    MapperCaches.keep(names);
  }

  /** An open guard that may be of the ticket's cluster, and if possible has a lease, or null. */
  public static @Nullable Guard guardFor(Ticket ticket) {
    return OpenGuards.forTicket(ticket);
  }

  /** The tickets that an effect was begun with, without those of the permits around it. */
  public static List<Ticket> namedTickets(Permit effect) {
    return effect instanceof NestedPermit nested ? nested.namedTickets() : effect.tickets();
  }

  /** As {@link NestedPermit#firmTickets}, which are none for no permit. */
  public static List<Ticket> firmTickets(@Nullable Permit permit) {
    return permit instanceof NestedPermit nested ? nested.firmTickets() : List.of();
  }

  /** Those of the effects that have begun inside this one, or inside its tasks. */
  public static List<Ticket> fetchedInside(Permit effect) {
    return effect instanceof NestedPermit nested ? nested.fetchedInside() : List.of();
  }

  /** As {@link Fetched#doubt}. */
  public static void doubt(Permit effect, Collection<Ticket> tickets) {
    if (effect instanceof OpenEffect open) {
      Fetched.doubt(open, tickets);
    }
  }

  /** As {@link NestedPermit#doubtedTickets}, which are none for no permit. */
  public static List<Ticket> doubtedTickets(@Nullable Permit permit) {
    return permit instanceof NestedPermit nested ? nested.doubtedTickets() : List.of();
  }

  /** As {@link NestedPermit#undoubtedTickets}. */
  public static List<Ticket> undoubtedTickets(Permit permit) {
    return permit instanceof NestedPermit nested ? nested.undoubtedTickets() : permit.tickets();
  }

  /** Whether the task that this thread is starting may be one run of many on a JDK scheduler. */
  public static boolean mayBeRepeated() {
    return TaskRuns.isCalledByRepeater();
  }

  /** Those that the permit names if it is an effect, and the effects that it is nested in. */
  public static Set<Ticket> ticketsOfEffectsAround(@Nullable Permit permit) {
    NestedPermit each = permit instanceof NestedPermit nested ? nested : null;
    while (each != null && !(each instanceof OpenEffect)) {
      each = each.enclosing();
    }
    return each instanceof OpenEffect effect ? effect.heldTickets() : Set.of();
  }

  /** Whether another effect is open around this one, or waits for its task. */
  public static boolean isInsideEffect(Permit effect) {
    return !Origin.entered().isEmpty()
        || (effect instanceof NestedPermit nested && nested.enclosing() instanceof OpenEffect);
  }

  /** Says that the effects around this one may be given its data. */
  public static void passOutward(Permit effect) {
    if (effect instanceof NestedPermit nested) {
      Fetched.passOutward(nested);
    }
  }

  /** Has the unit's outputs need these tickets too, outside the effects that begin inside it. */
  public static void addFetched(UnitOfWork unit, Collection<Ticket> tickets) {
    unit.fetched().add(tickets);
  }

  /** As {@link #addFetched}, for all that the other has now and later. */
  public static void follow(UnitOfWork unit, UnitOfWork other) {
    unit.fetched().follow(other);
  }

  /** Whether this thread's task has taken it from other work. */
  public static boolean isThreadBorrowed() {
    return GiverLink.isThreadBorrowed();
  }

  /** Keeps an abort from interrupting this thread until the scope is closed. */
  public static Permit.Scope uninterrupted() {
    return OpenEffect.uninterrupted();
  }

  /**
   * What tells this thread's task from all others, if no {@link TaskOwner} hears of what it reads.
   * It is null otherwise.
   */
  public static @Nullable Object unownedTask() {
    return Origin.withoutOwner();
  }
}
