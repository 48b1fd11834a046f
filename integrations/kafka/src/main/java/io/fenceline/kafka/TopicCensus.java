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
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Counts the keys that a topic needs. Its records cannot be rewritten, so only retention frees a
 * key.
 */
public final class TopicCensus {
  private static final Duration STEP = Duration.ofSeconds(1);

  private TopicCensus() {}

  /**
   * Reads all that the topic holds, in no group. First it stops, for good, all sends to these
   * brokers under any but the ring's newest key, which takes 10 s.
   *
   * @param config a consumer's settings
   * @throws IllegalArgumentException if there is no such topic
   */
  public static KeyCensus of(Guard guard, Map<String, ?> config, String topic) {
    KeyCensus census = new EncryptedRecords(guard, config).census();
    Map<String, Object> settings = new HashMap<>(config);
    settings
        .keySet()
        .removeAll(List.of(GROUP_ID_CONFIG, ENABLE_AUTO_COMMIT_CONFIG, INTERCEPTOR_CLASSES_CONFIG));
    settings.put(AUTO_OFFSET_RESET_CONFIG, "earliest");
    settings.put(ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    RetiredKeys.retire(settings, census.olderKeys());
    try (var reader =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      var partitions =
          reader.partitionsFor(topic).stream()
              .map(each -> new TopicPartition(topic, each.partition()))
              .toList();
      if (partitions.isEmpty()) {
        throw new IllegalArgumentException("there is no topic " + topic);
      }
      reader.assign(partitions);
      Map<TopicPartition, Long> ends = reader.endOffsets(partitions);
      while (ends.entrySet().stream()
          .anyMatch(end -> reader.position(end.getKey()) < end.getValue())) {
        var records = reader.poll(STEP);
        records.forEach(record -> count(census, record));
        if (records.isEmpty()) {
          // Unlike a poll, this fails if the brokers have gone.
          var unused = reader.endOffsets(partitions);
        }
      }
    }
    return census;
  }

  private static void count(KeyCensus census, ConsumerRecord<byte[], byte[]> record) {
    byte[] stored = EncryptedRecords.storedIn(record.value(), record.headers());
    if (stored != null) {
      census.count(stored);
    }
  }
}
