package io.fenceline.client;

import io.fenceline.receipt.Component;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How a receipt's {@code fenced} list differs from the one before it on a call stream. A full list
 * is 40 kB, and hardly changes from one receipt to the next. Both lists are in order of number.
 * Shared by the client and the server; not for applications.
 *
 * @param dropped the numbers that are no longer listed
 * @param put the entries that are new or have changed
 */
public record FencedChange(List<Integer> dropped, List<Component> put) {
  public static FencedChange between(List<Component> before, List<Component> after) {
    List<Integer> dropped = new ArrayList<>();
    List<Component> put = new ArrayList<>();
    int old = 0;
    for (Component next : after) {
      while (old < before.size() && before.get(old).number() < next.number()) {
        dropped.add(before.get(old++).number());
      }
      boolean listed = old < before.size() && before.get(old).number() == next.number();
      if (!listed || !before.get(old++).equals(next)) {
        put.add(next);
      }
    }
    before.subList(old, before.size()).forEach(gone -> dropped.add(gone.number()));
    return new FencedChange(dropped, put);
  }

  public List<Component> applyTo(List<Component> before) {
    if (dropped.isEmpty() && put.isEmpty()) {
      return before;
    }
    NavigableMap<Integer, Component> byNumber = new TreeMap<>();
    before.forEach(component -> byNumber.put(component.number(), component));
    dropped.forEach(byNumber::remove);
    put.forEach(component -> byNumber.put(component.number(), component));
    return List.copyOf(byNumber.values());
  }
}
