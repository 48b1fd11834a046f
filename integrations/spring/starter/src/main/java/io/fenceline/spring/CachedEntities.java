package io.fenceline.spring;

import io.fenceline.base.Ticket;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.hibernate.Hibernate;
import org.hibernate.collection.spi.PersistentCollection;
import org.hibernate.proxy.HibernateProxy;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;

/**
 * The entities in a cached value. Hibernate goes on filling them after they are cached, with rows
 * whose tickets the entry does not have.
 */
final class CachedEntities {
  private final @Nullable Object value;
  private final List<BooleanSupplier> changes = new ArrayList<>();
  private final List<List<Ticket>> tickets = new ArrayList<>();

  CachedEntities(@Nullable Object value) {
    this.value = value;
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> left = new ArrayDeque<>();
    Consumer<@Nullable Object> meet =
        each -> {
          if (each != null && seen.add(each)) {
            left.add(each);
          }
        };
    meet.accept(value);
    while (!left.isEmpty()) {
      visit(left.remove(), meet);
    }
  }

  /** The tickets of each entity. */
  List<List<Ticket>> tickets() {
    return tickets;
  }

  /** Whether a lazy association has been loaded since, or it holds other tickets now. */
  boolean haveChanged() {
    try {
      return changes.stream().anyMatch(BooleanSupplier::getAsBoolean)
          || (!tickets.isEmpty() && !new CachedEntities(value).tickets.equals(tickets));
    } catch (ConcurrentModificationException changing) {
      return true;
    }
  }

  private void visit(Object value, Consumer<@Nullable Object> meet) {
    if ((value instanceof HibernateProxy || value instanceof PersistentCollection)
        && !Hibernate.isInitialized(value)) {
      changes.add(() -> Hibernate.isInitialized(value));
    } else if (value instanceof HibernateProxy) {
      meet.accept(Hibernate.unproxy(value));
    } else if (value instanceof Collection<?> items) {
      items.forEach(meet);
    } else if (value instanceof Map<?, ?> map) {
      map.keySet().forEach(meet);
      map.values().forEach(meet);
    } else if (value instanceof Optional<?> maybe) {
      maybe.ifPresent(meet);
    } else if (value instanceof Object[] items) {
      Arrays.asList(items).forEach(meet);
    } else if (!value.getClass().getName().startsWith("org.hibernate.")) {
      visitFields(value, meet);
    }
  }

  private void visitFields(Object value, Consumer<@Nullable Object> meet) {
    if (value instanceof GuardedEntity entity) {
      tickets.add(entity.tickets());
    }
    // The JDK's own fields are closed, and those of its other classes hold no entities.
    ReflectionUtils.doWithFields(
        value.getClass(),
        field -> meet.accept(field.get(value)),
        field ->
            (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
                && !field.getType().isPrimitive()
                && !field.getDeclaringClass().getModule().isNamed()
                && field.trySetAccessible());
  }
}
