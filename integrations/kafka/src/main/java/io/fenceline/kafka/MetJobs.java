package io.fenceline.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Kept jobs as their topic had them, from the poll that met them until they are copied. The {@link
 * Copier} reads each job again, and takes it from here if the broker has removed it meanwhile.
 */
final class MetJobs {
  /** For all consumers of the process. A job that does not fit is only read again. */
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private static final AtomicLong BYTES = new AtomicLong();

  /** The place tells a topic from one that was made again under its name. */
  private record Met(UUID place, ConsumerRecord<byte[], byte[]> job) {}

  private final Map<TopicPartition, NavigableMap<Long, Met>> jobs = new HashMap<>();

  synchronized void add(UUID place, ConsumerRecord<byte[], byte[]> job) {
    if (BYTES.get() + CopyIndex.sizeOf(job) <= MAX_BYTES) {
      BYTES.addAndGet(CopyIndex.sizeOf(job));
      Met earlier = of(Refetches.partitionOf(job)).put(job.offset(), new Met(place, job));
      release(earlier == null ? List.of() : List.of(earlier));
    }
  }

  synchronized List<ConsumerRecord<byte[], byte[]>> between(
      TopicPartition partition, UUID place, long from, long end) {
    return of(partition).subMap(from, Math.max(from, end)).values().stream()
        .filter(one -> one.place.equals(place))
        .map(Met::job)
        .toList();
  }

  synchronized void remove(TopicPartition partition, OffsetSet offsets) {
    var done = new ArrayList<>(of(partition).values());
    done.removeIf(one -> !offsets.contains(one.job.offset()));
    done.forEach(one -> of(partition).remove(one.job.offset()));
    release(done);
  }

  synchronized void clear() {
    jobs.values().forEach(some -> release(some.values()));
    jobs.clear();
  }

  private NavigableMap<Long, Met> of(TopicPartition partition) {
    return jobs.computeIfAbsent(partition, first -> new TreeMap<>());
  }

  private static void release(Collection<Met> some) {
    some.forEach(one -> BYTES.addAndGet(-CopyIndex.sizeOf(one.job)));
  }
}
