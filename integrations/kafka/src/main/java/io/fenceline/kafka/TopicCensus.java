package io.fenceline.kafka;

import static org.apache.kafka.clients.consumer.ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.AUTO_OFFSET_RESET_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.GROUP_ID_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG;

import io.fenceline.encryption.KeyCensus;
import io.fenceline.guard.Guard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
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
   * has been retired, it first waits about 4.4 s for the last send under it.
   *
   * @param config a consumer's settings
   * @throws IllegalArgumentException if there is no such topic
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
    try (var reader =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      var partitions =
          reader.partitionsFor(topic).stream()
              .map(each -> new TopicPartition(topic, each.partition()))
              .collect(Collectors.toCollection(ArrayList::new));
      if (partitions.isEmpty()) {
        throw new IllegalArgumentException("there is no topic " + topic);
      }
      reader.listTopics().keySet().stream()
          .filter(name -> name.startsWith(SpareCopies.prefixFor(topic)))
          .forEach(name -> partitions.add(new TopicPartition(name, 0)));
      reader.assign(partitions);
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
