package io.fenceline.guard.host;

import java.io.UncheckedIOException;
import java.util.function.LongConsumer;

/**
 * Counts the effects that a guard has shown, so that an older copy of its slot cannot pass for
 * their closing. The count rises by one before an effect's entries are written, and by one after.
 *
 * <p>It is kept in the slot, and in the length of the slot's file, which the kernel lets nobody
 * shorten. So the agent can tell without asking that the slot has gone back, whatever memory went
 * back with it. That takes a system call for each effect. A guard that is too busy for so many says
 * so, and is then asked: it brings the length up to date before each acknowledgement.
 *
 * <p>A busy guard may also show effects in {@linkplain EntryRange ranges} that count for
 * themselves. This count then stays odd, which tells the agent that entries may change at any time.
 */
final class ShownCount {
  /** Between two wake-ups, of which there are four a second: about 1% of a core at most. */
  private static final int MOST_SYSTEM_CALLS = 4_096;

  private final Memory memory;
  private final long id;
  private final LongConsumer lengthen;
  private volatile long count;
  private volatile boolean busy;
  private boolean spread;
  private int callsLeft = MOST_SYSTEM_CALLS;

  ShownCount(Memory memory, long id, LongConsumer lengthen) {
    this.memory = memory;
    this.id = id;
    this.lengthen = lengthen;
    Words.write(memory, SlotLayout.SHOWN, id, 0);
    publish(true);
  }

  /** Any thread may ask. A slot that has lost an effect is spoiled, so that the agent drops it. */
  boolean isIntact() {
    long expected = count;
    if (Words.read(memory, SlotLayout.SHOWN, id, Words.MAX_VALUE) >= expected) {
      return true;
    }
    spoil();
    return false;
  }

  /** Lets ranges be used until {@link #gather}, unless the agent may be scanning unasked. */
  boolean spread() {
    if (busy && !spread) {
      raise(1);
      spread = true;
    }
    return spread;
  }

  /** No range shows anything new from here on. */
  void gather() {
    if (spread) {
      spread = false;
      raise(1);
    }
  }

  void beforeEntries() {
    raise(spread ? 2 : 1);
  }

  void afterEntries() {
    raise(spread ? 2 : 1);
    if (!busy) {
      boolean exact = --callsLeft > 0;
      publish(exact);
      busy = !exact;
    }
  }

  /** Any thread may call it, after reading the position. False if it must not acknowledge. */
  boolean beforeAcknowledging() {
    return !busy || tryToPublish(false);
  }

  /** Makes the length exact again. Gather first. */
  void settle() {
    busy = busy && !tryToPublish(true);
    callsLeft = MOST_SYSTEM_CALLS;
  }

  private void raise(int step) {
    long next = count + step;
    if (!Words.replace(memory, SlotLayout.SHOWN, id, count, next)) {
      spoil();
    }
    count = next;
  }

  void spoil() {
    Words.put(memory, SlotLayout.SHOWN, 0);
  }

  private boolean tryToPublish(boolean exact) {
    try {
      publish(exact);
      return true;
    } catch (UncheckedIOException e) {
      return false;
    }
  }

  private void publish(boolean exact) {
    lengthen.accept(SlotLayout.MAPPED_BYTES + 2 * count + (exact ? 1 : 0));
  }

  /** The least that a slot's own count must be, given its file's length. */
  static long least(long length) {
    return (length - SlotLayout.MAPPED_BYTES) / 2;
  }

  /** Whether that length covers every effect that has passed its check. */
  static boolean isExact(long length) {
    return (length - SlotLayout.MAPPED_BYTES) % 2 == 1;
  }
}
