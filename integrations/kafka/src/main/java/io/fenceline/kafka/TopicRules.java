package io.fenceline.kafka;

import static org.apache.kafka.common.config.TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.config.ConfigResource;
import org.jspecify.annotations.Nullable;

/** Makes sure that a topic's brokers turn down a record whose timestamp is too old. */
final class TopicRules {
  /** How long after its timestamp a record can be appended, on the broker's clock. */
  static final Duration WINDOW = Duration.ofSeconds(1);

  static final Map<String, String> SETTINGS =
      Map.of(
          MESSAGE_TIMESTAMP_TYPE_CONFIG,
          "CreateTime",
          MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG,
          Long.toString(WINDOW.toMillis()));

  private static final long RECHECK_NANOS = Duration.ofSeconds(30).toNanos();

  private final Admin admin;
  private final Producer<?, ?> producer;
  private final Map<String, Long> checkedAtNanos = new ConcurrentHashMap<>();

  TopicRules(Admin admin, Producer<?, ?> producer) {
    this.producer = producer;
    this.admin = admin;
  }

  /** Throws an {@link IllegalStateException} unless the topic has the {@link #SETTINGS}. */
  void require(String topic) throws ExecutionException, InterruptedException {
    long nowNanos = System.nanoTime();
    Long checked = checkedAtNanos.get(topic);
    if (checked != null && nowNanos - checked < RECHECK_NANOS) {
      return;
    }
    // A new topic may not have reached the broker yet, and this waits for it as a send would.
    var _ = producer.partitionsFor(topic);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    for (Config config : admin.describeConfigs(List.of(resource)).all().get().values()) {
      SETTINGS.forEach((name, needed) -> compare(topic, config.get(name), name + "=" + needed));
    }
    checkedAtNanos.put(topic, nowNanos);
  }

  private static void compare(String topic, @Nullable ConfigEntry found, String needed) {
    if (found == null || !needed.equals(found.name() + "=" + found.value())) {
      throw new IllegalStateException(
          ("the topic %1$s needs %2$s, or it would store a job that came after the deadline. Run:"
                  + " kafka-configs.sh --bootstrap-server BROKER --alter --topic %1$s"
                  + " --add-config %2$s")
              .formatted(topic, needed));
    }
  }
}
