package io.fenceline.kafka;

import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** One partition's {@link SpareCopies} in every format, with the methods of a {@link CopyIndex}. */
record CopyShelf(UUID place, List<CopyIndex> indexes) {
  CopyShelf(TopicPartition source, UUID place) {
    this(place, SpareCopies.allOf(source, place).stream().map(CopyIndex::new).toList());
  }

  /** Where new copies go. */
  SpareCopies newest() {
    return indexes.get(0).copies;
  }

  boolean catchUp(Consumer<byte[], byte[]> reader, Duration time) {
    return indexes.stream().allMatch(index -> index.catchUp(reader, time));
  }

  boolean surelyHas(long job) {
    // A copy in format 1 may have fewer replicas than its job.
    return indexes.get(0).surelyHas(job);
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

  boolean deleteBefore(Consumer<byte[], byte[]> reader, Admin admin, long offset)
      throws ExecutionException, InterruptedException {
    boolean isEmpty = true;
    for (CopyIndex index : indexes) {
      isEmpty &= index.deleteBefore(reader, admin, offset);
    }
    return isEmpty;
  }
}
