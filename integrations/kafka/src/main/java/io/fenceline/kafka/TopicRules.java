package io.fenceline.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.apache.kafka.common.config.TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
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

  /** How long a new topic is given to reach the broker that is asked. */
  private static final long NEW_TOPIC_NANOS = Duration.ofSeconds(10).toNanos();

  /** A topic may be altered or made again, so an answer serves only for a moment. */
  private record Checked(PinnedProducer producer, long version, long atNanos, long maxBatchBytes) {}

  private final Admin admin;
  private final Map<String, Checked> checked = new ConcurrentHashMap<>();

  TopicRules(Admin admin) {
    this.admin = admin;
  }

  /**
   * Throws an {@link IllegalStateException} unless the topic has the {@link #SETTINGS}.
   *
   * @param version of the producer's metadata. An answer from before it may be an older topic's.
   * @return the size of the largest batch that it takes
   */
  long require(String topic, PinnedProducer producer, long version)
      throws ExecutionException, InterruptedException {
    long nowNanos = System.nanoTime();
    Checked last = checked.get(topic);
    if (last != null
        && last.producer().equals(producer)
        && last.version() == version
        && nowNanos - last.atNanos() < BrokerClock.REUSE_NANOS) {
      return last.maxBatchBytes();
    }
    Config config = describe(topic).iterator().next();
    compare(topic, config);
    ConfigEntry limit = config.get(TopicConfig.MAX_MESSAGE_BYTES_CONFIG);
    long maxBatchBytes = limit == null ? Long.MAX_VALUE : Long.parseLong(limit.value());
    checked.put(topic, new Checked(producer, version, nowNanos, maxBatchBytes));
    return maxBatchBytes;
  }

  /** Asks again. It is false if there is no answer in the time that a send has. */
  boolean holdFor(List<String> topics) {
    var resources = topics.stream().map(TopicRules::resource).toList();
    try {
      var configs = admin.describeConfigs(resources).all();
      configs
          .get(WINDOW.toMillis(), MILLISECONDS)
          .forEach((topic, all) -> compare(topic.name(), all));
      return true;
    } catch (ExecutionException
        | InterruptedException
        | TimeoutException
        | IllegalStateException no) {
      return false;
    }
  }

  static ConfigResource resource(String topic) {
    return new ConfigResource(ConfigResource.Type.TOPIC, topic);
  }

  private Collection<Config> describe(String topic)
      throws ExecutionException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return admin.describeConfigs(List.of(resource(topic))).all().get().values();
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
          throw e;
        }
        if (System.nanoTime() - startNanos > NEW_TOPIC_NANOS) {
          throw new IllegalStateException(
              "the topic %s does not exist. Create it with %s".formatted(topic, SETTINGS), e);
        }
        Thread.sleep(50);
      }
    }
  }

  private static void compare(String topic, Config config) {
    SETTINGS.forEach((name, needed) -> compare(topic, config.get(name), name + "=" + needed));
  }

  private static void compare(String topic, @Nullable ConfigEntry found, String needed) {
    if (found == null || !needed.equals(found.name() + "=" + found.value())) {
      throw lacking(topic, needed);
    }
  }

  static IllegalStateException lacking(String topic, String needed) {
    return new IllegalStateException(
        ("the topic %1$s needs %2$s, or it would store a job that came after the deadline. Run:"
                + " kafka-configs.sh --bootstrap-server BROKER --alter --topic %1$s"
                + " --add-config %2$s")
            .formatted(topic, needed));
  }
}
