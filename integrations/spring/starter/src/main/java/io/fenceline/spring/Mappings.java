package io.fenceline.spring;

import java.sql.Types;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.metamodel.mapping.SelectableMapping;
import org.hibernate.persister.collection.CollectionPersister;
import org.hibernate.persister.entity.AbstractEntityPersister;
import org.hibernate.persister.entity.EntityPersister;

/** Refuses, at start-up, the mappings and the caches of Hibernate's that cannot be followed. */
final class Mappings {
  private final ProtectedTables tables;

  private Mappings(ProtectedTables tables) {
    this.tables = tables;
  }

  static void requireFollowable(SessionFactoryImplementor factory, ProtectedTables tables) {
    if (factory.getSessionFactoryOptions().isQueryCacheEnabled()) {
      throw new UnsafeWiringException(
          "Hibernate's query cache keeps results without their tickets, so its hits cannot be checked",
          "Set hibernate.cache.use_query_cache to false, and use @Cacheable methods instead.");
    }
    var rules = new Mappings(tables);
    factory.getMappingMetamodel().forEachEntityDescriptor(rules::requireCheckable);
    factory.getMappingMetamodel().forEachCollectionDescriptor(rules::requireOwnTickets);
  }

  private void requireOwnTickets(CollectionPersister collection) {
    if (hasTickets(collection.getOwnerEntityPersister())
        && !collection.isInverse()
        && !collection.isOneToMany()) {
      throw new UnsafeWiringException(
          collection.getRole() + " is kept in a table without tickets, where it outlives a revoke",
          "Map it as an array or JSON column, or as entities that extend GuardedEntity.");
    }
    if (collection.hasCache() && tables.areReadBy(collection)) {
      throw new UnsafeWiringException(
          collection.getRole() + " is in the second-level cache, where it would keep revoked rows",
          "Remove @Cache from the collection. Its entities may stay cached.");
    }
  }

  private void requireCheckable(EntityPersister entity) {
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
    if (!entity.canWriteToCache() || !(hasTickets(entity) || tables.areReadBy(entity))) {
      return;
    }
    if (tables.areReadBesideRowOf(entity)) {
      throw new UnsafeWiringException(
          entity.getEntityName()
              + " is in the second-level cache, and a formula or a query of its own reads protected"
              + " rows, whose tickets a hit would lack",
          "Map those rows as an association, or do not cache it.");
    }
    if (!GuardedEntity.class.isAssignableFrom(entity.getMappedClass())) {
      throw new UnsafeWiringException(
          entity.getEntityName()
              + " holds protected data and is in the second-level cache, where its hits cannot be checked",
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
