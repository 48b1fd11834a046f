package io.fenceline.kafka;

import static org.apache.kafka.clients.consumer.ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.AUTO_OFFSET_RESET_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.GROUP_ID_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG;

import io.fenceline.encryption.KeyCensus;
import io.fenceline.guard.Guard;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Counts the keys that a topic needs. Its records cannot be rewritten, so only retention frees a
 * key.
 */
public final class TopicCensus {
  private static final Duration STEP = Duration.ofSeconds(1);

  private TopicCensus() {}

  /**
   * Reads all that the topic holds, and the spare copies of its kept jobs, in no group. If a key
   * has been retired, it waits about 4.4 s for the last send under it, and 8 or 16 s for the last
   * copy.
   *
   * @param config a consumer's settings
   * @throws IllegalArgumentException if there is no such topic
   * @throws KafkaException if it could not look everywhere, as without the right to read copies, or
   *     without the controller's word that the brokers are current
   */
  public static KeyCensus of(Guard guard, Map<String, ?> config, String topic) {
    try {
      return read(guard, config, topic);
    } catch (InterruptedException interrupted) {
      throw new InterruptException(interrupted);
    } catch (ExecutionException failure) {
      throw new KafkaException("the end of " + topic + " was not found", failure);
    }
  }

  private static KeyCensus read(Guard guard, Map<String, ?> config, String topic)
      throws InterruptedException, ExecutionException {
    KeyCensus census = new EncryptedRecords(guard, config).census();
    Map<String, Object> settings = new HashMap<>(config);
    settings
        .keySet()
        .removeAll(List.of(GROUP_ID_CONFIG, ENABLE_AUTO_COMMIT_CONFIG, INTERCEPTOR_CLASSES_CONFIG));
    settings.put(AUTO_OFFSET_RESET_CONFIG, "earliest");
    settings.put(ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    var bytes = new ByteArrayDeserializer();
    Map<TopicPartition, Long> reached = new HashMap<>();
    Map<String, Object> current = CurrentBrokers.only(settings);
    try (var reader = new KafkaConsumer<>(current, bytes, bytes)) {
      var partitions =
          reader.partitionsFor(topic).stream()
              .map(each -> new TopicPartition(topic, each.partition()))
              .toList();
      if (partitions.isEmpty()) {
        throw new IllegalArgumentException("there is no topic " + topic);
      }
      count(census, reader, current, partitions, reached);
    }
    // These come last, since a job may be copied and then removed while its topic is being read.
    // In the same way, a copy may move to its group's other topic during the first pass.
    for (int passes = census.hasRetiredKey() ? 2 : 1; passes > 0; passes--) {
      if (census.hasRetiredKey()) {
        Thread.sleep(CopyWriter.STORED_WITHIN.toMillis());
      }
      current = CurrentBrokers.only(current);
      try (var reader = new KafkaConsumer<>(current, bytes, bytes)) {
        List<TopicPartition> copies = copiesOf(reader, topic);
        if (copies.isEmpty()) {
          break;
        }
        count(census, reader, current, copies, reached);
      }
    }
    return census;
  }

  /** A list of topics leaves out those that the user may not see, but a question by name fails. */
  private static List<TopicPartition> copiesOf(Consumer<?, ?> reader, String topic) {
    String prefix = SpareCopies.prefixFor(topic);
    try {
      var unused = reader.partitionsFor(prefix + UUID.randomUUID());
    } catch (AuthorizationException hidden) {
      throw new KafkaException(
          "a census of %s needs the right Read on all topics whose names start with %s"
              .formatted(topic, prefix),
          hidden);
    }
    return reader.listTopics().keySet().stream()
        .filter(name -> name.startsWith(prefix) && !name.equals(Safeguards.probeFor(topic)))
        .map(name -> new TopicPartition(name, 0))
        .toList();
  }

  /** Goes on from the offsets that have been reached, and moves them. */
  private static void count(
      KeyCensus census,
      Consumer<byte[], byte[]> reader,
      Map<String, Object> settings,
      List<TopicPartition> partitions,
      Map<TopicPartition, Long> reached)
      throws InterruptedException, ExecutionException {
    reader.assign(partitions);
    for (TopicPartition partition : partitions) {
      if (reached.containsKey(partition)) {
        reader.seek(partition, reached.get(partition));
      }
    }
    Map<TopicPartition, Long> ends = LogEnds.of(settings, partitions);
    while (ends.entrySet().stream()
        .anyMatch(end -> reader.position(end.getKey()) < end.getValue())) {
      var records = reader.poll(STEP);
      records.forEach(record -> count(census, record));
      if (records.isEmpty()) {
        // Unlike a poll, this fails if the brokers have gone.
        var unused = reader.endOffsets(partitions);
      }
    }
    partitions.forEach(partition -> reached.put(partition, reader.position(partition)));
  }

  private static void count(KeyCensus census, ConsumerRecord<byte[], byte[]> record) {
    byte[] stored = CopyCipher.storedIn(record);
    if (stored != null) {
      census.count(stored);
    }
  }
}
