package io.fenceline.guard.host;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A guard's sleep, during which it only acknowledges. Hundreds of processes take turns on each core
 * in a storm, so each wake-up starts with cold caches and costs about as much as the pages that it
 * touches. This path therefore takes no lock and goes through hardly any object.
 */
public final class Doze {
  /**
   * A guard takes up the offer of a new lease at its own moment within this time. Asking costs ten
   * times an acknowledgement, and a host that asked all at once would hold up a round of receipts.
   */
  public static final long STAGGER_NANOS = 64_000_000;

  private static final int FUTEX_WAIT_BITSET = 9;
  private static final int ANY_BIT = -1;

  /** A constant, so that even the quick compiler drops its bounds and liveness checks. */
  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private final MemorySegment deadline = Arena.ofAuto().allocate(16, 8);
  private final long deadlineAddress = deadline.address();
  private final long table;
  private final long slot;
  private final long generation;
  private final long slotId;
  private final AtomicInteger waiters;
  private long rings;
  private long pokes;
  private long offer;
  private long deadlineNanoTime;

  /**
   * The one thread that dozes must also be the one that unmaps the table and the slot.
   *
   * @param waiters while it is above zero, every wake-up ends the doze
   */
  public Doze(
      MemorySegment table,
      long generation,
      MemorySegment slot,
      long slotId,
      AtomicInteger waiters) {
    this.table = table.address();
    this.generation = generation;
    this.slot = slot.address();
    this.slotId = slotId;
    this.waiters = waiters;
  }

  /**
   * Answers nudges until the bell rings in full, the slot is poked, a lease is to be asked for or
   * the time is up. It may return early.
   *
   * @param seenRings what {@link Bell#rings} gave before the guard last looked at everything
   * @param nanoTime on the scale of {@link System#nanoTime}, which is the futex's
   */
  public void until(long seenRings, long nanoTime) {
    endBy(nanoTime);
    rings = seenRings;
    while (answerNudge()) {
      // All the work is in a method of its own, which is compiled long before a loop would be.
    }
  }

  private boolean answerNudge() {
    long bell = table + TableLayout.BELL;
    long before = rings;
    Linux.FUTEX.call(bell, FUTEX_WAIT_BITSET, before & 0xffffffffL, deadlineAddress, 0, ANY_BIT);
    rings = read(bell);
    long pokesBefore = pokes;
    pokes = read(slot + SlotLayout.POKES);
    if (rings == before
        || Bell.fullRings(rings) != Bell.fullRings(before)
        || pokes != pokesBefore
        || waiters.get() > 0) {
      return false;
    }
    long offerBefore = offer;
    offer = read(table + TableLayout.LEASE_SERIAL);
    if (offer != offerBefore) {
      endBy(Math.min(deadlineNanoTime, System.nanoTime() + Math.floorMod(slotId, STAGGER_NANOS)));
    }
    long word = read(table + TableLayout.POSITION);
    long position = Words.decode(word, TableLayout.POSITION, generation, Words.MAX_VALUE);
    long offset = SlotLayout.ACKNOWLEDGED;
    long stored = read(slot + offset);
    long recorded = Words.decode(stored, offset, slotId, Words.MAX_VALUE);
    // Damage and lost races are left to the full path.
    return recorded >= 0
        && position >= recorded
        && (boolean)
            Words.LONG.compareAndSet(
                ALL, slot + offset, stored, Words.encode(position, offset, slotId));
  }

  private void endBy(long nanoTime) {
    deadlineNanoTime = nanoTime;
    Words.putTimespec(deadline, 0, nanoTime);
  }

  private static long read(long address) {
    return (long) Words.LONG.getVolatile(ALL, address);
  }
}
