package io.fenceline.spring;

import static java.util.Objects.requireNonNull;

import io.fenceline.base.Ticket;
import java.lang.reflect.Method;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.hibernate.Hibernate;
import org.hibernate.SessionEventListener;
import org.hibernate.annotations.DynamicUpdate;
import org.hibernate.collection.spi.PersistentCollection;
import org.hibernate.engine.spi.CollectionEntry;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.event.service.spi.EventListenerRegistry;
import org.hibernate.event.spi.AbstractCollectionEvent;
import org.hibernate.event.spi.AbstractPreDatabaseOperationEvent;
import org.hibernate.event.spi.EventType;
import org.hibernate.event.spi.PreInsertEvent;
import org.hibernate.event.spi.PreUpdateEvent;
import org.hibernate.persister.collection.CollectionPersister;
import org.jspecify.annotations.Nullable;
import org.springframework.core.annotation.AnnotationUtils;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Gives a row its entity's tickets where JPA's callbacks do not: in a stateless session, and in the
 * updates that leave the column out.
 */
final class EntityWrites {
  /** Its return type differs between Hibernate 6 and 7. */
  private static final Method SESSION =
      ClassUtils.getMethod(AbstractPreDatabaseOperationEvent.class, "getSession");

  private static final boolean NO_VETO = false;

  private final Map<SessionImplementor, Flushes> flushes =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final Reads reads;
  private final ProtectedTables tables;

  EntityWrites(Reads reads, ProtectedTables tables) {
    this.reads = reads;
    this.tables = tables;
  }

  void listenTo(EventListenerRegistry registry) {
    registry.getEventListenerGroup(EventType.PRE_INSERT).appendListener(this::inserting);
    registry.getEventListenerGroup(EventType.PRE_UPDATE).appendListener(this::updating);
    registry
        .getEventListenerGroup(EventType.PRE_UPSERT)
        .appendListener(event -> settleStateless(event, event.getState()));
    registry.getEventListenerGroup(EventType.PRE_COLLECTION_RECREATE).appendListener(this::linking);
    registry.getEventListenerGroup(EventType.PRE_COLLECTION_UPDATE).appendListener(this::linking);
  }

  private boolean inserting(PreInsertEvent event) {
    return contextOf(event) == null && settleStateless(event, event.getState());
  }

  private boolean updating(PreUpdateEvent event) {
    SessionImplementor session = contextOf(event);
    if (session == null) {
      return settleStateless(event, event.getState());
    }
    if (event.getEntity() instanceof GuardedEntity entity) {
      if (entity.isSaid()
          && AnnotationUtils.findAnnotation(entity.getClass(), DynamicUpdate.class) != null) {
        flushOf(session).noteRow(true);
      }
    } else if (tables.areReadBy(event.getPersister())) {
      flushOf(session).noteRow(false);
    }
    return NO_VETO;
  }

  /** A stateless session takes the entity's state before it calls any callback. */
  private boolean settleStateless(AbstractPreDatabaseOperationEvent event, Object[] state) {
    if (event.getEntity() instanceof GuardedEntity entity) {
      int column = List.of(event.getPersister().getPropertyNames()).indexOf("tickets");
      boolean isNew = ((String[]) state[column]).length == 0;
      entity.inheritTicketsWithNoContext(isNew, reads.isUnfollowed());
      state[column] = entity.getTickets();
    }
    return NO_VETO;
  }

  /** A collection that owns its join column sets that by an update of each element's row. */
  private void linking(AbstractCollectionEvent event) {
    SessionImplementor session = event.getSession();
    PersistentCollection<?> collection = event.getCollection();
    CollectionEntry entry =
        session == null
            ? null
            : session.getPersistenceContextInternal().getCollectionEntry(collection);
    CollectionPersister mapping = entry == null ? null : entry.getCurrentPersister();
    if (mapping == null || mapping.isInverse() || !mapping.isOneToMany()) {
      return;
    }
    Flush flush = flushOf(requireNonNull(session));
    Set<Object> before = Associations.newSet();
    Associations.elementsOf(collection.getStoredSnapshot()).forEach(before::add);
    List<Ticket> ofWork = new Inheritance().ofStatement();
    for (Object element : Associations.elementsOf(collection)) {
      GuardedEntity row =
          Hibernate.isInitialized(element) && Hibernate.unproxy(element) instanceof GuardedEntity it
              ? it
              : null;
      if (row != null && row.isSaid()) {
        flush.noteRow(true);
      } else if (!before.contains(element)
          && (row == null || ofWork == null || !row.tickets().containsAll(ofWork))) {
        flush.noteRow(false);
      }
    }
  }

  private static @Nullable SessionImplementor contextOf(AbstractPreDatabaseOperationEvent event) {
    return ReflectionUtils.invokeMethod(SESSION, event) instanceof SessionImplementor session
        ? session
        : null;
  }

  private Flush flushOf(SessionImplementor session) {
    return flushes.computeIfAbsent(session, Flushes::of).current;
  }

  /** Follows one session's flushes. Hibernate reports each end, however that comes. */
  private static final class Flushes implements SessionEventListener {
    private transient Flush current = new Flush();

    static Flushes of(SessionImplementor session) {
      var listener = new Flushes();
      session.addEventListeners(listener);
      return listener;
    }

    @Override
    public void jdbcExecuteStatementStart() {
      current.setSending(true);
    }

    @Override
    public void jdbcExecuteStatementEnd() {
      current.setSending(false);
    }

    @Override
    public void jdbcExecuteBatchStart() {
      current.setSending(true);
    }

    @Override
    public void jdbcExecuteBatchEnd() {
      current.setSending(false);
    }

    @Override
    public void flushEnd(int entities, int collections) {
      current = new Flush();
    }

    @Override
    public void partialFlushEnd(int entities, int collections) {
      current = new Flush();
    }
  }
}
