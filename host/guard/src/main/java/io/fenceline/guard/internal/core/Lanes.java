package io.fenceline.guard.internal.core;

import io.fenceline.guard.internal.shm.SlotLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * A guard's lanes, and which one a thread takes. The first has room for every ticket that may be
 * open. A guard whose threads often wait for it gets small side lanes, and each thread then keeps
 * to the one that it last found free.
 *
 * <p>Only the holder of the first lane's lock may wait for a second lock.
 */
final class Lanes {
  /** A larger effect spreads the cost of the lock over its tickets. */
  private static final int MOST_TICKETS_ASIDE = SlotLayout.LANE_ENTRIES / 2;

  final Lane first;

  private final ThreadLocal<Integer> usual = ThreadLocal.withInitial(() -> 0);
  private final LongAdder waits = new LongAdder();
  private volatile List<Lane> all;

  /** Near the limit on open tickets, every effect takes the first lane, where they are counted. */
  private volatile boolean isCrowded;

  private volatile int effectsAside;

  Lanes(Lane first) {
    this.first = first;
    all = List.of(first);
  }

  List<Lane> all() {
    return all;
  }

  /** The caller holds the first lane's lock. */
  void add(Lane side) {
    List<Lane> more = new ArrayList<>(all);
    more.add(side);
    all = List.copyOf(more);
  }

  /**
   * Locks a lane for a new effect. The first lane comes last, since every effect reads the cache
   * line that it writes.
   */
  Lane lockFor(int tickets) {
    boolean mayGoAside = tickets <= MOST_TICKETS_ASIDE && !isCrowded;
    List<Lane> lanes = all;
    int sides = lanes.size() - 1;
    int start = mayGoAside && sides > 0 ? usual.get() : 0;
    for (int i = 0; mayGoAside && i < sides; i++) {
      Lane side = lanes.get(sides - (start + i) % sides);
      if (side.tryLock()) {
        if (side.entries.hasRoomFor(tickets)) {
          if (i > 0) {
            usual.set((start + i) % sides);
          }
          return side;
        }
        side.unlock();
      }
    }
    if (!first.tryLock()) {
      waits.add(mayGoAside ? 1 : 0);
      first.lock();
    }
    boolean crowded = first.entries.usedCount() + tickets > SlotLayout.MAX_OPEN_TICKETS / 2;
    if (crowded != isCrowded) {
      isCrowded = crowded;
    }
    return first;
  }

  /** How often a thread has had to wait, where another side lane would have served it. */
  long waits() {
    return waits.sum();
  }

  /** Whether so many more tickets stay within the limit. The caller holds the first lane's lock. */
  boolean haveRoomFor(int tickets) {
    int used = tickets;
    List<Lane> lanes = all;
    if (!first.entries.hasRoomFor(tickets + lanes.size() * SlotLayout.LANE_ENTRIES)) {
      for (Lane lane : lanes) {
        used += lane.entries.usedCount();
      }
    }
    return tickets == 0 || used <= SlotLayout.MAX_OPEN_TICKETS;
  }

  /** How many effects are open, with those of the side lanes as of the last {@link #recount}. */
  int effects() {
    return first.size() + effectsAside;
  }

  void recount() {
    effectsAside = all.stream().skip(1).mapToInt(Lane::size).sum();
  }

  boolean haveSenders() {
    return all.stream().anyMatch(Lane::hasSenders);
  }

  /**
   * The effects that this thread has begun, and maybe some that it has closed. It holds no lock.
   */
  List<OpenEffect> begunHere() {
    List<OpenEffect> begun = new ArrayList<>();
    for (Lane lane : all) {
      lane.lock();
      try {
        begun.addAll(lane.begunHere());
      } finally {
        lane.unlock();
      }
    }
    return begun;
  }
}
