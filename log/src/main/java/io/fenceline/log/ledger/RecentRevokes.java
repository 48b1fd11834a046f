package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.Feed;

/** The latest revokes as changes of cells, in rings of fixed size. The feed is read from here. */
public final class RecentRevokes {
  private static final int CHANGES_PER_MESSAGE = 1 << 15;

  private final int capacity;
  private final long[] digests;
  private final long[] changesThrough;
  private final int[] cells;
  private final int[] epochs;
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
        && changesAfter(after) <= capacity;
  }

  /** Whether {@link #between} would get all the way. */
  public boolean fitsOneMessage(long after, long upTo) {
    return changesAfter(after) - changesAfter(upTo) < CHANGES_PER_MESSAGE;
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
   * As many revokes after a position that it {@link #reaches}, up to another, as suit a message.
   */
  public Feed.Builder between(long after, long upTo) {
    Feed.Builder feed = Feed.newBuilder().setAfter(after);
    long through = after;
    long change = changesThrough[slot(after)];
    while (through < Math.min(upTo, position) && feed.getCellsCount() < CHANGES_PER_MESSAGE) {
      through++;
      for (; change < changesThrough[slot(through)]; change++) {
        feed.addOffsets((int) (through - after))
            .addCells(cells[slot(change)])
            .addEpochs(epochs[slot(change)]);
      }
    }
    return feed.setThrough(through).setDigest(digests[slot(through)]);
  }

  /** Adds a change to the revoke that {@link #endRevoke} will close. */
  void change(int cell, int epoch) {
    cells[slot(changes)] = cell;
    epochs[slot(changes)] = epoch;
    changes++;
    mix(((long) cell << 32) | epoch);
  }

  void endRevoke(long acceptedMicros) {
    mix(acceptedMicros);
    position++;
    digests[slot(position)] = digest;
    changesThrough[slot(position)] = changes;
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
}
