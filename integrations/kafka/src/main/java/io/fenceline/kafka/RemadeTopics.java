package io.fenceline.kafka;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a consumer's topic has been deleted and made again. Kafka's client then keeps its
 * old position, and so skips as many of the new records. It cannot fetch them without new metadata,
 * so the brokers are asked for the topics' ids only after that. Only the consumer's thread uses it.
 */
final class RemadeTopics implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(KeptJobs.class.getName());

  /** A later answer still counts, but jobs run meanwhile. */
  private static final long WAIT_NANOS = Duration.ofMillis(500).toNanos();

  private static final long IDLE_NANOS = Duration.ofSeconds(30).toNanos();

  private final Map<String, Object> settings;
  private final LongSupplier metadataVersion;
  private final Map<TopicPartition, UUID> ids = new HashMap<>();
  private final Set<TopicPartition> remade = new HashSet<>();
  private final Map<String, KafkaFuture<TopicDescription>> questions = new HashMap<>();

  /** That of the metadata at the last questions. It is 0 before the first, or to ask again. */
  private long version;

  private long nextAskNanos = System.nanoTime();
  private @Nullable Admin admin;

  RemadeTopics(Map<String, Object> settings, LongSupplier metadataVersion) {
    this.settings = settings;
    this.metadataVersion = metadataVersion;
  }

  void follow(TopicPartition partition, UUID place) {
    ids.put(partition, place);
    version = 0;
  }

  /** The place that the brokers last gave for a partition that it follows. */
  UUID placeOf(TopicPartition partition) {
    return requireNonNull(ids.get(partition));
  }

  void forget(TopicPartition partition) {
    ids.remove(partition);
    remade.remove(partition);
  }

  /** The partitions whose positions are those of an earlier topic. It never fails. */
  Set<TopicPartition> find() {
    takeAnswers(0);
    long now = metadataVersion.getAsLong();
    long idleNanos = System.nanoTime() - nextAskNanos;
    if (questions.isEmpty() && now != version && !ids.isEmpty() && idleNanos >= 0) {
      version = now;
      ask();
      takeAnswers(WAIT_NANOS);
    } else if (idleNanos > IDLE_NANOS) {
      close();
    }
    return Set.copyOf(remade);
  }

  private void ask() {
    nextAskNanos = System.nanoTime();
    List<String> topics = ids.keySet().stream().map(TopicPartition::topic).distinct().toList();
    try {
      if (admin == null) {
        admin = Admins.beside(settings);
      }
      questions.putAll(admin.describeTopics(topics).topicNameValues());
    } catch (KafkaException failure) {
      askLater(failure);
    }
  }

  private void takeAnswers(long waitNanos) {
    long endNanos = System.nanoTime() + waitNanos;
    questions.values().removeIf(question -> isSettled(question, endNanos));
  }

  private boolean isSettled(KafkaFuture<TopicDescription> question, long endNanos) {
    try {
      note(question.get(Math.max(0, endNanos - System.nanoTime()), TimeUnit.NANOSECONDS));
    } catch (ExecutionException failure) {
      // A topic that is missing now cannot come back without new metadata.
      if (!(failure.getCause() instanceof UnknownTopicOrPartitionException)) {
        askLater(failure);
      }
    } catch (TimeoutException notYet) {
      return false;
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      return false;
    }
    return true;
  }

  private void note(TopicDescription topic) {
    for (var each : ids.entrySet()) {
      if (each.getKey().topic().equals(topic.name())) {
        UUID now = Places.nameOf(topic.topicId(), each.getKey(), settings);
        if (!now.equals(each.setValue(now))) {
          remade.add(each.getKey());
        }
      }
    }
  }

  private void askLater(Exception why) {
    LOG.log(System.Logger.Level.DEBUG, "a later poll asks for the topics' ids again", why);
    version = 0;
    nextAskNanos = System.nanoTime() + KeptJobs.PATIENCE.toNanos();
  }

  @Override
  public void close() {
    if (admin != null) {
      admin.close(Duration.ZERO);
      admin = null;
    }
  }
}
