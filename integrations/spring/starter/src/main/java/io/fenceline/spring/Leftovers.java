package io.fenceline.spring;

import io.fenceline.base.Ticket;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The tickets of the entities that ended parts have left in a persistence context, and of those
 * that each refers to. Hibernate fires no event when a query finds such an entity, or when an
 * association leads to one, so whoever reads a row with its tickets may have all that it leads to.
 */
final class Leftovers {
  private final Map<Set<Ticket>, Set<Set<Ticket>>> links = new ConcurrentHashMap<>();

  boolean isEmpty() {
    return links.isEmpty();
  }

  boolean has(Set<Ticket> entity) {
    return links.containsKey(entity);
  }

  void add(Set<Ticket> entity, Collection<Set<Ticket>> targets) {
    links.computeIfAbsent(entity, absent -> ConcurrentHashMap.newKeySet(1)).addAll(targets);
  }

  /** The tickets of such entities, and of all that they lead to. */
  List<Ticket> reachedFrom(Collection<Set<Ticket>> entities) {
    Set<Set<Ticket>> reached = new HashSet<>(entities);
    Deque<Set<Ticket>> left = new ArrayDeque<>(reached);
    while (!left.isEmpty()) {
      links.getOrDefault(left.remove(), Set.of()).stream().filter(reached::add).forEach(left::add);
    }
    return reached.stream().flatMap(Set::stream).distinct().toList();
  }
}
