package io.fenceline.kafka;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where the kept jobs of each lane of a {@link KeptSummary} start and end, so that the next owner
 * need not read what lies between. It has each lane's whole hash: a finished job that was taken for
 * a kept one would run again, and the later jobs of its key would not.
 *
 * <p>In the summary's list, a lane has three entries under the upper half of its hash. They give
 * the lower half, its last job and its first. Older readers keep only the last of the three.
 */
final class LaneSpans {
  static final int MAX_LANES = 100;
  private static final int BYTES_PER_LANE = 6 * Integer.BYTES;

  private record Span(long from, long last) {
    Span and(Span other) {
      return new Span(Math.min(from, other.from), Math.max(last, other.last));
    }
  }

  private final Map<Long, Span> spans = new TreeMap<>();

  /** Null if the list has one entry for each lane. Its offsets count from {@code first}. */
  static @Nullable LaneSpans parse(ByteBuffer list, long first) {
    var read = new LaneSpans();
    while (list.remaining() >= BYTES_PER_LANE) {
      long lane = list.getLong();
      long last = list.getLong();
      long from = list.getLong();
      if (upper(last) != upper(lane) || upper(from) != upper(lane)) {
        return null;
      }
      read.spans.put(lane, new Span(first + (int) from, first + (int) last));
    }
    return list.hasRemaining() ? null : read;
  }

  /** Null if the list cannot say it to every reader. */
  byte @Nullable [] format(long first) {
    if (spans.keySet().stream().map(LaneSpans::upper).distinct().count() < spans.size()
        || spans.values().stream().anyMatch(span -> span.last - first > Integer.MAX_VALUE)) {
      return null;
    }
    ByteBuffer list = ByteBuffer.allocate(BYTES_PER_LANE * spans.size());
    spans.forEach((lane, span) -> {
      list.putLong(lane);
      list.putInt(upper(lane)).putInt((int) (span.last - first));
      list.putInt(upper(lane)).putInt((int) (span.from - first));
    });
    return list.array();
  }

  /** Returns false if this can no longer stand for the summary. */
  boolean add(long lane, long from, long last) {
    spans.merge(lane, new Span(from, Math.max(from, last)), Span::and);
    return lane != QueuedJob.ANY_LANE && spans.size() <= MAX_LANES;
  }

  /** The same lanes, from that offset on. */
  LaneSpans from(long offset) {
    var rest = new LaneSpans();
    spans.forEach((lane, span) -> {
      if (span.last >= offset) {
        rest.spans.put(lane, new Span(Math.max(span.from, offset), span.last));
      }
    });
    return rest;
  }

  boolean name(QueuedJob job) {
    Span span = spans.get(job.lane());
    return span != null && job.offset() >= span.from;
  }

  /** The first offset from this one on that may hold a kept job, or {@link Long#MAX_VALUE}. */
  long next(long offset) {
    return spans.values().stream()
        .filter(span -> span.last >= offset)
        .mapToLong(span -> Math.max(span.from, offset))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private static int upper(long bits) {
    return (int) (bits >>> Integer.SIZE);
  }
}
