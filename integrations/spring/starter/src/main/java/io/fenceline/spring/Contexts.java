package io.fenceline.spring;

import io.fenceline.base.Ticket;
import jakarta.persistence.EntityManager;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hibernate.Hibernate;
import org.hibernate.engine.spi.EntityEntry;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.persister.entity.EntityPersister;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * The persistence contexts of this thread, which hold entities and changes from one work to the
 * next.
 */
final class Contexts {
  private Contexts() {}

  /** Writes the pending changes of a transaction, under the work that is current now. */
  static void flush() {
    bound().stream().filter(Contexts::isWriting).forEach(EntityManager::flush);
  }

  /**
   * Detaches the entities that a part has loaded, since Hibernate follows an association to an
   * entity in its context with no event. They stay if a change could be lost that way, or if an
   * entity from outside the part refers to one.
   *
   * @return the tickets of those that stay
   */
  static List<Ticket> release(Object part) {
    List<Ticket> kept = new ArrayList<>();
    for (EntityManager context : bound()) {
      var session = context.unwrap(SessionImplementor.class);
      Set<Object> loaded = Collections.newSetFromMap(new IdentityHashMap<>());
      List<Map.Entry<Object, EntityEntry>> others = new ArrayList<>();
      for (var entry : session.getPersistenceContextInternal().reentrantSafeEntityEntries()) {
        if (entry.getKey() instanceof GuardedEntity entity && entity.cameIn(part)) {
          loaded.add(entity);
        } else {
          others.add(entry);
        }
      }
      boolean stay =
          !loaded.isEmpty()
              && (isWriting(context)
                  || loaded.stream().anyMatch(entity -> isChanged(session, entity))
                  || others.stream().anyMatch(other -> refersTo(other, loaded)));
      for (Object entity : loaded) {
        if (stay) {
          kept.addAll(((GuardedEntity) entity).tickets());
        } else if (context.contains(entity)) {
          context.detach(entity);
        }
      }
    }
    return kept;
  }

  /** Whether the next flush will update the entity's row. */
  static boolean isChanged(GuardedEntity entity) {
    return bound().stream()
        .anyMatch(context -> isChanged(context.unwrap(SessionImplementor.class), entity));
  }

  private static boolean isChanged(SessionImplementor session, Object entity) {
    EntityEntry entry = session.getPersistenceContextInternal().getEntry(entity);
    if (entry == null || entry.getLoadedState() == null) {
      return false;
    }
    EntityPersister mapping = entry.getPersister();
    return mapping.findDirty(mapping.getValues(entity), entry.getLoadedState(), entity, session)
        != null;
  }

  /** The tickets of all that can be reached with no event from the entities of these sources. */
  static List<Ticket> reachedFrom(Predicate<Set<Ticket>> isSource) {
    List<Object> read = new ArrayList<>();
    for (EntityManager context : bound()) {
      var session = context.unwrap(SessionImplementor.class);
      for (var entry : session.getPersistenceContextInternal().reentrantSafeEntityEntries()) {
        if (entry.getKey() instanceof GuardedEntity entity
            && isSource.test(Set.copyOf(entity.tickets()))) {
          read.add(entity);
        }
      }
    }
    return new CachedEntities(read).tickets().stream().flatMap(List::stream).toList();
  }

  /** The tickets of the entities that this one leads to, and that another part has loaded. */
  static List<Ticket> reachedInOtherParts(SessionImplementor session, Object entity) {
    Object part = Work.identityOfPart();
    Set<GuardedEntity> reached = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> left = new ArrayDeque<>(List.of(entity));
    while (!left.isEmpty()) {
      Object next = left.remove();
      EntityEntry entry = session.getPersistenceContextInternal().getEntry(next);
      for (Object value : entry == null ? List.of() : referredBy(next, entry).toList()) {
        if (value instanceof GuardedEntity other
            && other.cameInPartBesides(part)
            && reached.add(other)) {
          left.add(other);
        }
      }
    }
    return reached.stream().flatMap(each -> each.tickets().stream()).toList();
  }

  private static boolean refersTo(Map.Entry<Object, EntityEntry> other, Set<Object> entities) {
    return referredBy(other.getKey(), other.getValue()).anyMatch(entities::contains);
  }

  private static Stream<Object> referredBy(Object entity, EntityEntry entry) {
    return Stream.of(entry.getPersister().getValues(entity))
        .filter(Hibernate::isInitialized)
        .flatMap(value -> value instanceof Map<?, ?> map ? map.values().stream() : Stream.of(value))
        .flatMap(value -> value instanceof Collection<?> items ? items.stream() : Stream.of(value))
        .filter(Hibernate::isInitialized)
        .map(Hibernate::unproxy);
  }

  private static boolean isWriting(EntityManager context) {
    return !TransactionSynchronizationManager.isCurrentTransactionReadOnly()
        && context.getTransaction().isActive()
        && !context.getTransaction().getRollbackOnly();
  }

  private static List<EntityManager> bound() {
    return TransactionSynchronizationManager.getResourceMap().values().stream()
        .filter(EntityManagerHolder.class::isInstance)
        .map(holder -> ((EntityManagerHolder) holder).getEntityManager())
        .filter(EntityManager::isOpen)
        .toList();
  }
}
