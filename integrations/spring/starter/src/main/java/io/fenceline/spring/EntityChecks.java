package io.fenceline.spring;

import io.fenceline.data.CacheVerdict;
import io.fenceline.guard.Refused;
import jakarta.persistence.EntityManagerFactory;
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
import org.hibernate.event.spi.PersistContext;
import org.hibernate.event.spi.PersistEvent;
import org.hibernate.event.spi.PersistEventListener;
import org.hibernate.event.spi.PostLoadEvent;
import org.hibernate.event.spi.PostLoadEventListener;
import org.jspecify.annotations.Nullable;

/**
 * Checks the entities that Hibernate finds in its persistence context or its second-level cache,
 * for which it runs no SQL, and follows tickets through a merge.
 */
final class EntityChecks
    implements LoadEventListener, PostLoadEventListener, MergeEventListener, PersistEventListener {
  private final Reads reads;
  private final SessionFactoryImplementor factory;

  private EntityChecks(Reads reads, SessionFactoryImplementor factory) {
    this.reads = reads;
    this.factory = factory;
  }

  static void install(Reads reads, ProtectedTables tables, EntityManagerFactory entityManagers) {
    var factory = entityManagers.unwrap(SessionFactoryImplementor.class);
    Mappings.requireFollowable(factory, tables);
    var checks = new EntityChecks(reads, factory);
    var registry = factory.getServiceRegistry().requireService(EventListenerRegistry.class);
    registry.getEventListenerGroup(EventType.LOAD).appendListener(checks);
    registry
        .getEventListenerGroup(EventType.LOAD)
        .prependListener(EntityChecks::avoidCacheIfRefused);
    registry.getEventListenerGroup(EventType.PERSIST).appendListener(checks);
    registry.getEventListenerGroup(EventType.MERGE).appendListener(checks);
    registry
        .getEventListenerGroup(EventType.PRE_LOAD)
        .appendListener(
            event -> PartEntities.loading(event.getSession(), event.getPersister(), tables));
    new EntityWrites(reads, tables).listenTo(registry);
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
    if (work != null && !work.holdings().leftovers().isEmpty()) {
      for (Object other : Associations.of((SessionImplementor) session, entity).targets()) {
        if (other instanceof GuardedEntity row) {
          work.holdings().mayHaveReached(row.tickets());
        }
      }
    }
  }

  @Override
  public void onPersist(PersistEvent event) {
    Contexts.noteUsed(event.getSession());
  }

  @Override
  public void onPersist(PersistEvent event, PersistContext cascade) {}

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void onMerge(MergeEvent event) {
    Contexts.noteUsed(event.getSession());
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
        evictIfDead(entity, id);
        throw Work.refusal(refused);
      } catch (IllegalArgumentException foreign) {
        evictIfDead(entity, id);
        throw foreign;
      }
    }
  }

  private void evictIfDead(GuardedEntity entity, Object id) {
    if (reads.standingOf(entity.tickets()) == CacheVerdict.DEAD) {
      factory.getCache().evictEntityData(entity.getClass(), id);
    }
  }
}
