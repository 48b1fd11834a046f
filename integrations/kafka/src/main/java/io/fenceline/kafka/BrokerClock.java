package io.fenceline.kafka;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.SEGMENT_MS_CONFIG;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the brokers' wall clock, as the time at which an empty record was appended. A reading is
 * never moved on by this process's clock, so it can be old but cannot be ahead.
 */
final class BrokerClock {
  private static final String TOPIC = "fenceline-clock";

  /** A reading's age comes out of the time that a send has, so it is not used for long. */
  private static final long REUSE_NANOS = 200_000_000;

  private static final int MOST_REPLICAS = 3;
  private static final String KEEP_MILLIS = "600000";

  /** What the brokers' clock showed at some moment after {@code askedNanos} on this process's. */
  record Reading(long brokerMillis, long askedNanos) {
    long ageNanos() {
      return System.nanoTime() - askedNanos;
    }
  }

  private final Admin admin;
  private final Producer<?, ?> producer;
  private volatile @Nullable Reading last;

  BrokerClock(Admin admin, Producer<?, ?> producer) {
    this.admin = admin;
    this.producer = producer;
  }

  Reading read() throws ExecutionException, InterruptedException {
    Reading reading = last;
    if (reading == null) {
      createTopicIfMissing();
    }
    if (reading == null || reading.ageNanos() > REUSE_NANOS) {
      reading = ask();
      last = reading;
    }
    return reading;
  }

  private Reading ask() throws ExecutionException, InterruptedException {
    long askedNanos = System.nanoTime();
    Future<RecordMetadata> sent =
        producer.send(new ProducerRecord<>(TOPIC, null, 0L, null, null, null));
    producer.flush();
    long brokerMillis = sent.get().timestamp();
    if (brokerMillis <= 0) {
      throw new IllegalStateException(
          "the topic " + TOPIC + " needs " + MESSAGE_TIMESTAMP_TYPE_CONFIG + "=LogAppendTime");
    }
    return new Reading(brokerMillis, askedNanos);
  }

  private void createTopicIfMissing() throws ExecutionException, InterruptedException {
    try {
      admin.describeTopics(List.of(TOPIC)).allTopicNames().get();
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
        throw e;
      }
      createTopic();
    }
  }

  private void createTopic() throws ExecutionException, InterruptedException {
    int brokers = admin.describeCluster().nodes().get().size();
    NewTopic topic =
        new NewTopic(TOPIC, 1, (short) Math.min(brokers, MOST_REPLICAS))
            .configs(
                Map.of(
                    MESSAGE_TIMESTAMP_TYPE_CONFIG,
                    "LogAppendTime",
                    // The brokers' default may be compaction, which refuses a record with no key.
                    CLEANUP_POLICY_CONFIG,
                    "delete",
                    RETENTION_MS_CONFIG,
                    KEEP_MILLIS,
                    SEGMENT_MS_CONFIG,
                    KEEP_MILLIS));
    try {
      admin.createTopics(List.of(topic)).all().get();
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof TopicExistsException)) {
        throw e;
      }
    }
  }
}
