package io.fenceline.spring;

import io.fenceline.guard.Refused;
import jakarta.persistence.EntityManagerFactory;
import java.sql.Types;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.hibernate.CacheMode;
import org.hibernate.Hibernate;
import org.hibernate.Session;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.event.service.spi.EventListenerRegistry;
import org.hibernate.event.spi.EventType;
import org.hibernate.event.spi.LoadEvent;
import org.hibernate.event.spi.LoadEventListener;
import org.hibernate.event.spi.MergeContext;
import org.hibernate.event.spi.MergeEvent;
import org.hibernate.event.spi.MergeEventListener;
import org.hibernate.event.spi.PostLoadEvent;
import org.hibernate.event.spi.PostLoadEventListener;
import org.hibernate.metamodel.mapping.SelectableMapping;
import org.hibernate.persister.collection.CollectionPersister;
import org.hibernate.persister.entity.AbstractEntityPersister;
import org.hibernate.persister.entity.EntityPersister;
import org.jspecify.annotations.Nullable;

/**
 * Checks the entities that Hibernate finds in its persistence context or its second-level cache,
 * for which it runs no SQL, and follows tickets through a merge.
 */
final class EntityChecks implements LoadEventListener, PostLoadEventListener, MergeEventListener {
  private final Reads reads;
  private final SessionFactoryImplementor factory;

  private EntityChecks(Reads reads, SessionFactoryImplementor factory) {
    this.reads = reads;
    this.factory = factory;
  }

  static void install(Reads reads, EntityManagerFactory entityManagers) {
    var factory = entityManagers.unwrap(SessionFactoryImplementor.class);
    if (factory.getSessionFactoryOptions().isQueryCacheEnabled()) {
      throw new UnsafeWiringException(
          "Hibernate's query cache keeps results without their tickets, so its hits cannot be checked",
          "Set hibernate.cache.use_query_cache to false, and use @Cacheable methods instead.");
    }
    factory.getMappingMetamodel().forEachEntityDescriptor(EntityChecks::requireCheckable);
    factory.getMappingMetamodel().forEachCollectionDescriptor(EntityChecks::requireOwnTickets);
    var checks = new EntityChecks(reads, factory);
    var registry = factory.getServiceRegistry().requireService(EventListenerRegistry.class);
    registry.getEventListenerGroup(EventType.LOAD).appendListener(checks);
    registry
        .getEventListenerGroup(EventType.LOAD)
        .prependListener(EntityChecks::avoidCacheIfRefused);
    registry.getEventListenerGroup(EventType.MERGE).appendListener(checks);
    // First, so that no @PostLoad method sees a revoked entity.
    registry.getEventListenerGroup(EventType.POST_LOAD).prependListener(checks);
  }

  @Override
  public void onLoad(LoadEvent event, LoadType type) {
    Object found = event.getResult();
    if (found != null && Hibernate.isInitialized(found)) {
      check(Hibernate.unproxy(found), event.getEntityId());
      noteOtherParts(event.getSession(), Hibernate.unproxy(found));
    }
  }

  @Override
  public void onPostLoad(PostLoadEvent event) {
    if (event.getEntity() instanceof GuardedEntity entity) {
      entity.noteLoaded();
    }
    check(event.getEntity(), event.getId());
    noteOtherParts(event.getSession(), event.getEntity());
  }

  /** Hibernate follows an association to an entity in its context with no event. */
  private static void noteOtherParts(Session session, Object entity) {
    Work work = Work.orNull();
    if (work != null && work.havePartsLeftEntities()) {
      work.holdings()
          .mayHaveRead(Contexts.reachedInOtherParts((SessionImplementor) session, entity));
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void onMerge(MergeEvent event) {
    if (event.getEntity() instanceof GuardedEntity original
        && Hibernate.unproxy(event.getResult()) instanceof GuardedEntity managed
        && managed != original) {
      managed.mergedFrom(original);
    }
  }

  @Override
  public void onMerge(MergeEvent event, MergeContext cascade) {
    onMerge(event);
  }

  /**
   * The cache may hold any number of revoked entities, each of which would refuse the job again.
   */
  private static void avoidCacheIfRefused(LoadEvent event, LoadType type) {
    Work work = Work.orNull();
    if (work != null && work.isForListenerAgain()) {
      Session session = event.getSession();
      session.setCacheMode(CacheMode.REFRESH);
    }
  }

  private void check(@Nullable Object found, Object id) {
    if (found instanceof GuardedEntity entity && !entity.tickets().isEmpty()) {
      try {
        reads.found(entity.tickets());
      } catch (Refused refused) {
        if (refused.ticket() != null && entity.tickets().contains(refused.ticket())) {
          factory.getCache().evictEntityData(entity.getClass(), id);
        }
        throw Work.refusal(refused);
      }
    }
  }

  private static void requireOwnTickets(CollectionPersister collection) {
    if (hasTickets(collection.getOwnerEntityPersister())
        && !collection.isInverse()
        && !collection.isOneToMany()) {
      throw new UnsafeWiringException(
          collection.getRole() + " is kept in a table without tickets, where it outlives a revoke",
          "Map it as an array or JSON column, or as entities that extend GuardedEntity.");
    }
  }

  private static void requireCheckable(EntityPersister entity) {
    if (hasTickets(entity)
        && entity instanceof AbstractEntityPersister mapped
        && mapped.getTableSpan() > 1) {
      throw new UnsafeWiringException(
          entity.getEntityName()
              + " has a secondary table or a joined one, whose rows outlive a revoke",
          "Keep all its columns in the table that has its tickets.");
    }
    if (hasTickets(entity)) {
      entity.forEachSelectable((index, column) -> requireInRow(entity, column));
    }
    if (!entity.canWriteToCache() || !hasTickets(entity)) {
      return;
    }
    if (!GuardedEntity.class.isAssignableFrom(entity.getMappedClass())) {
      throw new UnsafeWiringException(
          entity.getEntityName()
              + " has tickets and is in the second-level cache, where its hits cannot be checked",
          "Make it extend GuardedEntity, or do not cache it.");
    }
    if (entity.canUseReferenceCacheEntries()) {
      throw new UnsafeWiringException(
          "the second-level cache hands out " + entity.getEntityName() + " without loading it",
          "Set hibernate.cache.use_reference_entries to false.");
    }
  }

  private static void requireInRow(EntityPersister entity, SelectableMapping column) {
    int type = column.getJdbcMapping().getJdbcType().getDefaultSqlTypeCode();
    if (type == Types.BLOB || type == Types.CLOB || type == Types.NCLOB) {
      throw new UnsafeWiringException(
          "%s keeps '%s' in a large object, which has no tickets and outlives a revoke"
              .formatted(entity.getEntityName(), column.getSelectionExpression()),
          "Remove @Lob, and use a column of the type text or bytea.");
    }
  }

  private static boolean hasTickets(EntityPersister entity) {
    return entity instanceof AbstractEntityPersister mapped
        && IntStream.range(0, mapped.getPropertyNames().length)
            .mapToObj(mapped::getPropertyColumnNames)
            .flatMap(Arrays::stream)
            .anyMatch(
                column -> column != null && column.replace("\"", "").equalsIgnoreCase("tickets"));
  }
}
