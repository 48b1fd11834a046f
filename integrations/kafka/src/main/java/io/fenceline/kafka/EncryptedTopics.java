package io.fenceline.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.AuthorizationException;

/**
 * Decides which topics get encrypted records, in a way that all producers agree on.
 *
 * <p>Kafka has no room for a setting of ours on a topic, so an empty topic beside it is its mark. A
 * producer marks a topic that has never held a record. Any other may have consumers that cannot
 * decrypt, so it takes no job until its operator marks it or lists it as plain.
 */
final class EncryptedTopics {
  private static final System.Logger LOG = System.getLogger(GuardedProducer.class.getName());
  static final String PREFIX = "fenceline-encrypted-";
  private static final int LONGEST_NAME = 249;
  private static final long RECHECK_NANOS = Duration.ofSeconds(1).toNanos();

  /** When the topic with that id was last found to have no mark. */
  private record Unmarked(Uuid id, long version, long atNanos) {}

  private final Admin admin;
  private final List<?> leftPlain;
  private final Set<String> marked = ConcurrentHashMap.newKeySet();
  private final Map<String, Unmarked> unmarked = new ConcurrentHashMap<>();

  EncryptedTopics(Admin admin, Map<String, Object> settings) {
    this.admin = admin;
    String name = GuardedProducer.PLAIN_TOPICS_CONFIG;
    leftPlain =
        (List<?>) ConfigDef.parseType(name, settings.getOrDefault(name, ""), ConfigDef.Type.LIST);
  }

  Set<String> unprotected() {
    return unmarked.keySet().stream()
        .filter(topic -> !marked.contains(topic))
        .collect(Collectors.toUnmodifiableSet());
  }

  /**
   * Whether the topic's records are to be encrypted.
   *
   * @param version of the producer's metadata, which changes if the topic is made again
   */
  boolean include(String topic, long version) throws ExecutionException, InterruptedException {
    if (marked.contains(topic)) {
      return true;
    }
    Unmarked last = unmarked.get(topic);
    long nowNanos = System.nanoTime();
    if (last != null && last.version() == version && nowNanos - last.atNanos() < RECHECK_NANOS) {
      return false;
    }
    TopicDescription found = Admins.describe(admin, topic);
    boolean isKnown = last != null && last.id().equals(found.topicId());
    if (hasOrGetsMark(found, isKnown)) {
      marked.add(topic);
      return true;
    }
    if (unmarked.put(topic, new Unmarked(found.topicId(), version, nowNanos)) == null) {
      LOG.log(
          System.Logger.Level.WARNING,
          "the topic {0} is unprotected, so a consumer without a guard can read its revoked"
              + " records. Once all its consumers can decrypt, run: kafka-topics.sh"
              + " --bootstrap-server BROKER --create --partitions 1 --topic {1}",
          topic,
          markOf(topic));
    }
    return false;
  }

  /** Refuses a readable job for a topic without a mark, unless the settings ask for that. */
  void requireLeftPlain(String topic) {
    if (!leftPlain.contains(topic)) {
      throw new IllegalStateException(
          ("the topic %s has older records and is not marked for encryption, so its revoked jobs would"
                  + " stay readable. Once all its consumers can decrypt, run: kafka-topics.sh"
                  + " --bootstrap-server BROKER --create --partitions 1 --topic %s. Until then, list it"
                  + " in the producer's setting %s")
              .formatted(topic, markOf(topic), GuardedProducer.PLAIN_TOPICS_CONFIG));
    }
  }

  private boolean hasOrGetsMark(TopicDescription topic, boolean isKnown)
      throws ExecutionException, InterruptedException {
    String mark = markOf(topic.name());
    try {
      return Admins.exists(admin, mark)
          || (!isKnown
              && Admins.askController(
                  admin, mark, !leftPlain.contains(topic.name()) && isNew(topic)));
    } catch (ExecutionException e) {
      if (e.getCause() instanceof AuthorizationException) {
        throw new IllegalStateException(
            "the producer needs the rights Describe and Create on the topic " + mark, e);
      }
      throw e;
    }
  }

  /** One partition with a record settles it, even if another has no leader. */
  private boolean isNew(TopicDescription topic) throws ExecutionException, InterruptedException {
    Map<TopicPartition, OffsetSpec> led = new HashMap<>();
    for (var partition : topic.partitions()) {
      if (partition.leader() != null) {
        led.put(new TopicPartition(topic.name(), partition.partition()), OffsetSpec.latest());
      }
    }
    var ends = admin.listOffsets(led).all().get();
    if (ends.values().stream().anyMatch(end -> end.offset() > 0)) {
      return false;
    } else if (ends.size() < topic.partitions().size()) {
      throw new PinnedProducer.Moved("a partition of " + topic.name() + " has no leader");
    }
    return true;
  }

  private static String markOf(String topic) {
    boolean fits = PREFIX.length() + topic.length() <= LONGEST_NAME;
    return PREFIX + (fits ? topic : UUID.nameUUIDFromBytes(topic.getBytes(UTF_8)));
  }
}
