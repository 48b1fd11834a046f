package io.fenceline.spring;

import io.fenceline.base.Ticket;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tickets of the data that some work has handled, and which of them came together. */
final class Sources {
  private final Set<Set<Ticket>> rows = new HashSet<>();
  private final Set<Set<Ticket>> effects = new HashSet<>();
  private final Set<Ticket> seen = new HashSet<>();
  private final List<Ticket> inOrder = new ArrayList<>();
  private final Set<Ticket> stored = new HashSet<>();
  private final Set<Object> missed = new HashSet<>();

  synchronized void addRead(List<Ticket> row) {
    rows.add(Set.copyOf(row));
    addOther(row);
  }

  /** An effect's tickets include those of the work, so only new ones make it a source. */
  synchronized void addEffect(List<Ticket> tickets) {
    int before = inOrder.size();
    addOther(tickets);
    if (inOrder.size() > before) {
      effects.add(Set.copyOf(ticketsFrom(before)));
    }
  }

  synchronized void addOther(List<Ticket> tickets) {
    for (Ticket ticket : tickets) {
      if (seen.add(ticket)) {
        inOrder.add(ticket);
      }
    }
  }

  synchronized List<Ticket> ticketsFrom(int index) {
    return List.copyOf(inOrder.subList(index, inOrder.size()));
  }

  synchronized void addStored(List<Ticket> row) {
    stored.addAll(row);
  }

  synchronized void addMissed(Object entry) {
    missed.add(entry);
  }

  synchronized boolean takeMissed(Object entry) {
    return missed.remove(entry);
  }

  /** Those of all that it has read or stored. */
  synchronized List<Ticket> ofData() {
    return Stream.concat(rows.stream().flatMap(Set::stream), stored.stream()).toList();
  }

  synchronized @Nullable Set<Ticket> find(Predicate<Set<Ticket>> wanted, boolean withEffects) {
    return Stream.concat(rows.stream(), withEffects ? effects.stream() : Stream.empty())
        .filter(wanted)
        .findAny()
        .orElse(null);
  }
}
