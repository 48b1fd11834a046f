package io.fenceline.spring;

import jakarta.persistence.EntityNotFoundException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.hibernate.Hibernate;
import org.hibernate.ObjectNotFoundException;
import org.hibernate.bytecode.enhance.spi.LazyPropertyInitializer;
import org.hibernate.collection.spi.PersistentCollection;
import org.hibernate.engine.spi.CascadeStyle;
import org.hibernate.engine.spi.CascadingActions;
import org.hibernate.engine.spi.EntityEntry;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.persister.entity.EntityPersister;
import org.hibernate.type.CompositeType;
import org.hibernate.type.Type;
import org.jspecify.annotations.Nullable;

/** What a managed entity refers to, also from its embeddables and its id. It loads nothing. */
final class Associations {
  private final List<Object> targets = new ArrayList<>();
  private final List<Object> detachedWithIt = new ArrayList<>();
  private boolean hasChangedCollection;

  private Associations() {}

  static Associations of(SessionImplementor session, Object entity) {
    var found = new Associations();
    EntityEntry entry = session.getPersistenceContextInternal().getEntry(entity);
    if (entry == null) {
      return found;
    }
    EntityPersister mapping = entry.getPersister();
    Object[] values = mapping.getValues(entity);
    for (int i = 0; i < values.length; i++) {
      found.visit(mapping.getPropertyTypes()[i], values[i], mapping.getPropertyCascadeStyles()[i]);
    }
    if (mapping.getIdentifierType() instanceof CompositeType key) {
      Object id = key.getReturnedClass().isInstance(entity) ? entity : entry.getId();
      found.visit(key, id, null);
    }
    return found;
  }

  /** Each is an entity, or a proxy that has not been loaded. */
  List<Object> targets() {
    return targets;
  }

  /** The targets to which a detach cascades. */
  List<Object> detachedWithIt() {
    return detachedWithIt;
  }

  boolean hasChangedCollection() {
    return hasChangedCollection;
  }

  /** Those that are in memory, and a map's keys too. */
  static List<Object> elementsOf(@Nullable Object collection) {
    List<Object> all = new ArrayList<>();
    if (collection instanceof PersistentCollection<?> lazy && !lazy.wasInitialized()) {
      lazy.queuedAdditionIterator().forEachRemaining(all::add);
    } else if (collection instanceof Map<?, ?> map) {
      all.addAll(map.keySet());
      all.addAll(map.values());
    } else if (collection instanceof Collection<?> items) {
      all.addAll(items);
    } else if (collection instanceof Object[] items) {
      all.addAll(Arrays.asList(items));
    }
    all.removeIf(Objects::isNull);
    return all;
  }

  /** A set that calls no method of an entity's. */
  static Set<Object> newSet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }

  private void visit(Type type, @Nullable Object value, @Nullable CascadeStyle cascade) {
    if (value == null || LazyPropertyInitializer.UNFETCHED_PROPERTY.equals(value)) {
      return;
    }
    if (type.isCollectionType()) {
      hasChangedCollection |=
          !(value instanceof PersistentCollection<?> kept)
              || kept.isDirty()
              || kept.hasQueuedOperations();
      elementsOf(value).forEach(element -> add(element, cascade));
    } else if (type.isEntityType() || type.isAnyType()) {
      add(value, cascade);
    } else if (type instanceof CompositeType whole && whole.getReturnedClass().isInstance(value)) {
      Object[] values = whole.getPropertyValues(value);
      Type[] types = whole.getSubtypes();
      for (int i = 0; i < whole.getPropertyNames().length; i++) {
        if (types[i].isAssociationType() || types[i].isComponentType()) {
          visit(types[i], values[i], whole.getCascadeStyle(i));
        }
      }
    }
  }

  private void add(Object value, @Nullable CascadeStyle cascade) {
    Object target;
    try {
      target = Hibernate.isInitialized(value) ? Hibernate.unproxy(value) : value;
    } catch (EntityNotFoundException | ObjectNotFoundException revoked) {
      // A proxy that has found no row counts as loaded.
      return;
    }
    targets.add(target);
    if (cascade != null && cascade.doCascade(CascadingActions.EVICT)) {
      detachedWithIt.add(target);
    }
  }
}
