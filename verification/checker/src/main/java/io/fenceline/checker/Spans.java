package io.fenceline.checker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** For each component, the stretches of time in which something was true of it. */
final class Spans {
  private record Span(int component, long from, long to) {}

  private final List<Span> all = new ArrayList<>();
  private final Map<Integer, List<Span>> byComponent = new HashMap<>();

  void add(int component, long from, long to) {
    if (from < to) {
      Span span = new Span(component, from, to);
      all.add(span);
      byComponent.computeIfAbsent(component, _ -> new ArrayList<>()).add(span);
    }
  }

  /** Whether it was true of this component at any moment of the stretch. */
  boolean touches(int component, long from, long to) {
    for (Span span : byComponent.getOrDefault(component, List.of())) {
      if (span.from <= to && span.to >= from) {
        return true;
      }
    }
    return false;
  }

  /** The components of which it was true for the whole stretch, once for each such span. */
  int[] throughout(long from, long to) {
    int[] found = new int[all.size()];
    int count = 0;
    for (Span span : all) {
      if (span.from < from && span.to > to) {
        found[count++] = span.component;
      }
    }
    return Arrays.copyOf(found, count);
  }
}
