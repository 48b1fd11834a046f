package io.fenceline.kafka;

import io.fenceline.guard.Refused;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Hears of the records that a consumer does not run.
 *
 * @param <K> the key's type
 * @param <V> the value's type
 */
@FunctionalInterface
public interface Skipped<K, V> {
  /** A job was dropped for good. Only its place is given, as its content may not be used. */
  void revoked(TopicPartition partition, long offset, Refused reason);

  /** A deletion marker came: a record with neither value nor tickets. */
  default void deleted(ConsumerRecord<K, V> marker) {}

  /**
   * A record has no readable tickets, or a key or value that cannot be deserialized, which is then
   * null. By default the consumer stops before it, and loses nothing. Return normally to pass over
   * it.
   */
  default void unreadable(ConsumerRecord<K, V> record, IllegalArgumentException cause) {
    throw new IllegalArgumentException(
        "cannot run offset %d of %s-%d: %s"
            .formatted(record.offset(), record.topic(), record.partition(), cause.getMessage()),
        cause);
  }
}
