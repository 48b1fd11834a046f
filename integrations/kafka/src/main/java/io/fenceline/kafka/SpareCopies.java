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
import java.util.TreeMap;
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

  private static final int MAX_READ_BYTES = 8 << 20;
  private static final int BYTES_PER_RECORD = 300;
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
    reader.assign(List.of(partition));
    reader.seek(partition, from);
    for (long until = end; reader.position(partition, KeptJobs.PATIENCE) < until; ) {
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
  }

  private static long endOf(Consumer<?, ?> reader, TopicPartition partition) {
    return reader.endOffsets(List.of(partition), KeptJobs.PATIENCE).getOrDefault(partition, 0L);
  }

  /** A consumer that may not see the topic has made no copy either. */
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

  /** Makes the topic if need be, and returns the highest offset that has a copy, or -1. */
  long open(Admin admin) throws ExecutionException, InterruptedException {
    if (exists(admin)) {
      return admin
          .listOffsets(Map.of(partition, OffsetSpec.maxTimestamp()))
          .partitionResult(partition)
          .get()
          .timestamp();
    }
    var topic = new NewTopic(partition.topic(), Optional.of(1), Optional.empty());
    admin.createTopics(List.of(topic.configs(SETTINGS))).all().get();
    return -1;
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

  /**
   * The first few megabytes of the jobs between these offsets, in order, as their topic had them.
   */
  List<ConsumerRecord<byte[], byte[]>> read(Consumer<byte[], byte[]> reader, long from, long end) {
    try {
      if (reader.partitionsFor(partition.topic(), KeptJobs.PATIENCE).isEmpty()) {
        return List.of();
      }
    } catch (AuthorizationException madeNone) {
      return List.of();
    }
    var start = reader.offsetsForTimes(Map.of(partition, from), KeptJobs.PATIENCE).get(partition);
    var first = new TreeMap<Long, ConsumerRecord<byte[], byte[]>>();
    long[] bytes = {0};
    long[] limit = {end};
    if (start != null) {
      scan(
          reader,
          partition,
          start.offset(),
          endOf(reader, partition),
          copy -> {
            long offset = copy.timestamp();
            if (offset >= from && offset < limit[0] && first.put(offset, copy) == null) {
              bytes[0] += sizeOf(copy);
            }
            while (bytes[0] > MAX_READ_BYTES && first.size() > 1) {
              limit[0] = first.lastKey();
              bytes[0] -= sizeOf(first.pollLastEntry().getValue());
            }
          });
    }
    return first.values().stream().map(this::originalOf).toList();
  }

  private static long sizeOf(ConsumerRecord<?, ?> copy) {
    return (long) BYTES_PER_RECORD + copy.serializedKeySize() + copy.serializedValueSize();
  }

  private ConsumerRecord<byte[], byte[]> originalOf(ConsumerRecord<byte[], byte[]> copy) {
    return new ConsumerRecord<>(
        source.topic(),
        source.partition(),
        copy.timestamp(),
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
