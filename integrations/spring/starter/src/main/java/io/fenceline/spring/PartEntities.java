package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.hibernate.Hibernate;
import org.hibernate.engine.spi.EntityEntry;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.engine.spi.Status;
import org.hibernate.persister.entity.EntityPersister;
import org.jspecify.annotations.Nullable;

/**
 * The entities that come into this thread's persistence contexts during one part. Later work could
 * use them with no check. So at the part's end each is either detached, where that loses nothing,
 * or its tickets pass to whatever can reach it.
 */
final class PartEntities {
  private static final ThreadLocal<@Nullable PartEntities> CURRENT = new ThreadLocal<>();

  /** What parts with no work around them have left in contexts of the application's own. */
  private static final ThreadLocal<Map<SessionImplementor, Set<Ticket>>> OWNERLESS =
      ThreadLocal.withInitial(WeakHashMap::new);

  private final @Nullable PartEntities around = CURRENT.get();
  private final Work part;

  /** The entities that each context had before the part. */
  private final IdentityHashMap<SessionImplementor, Set<Object>> earlier = new IdentityHashMap<>();

  /** Those of its entities' mappings that read protected data. */
  private final Set<EntityPersister> ofProtectedData = new HashSet<>();

  /** Call it on the part's thread, before the part is entered. */
  PartEntities(Work part) {
    this.part = part;
    Contexts.bound().forEach(session -> earlier.put(session, entitiesOf(session)));
    Map<SessionImplementor, Set<Ticket>> left = OWNERLESS.get();
    left.keySet().removeIf(it -> !it.isOpen() || it.getStatistics().getEntityCount() == 0);
    left.values().forEach(tickets -> part.holdings().mayHaveRead(List.copyOf(tickets)));
    CURRENT.set(this);
  }

  /** This is how a context that Spring has not bound to the thread becomes known. */
  static void loading(SessionImplementor session, EntityPersister mapping, ProtectedTables tables) {
    Contexts.noteUsed(session);
    for (PartEntities open = CURRENT.get(); open != null; open = open.around) {
      open.earlier.computeIfAbsent(session, PartEntities::entitiesOf);
      if (tables.areReadBy(mapping)) {
        open.ofProtectedData.add(mapping);
      }
    }
  }

  /** Call it while the part is still current. The step gets the tickets of those that stay. */
  void end(Consumer<List<Ticket>> onKept) {
    CURRENT.set(around);
    earlier.keySet().removeIf(session -> !session.isOpen());
    try (Permit.Scope evenIfThatFails = () -> release(onKept)) {
      Contexts.flush();
    }
  }

  private void release(Consumer<List<Ticket>> onKept) {
    earlier.forEach((session, before) -> {
      if (Contexts.bound().contains(session) && !Contexts.isWriting(session)) {
        detachable(session, ownIn(session, before)).forEach(session::detach);
      }
      Set<Object> staying = ownIn(session, before);
      if (!staying.isEmpty()) {
        onKept.accept(passOn(session, staying));
      }
    });
  }

  /** None, if that would drop a change or leave another entity with a detached one. */
  private Set<Object> detachable(SessionImplementor session, Set<Object> own) {
    Set<Object> leaving = Associations.newSet();
    own.stream()
        .filter(it ->
            it instanceof GuardedEntity
                || (isUnchecked(session, it) && !entryOf(session, it).getPersister().isMutable()))
        .forEach(leaving::add);
    for (Deque<Object> left = new ArrayDeque<>(leaving); !left.isEmpty(); ) {
      Object entity = left.remove();
      Associations links = Associations.of(session, entity);
      if (Hibernate.isInitialized(entity)
          && (!own.contains(entity)
              || links.hasChangedCollection()
              || isPending(session, entity))) {
        return Set.of();
      }
      links.detachedWithIt().stream().filter(leaving::add).forEach(left::add);
    }
    boolean isReferredTo =
        !leaving.isEmpty()
            && entitiesOf(session).stream()
                .filter(other -> !leaving.contains(other))
                .flatMap(other -> Associations.of(session, other).targets().stream())
                .anyMatch(leaving::contains);
    leaving.removeIf(proxy -> !own.contains(proxy));
    return isReferredTo ? Set.of() : leaving;
  }

  /** Gives the work around the part what it can reach already, and notes the ways to the rest. */
  private List<Ticket> passOn(SessionImplementor session, Set<Object> staying) {
    Work outer = part.outer();
    Set<Ticket> ofOuter = outer == null ? Set.of() : new HashSet<>(outer.tickets());
    Leftovers leftovers = part.holdings().leftovers();
    Set<Ticket> kept = new HashSet<>();
    Set<Set<Ticket>> inReach = new HashSet<>();
    if (staying.stream().anyMatch(entity -> isUnchecked(session, entity))) {
      kept.addAll(part.holdings().ticketsRead());
      inReach.add(Set.copyOf(kept));
    }
    for (Object entity : entitiesOf(session)) {
      boolean stays = staying.contains(entity);
      List<Set<Ticket>> targets =
          Associations.of(session, entity).targets().stream()
              .filter(target -> stays || staying.contains(target))
              .map(PartEntities::ticketsOf)
              .toList();
      if (stays || !targets.isEmpty()) {
        Set<Ticket> own = ticketsOf(entity);
        kept.addAll(stays ? own : Set.of());
        // Nothing shows when an entity without tickets is found again.
        inReach.addAll(ofOuter.containsAll(own) ? targets : List.of());
        if (!own.isEmpty()) {
          leftovers.add(own, targets);
        }
      }
    }
    List<Ticket> reached = leftovers.reachedFrom(inReach);
    if (outer == null) {
      OWNERLESS.get().computeIfAbsent(session, absent -> new HashSet<>()).addAll(kept);
    } else if (!reached.isEmpty()) {
      outer.holdings().mayHaveRead(reached);
    }
    return List.copyOf(kept);
  }

  /** Whether it holds protected data, and has no tickets by which to check it. */
  private boolean isUnchecked(SessionImplementor session, Object entity) {
    return !(entity instanceof GuardedEntity)
        && ofProtectedData.contains(entryOf(session, entity).getPersister());
  }

  private static boolean isPending(SessionImplementor session, Object entity) {
    EntityEntry entry = entryOf(session, entity);
    return entry.getStatus() == Status.DELETED
        || !entry.isExistsInDatabase()
        || Contexts.isChanged(session, entity);
  }

  private static Set<Ticket> ticketsOf(Object entity) {
    return entity instanceof GuardedEntity row && Hibernate.isInitialized(row)
        ? Set.copyOf(row.tickets())
        : Set.of();
  }

  private static Set<Object> ownIn(SessionImplementor session, Set<Object> before) {
    Set<Object> own = entitiesOf(session);
    own.removeIf(before::contains);
    return own;
  }

  private static Set<Object> entitiesOf(SessionImplementor session) {
    Set<Object> all = Associations.newSet();
    for (var entry : session.getPersistenceContextInternal().reentrantSafeEntityEntries()) {
      if (entry.getValue().getStatus() != Status.LOADING) {
        all.add(entry.getKey());
      }
    }
    return all;
  }

  private static EntityEntry entryOf(SessionImplementor session, Object entity) {
    return session.getPersistenceContextInternal().getEntry(entity);
  }
}
