package io.fenceline.kafka;

import io.fenceline.testkit.TestKafka;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** What a reader without a guard finds in a topic. */
final class Topics {
  private Topics() {}

  static List<ConsumerRecord<String, String>> records(TestKafka kafka, String topic) {
    var strings = new StringDeserializer();
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (var reader =
        new KafkaConsumer<>(Map.of("bootstrap.servers", kafka.address()), strings, strings)) {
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

  static List<String> values(TestKafka kafka, String topic) {
    return records(kafka, topic).stream().map(ConsumerRecord::value).toList();
  }
}
