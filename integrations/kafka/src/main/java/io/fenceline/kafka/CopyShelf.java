package io.fenceline.kafka;

import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One partition's {@link SpareCopies} in every format, with the methods of a {@link CopyIndex}. */
record CopyShelf(UUID place, List<CopyIndex> indexes) {
  /** Why a record has a copy, in the order of {@link SpareCopies#allOf}. */
  enum Kind {
    KEPT(0),
    ASIDE(1);

    private final int topic;

    Kind(int topic) {
      this.topic = topic;
    }

    /** The offset before which the group needs no such copy. */
    long unneededBefore(@Nullable OffsetAndMetadata committed) {
      if (committed == null) {
        return 0;
      }
      return this == KEPT ? SetAside.finishedBefore(committed) : committed.offset();
    }
  }

  CopyShelf(TopicPartition source, UUID place) {
    this(place, SpareCopies.allOf(source, place).stream().map(CopyIndex::new).toList());
  }

  /** Where new copies go. One in format 1 is made again, as it may have too few replicas. */
  CopyIndex of(Kind kind) {
    return indexes.get(kind.topic);
  }

  boolean catchUp(Consumer<byte[], byte[]> reader, Duration time) {
    return indexes.stream().allMatch(index -> index.catchUp(reader, time));
  }

  /** The topics that the reader's broker did not know of. */
  List<String> missing() {
    return indexes.stream()
        .filter(index -> !index.exists)
        .map(index -> index.copies.partition().topic())
        .toList();
  }

  long next(long from) {
    return indexes.stream().mapToLong(index -> index.next(from)).min().orElseThrow();
  }

  List<ConsumerRecord<byte[], byte[]>> read(
      Consumer<byte[], byte[]> reader, long from, long until) {
    var jobs = new TreeMap<Long, ConsumerRecord<byte[], byte[]>>();
    long end = until;
    for (CopyIndex index : indexes) {
      // Behind the last that one topic gives, it may have more.
      for (var job : index.read(reader, from, end)) {
        jobs.put(job.offset(), job);
        end = job.offset() + 1;
      }
    }
    return List.copyOf(jobs.headMap(end).values());
  }

  boolean deleteBefore(
      Consumer<byte[], byte[]> reader, Admin admin, @Nullable OffsetAndMetadata committed)
      throws ExecutionException, InterruptedException {
    boolean isEmpty = true;
    for (CopyIndex index : indexes) {
      Kind kind = index.equals(of(Kind.ASIDE)) ? Kind.ASIDE : Kind.KEPT;
      isEmpty &= index.deleteBefore(reader, admin, kind.unneededBefore(committed));
    }
    return isEmpty;
  }
}
