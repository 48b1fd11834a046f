package io.fenceline.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * The topic that holds copies of the kept jobs of one group and partition, and has no retention.
 * Each copy is the record as its own topic stores it, and only encrypted jobs and deletion markers
 * have one. See journal/spare-copies.md.
 *
 * <p>A copy's timestamp is its job's offset, by which the broker can then find it. Copies may come
 * in any order, and more than once.
 */
record SpareCopies(TopicPartition source, TopicPartition partition) {
  /** The header with the job's own timestamp. */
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
          TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, "CreateTime",
          TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG, Long.toString(Long.MAX_VALUE),
          TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Integer.toString(MAX_RECORD_BYTES));

  static SpareCopies of(TopicPartition source, UUID place) {
    return new SpareCopies(source, new TopicPartition(prefixFor(source.topic()) + place, 0));
  }

  /** How the names start of the topics with copies from this one. */
  static String prefixFor(String topic) {
    return "fenceline-kept-" + UUID.nameUUIDFromBytes(topic.getBytes(UTF_8)) + "-";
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

  /** False also for a consumer that may not see the topic, and so has no copy to delete. */
  boolean exists(Admin admin) throws ExecutionException, InterruptedException {
    try {
      return Admins.exists(admin, partition.topic());
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof AuthorizationException) {
        return false;
      }
      throw failure;
    }
  }

  /** Makes the topic if need be. It gets as many replicas as the jobs have. */
  void open(Admin admin, int replicas) throws ExecutionException, InterruptedException {
    if (!exists(admin)) {
      var topic = new NewTopic(partition.topic(), 1, (short) replicas);
      admin.createTopics(List.of(topic.configs(SETTINGS))).all().get();
    }
  }

  ProducerRecord<byte[], byte[]> copyOf(ConsumerRecord<byte[], byte[]> job) {
    var copy =
        new ProducerRecord<>(
            partition.topic(), 0, job.offset(), job.key(), job.value(), job.headers());
    copy.headers().add(TIME, ByteBuffer.allocate(Long.BYTES).putLong(job.timestamp()).array());
    return copy;
  }

  /**
   * Deletes copies of jobs before this offset, up to a later job's. Returns whether none is left.
   */
  boolean deleteBefore(Admin admin, long offset) throws ExecutionException, InterruptedException {
    long end = find(admin, OffsetSpec.latest());
    long needed = find(admin, OffsetSpec.forTimestamp(offset));
    admin
        .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(needed < 0 ? end : needed)))
        .all()
        .get();
    return needed < 0;
  }

  private long find(Admin admin, OffsetSpec which) throws ExecutionException, InterruptedException {
    return admin.listOffsets(Map.of(partition, which)).partitionResult(partition).get().offset();
  }

  /** The offset of the job that this is a copy of. */
  long offsetOf(ConsumerRecord<?, ?> copy) {
    return copy.timestamp();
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
