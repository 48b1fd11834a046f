package io.fenceline.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.clients.consumer.ConsumerConfig.GROUP_ID_CONFIG;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.jspecify.annotations.Nullable;

/**
 * Names the group and the partition in which offsets count. The name comes from the topic's id, so
 * a mirror, or a topic that is made again, has another.
 */
class Places implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(GuardedConsumer.class.getName());
  private static final int ATTEMPTS = 3;

  private final Map<String, Object> settings;
  private final Map<TopicPartition, UUID> known = new HashMap<>();
  private final Set<String> hasRights = new HashSet<>();
  private @Nullable String cluster;
  private long nextTryNanos = System.nanoTime();

  /** It is seldom needed, and is made again after {@link #close}. */
  private @Nullable Admin admin;

  Places(Map<String, Object> settings) {
    this.settings = settings;
  }

  /** The name of the partition, in the topic with that id. */
  static UUID nameOf(Uuid topic, TopicPartition partition, Map<String, Object> settings) {
    String name = topic + " " + partition.partition() + " " + settings.get(GROUP_ID_CONFIG);
    return UUID.nameUUIDFromBytes(name.getBytes(UTF_8));
  }

  /**
   * Asks the brokers, unless they have answered since {@link #forget}.
   *
   * @throws TimeoutException if they do not answer
   */
  UUID of(TopicPartition partition) {
    return known.computeIfAbsent(partition, this::ask);
  }

  Optional<UUID> known(TopicPartition partition) {
    return Optional.ofNullable(known.get(partition));
  }

  /** For a commit. If the brokers do not answer, the name matches none, so jobs are repeated. */
  UUID orAny(TopicPartition partition) {
    try {
      if (known.containsKey(partition) || System.nanoTime() - nextTryNanos >= 0) {
        return of(partition);
      }
    } catch (TimeoutException unknown) {
      LOG.log(
          System.Logger.Level.WARNING,
          "finished jobs may run again, since " + unknown.getMessage());
      nextTryNanos = System.nanoTime() + KeptJobs.PATIENCE.toNanos();
    }
    return UUID.randomUUID();
  }

  /**
   * Whether the brokers confirm that the topic has not been made again since they last answered.
   */
  boolean isUnchanged(TopicPartition partition) {
    try {
      UUID now = ask(partition);
      return now.equals(known.put(partition, now));
    } catch (TimeoutException unknown) {
      LOG.log(
          System.Logger.Level.WARNING, "finished jobs run again, since " + unknown.getMessage());
      return false;
    }
  }

  /**
   * Whether the controller says that it has this topic. It tells only those who may create it.
   *
   * @throws TimeoutException if it does not answer
   */
  boolean controllerHas(String topic) {
    try {
      return Admins.askController(admin(), topic, false);
    } catch (ExecutionException failure) {
      Throwable why = failure.getCause();
      if (!(why instanceof RetriableException || why instanceof UnknownServerException)) {
        // A policy against such a topic is applied only if there is none.
        return false;
      }
      // The next client may ask through another broker.
      close();
      throw new TimeoutException(
          "the controller did not say whether " + topic + " exists", failure);
    } catch (InterruptedException interrupted) {
      throw new InterruptException(interrupted);
    }
  }

  /**
   * Names where the partition's offset is stored. The brokers are asked once.
   *
   * @throws TimeoutException if they do not answer
   */
  String homeOf(TopicPartition partition) {
    try {
      cluster = cluster != null ? cluster : admin().describeCluster().clusterId().get();
      return cluster + " " + settings.get(GROUP_ID_CONFIG) + " " + partition;
    } catch (ExecutionException unknown) {
      throw new TimeoutException("the cluster's id is unknown: " + unknown.getCause(), unknown);
    } catch (InterruptedException interrupted) {
      throw new InterruptException(interrupted);
    }
  }

  /** As {@link Safeguards#requireRights}, once for each topic. */
  void requireRights(String topic) {
    try {
      if (!hasRights.contains(topic)) {
        Safeguards.requireRights(admin(), topic);
        hasRights.add(topic);
      }
    } catch (InterruptedException interrupted) {
      throw new InterruptException(interrupted);
    }
  }

  void forget(TopicPartition partition) {
    known.remove(partition);
  }

  private Admin admin() {
    if (admin == null) {
      admin = Admins.beside(settings);
    }
    return admin;
  }

  UUID ask(TopicPartition partition) {
    for (int attempt = 1; ; attempt++) {
      try {
        return nameOf(Admins.describe(admin(), partition.topic()).topicId(), partition, settings);
      } catch (ExecutionException unknown) {
        if (attempt == ATTEMPTS) {
          throw new TimeoutException(
              "the id of the topic %s is unknown: %s"
                  .formatted(partition.topic(), unknown.getCause()),
              unknown);
        }
      } catch (InterruptedException interrupted) {
        throw new InterruptException(interrupted);
      }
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
