package io.fenceline.sim;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Counts of what simulations have met, which show whether a clean result means anything. */
final class Tally {
  private final Map<String, Long> counts = new TreeMap<>();

  void add(String what) {
    counts.merge(what, 1L, Long::sum);
  }

  synchronized void addAll(Tally other) {
    other.counts.forEach((what, count) -> counts.merge(what, count, Long::sum));
  }

  long count(String what) {
    return counts.getOrDefault(what, 0L);
  }

  @Override
  public String toString() {
    return counts.entrySet().stream()
        .map(count -> "%,14d %s".formatted(count.getValue(), count.getKey()))
        .collect(Collectors.joining("\n"));
  }
}
