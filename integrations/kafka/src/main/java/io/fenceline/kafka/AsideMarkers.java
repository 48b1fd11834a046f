package io.fenceline.kafka;

import io.fenceline.data.Tickets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Chooses the deletion markers that need copies. A consumer of the wrong cluster runs them and
 * {@linkplain SetAside sets aside} every job, so the right one must repeat them after those jobs. A
 * marker among jobs that run gets no copy, since its repeat would undo them.
 */
final class AsideMarkers {
  private final ObjLongConsumer<TopicPartition> copy;

  /** The partitions in which a job has been set aside since the last one that could run. */
  private final Set<TopicPartition> misled = new HashSet<>();

  private final Map<TopicPartition, List<Long>> ofLastPoll = new HashMap<>();

  AsideMarkers(ObjLongConsumer<TopicPartition> copy) {
    this.copy = copy;
  }

  void polled(
      TopicPartition partition,
      List<? extends ConsumerRecord<?, ?>> records,
      boolean hasUsableJob) {
    if (hasUsableJob) {
      forget(partition);
      return;
    }
    ofLastPoll.put(
        partition, records.stream().filter(Jobs::isDeletion).map(ConsumerRecord::offset).toList());
    if (misled.contains(partition)) {
      copyBehind(partition, -1);
    }
  }

  void setAside(ConsumerRecord<?, ?> record) {
    TopicPartition partition = Refetches.partitionOf(record);
    if (record.headers().lastHeader(Tickets.HEADER) != null
        && ofLastPoll.containsKey(partition)
        && misled.add(partition)) {
      copyBehind(partition, record.offset());
    }
  }

  void forget(TopicPartition partition) {
    misled.remove(partition);
    ofLastPoll.remove(partition);
  }

  private void copyBehind(TopicPartition partition, long offset) {
    for (long marker : ofLastPoll.getOrDefault(partition, List.of())) {
      if (marker > offset) {
        copy.accept(partition, marker);
      }
    }
  }
}
