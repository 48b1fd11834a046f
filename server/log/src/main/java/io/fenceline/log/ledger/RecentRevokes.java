package io.fenceline.log.ledger;

import com.google.common.primitives.Ints;
import io.fenceline.base.CellValues;
import io.fenceline.protocol.CellPacker;
import io.fenceline.protocol.pb.ChangeRun;
import io.fenceline.protocol.pb.Feed;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * The latest revokes as changes of cells, in rings. The feed is read from here.
 *
 * <p>A mass of ends is announced faster than hosts can take it, and no whole table can be sent
 * meanwhile. So the ring of changes grows for a mass, and a host that lags still finds its place.
 */
public final class RecentRevokes {
  private static final int CHANGES_PER_MESSAGE = 1 << 16;

  private static final int MOST_GROWTH = 8;

  private final int capacity;
  private final long[] digests;
  private final long[] changesThrough;
  private int[] cells;
  private int[] epochs;
  private final BitSet announced = new BitSet();
  private final BitSet lifts = new BitSet();

  /** The changes that had left the ring when it last grew. */
  private long lostChanges;

  /** Roughly, how many announced changes have yet to be repeated by their revokes. */
  private int unrepeated;

  private long start;
  private long position;
  private long digest;
  private long changes;

  RecentRevokes(int capacity, long position, long digest) {
    this.capacity = capacity;
    this.digests = new long[capacity];
    this.changesThrough = new long[capacity];
    this.cells = new int[capacity];
    this.epochs = new int[capacity];
    this.start = position;
    this.position = position;
    this.digest = digest;
    digests[slot(position)] = digest;
  }

  public int capacity() {
    return capacity;
  }

  public long position() {
    return position;
  }

  public long digest() {
    return digest;
  }

  /** Whether every revoke after this position is still here. */
  public boolean reaches(long after) {
    return after >= start
        && after <= position
        && position - after < capacity
        && changesAfter(after) <= Math.min(cells.length, changes - lostChanges);
  }

  /** Whether this history is known to differ from the one that had that digest there. */
  public boolean contradicts(long at, long itsDigest) {
    return reaches(at) && digests[slot(at)] != itsDigest;
  }

  /** How many cells have changed since a position that it {@link #reaches}. */
  public long changesAfter(long after) {
    return changes - changesThrough[slot(after)];
  }

  /**
   * How far one message gets from a position that it {@link #reaches} towards another: one revoke
   * at least, however many cells that changed.
   */
  public long endOfMessage(long after, long upTo) {
    long fits = Math.min(after + 1, upTo);
    for (long beyond = upTo + 1; beyond - fits > 1; ) {
      long middle = (fits + beyond) >>> 1;
      if (changesAfter(after) - changesAfter(middle) <= CHANGES_PER_MESSAGE) {
        fits = middle;
      } else {
        beyond = middle;
      }
    }
    return fits;
  }

  /** The revokes after a position that it {@link #reaches}, up to another. */
  public Feed.Builder inOrder(long after, long through) {
    Feed.Builder feed = span(after, through);
    long change = changesThrough[slot(after)];
    ChangeRun.Builder run = null;
    for (long revoke = after + 1; revoke <= through; revoke++) {
      for (; change < changesThrough[slot(revoke)]; change++) {
        if (!announced.get(place(change))) {
          run = null;
        } else {
          run = run == null ? feed.addAnnouncedBuilder().setFirst(feed.getCellsCount()) : run;
          run.setLast(feed.getCellsCount());
        }
        feed.addOffsets((int) (revoke - after))
            .addCells(cells[place(change)])
            .addEpochs(epochs[place(change)]);
      }
    }
    return feed;
  }

  /** Gives the cells of the grants and apps that a revoke ended. It must reach back before it. */
  public void forEachCellOf(long revoke, IntConsumer action) {
    long end = changesThrough[slot(revoke)];
    for (long change = changesThrough[slot(revoke - 1)]; change < end; change++) {
      if (!announced.get(place(change))) {
        action.accept(cells[place(change)]);
      }
    }
  }

  /** The same revokes, as the last epoch of each cell that they changed. */
  public Feed.Builder packed(long after, long through) {
    long first = changesThrough[slot(after)];
    long[] sorted = new long[(int) (changesThrough[slot(through)] - first)];
    Arrays.setAll(sorted, i -> (long) cells[place(first + i)] << 32 | epochs[place(first + i)]);
    Arrays.sort(sorted);
    CellPacker packer = new CellPacker();
    int latest = 0;
    for (int i = 0; i < sorted.length; i++) {
      latest = CellValues.later(latest, (int) sorted[i]);
      if (i + 1 == sorted.length || sorted[i + 1] >> 32 != sorted[i] >> 32) {
        packer.add((int) (sorted[i] >> 32), latest);
        latest = 0;
      }
    }
    return span(after, through).setPacked(packer.pack());
  }

  private Feed.Builder span(long after, long through) {
    return Feed.newBuilder().setAfter(after).setThrough(through).setDigest(digests[slot(through)]);
  }

  /** Adds a change to the revoke that {@link #endRevoke} will close. */
  void change(int cell, int epoch) {
    unrepeated = Math.max(0, unrepeated - 1);
    add(cell, epoch, false);
  }

  /** Adds another grant's change, which that revoke only carries, and a later one will repeat. */
  void announce(int cell, int epoch) {
    if (++unrepeated > cells.length / 2 && cells.length < MOST_GROWTH * capacity) {
      grow();
    }
    add(cell, epoch, true);
  }

  /** Adds the change of a cell that no grant has, which that revoke only carries. */
  void carry(int cell, int epoch) {
    add(cell, epoch, true);
  }

  /** Each change's new place is its old one in either half, so both halves get a copy. */
  private void grow() {
    int length = cells.length;
    lostChanges = Math.max(lostChanges, changes - length);
    cells = Ints.concat(cells, cells);
    epochs = Ints.concat(epochs, epochs);
    announced.get(0, length).stream().forEach(place -> announced.set(length + place));
  }

  private void add(int cell, int epoch, boolean isAnnounced) {
    int place = place(changes);
    announced.set(place, isAnnounced);
    cells[place] = cell;
    epochs[place] = epoch;
    changes++;
    mix(((long) cell << 32) | epoch);
  }

  void endRevoke(long acceptedMicros) {
    mix(acceptedMicros);
    position++;
    lifts.clear(slot(position));
    digests[slot(position)] = digest;
    changesThrough[slot(position)] = changes;
  }

  void markLastAsLift() {
    lifts.set(slot(position));
  }

  /** Leaves a gap of positions. No feed crosses it. */
  void skip(long positions) {
    position += positions;
    start = position;
    digests[slot(position)] = digest;
    changesThrough[slot(position)] = changes;
  }

  /** The digest tells histories apart after an accident; it is no defence against forgery. */
  private void mix(long value) {
    digest = Long.rotateLeft((digest ^ value) * 0x9E3779B97F4A7C15L, 29) + 1;
  }

  private int slot(long index) {
    return (int) (index % capacity);
  }

  private int place(long change) {
    return (int) (change % cells.length);
  }

  /** Whether the request at a position left a cell held. It must reach back before it. */
  public boolean leftACellHeld(long position) {
    return leftACell(position, CellValues::isHeld);
  }

  /** Whether it was a lift that changed a cell. */
  public boolean freedACell(long position) {
    return lifts.get(slot(position)) && leftACell(position, _ -> true);
  }

  private boolean leftACell(long position, IntPredicate withValue) {
    long end = changesThrough[slot(position)];
    for (long change = changesThrough[slot(position - 1)]; change < end; change++) {
      if (!announced.get(place(change)) && withValue.test(epochs[place(change)])) {
        return true;
      }
    }
    return false;
  }
}
