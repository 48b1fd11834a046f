package io.fenceline.kafka;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A few stretches that hold all kept jobs, for a {@link KeptSummary} that has too many lanes for
 * {@link LaneSpans}.
 *
 * <p>Such a summary may name a finished job, and then the later jobs of its lane must run again
 * too, wherever they are. So each stretch has a sum over the lanes that begin in it, and the next
 * owner skips a gap only while the lanes that it has found make the same sum.
 */
final class Stretches {
  private static final int MOST = 4;
  private static final int BYTES_EACH = 3 * Integer.BYTES;

  private record Stretch(long from, long last, int sum) {}

  /** In order, and apart from each other. */
  private final List<Stretch> all = new ArrayList<>();

  private boolean hasAnyLane;

  /** The sum of the lanes that a reader has found. */
  private int found;

  /**
   * Null unless they end in the zero of {@link #format}. An older owner passes the other bytes on
   * without updating them, and drops that one.
   */
  static @Nullable Stretches parse(ByteBuffer bytes, long first) {
    if (bytes.remaining() % BYTES_EACH != 1 || bytes.get(bytes.limit() - 1) != 0) {
      return null;
    }
    var read = new Stretches();
    while (bytes.remaining() > 1) {
      read.all.add(new Stretch(first + bytes.getInt(), first + bytes.getInt(), bytes.getInt()));
    }
    return read.all.isEmpty() ? null : read;
  }

  /** Empty if they cannot be said. Their offsets count from {@code first}. */
  byte[] format(long first) {
    if (hasAnyLane || all.isEmpty() || all.get(all.size() - 1).last - first > Integer.MAX_VALUE) {
      return new byte[0];
    }
    ByteBuffer bytes = ByteBuffer.allocate(all.size() * BYTES_EACH + 1);
    all.forEach(one ->
        bytes.putInt((int) (one.from - first)).putInt((int) (one.last - first)).putInt(one.sum));
    return bytes.array();
  }

  /** Call it once for each lane, with its first job and its last so far. */
  void addLane(long lane, long from, long last) {
    hasAnyLane |= lane == QueuedJob.ANY_LANE;
    add(new Stretch(from, last, hash(lane, from)));
  }

  /** For a later job of a lane that has been added. */
  void addJob(long offset) {
    add(new Stretch(offset, offset, 0));
  }

  /** A reader has met the first job that it takes for one of this lane's kept ones. */
  void noteFound(long lane, long offset) {
    found += hash(lane, offset);
  }

  /** Where a reader that has read all before this offset must go on, or {@link Long#MAX_VALUE}. */
  long next(long offset) {
    int expected = all.stream().filter(one -> one.last < offset).mapToInt(Stretch::sum).sum();
    return expected != found
        ? offset
        : all.stream()
            .filter(one -> one.last >= offset)
            .mapToLong(one -> Math.max(one.from, offset))
            .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Joins those that touch, and then the two that are closest if there are too many. */
  private void add(Stretch more) {
    all.add(more);
    all.sort(Comparator.comparingLong(Stretch::from));
    while (all.size() > 1) {
      int closest = 1;
      for (int i = 2; i < all.size(); i++) {
        closest = gapBefore(i) < gapBefore(closest) ? i : closest;
      }
      if (all.size() <= MOST && gapBefore(closest) > 1) {
        return;
      }
      Stretch later = all.remove(closest);
      Stretch earlier = all.get(closest - 1);
      all.set(
          closest - 1,
          new Stretch(earlier.from, Math.max(earlier.last, later.last), earlier.sum + later.sum));
    }
  }

  private long gapBefore(int index) {
    return all.get(index).from - all.get(index - 1).last;
  }

  private static int hash(long lane, long from) {
    var digest = new CRC32C();
    digest.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(lane).putLong(from).array());
    return (int) digest.getValue();
  }
}
