package io.fenceline.kafka;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Finds out what became of the offsets that a consumer jumps over. Transactions leave harmless
 * holes, but retention and compaction leave ones that may hide kept jobs. A question that the
 * brokers do not answer never counts as a no. Only the consumer's thread uses it.
 */
final class CopyFinder implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(KeptJobs.class.getName());

  /** The longest that one poll reads copies for their index. */
  private static final Duration STEP = Duration.ofMillis(500);

  /** How long an index serves for holes that retention has not made. */
  private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();

  /** How long the proof that a broker has hidden no copy serves for such holes. */
  private static final long CONFIRMED_NANOS = Duration.ofSeconds(10).toNanos();

  /** Some copies from a hole, or none if it has no more, and where the topic goes on behind it. */
  record Found(List<ConsumerRecord<byte[], byte[]>> jobs, long end) {}

  /** What is known of one partition. */
  private static final class Trail {
    /** The jobs that this owner has kept, and has not given out since. */
    final OffsetSet kept = new OffsetSet();

    /** Earlier owners have kept no job from here on. */
    long inheritedBefore = Long.MAX_VALUE;

    /** An owner that chose to read before this offset gets no values there that were replaced. */
    long dueFrom;

    /** Where the group was at the takeover. */
    long groupsOffset;

    boolean hadNoOffset;
    @Nullable CopyShelf index;
    long indexedUntilNanos;
    long confirmedUntilNanos;

    /** Where the partition began in the poll with that number. */
    long earliest;

    long poll = -1;

    /** The last stretch that proved to have no copy. */
    long emptyFrom;

    long emptyEnd;

    long reportedBefore;

    Trail(long nowNanos) {
      indexedUntilNanos = nowNanos;
      confirmedUntilNanos = nowNanos;
    }
  }

  private final Map<String, Object> settings;
  private final Surroundings around;
  private final Places places;
  private final Copier copier;
  private final CopyCipher cipher;
  private final boolean hasCopies;
  private final Map<TopicPartition, Trail> trails = new HashMap<>();
  private @Nullable Consumer<byte[], byte[]> reader;
  private long poll;

  CopyFinder(
      Map<String, Object> settings,
      Places places,
      Copier copier,
      CopyCipher cipher,
      boolean hasCopies,
      Surroundings around) {
    this.around = around;
    this.cipher = cipher;
    this.settings = settings;
    this.places = places;
    this.copier = copier;
    this.hasCopies = hasCopies;
  }

  void kept(TopicPartition partition, long offset) {
    trailOf(partition).kept.add(offset);
  }

  void gaveOut(TopicPartition partition, long offset) {
    trailOf(partition).kept.remove(offset);
  }

  void hasNoOffset(TopicPartition partition) {
    trailOf(partition).hadNoOffset = true;
  }

  /**
   * The first offset that has a copy, or {@link OffsetSet#NONE}.
   *
   * @throws KafkaException if the brokers do not tell
   */
  long firstCopy(TopicPartition partition) {
    Trail trail = trailOf(partition);
    try (Permit.Scope own = Gate.exempt()) {
      long startNanos = around.nanoTime();
      while (!catchUp(partition, false)) {
        if (around.nanoTime() - startNanos > KeptJobs.PATIENCE.toNanos()) {
          throw new TimeoutException("its spare copies are still being read");
        }
      }
      return trail.index == null ? OffsetSet.NONE : trail.index.next(0);
    }
  }

  void hasOffset(TopicPartition partition, long offset) {
    trailOf(partition).groupsOffset = offset;
  }

  /** An owner that stores its own offsets seeks to where it left off, and needs its kept jobs. */
  void rewound(TopicPartition partition, long offset) {
    // Only a seek to either end has no number.
    trailOf(partition).dueFrom = offset < 0 ? Long.MAX_VALUE : trailOf(partition).groupsOffset;
  }

  /** Kafka may reset a position in a stretch that proved empty, and to any later offset. */
  void seeks(TopicPartition partition) {
    trailOf(partition).emptyEnd = 0;
    trailOf(partition).emptyFrom = 0;
  }

  /** Where a partition began says nothing about the holes that a later fetch meets. */
  void fetches() {
    poll++;
  }

  private boolean mayHaveJobsFrom(TopicPartition partition, long offset) {
    Trail trail = trailOf(partition);
    return offset < trail.inheritedBefore || offset < trail.kept.end();
  }

  /** The offset in this hole from which to {@link #read}, or its end if it hides no job. */
  long firstInDoubt(TopicPartition partition, long start, long end) {
    Trail trail = trailOf(partition);
    long from = start >= trail.emptyFrom ? Math.max(start, trail.emptyEnd) : start;
    if (from >= end || !mayHaveJobsFrom(partition, from)) {
      return end;
    }
    try (Permit.Scope own = Gate.exempt()) {
      if (from < earliest(partition) || !catchUp(partition, false)) {
        return from;
      }
    } catch (KafkaException unanswered) {
      return from;
    }
    // An owner that reads a compacted topic afresh must not be given values that were replaced.
    boolean hasCopy =
        trail.dueFrom < end
            && trail.index != null
            && trail.index.next(Math.max(from, trail.dueFrom)) < end;
    return hasCopy || trail.kept.next(from) < end ? from : end;
  }

  /**
   * Reads on from an offset in the hole that has that start and end.
   *
   * @return null if it needs another call
   * @throws KafkaException if the brokers do not tell
   */
  @Nullable Found read(TopicPartition partition, long start, long from, long endOfHole) {
    Trail trail = trailOf(partition);
    try (Permit.Scope own = Gate.exempt()) {
      // After retention, Kafka may also have reset the position past jobs that are still there.
      boolean isExpired = start < earliest(partition);
      long end = isExpired ? Math.max(from, trail.earliest) : endOfHole;
      boolean wasDue = (!trail.hadNoOffset && trail.dueFrom < end) || trail.kept.next(from) < end;
      // Before the index is read, since a job leaves the memory only once its copy is stored.
      List<ConsumerRecord<byte[], byte[]>> uncopied =
          copier.met.between(partition, places.of(partition), from, end);
      trail.indexedUntilNanos = around.nanoTime();
      trail.confirmedUntilNanos = trail.indexedUntilNanos;
      if (!catchUp(partition, isExpired && wasDue)) {
        return null;
      }
      CopyShelf index = trail.index;
      // The consumer of an unguarded topic need not have the rights to copy.
      if (cipher.isGuarded(partition.topic())
          && uncopied.stream()
              .anyMatch(job -> index == null || index.next(job.offset()) != job.offset())) {
        throw new TimeoutException("a job that was removed is still being copied from memory");
      }
      long first =
          isExpired ? from : Math.max(from, Math.min(trail.dueFrom, trail.kept.next(from)));
      List<ConsumerRecord<byte[], byte[]>> jobs =
          trail.index == null || first >= end ? List.of() : trail.index.read(reader(), first, end);
      if (!isExpired) {
        reportCompacted(partition, from, end);
      } else if (wasDue || !jobs.isEmpty()) {
        reportExpired(partition, start, trail.earliest, !jobs.isEmpty());
      }
      if (jobs.isEmpty()) {
        trail.emptyFrom = from == trail.emptyEnd ? trail.emptyFrom : from;
        trail.emptyEnd = end;
      } else {
        copier.follow(partition);
      }
      return new Found(jobs.stream().map(cipher::reveal).toList(), end);
    }
  }

  private void reportExpired(TopicPartition partition, long from, long end, boolean hasCopies) {
    if (end > trailOf(partition).reportedBefore) {
      trailOf(partition).reportedBefore = end;
      LOG.log(
          Level.ERROR,
          "retention has removed offsets %d to %d of %s, and any kept jobs among them are lost%s"
              .formatted(
                  from, end - 1, partition, hasCopies ? " unless they have spare copies" : ""));
    }
  }

  private void reportCompacted(TopicPartition partition, long from, long end) {
    Trail trail = trailOf(partition);
    for (long job = trail.kept.next(from); job < end; job = trail.kept.next(job + 1)) {
      if (trail.index == null || trail.index.next(job) != job) {
        trail.kept.remove(job);
        LOG.log(
            Level.ERROR,
            "compaction has removed the kept job at offset %d of %s, which has no spare copy and is lost"
                .formatted(job, partition));
      }
    }
  }

  private long earliest(TopicPartition partition) {
    Trail trail = trailOf(partition);
    if (trail.inheritedBefore == Long.MAX_VALUE) {
      trail.inheritedBefore = SpareCopies.endOf(reader(), partition);
    }
    if (trail.poll != poll) {
      trail.earliest = SpareCopies.startOf(reader(), partition);
      trail.poll = poll;
    }
    return trail.earliest;
  }

  /** Returns whether the index is whole. Without {@code needsRights}, it may stay empty instead. */
  private boolean catchUp(TopicPartition partition, boolean needsRights) {
    Trail trail = trailOf(partition);
    if (!hasCopies || around.nanoTime() - trail.indexedUntilNanos < 0) {
      return true;
    }
    UUID place = places.of(partition);
    if (trail.index == null || !trail.index.place().equals(place)) {
      trail.index = new CopyShelf(partition, place);
    }
    try {
      if (!trail.index.catchUp(reader(), STEP)) {
        return false;
      }
      confirm(partition, trail, trail.index);
    } catch (AuthorizationException forbidden) {
      if (needsRights && cipher.isGuarded(partition.topic())) {
        throw new KafkaException(
            "give the consumer the right Read on the topics whose names start with "
                + SpareCopies.prefixFor(partition.topic()),
            forbidden);
      }
    }
    trail.indexedUntilNanos = around.nanoTime() + FRESH_NANOS;
    return true;
  }

  /** A broker that is cut off from its controller answers from old metadata. */
  private void confirm(TopicPartition partition, Trail trail, CopyShelf shelf) {
    if (around.nanoTime() - trail.confirmedUntilNanos < 0) {
      return;
    }
    for (String topic : shelf.missing()) {
      if (places.controllerHas(topic)) {
        // The next reader may ask another broker.
        close();
        throw new TimeoutException("the broker that was asked does not know of " + topic + " yet");
      }
    }
    for (CopyIndex index : shelf.indexes()) {
      if (index.exists) {
        long end = around.markEnd(settings, index.copies);
        // The copier deletes the marker.
        copier.follow(partition);
        if (!index.hasReadUpTo(end) && !(index.catchUp(reader(), STEP) && index.hasReadUpTo(end))) {
          close();
          throw new TimeoutException(
              "the broker that was asked lacks the end of " + index.copies.partition());
        }
      }
    }
    trail.confirmedUntilNanos = around.nanoTime() + CONFIRMED_NANOS;
  }

  private Trail trailOf(TopicPartition partition) {
    return trails.computeIfAbsent(partition, first -> new Trail(around.nanoTime()));
  }

  private Consumer<byte[], byte[]> reader() {
    if (reader == null) {
      reader = around.reader(settings);
    }
    return reader;
  }

  void forget(TopicPartition partition) {
    trails.remove(partition);
  }

  @Override
  public void close() {
    if (reader != null) {
      try (Permit.Scope own = Gate.exempt()) {
        reader.close();
      } finally {
        reader = null;
      }
    }
  }
}
