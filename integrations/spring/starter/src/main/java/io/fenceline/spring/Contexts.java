package io.fenceline.spring;

import io.fenceline.base.Ticket;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
  /** Those that have got an entity here, and whether the application made each by itself. */
  private static final ThreadLocal<Map<SessionImplementor, Boolean>> USED =
      ThreadLocal.withInitial(WeakHashMap::new);

  private Contexts() {}

  static void noteUsed(SessionImplementor session) {
    USED.get().computeIfAbsent(session, it -> !bound().contains(it));
  }

  /** The bound ones, and the application's own. Not those of a suspended transaction. */
  static List<SessionImplementor> all() {
    Map<SessionImplementor, Boolean> used = USED.get();
    used.keySet().removeIf(session -> !session.isOpen());
    var own = used.entrySet().stream().filter(Map.Entry::getValue).map(Map.Entry::getKey);
    return Stream.concat(bound().stream(), own).distinct().toList();
  }

  /** Writes the pending changes of a transaction, under the work that is current now. */
  static void flush() {
    all().stream().filter(Contexts::isWriting).forEach(EntityManager::flush);
  }

  /** As {@link #flush}, but leaves out the application's own, which another thread may be using. */
  static void flushBound() {
    bound().stream().filter(Contexts::isWriting).forEach(EntityManager::flush);
  }

  /** Whether the next flush will update the entity's row. */
  static boolean isChanged(GuardedEntity entity) {
    return all().stream().anyMatch(session -> isChanged(session, entity));
  }

  static boolean isChanged(SessionImplementor session, Object entity) {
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
    for (SessionImplementor session : bound()) {
      for (var entry : session.getPersistenceContextInternal().reentrantSafeEntityEntries()) {
        if (entry.getKey() instanceof GuardedEntity entity
            && isSource.test(Set.copyOf(entity.tickets()))) {
          read.add(entity);
        }
      }
    }
    return new CachedEntities(read).tickets().stream().flatMap(List::stream).toList();
  }

  static boolean isWriting(SessionImplementor context) {
    EntityTransaction transaction = ((EntityManager) context).getTransaction();
    return !(TransactionSynchronizationManager.isCurrentTransactionReadOnly()
            && bound().contains(context))
        && transaction.isActive()
        && !transaction.getRollbackOnly();
  }

  /** Those that Spring manages. */
  static List<SessionImplementor> bound() {
    return TransactionSynchronizationManager.getResourceMap().values().stream()
        .filter(EntityManagerHolder.class::isInstance)
        .map(holder -> ((EntityManagerHolder) holder).getEntityManager())
        .filter(EntityManager::isOpen)
        // Spring's proxy gives itself for any interface that it has.
        .map(context -> (SessionImplementor) context.getDelegate())
        .toList();
  }
}
