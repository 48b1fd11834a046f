package io.fenceline.checker;

import java.util.Arrays;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** An immutable set of numbers from 0 up, kept and written as ranges: {@code 0-249,317}. */
public final class IdSet {
  public static final IdSet EMPTY = new IdSet(new int[0]);

  /** Each range's first number, then the number after its last. Strictly rising. */
  private final int[] bounds;

  private IdSet(int[] bounds) {
    this.bounds = bounds;
  }

  public static IdSet of(int... ids) {
    return of(IntStream.of(ids));
  }

  public static IdSet of(IntStream ids) {
    int[] sorted = ids.sorted().toArray();
    IntStream.Builder bounds = IntStream.builder();
    for (int i = 0; i < sorted.length; i++) {
      if (i == 0 || sorted[i] > sorted[i - 1] + 1) {
        bounds.add(sorted[i]);
      }
      if (i == sorted.length - 1 || sorted[i + 1] > sorted[i] + 1) {
        bounds.add(sorted[i] + 1);
      }
    }
    return checked(bounds.build().toArray());
  }

  /** Reads what {@link #toString} wrote. */
  public static IdSet parse(String text) {
    if (text.isEmpty()) {
      return EMPTY;
    }
    String[] ranges = text.split(",", -1);
    int[] bounds = new int[2 * ranges.length];
    for (int i = 0; i < ranges.length; i++) {
      int dash = ranges[i].indexOf('-');
      bounds[2 * i] = Integer.parseInt(dash < 0 ? ranges[i] : ranges[i].substring(0, dash));
      bounds[2 * i + 1] = Integer.parseInt(ranges[i].substring(dash + 1)) + 1;
    }
    return checked(bounds);
  }

  private static IdSet checked(int[] bounds) {
    for (int i = 0; i < bounds.length; i++) {
      if (bounds[i] <= (i == 0 ? -1 : bounds[i - 1])) {
        throw new IllegalArgumentException("a set's ranges must rise from 0 without touching");
      }
    }
    return bounds.length == 0 ? EMPTY : new IdSet(bounds);
  }

  public boolean contains(int id) {
    int found = Arrays.binarySearch(bounds, id);
    return (found >= 0 ? found : -found - 2) % 2 == 0;
  }

  public int size() {
    int size = 0;
    for (int i = 0; i < bounds.length; i += 2) {
      size += bounds[i + 1] - bounds[i];
    }
    return size;
  }

  public IntStream stream() {
    return IntStream.range(0, bounds.length / 2)
        .flatMap(i -> IntStream.range(bounds[2 * i], bounds[2 * i + 1]));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof IdSet set && Arrays.equals(bounds, set.bounds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds);
  }

  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(",");
    for (int i = 0; i < bounds.length; i += 2) {
      int last = bounds[i + 1] - 1;
      text.add(last == bounds[i] ? Integer.toString(last) : bounds[i] + "-" + last);
    }
    return text.toString();
  }
}
