package io.fenceline.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * The topic that holds copies of the kept jobs of one group and partition, and has no retention. No
 * copy is {@linkplain CopyCipher readable}. See journal/spare-copies.md.
 *
 * <p>Copies may come in any order, and more than once.
 */
record SpareCopies(TopicPartition source, TopicPartition partition) {
  static final String PREFIX = "fenceline-kept-";

  /** The header with the job's own timestamp, and then its offset. */
  private static final String TIME = "fenceline-kept-time";

  /** More than any broker that can store the job is likely to allow. */
  static final int MAX_RECORD_BYTES = 30 << 20;

  static final Duration NO_LIMIT = Duration.ofNanos(Long.MAX_VALUE);

  private static final Duration STEP = Duration.ofMillis(100);

  private static final Map<String, String> SETTINGS =
      Map.of(
          TopicConfig.CLEANUP_POLICY_CONFIG, "delete",
          TopicConfig.RETENTION_MS_CONFIG, "-1",
          TopicConfig.RETENTION_BYTES_CONFIG, "-1",
          TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false",
          TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, "CreateTime",
          TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG,
              Long.toString(TopicRules.WINDOW.toMillis()),
          TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Integer.toString(MAX_RECORD_BYTES));

  /**
   * The topic for kept jobs, the one for records that are set aside, and one that may hold copies
   * in format 1. A topic is deleted only from its start, and the second's records may stay for
   * long.
   */
  static List<SpareCopies> allOf(TopicPartition source, UUID place) {
    String name = prefixFor(source.topic()) + place;
    return Stream.of(name + "-2", name + "-aside", name)
        .map(topic -> new SpareCopies(source, new TopicPartition(topic, 0)))
        .toList();
  }

  /** How the names start of the topics with copies from this one. */
  static String prefixFor(String topic) {
    return PREFIX + UUID.nameUUIDFromBytes(topic.getBytes(UTF_8)) + "-";
  }

  /** A consumer of records as they are stored, which is in no group. */
  static Consumer<byte[], byte[]> reader(Map<String, Object> consumerSettings) {
    Map<String, Object> settings = new HashMap<>(consumerSettings);
    settings.keySet().removeIf(name -> name.startsWith("group."));
    settings.remove(ConsumerConfig.CLIENT_ID_CONFIG);
    settings.remove(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG);
    settings.remove(ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG);
    settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    // Each later request waits behind the fetch that follows a scan's last record.
    settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 10);
    try (Permit.Scope own = Gate.ownConnections("org.apache.kafka.")) {
      return new KafkaConsumer<>(
          settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }
  }

  /** Gives the step each record that is left between the offsets. */
  static void scan(
      Consumer<byte[], byte[]> reader,
      TopicPartition partition,
      long from,
      long end,
      java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> step) {
    var unused = scan(reader, partition, from, end, NO_LIMIT, step);
  }

  /** As above, but it stops after about that time. Returns the offset that it has reached. */
  static long scan(
      Consumer<byte[], byte[]> reader,
      TopicPartition partition,
      long from,
      long end,
      Duration time,
      java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> step) {
    if (from >= end) {
      return end;
    }
    reader.assign(List.of(partition));
    reader.seek(partition, from);
    long startNanos = System.nanoTime();
    for (long until = end; reader.position(partition, KeptJobs.PATIENCE) < until; ) {
      if (System.nanoTime() - startNanos > time.toNanos()
          && reader.position(partition, KeptJobs.PATIENCE) > from) {
        return reader.position(partition, KeptJobs.PATIENCE);
      }
      var records = reader.poll(STEP);
      for (var record : records) {
        if (record.offset() < until) {
          step.accept(record);
        }
      }
      if (records.isEmpty()) {
        // Unlike a poll, this fails if the brokers have gone.
        until = Math.min(until, endOf(reader, partition));
      }
    }
    return end;
  }

  static long startOf(Consumer<?, ?> reader, TopicPartition partition) {
    return reader
        .beginningOffsets(List.of(partition), KeptJobs.PATIENCE)
        .getOrDefault(partition, 0L);
  }

  static long endOf(Consumer<?, ?> reader, TopicPartition partition) {
    return reader.endOffsets(List.of(partition), KeptJobs.PATIENCE).getOrDefault(partition, 0L);
  }

  /** Makes the topic if need be. It gets as many replicas as the jobs have. */
  void open(Admin admin, int replicas) throws ExecutionException, InterruptedException {
    if (!Admins.exists(admin, partition.topic())) {
      var topic = new NewTopic(partition.topic(), 1, (short) replicas);
      admin.createTopics(List.of(topic.configs(SETTINGS))).all().get();
    }
  }

  ProducerRecord<byte[], byte[]> copyOf(ConsumerRecord<byte[], byte[]> job) {
    var copy =
        new ProducerRecord<>(
            partition.topic(),
            0,
            null,
            job.key(),
            job.value(),
            Arrays.asList(job.headers().toArray()));
    copy.headers()
        .add(
            TIME,
            ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(job.timestamp())
                .putLong(job.offset())
                .array());
    return copy;
  }

  /**
   * A record that is a copy of nothing. Its offset is before every job's, so any release passes it
   * over and deletes it. It has no time, so that no clock and no limit of the brokers can refuse
   * it.
   */
  ProducerRecord<byte[], byte[]> marker() {
    return marker(partition, ConsumerRecord.NO_TIMESTAMP);
  }

  static ProducerRecord<byte[], byte[]> marker(TopicPartition partition, long timestamp) {
    var marker =
        new ProducerRecord<byte[], byte[]>(partition.topic(), 0, null, null) {
          // The constructor takes no negative time, and the producer would fill a missing one in.
          @Override
          public Long timestamp() {
            return timestamp;
          }
        };
    var origin = ByteBuffer.allocate(2 * Long.BYTES).putLong(0).putLong(-Long.SIZE);
    marker.headers().add(TIME, origin.array());
    return marker;
  }

  /** The offset of the job that this is a copy of. Format 1 has it as the copy's timestamp. */
  long offsetOf(ConsumerRecord<?, ?> copy) {
    var origin = ByteBuffer.wrap(copy.headers().lastHeader(TIME).value());
    return origin.limit() > Long.BYTES ? origin.getLong(Long.BYTES) : copy.timestamp();
  }

  ConsumerRecord<byte[], byte[]> originalOf(ConsumerRecord<byte[], byte[]> copy) {
    return new ConsumerRecord<>(
        source.topic(),
        source.partition(),
        offsetOf(copy),
        ByteBuffer.wrap(copy.headers().lastHeader(TIME).value()).getLong(),
        TimestampType.CREATE_TIME,
        copy.serializedKeySize(),
        copy.serializedValueSize(),
        copy.key(),
        copy.value(),
        copy.headers().remove(TIME),
        Optional.empty());
  }
}
