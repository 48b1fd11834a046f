package io.fenceline.spring;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.commons.logging.LogFactory;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Keeps the commits that an application makes on its consumer from passing an unfinished job. A
 * listener's wait for the end of its call, as its acknowledgements do: only then is it known that
 * the attempt counts, and which tasks it has left. All happens on the consumer's own thread.
 */
final class OwnCommits {
  /** For each partition, the first job that was fetched and whose call has not returned. */
  private final Map<TopicPartition, Long> next = new HashMap<>();

  private final List<Runnable> held = new ArrayList<>();

  void polled(Consumer<?, ?> consumer, ConsumerRecords<?, ?> records) {
    next.keySet().retainAll(consumer.assignment());
    for (TopicPartition partition : records.partitions()) {
      next.put(partition, records.records(partition).get(0).offset());
    }
  }

  void callBegins(List<ConsumerRecord<?, ?>> records) {
    forget();
    next.putAll(Redeliveries.firstOffsets(records));
  }

  void hold(Runnable commit) {
    held.add(commit);
  }

  /** For an attempt that does not count. */
  void forget() {
    held.clear();
  }

  void callReturns(List<ConsumerRecord<?, ?>> records) {
    records.forEach(record -> next.put(ListenerCall.partitionOf(record), record.offset() + 1));
    List<Runnable> commits = List.copyOf(held);
    forget();
    for (Runnable commit : commits) {
      try {
        commit.run();
      } catch (KafkaException failure) {
        LogFactory.getLog(OwnCommits.class)
            .warn("a listener's commit failed, so its jobs may run again: " + failure);
      }
    }
  }

  /** For a commit that names no offsets, which Kafka would take for all that it has fetched. */
  Map<TopicPartition, OffsetAndMetadata> finished(Consumer<?, ?> consumer) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    positions(consumer)
        .forEach((partition, position) -> {
          long offset = Math.min(position, next.getOrDefault(partition, position));
          offsets.put(partition, new OffsetAndMetadata(offset));
        });
    return offsets;
  }

  /**
   * Takes the consumer back to its unfinished jobs, for polls in the middle of a call. Auto-commit,
   * {@code fixTxOffsets} and rebalance listeners all take its position for work that is done.
   *
   * @return the step that takes it forward again, wherever nothing else has moved it
   */
  Runnable stepBack(Consumer<?, ?> consumer) {
    Map<TopicPartition, Long> back = new HashMap<>(next);
    Map<TopicPartition, Long> ahead = positions(consumer);
    back.entrySet().removeIf(job -> job.getValue() >= ahead.getOrDefault(job.getKey(), 0L));
    back.forEach(consumer::seek);
    return () ->
        positions(consumer)
            .forEach((partition, position) -> {
              if (position.equals(back.get(partition))) {
                consumer.seek(partition, Objects.requireNonNull(ahead.get(partition)));
              }
            });
  }

  private static Map<TopicPartition, Long> positions(Consumer<?, ?> consumer) {
    Map<TopicPartition, Long> positions = new HashMap<>();
    for (TopicPartition partition : consumer.assignment()) {
      try {
        positions.put(partition, consumer.position(partition, Duration.ZERO));
      } catch (KafkaException noPosition) {
        // Kafka's own commits leave such a partition out too.
      }
    }
    return positions;
  }
}
