package io.fenceline.guard.internal.core;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A guard's lanes. Most guards use only the main one. While a guard is too busy to be scanned
 * unasked, each thread gets a side lane, so that threads share no lock, timer or cache line.
 *
 * <p>The main lane's monitor guards the slot and this class. It comes before a side lane's.
 */
final class Lanes {
  private static final int SIDES = 32;

  final Lane main;

  private final GuardSlot slot;
  private final KillTimer timer;
  private final AtomicReferenceArray<@Nullable Lane> sides = new AtomicReferenceArray<>(SIDES);
  private final @Nullable KillTimer[] timers = new KillTimer[SIDES];
  private volatile List<Lane> all;

  Lanes(GuardSlot slot, KillTimer timer) {
    this.slot = slot;
    this.timer = timer;
    main = new Lane(slot, timer);
    all = List.of(main);
  }

  List<Lane> all() {
    return all;
  }

  /** The calling thread's side lane, which may be shut, or null. It needs no lock. */
  @Nullable Lane side() {
    return sides.get(place());
  }

  private static int place() {
    return (int) Thread.currentThread().getId() & (SIDES - 1);
  }

  /** Gives the calling thread a side lane, if the guard is busy and the slot has room. */
  void openSide() {
    if (!slot.enableRanges()) {
      return;
    }
    Lane side = side();
    if (side != null) {
      synchronized (side) {
        side.shut = false;
      }
      return;
    }
    EntryRange range = slot.reserve();
    if (range != null) {
      KillTimer own = timers[place()];
      own = own == null ? timer.another() : own;
      timers[place()] = own;
      sides.set(place(), new Lane(range, own));
      list();
    }
  }

  /** Lets no more effects begin in side lanes. Those that are open stay where they are. */
  void closeSides() {
    for (Lane side : all.subList(1, all.size())) {
      synchronized (side) {
        side.shut = true;
      }
    }
    slot.disableRanges();
    dropEmptySides();
  }

  /** Gives back the entries of the lanes that are shut and empty. */
  void dropEmptySides() {
    for (int i = 0; i < SIDES && all.size() > 1; i++) {
      Lane side = sides.get(i);
      if (side != null && isOver(side)) {
        sides.set(i, null);
        slot.unreserve((EntryRange) side.entries());
        list();
      }
    }
  }

  private static boolean isOver(Lane side) {
    synchronized (side) {
      return side.shut && side.size() == 0;
    }
  }

  private void list() {
    List<Lane> lanes = new ArrayList<>(List.of(main));
    for (int i = 0; i < SIDES; i++) {
      Lane side = sides.get(i);
      if (side != null) {
        lanes.add(side);
      }
    }
    all = List.copyOf(lanes);
  }
}
