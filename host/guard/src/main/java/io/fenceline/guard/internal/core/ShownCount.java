package io.fenceline.guard.internal.core;

import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.CheckedWords;
import io.fenceline.guard.internal.shm.SlotLayout;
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
  private boolean rangesEnabled;
  private int callsLeft = MOST_SYSTEM_CALLS;

  ShownCount(Memory memory, long id, LongConsumer lengthen) {
    this.memory = memory;
    this.id = id;
    this.lengthen = lengthen;
    CheckedWords.write(memory, SlotLayout.SHOWN, id, 0);
    publish(true);
  }

  /**
   * Any thread may ask. A slot that has lost an effect is invalidated, so that the agent drops it.
   */
  boolean isIntact() {
    long expected = count;
    if (CheckedWords.read(memory, SlotLayout.SHOWN, id, CheckedWords.MAX_VALUE) >= expected) {
      return true;
    }
    invalidate();
    return false;
  }

  /** Lets ranges be used until {@link #disableRanges}, unless the agent may be scanning unasked. */
  boolean enableRanges() {
    if (busy && !rangesEnabled) {
      raise(1);
      rangesEnabled = true;
    }
    return rangesEnabled;
  }

  /** No range shows anything new from here on. */
  void disableRanges() {
    if (rangesEnabled) {
      rangesEnabled = false;
      raise(1);
    }
  }

  void beforeEntries() {
    raise(rangesEnabled ? 2 : 1);
  }

  void afterEntries() {
    raise(rangesEnabled ? 2 : 1);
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

  /** Makes the length exact again. Disable the ranges first. */
  void makeExact() {
    busy = busy && !tryToPublish(true);
    callsLeft = MOST_SYSTEM_CALLS;
  }

  private void raise(int step) {
    long next = count + step;
    if (!CheckedWords.replace(memory, SlotLayout.SHOWN, id, count, next)) {
      invalidate();
    }
    count = next;
  }

  void invalidate() {
    CheckedWords.put(memory, SlotLayout.SHOWN, 0);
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
    lengthen.accept(SlotLayout.fileLength(count, exact));
  }
}
