package io.fenceline.log.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * A set of ends in their order, as a tree of short lists. Leases wait while a mass is walked, and a
 * tree with a node for each end made that walk a chain of cache misses.
 *
 * <p>Invariant: each list is sorted and not empty, and lies from its key until before the next key.
 */
final class SortedEnds {
  private static final int LONGEST_LIST = 256;

  private final NavigableMap<End, List<End>> lists = new TreeMap<>(End.ORDER);
  private int size;
  private long bytes;

  int size() {
    return size;
  }

  long bytes() {
    return bytes;
  }

  boolean isEmpty() {
    return size == 0;
  }

  End first() {
    return lists.firstEntry().getValue().getFirst();
  }

  End last() {
    return lists.lastEntry().getValue().getLast();
  }

  /** Replaces any end at the same place. */
  void put(End end) {
    var entry = lists.floorEntry(end);
    List<End> list =
        entry != null ? entry.getValue() : lists.computeIfAbsent(End.FIRST, _ -> new ArrayList<>());
    int at = Collections.binarySearch(list, end, End.ORDER);
    bytes += end.bytes();
    if (at >= 0) {
      bytes -= list.set(at, end).bytes();
      return;
    }
    list.add(-at - 1, end);
    size++;
    if (list.size() > LONGEST_LIST) {
      List<End> half = list.subList(LONGEST_LIST / 2, list.size());
      lists.put(half.getFirst(), new ArrayList<>(half));
      half.clear();
    }
  }

  void remove(End end) {
    var entry = lists.floorEntry(end);
    if (entry == null) {
      return;
    }
    int at = Collections.binarySearch(entry.getValue(), end, End.ORDER);
    if (at >= 0) {
      bytes -= entry.getValue().remove(at).bytes();
      size--;
    }
    if (entry.getValue().isEmpty()) {
      lists.remove(entry.getKey());
    }
  }

  List<End> between(End from, End below, int most) {
    List<End> found = new ArrayList<>();
    for (List<End> list :
        lists.tailMap(Objects.requireNonNullElse(lists.floorKey(from), from)).values()) {
      if (found.size() + list.size() <= most
          && !list.getFirst().isBefore(from)
          && list.getLast().isBefore(below)) {
        found.addAll(list);
        continue;
      }
      for (End end : list) {
        if (found.size() == most || !end.isBefore(below)) {
          return found;
        } else if (!end.isBefore(from)) {
          found.add(end);
        }
      }
    }
    return found;
  }
}
