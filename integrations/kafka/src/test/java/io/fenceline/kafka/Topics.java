package io.fenceline.kafka;

import io.fenceline.testkit.BlindGuard;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestKafka;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.StringDeserializer;

/** What a topic holds, as a reader with the keys and no guard finds it. */
final class Topics {
  private Topics() {}

  static List<ConsumerRecord<String, String>> records(
      TestKafka kafka, TestCluster cluster, String topic) {
    var ring = Map.of(EncryptedRecords.KEY_RING_CONFIG, cluster.keyRing());
    var text = new StringDeserializer();
    return read(
        kafka,
        topic,
        new Decrypting<>(BlindGuard.create(), ring, text, true, Set.of()),
        new Decrypting<>(BlindGuard.create(), ring, text, false, Set.of()));
  }

  /** What a reader finds that has no keys either. */
  static List<ConsumerRecord<String, String>> raw(TestKafka kafka, String topic) {
    return read(kafka, topic, new StringDeserializer(), new StringDeserializer());
  }

  private static List<ConsumerRecord<String, String>> read(
      TestKafka kafka, String topic, Deserializer<String> keys, Deserializer<String> values) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (var reader =
        new KafkaConsumer<>(Map.of("bootstrap.servers", kafka.address()), keys, values)) {
      var partitions =
          reader.partitionsFor(topic).stream()
              .map(partition -> new TopicPartition(topic, partition.partition()))
              .toList();
      reader.assign(partitions);
      reader.seekToBeginning(partitions);
      var ends = reader.endOffsets(partitions);
      while (partitions.stream().anyMatch(each -> reader.position(each) < ends.get(each))) {
        reader.poll(Duration.ofMillis(20)).forEach(records::add);
      }
    }
    return records;
  }

  static List<String> values(TestKafka kafka, TestCluster cluster, String topic) {
    return records(kafka, cluster, topic).stream().map(ConsumerRecord::value).toList();
  }
}
