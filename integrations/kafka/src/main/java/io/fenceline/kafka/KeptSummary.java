package io.fenceline.kafka;

import static java.util.Objects.requireNonNullElse;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Tells a partition's next owner which jobs behind the group's offset were kept, in the 4,096
 * characters that a broker stores with an offset. It names every kept job, and may name finished
 * ones, which then run again.
 *
 * <p>A few lanes are listed, each with its first kept job. More go into a Bloom filter. A hold on a
 * whole app fills any filter, so the apps of the kept jobs are given too, and behind them the
 * {@link Stretches}.
 *
 * <p>As with {@link SetAside}, it counts only at the place and the offset that it was written for.
 * Anywhere else, every job runs.
 */
final class KeptSummary {
  private static final String PREFIX = "fenceline-kept ";
  private static final Pattern METADATA =
      Pattern.compile(PREFIX + "v1 (\\S+) (\\d{1,18}) (list|filter) (\\S*) (\\S*) \\.");

  private static final int MAX_LISTED = 256;
  private static final int FILTER_BITS = 22_000;
  private static final int APPS_BYTES = QueuedJob.APPS / Byte.SIZE;

  /** Of this many lanes, a reader remembers that it has named a job. */
  private static final int MAX_CLAIMED = 250_000;

  /** The first offset of each lane, by the upper half of its hash. It is empty beside a filter. */
  private final Map<Integer, Long> listed = new TreeMap<>();

  private @Nullable BitSet filter;

  /** Null unless the lanes are few, and all of them are known exactly. */
  private @Nullable LaneSpans spans = new LaneSpans();

  private long first = Long.MAX_VALUE;

  /** These six are only for a summary that was read. */
  private long end;

  private final BitSet apps = new BitSet();
  private final Set<Long> claimed = new HashSet<>();
  private long lastAside = -1;
  private long firstKept;
  private @Nullable Stretches stretches;

  static boolean isIn(OffsetAndMetadata committed) {
    return committed.metadata().startsWith(PREFIX);
  }

  /** What that commit proves about the partition at that place and with that end, if anything. */
  static @Nullable KeptSummary parse(OffsetAndMetadata committed, UUID place, long endOfLog) {
    Matcher fields = METADATA.matcher(committed.metadata());
    if (!fields.matches() || !fields.group(1).equals(place + "@" + committed.offset())) {
      return null;
    }
    var read = new KeptSummary();
    read.first = committed.offset();
    read.end = Long.parseLong(fields.group(2));
    try {
      ByteBuffer lanes = ByteBuffer.wrap(Base64.getDecoder().decode(fields.group(4)));
      if (fields.group(3).equals("filter")) {
        read.filter = BitSet.valueOf(lanes);
      }
      read.spans = read.filter == null ? LaneSpans.parse(lanes.duplicate(), read.first) : null;
      while (read.filter == null && lanes.hasRemaining()) {
        read.listed.put(lanes.getInt(), read.first + Integer.toUnsignedLong(lanes.getInt()));
      }
      ByteBuffer rest = ByteBuffer.wrap(Base64.getDecoder().decode(fields.group(5)));
      read.apps.or(BitSet.valueOf(rest).get(0, QueuedJob.APPS));
      read.stretches =
          Stretches.parse(rest.position(Math.min(rest.limit(), APPS_BYTES)), read.first);
    } catch (IllegalArgumentException | BufferUnderflowException damaged) {
      return null;
    }
    read.firstKept =
        read.filter != null
            ? read.first
            : read.listed.values().stream().reduce(read.end, Math::min);
    return read.first < read.end && read.end <= endOfLog ? read : null;
  }

  /** As {@link #parse}, for a commit of this offset that notes set-aside records. */
  static @Nullable KeptSummary behind(SetAside aside, long offset, UUID place, long endOfLog) {
    OffsetAndMetadata rest = aside.rest();
    if (rest == null) {
      return null;
    }
    KeptSummary read = parse(rest, place, endOfLog);
    if (read == null) {
      read = new KeptSummary();
      read.end = rest.offset();
      read.firstKept = read.end;
    }
    read.first = offset;
    read.lastAside = aside.earlierLast();
    return offset < read.end ? read : null;
  }

  /** Where to go on from this offset, past a stretch that holds only finished jobs. */
  long skipFrom(long offset) {
    long next =
        spans != null ? spans.next(offset) : stretches != null ? stretches.next(offset) : firstKept;
    next = Math.min(next, end);
    return offset > lastAside ? Math.max(offset, next) : offset;
  }

  boolean mayNameJobAt(long offset) {
    return offset >= firstKept;
  }

  /** The metadata for a commit of {@link #first}, when all else before the end is finished. */
  String format(UUID place, long finishedBefore, BitSet keptApps, @Nullable Stretches kept) {
    ByteBuffer list = ByteBuffer.allocate(2 * Integer.BYTES * listed.size());
    listed.forEach(
        (lane, from) -> list.putInt(lane).putInt((int) Math.min(from - first, Integer.MAX_VALUE)));
    byte[] exact = spans == null ? null : spans.format(first);
    byte[] rest = keptApps.toByteArray();
    byte[] more = kept == null || exact != null ? new byte[0] : kept.format(first);
    if (more.length > 0) {
      rest =
          ByteBuffer.allocate(APPS_BYTES + more.length)
              .put(rest)
              .position(APPS_BYTES)
              .put(more)
              .array();
    }
    Base64.Encoder text = Base64.getEncoder();
    return String.join(
        " ",
        PREFIX + "v1",
        place + "@" + first,
        Long.toString(finishedBefore),
        filter == null ? "list" : "filter",
        text.encodeToString(
            filter == null ? requireNonNullElse(exact, list.array()) : filter.toByteArray()),
        text.encodeToString(rest),
        ".");
  }

  /** No job before this offset is named. */
  long first() {
    return first;
  }

  /** Nothing is known of the records from this offset on. */
  long end() {
    return end;
  }

  BitSet apps() {
    return apps;
  }

  /** Names the lane's jobs from that offset on, of which none lies after the other. */
  void add(long lane, long from, long last) {
    if (spans != null && !spans.add(lane, from, last)) {
      spans = null;
    }
    if (lane == QueuedJob.ANY_LANE) {
      // The next owner may know the key's bytes.
      asFilter().set(0, FILTER_BITS);
    }
    put(shortened(lane), from);
  }

  private void put(int lane, long from) {
    first = Math.min(first, from);
    if (filter == null && (listed.size() < MAX_LISTED || listed.containsKey(lane))) {
      listed.merge(lane, from, Math::min);
    } else {
      set(asFilter(), lane);
    }
  }

  /** A summary of the lanes that this one names, from that offset on. */
  KeptSummary from(long offset) {
    var rest = new KeptSummary();
    rest.first = offset;
    rest.spans = spans == null ? null : spans.from(offset);
    rest.filter = filter == null ? null : (BitSet) filter.clone();
    listed.forEach((lane, from) -> rest.put(lane, Math.max(from, offset)));
    return rest;
  }

  /**
   * Whether the job must run. Ask in the order of offsets: a job that is repeated would undo the
   * later ones of its lane, so those are named too.
   */
  boolean claims(QueuedJob job) {
    if (job.offset() >= end || job.offset() < firstKept || !hasLaneOf(job)) {
      return false;
    }
    if (job.lane() == QueuedJob.ANY_LANE) {
      // It may be a finished job, whose key has later ones anywhere.
      spans = null;
      stretches = null;
    }
    boolean isNamed = apps.get(job.apps()) || claimed.contains(job.lane());
    if (isNamed && claimed.size() < MAX_CLAIMED) {
      if (claimed.add(job.lane()) && stretches != null) {
        stretches.noteFound(job.lane(), job.offset());
      }
    } else if (isNamed) {
      stretches = null;
      apps.set(0, QueuedJob.APPS);
    }
    return isNamed;
  }

  private boolean hasLaneOf(QueuedJob job) {
    if (spans != null && job.lane() != QueuedJob.ANY_LANE) {
      return spans.name(job);
    }
    int lane = shortened(job.lane());
    return job.lane() == QueuedJob.ANY_LANE
        || (filter == null
            ? job.offset() >= listed.getOrDefault(lane, Long.MAX_VALUE)
            : filter.get(firstBit(lane)) && filter.get(secondBit(lane)));
  }

  private BitSet asFilter() {
    if (filter == null) {
      BitSet bits = new BitSet(FILTER_BITS);
      listed.keySet().forEach(lane -> set(bits, lane));
      listed.clear();
      filter = bits;
    }
    return filter;
  }

  private static void set(BitSet bits, int lane) {
    bits.set(firstBit(lane));
    bits.set(secondBit(lane));
  }

  private static int firstBit(int lane) {
    return Integer.remainderUnsigned(lane, FILTER_BITS);
  }

  private static int secondBit(int lane) {
    return firstBit(Integer.divideUnsigned(lane, FILTER_BITS));
  }

  private static int shortened(long lane) {
    return (int) (lane >>> Integer.SIZE);
  }
}
