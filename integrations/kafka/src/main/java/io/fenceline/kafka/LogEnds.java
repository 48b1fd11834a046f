package io.fenceline.kafka;

import static java.util.stream.Collectors.toMap;
import static org.apache.kafka.clients.consumer.ConsumerConfig.AUTO_OFFSET_RESET_CONFIG;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Finds where partitions really end. A consumer's {@code endOffsets} leaves out the records that a
 * follower has yet to copy, which become readable later. But a consumer that claims to have read
 * further than the leader's log goes is told where that log ends.
 */
final class LogEnds {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration STEP = Duration.ofMillis(20);

  private LogEnds() {}

  static Map<TopicPartition, Long> of(Map<String, Object> settings, List<TopicPartition> partitions)
      throws ExecutionException, InterruptedException {
    Map<String, Object> withoutReset = new HashMap<>(settings);
    withoutReset.put(AUTO_OFFSET_RESET_CONFIG, "none");
    var bytes = new ByteArrayDeserializer();
    Map<TopicPartition, Long> ends = new HashMap<>();
    try (Admin admin = Admin.create(settings);
        var asker = new KafkaConsumer<>(withoutReset, bytes, bytes)) {
      var latest = partitions.stream().collect(toMap(each -> each, unused -> OffsetSpec.latest()));
      for (var each : admin.listOffsets(latest).all().get().entrySet()) {
        ends.put(each.getKey(), ask(asker, each.getKey(), each.getValue().leaderEpoch()));
      }
    }
    return ends;
  }

  private static long ask(
      Consumer<?, ?> asker, TopicPartition partition, Optional<Integer> leaderEpoch) {
    asker.assign(List.of(partition));
    asker.seek(partition, new OffsetAndMetadata(Long.MAX_VALUE, leaderEpoch, ""));
    try {
      for (long start = System.nanoTime(); System.nanoTime() - start < PATIENCE.toNanos(); ) {
        var unused = asker.poll(STEP);
      }
    } catch (LogTruncationException answer) {
      OffsetAndMetadata end = answer.divergentOffsets().get(partition);
      if (end != null) {
        return end.offset();
      }
    }
    throw new TimeoutException("the leader of " + partition + " did not say where its log ends");
  }
}
