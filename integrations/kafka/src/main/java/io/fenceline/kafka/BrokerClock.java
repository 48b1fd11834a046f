package io.fenceline.kafka;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.SEGMENT_MS_CONFIG;

import io.fenceline.data.ReceiverClock;
import io.fenceline.guard.Guard;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * Reads one broker's wall clock, as the time at which it appended an empty record to a topic that
 * only it holds. A reading is never moved on by this process's clock, so it can be old but cannot
 * be ahead.
 */
final class BrokerClock {
  /** A reading's age comes out of the time that a send has, so it is not used for long. */
  static final long REUSE_NANOS = 200_000_000;

  private static final Map<String, String> SETTINGS =
      Map.of(
          MESSAGE_TIMESTAMP_TYPE_CONFIG,
          "LogAppendTime",
          // The brokers' default may be compaction, which refuses a record with no key.
          CLEANUP_POLICY_CONFIG,
          "delete",
          MIN_IN_SYNC_REPLICAS_CONFIG,
          "1",
          RETENTION_MS_CONFIG,
          "600000",
          SEGMENT_MS_CONFIG,
          "600000");

  /** What the broker's clock showed at some moment after {@code askedNanos} on this process's. */
  record Reading(long brokerMillis, long askedNanos) {
    long ageNanos() {
      return System.nanoTime() - askedNanos;
    }
  }

  /** Ties the lease to this broker's clock, which goes on while our machine is paused. */
  final ReceiverClock lease;

  final int broker;
  private final String topic;
  private final Admin admin;
  private volatile @Nullable Reading last;
  private volatile @Nullable PinnedProducer checkedFor;

  BrokerClock(Guard guard, Admin admin, String prefix, int broker) {
    this.broker = broker;
    this.admin = admin;
    topic = prefix + broker;
    lease = new ReceiverClock(guard);
  }

  /** Makes sure that the topic exists, and that the producer has looked it up. */
  void prepare(PinnedProducer producer) throws ExecutionException, InterruptedException {
    if (!producer.equals(checkedFor)) {
      createTopicIfMissing();
      producer.partitions(topic);
      checkedFor = producer;
    }
  }

  Reading read(PinnedProducer producer) throws ExecutionException, InterruptedException {
    Reading reading = last;
    if (reading == null || reading.ageNanos() > REUSE_NANOS) {
      reading = ask(producer);
      lease.observe(reading.brokerMillis());
      last = reading;
    }
    return reading;
  }

  private Reading ask(PinnedProducer producer) throws ExecutionException, InterruptedException {
    long version = producer.version();
    List<PartitionInfo> partitions = producer.partitions(topic);
    if (partitions.size() != 1 || !isOnBroker(partitions.get(0))) {
      throw remake(producer);
    }
    Node leader = partitions.get(0).leader();
    if (leader == null || leader.id() != broker) {
      throw new PinnedProducer.Moved("broker " + broker + " does not lead the topic " + topic);
    }
    long askedNanos = System.nanoTime();
    var probe = new ProducerRecord<byte[], byte[]>(topic, 0, 0L, null, null);
    var leaders = Map.of(new TopicPartition(topic, 0), broker);
    // No other broker can lead this topic, while the data may have a new leader already.
    var pin = new PinnedProducer.Pin(version, leaders, () -> true, false);
    PinnedProducer.Outcome outcome = producer.send(pin, List.of(probe)).get(0);
    RecordMetadata stored = outcome.stored();
    if (stored == null) {
      throw new ExecutionException(outcome.failure());
    }
    if (stored.timestamp() <= 0) {
      throw remake(producer);
    }
    return new Reading(stored.timestamp(), askedNanos);
  }

  private boolean isOnBroker(PartitionInfo partition) {
    return partition.replicas().length == 1 && partition.replicas()[0].id() == broker;
  }

  /** A balancer has moved the topic, or it was made again with defaults. It holds no data. */
  private PinnedProducer.Moved remake(PinnedProducer producer)
      throws ExecutionException, InterruptedException {
    // First, or its next look-up could have the brokers create the topic with defaults again.
    producer.retire();
    try {
      admin.deleteTopics(List.of(topic)).all().get();
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
        throw new ExecutionException(needs() + ", and could not be deleted", e.getCause());
      }
    }
    return new PinnedProducer.Moved(needs());
  }

  private String needs() {
    return "the topic %s needs %s=LogAppendTime and one partition, on broker %d alone"
        .formatted(topic, MESSAGE_TIMESTAMP_TYPE_CONFIG, broker);
  }

  private void createTopicIfMissing() throws ExecutionException, InterruptedException {
    try {
      admin.describeTopics(List.of(topic)).allTopicNames().get();
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
        throw e;
      }
      createTopic();
    }
  }

  private void createTopic() throws ExecutionException, InterruptedException {
    NewTopic wanted = new NewTopic(topic, Map.of(0, List.of(broker))).configs(SETTINGS);
    try {
      admin.createTopics(List.of(wanted)).all().get();
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof TopicExistsException)) {
        throw new ExecutionException(needs() + ", and could not be created", e.getCause());
      }
    }
  }
}
