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
   * null. Return normally to pass over it. By default nothing is lost: the consumer stops before a
   * job that cannot be deserialized, and sets a record with no usable ticket aside until its
   * partition is next assigned. The poll that sets a partition's first one aside throws.
   */
  default void unreadable(ConsumerRecord<K, V> record, IllegalArgumentException cause) {
    throw new SetAside.Unhandled(
        "cannot run offset %d of %s-%d: %s"
            .formatted(record.offset(), record.topic(), record.partition(), cause.getMessage()),
        cause);
  }
}
