package io.fenceline.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.clients.consumer.ConsumerConfig.GROUP_ID_CONFIG;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/**
 * Names the group and the partition in which offsets count. The name comes from the topic's id, so
 * a mirror, or a topic that is made again, has another.
 */
final class Places implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(GuardedConsumer.class.getName());
  private static final int ATTEMPTS = 3;

  private final Map<String, Object> settings;

  /** It is seldom needed, and is made again after {@link #close}. */
  private @Nullable Admin admin;

  Places(Map<String, Object> settings) {
    this.settings = settings;
  }

  /** Asks the brokers. If they give no id, the name matches no other, so jobs are repeated. */
  UUID of(TopicPartition partition) {
    Uuid topic = Uuid.ZERO_UUID;
    for (int i = 0; i < ATTEMPTS && topic.equals(Uuid.ZERO_UUID); i++) {
      topic = idOf(partition.topic());
    }
    String name = topic + " " + partition.partition() + " " + settings.get(GROUP_ID_CONFIG);
    return topic.equals(Uuid.ZERO_UUID)
        ? UUID.randomUUID()
        : UUID.nameUUIDFromBytes(name.getBytes(UTF_8));
  }

  private Uuid idOf(String topic) {
    if (admin == null) {
      admin = Admins.beside(settings);
    }
    try {
      var found = admin.describeTopics(List.of(topic)).allTopicNames().get();
      return found.values().iterator().next().topicId();
    } catch (ExecutionException unknown) {
      LOG.log(
          System.Logger.Level.WARNING,
          "the id of the topic {0} is unknown, so jobs behind a set-aside record may run again: {1}",
          topic,
          unknown.getCause());
      return Uuid.ZERO_UUID;
    } catch (InterruptedException interrupted) {
      throw new InterruptException(interrupted);
    }
  }

  @Override
  public void close() {
    if (admin != null) {
      admin.close(Duration.ZERO);
      admin = null;
    }
  }
}
