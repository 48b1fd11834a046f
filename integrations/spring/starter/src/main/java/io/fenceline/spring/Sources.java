package io.fenceline.spring;

import io.fenceline.base.Ticket;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tickets of the data that some work has handled, and which of them came together. */
final class Sources {
  /**
   * Where a value came from.
   *
   * @param exact the tickets of each row or effect that went into it
   * @param guessed tickets whose data may or may not be in it
   * @param askers readers on whose behalf it may have been fetched, though it is no data of theirs
   */
  record Origin(List<Set<Ticket>> exact, Set<Ticket> guessed, Set<Ticket> askers) {
    Origin(List<Set<Ticket>> exact, Set<Ticket> guessed) {
      this(exact, guessed, Set.of());
    }
  }

  /** Each source, with the number of misses that had been when it was last met. */
  private final Map<Set<Ticket>, Long> rows = new HashMap<>();

  private final Map<Set<Ticket>, Long> effects = new HashMap<>();
  private final Map<Set<Ticket>, Long> guesses = new HashMap<>();
  private final Map<Ticket, Long> usedAgain = new HashMap<>();
  private final Map<Ticket, Long> stored = new HashMap<>();

  /** Each cache's entry that is being filled, with the number of its miss. */
  private final Map<Object, Long> missed = new HashMap<>();

  private final Set<Ticket> seen = new HashSet<>();
  private final List<Ticket> inOrder = new ArrayList<>();
  private final Set<Ticket> namedByEffects = new HashSet<>();
  private final Set<Ticket> askers = new HashSet<>();
  private final Set<Ticket> returned = new HashSet<>();
  private long misses;

  synchronized void addRead(Set<Ticket> source, List<Ticket> row) {
    rows.put(source, misses);
    addOther(row);
  }

  synchronized void addGuess(List<Ticket> tickets) {
    guesses.put(Set.copyOf(tickets), misses);
    addOther(tickets);
  }

  /** A copy of the sources that have no other tickets than these. */
  synchronized Sources within(Set<Ticket> known) {
    var copy = new Sources();
    rows.keySet().stream().filter(known::containsAll).forEach(it -> copy.rows.put(it, 0L));
    effects.keySet().stream().filter(known::containsAll).forEach(it -> copy.effects.put(it, 0L));
    guesses.keySet().stream().filter(known::containsAll).forEach(it -> copy.guesses.put(it, 0L));
    namedByEffects.stream().filter(known::contains).forEach(copy.namedByEffects::add);
    askers.stream().filter(known::contains).forEach(copy.askers::add);
    returned.stream().filter(known::contains).forEach(copy.returned::add);
    stored.keySet().stream().filter(known::contains).forEach(it -> copy.stored.put(it, 0L));
    return copy;
  }

  /** Takes such a copy. */
  synchronized void addAll(Sources copy) {
    rows.putAll(copy.rows);
    effects.putAll(copy.effects);
    guesses.putAll(copy.guesses);
    namedByEffects.addAll(copy.namedByEffects);
    askers.addAll(copy.askers);
    returned.addAll(copy.returned);
    stored.putAll(copy.stored);
  }

  synchronized void addReturned(List<Ticket> value) {
    returned.addAll(value);
  }

  /** Those of the values that effects have returned. */
  synchronized List<Ticket> returned() {
    return returned.isEmpty() ? List.of() : List.copyOf(returned);
  }

  /** An effect's tickets include those of the work, so only new ones make it a source. */
  synchronized void addEffect(List<Ticket> tickets, List<Ticket> named) {
    namedByEffects.addAll(named);
    int before = inOrder.size();
    addOther(tickets);
    if (inOrder.size() > before) {
      effects.put(Set.copyOf(ticketsFrom(before)), misses);
    } else if (!missed.isEmpty()) {
      // Such as a call to another service, whose answer may be about any of them.
      tickets.forEach(ticket -> usedAgain.put(ticket, misses));
    }
  }

  synchronized void addAskers(Collection<Ticket> readers) {
    askers.addAll(readers);
    if (!missed.isEmpty()) {
      readers.forEach(reader -> usedAgain.put(reader, misses));
    }
  }

  synchronized Set<Ticket> askers() {
    return Set.copyOf(askers);
  }

  synchronized void addHandedOver(List<Ticket> value) {
    effects.put(Set.copyOf(value), misses);
  }

  synchronized void addOther(List<Ticket> tickets) {
    for (Ticket ticket : tickets) {
      if (seen.add(ticket)) {
        inOrder.add(ticket);
      }
    }
  }

  synchronized boolean has(Ticket ticket) {
    return seen.contains(ticket);
  }

  synchronized boolean hasAll(Set<Ticket> tickets) {
    return seen.containsAll(tickets);
  }

  /** A new set with those of all that it has read. */
  synchronized Set<Ticket> ofReads() {
    Set<Ticket> all = new LinkedHashSet<>();
    rows.keySet().forEach(all::addAll);
    guesses.keySet().forEach(all::addAll);
    return all;
  }

  synchronized List<Ticket> ticketsFrom(int index) {
    return index == inOrder.size()
        ? List.of()
        : List.copyOf(inOrder.subList(index, inOrder.size()));
  }

  synchronized void addStored(List<Ticket> row) {
    row.forEach(ticket -> stored.put(ticket, misses));
  }

  synchronized void addMissed(Object entry) {
    missed.put(entry, ++misses);
  }

  /** What has been met since the entry was missed, or null if it was not. */
  synchronized @Nullable Origin takeMissed(Object entry) {
    Long miss = missed.remove(entry);
    if (miss == null) {
      return null;
    }
    Set<Ticket> guessed = new HashSet<>(since(usedAgain, miss).toList());
    since(stored, miss).forEach(guessed::add);
    since(guesses, miss).forEach(guessed::addAll);
    return new Origin(Stream.concat(since(rows, miss), since(effects, miss)).toList(), guessed);
  }

  /** Those of all that it has read or stored, or may have been given inside an effect. */
  synchronized Set<Ticket> ofData() {
    Set<Ticket> all = ofReads();
    all.addAll(stored.keySet());
    all.addAll(namedByEffects);
    return all;
  }

  synchronized boolean hasStored(Ticket ticket) {
    return stored.containsKey(ticket);
  }

  synchronized @Nullable Set<Ticket> find(
      Predicate<Set<Ticket>> wanted, Predicate<Set<Ticket>> effectCounts) {
    return Stream.concat(rows.keySet().stream(), effects.keySet().stream().filter(effectCounts))
        .filter(wanted)
        .findAny()
        .orElse(null);
  }

  synchronized List<Ticket> guessed() {
    return guesses.keySet().stream().flatMap(Set::stream).toList();
  }

  synchronized boolean hasGuess(Predicate<Set<Ticket>> wanted) {
    return guesses.keySet().stream().anyMatch(wanted);
  }

  private static <T> Stream<T> since(Map<T, Long> met, long miss) {
    return met.entrySet().stream().filter(each -> each.getValue() >= miss).map(Map.Entry::getKey);
  }
}
