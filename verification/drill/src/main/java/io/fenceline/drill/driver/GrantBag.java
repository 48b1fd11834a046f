package io.fenceline.drill.driver;

import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntArrayList;

/** A bag of grants, from which each distinct one is as likely to be drawn. */
final class GrantBag {
  private static final int ABSENT = -1;

  private final Int2IntHashMap places;
  private final IntArrayList grants;
  private final IntArrayList counts;

  GrantBag(int expected) {
    places = new Int2IntHashMap(2 * Math.max(16, expected), 0.7f, ABSENT);
    grants = new IntArrayList(expected, ABSENT);
    counts = new IntArrayList(expected, ABSENT);
  }

  void add(int grant) {
    int place = places.putIfAbsent(grant, grants.size());
    if (place == ABSENT) {
      grants.addInt(grant);
      counts.addInt(1);
    } else {
      counts.setInt(place, counts.getInt(place) + 1);
    }
  }

  void remove(int grant) {
    int place = places.get(grant);
    if (counts.setInt(place, counts.getInt(place) - 1) == 1) {
      places.put(grants.getInt(grants.size() - 1), place);
      places.remove(grant);
      grants.fastUnorderedRemove(place);
      counts.fastUnorderedRemove(place);
    }
  }

  int distinct() {
    return grants.size();
  }

  int get(int place) {
    return grants.getInt(place);
  }

  /** Draws with a number from 0 up to 1. */
  int draw(double dice, int ifEmpty) {
    return grants.isEmpty() ? ifEmpty : get((int) (dice * distinct()));
  }
}
