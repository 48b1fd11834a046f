package io.fenceline.kafka;

import static org.apache.kafka.clients.producer.ProducerConfig.LINGER_MS_CONFIG;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka producer that sends a record only to the leader that its caller looked up.
 *
 * <p>Kafka's client would follow a partition to a new leader, whose clock may be behind, or to a
 * new topic of the same name, which may have no deadline. It learns of either by a metadata update,
 * which it announces on its I/O thread before it sends anything more. If an unanswered record would
 * now go to such a place, this producer closes for good.
 */
final class PinnedProducer {
  /** The metadata changed. The record may or may not have been stored. */
  static final class Moved extends RetriableException {
    Moved(String message) {
      super(message);
    }
  }

  /** What became of a record: one of the two is null. */
  record Outcome(@Nullable RecordMetadata stored, @Nullable Throwable failure) {}

  /**
   * Where some records may go.
   *
   * @param version of the metadata that named the leaders, read before they were
   * @param leaders the broker for each of the records' partitions
   * @param topicsAreFit asked again after each update. It holds all sends up, so it must be quick.
   * @param awaitsLeader whether a record may wait while its partition has no leader
   */
  record Pin(
      long version,
      Map<TopicPartition, Integer> leaders,
      BooleanSupplier topicsAreFit,
      boolean awaitsLeader) {}

  private final class Unanswered {
    final Pin pin;
    final AtomicInteger records;

    Unanswered(Pin pin, int records) {
      this.pin = pin;
      this.records = new AtomicInteger(records);
    }

    /** In Kafka's callback, since the caller may have been interrupted and left. */
    void answered() {
      if (records.decrementAndGet() == 0) {
        forget(this);
      }
    }
  }

  private final Producer<byte[], byte[]> producer;
  private final long startNanos = System.nanoTime();
  private final Set<Unanswered> unanswered = new HashSet<>();
  private long version;
  private boolean retired;
  private boolean closing;

  PinnedProducer(Map<String, Object> config) {
    Map<String, Object> settings = new HashMap<>(config);
    // Every caller waits for its records, so lingering would only use up their time.
    settings.put(LINGER_MS_CONFIG, 0);
    // Its network thread writes while the caller holds the permit.
    try (Permit.Scope own = Gate.ownConnections("org.apache.kafka.")) {
      producer = new KafkaProducer<>(settings, new UpdateListener(), new ByteArraySerializer());
    }
  }

  /** Counts the metadata updates. */
  synchronized long version() {
    return version;
  }

  synchronized boolean isRetired() {
    return retired;
  }

  long ageNanos() {
    return System.nanoTime() - startNanos;
  }

  Map<MetricName, ? extends Metric> metrics() {
    return producer.metrics();
  }

  List<PartitionInfo> partitions(String topic) {
    try {
      return producer.partitionsFor(topic);
    } catch (KafkaException | IllegalStateException failure) {
      throw isRetired() ? moved() : failure;
    }
  }

  /**
   * Sends the records, and waits for the outcome of each.
   *
   * @throws Moved with nothing sent, if the metadata has changed since the pin was made
   */
  List<Outcome> send(Pin pin, List<ProducerRecord<byte[], byte[]>> records)
      throws InterruptedException {
    var call = new Unanswered(pin, records.size());
    synchronized (this) {
      if (retired || version != pin.version()) {
        throw moved();
      }
      unanswered.add(call);
    }
    List<Future<RecordMetadata>> sent = records.stream().map(each -> start(each, call)).toList();
    List<Outcome> outcomes = new ArrayList<>(sent.size());
    for (Future<RecordMetadata> future : sent) {
      outcomes.add(await(future));
    }
    return outcomes;
  }

  /** Takes no more records, and closes once those under way are answered. */
  void retire() {
    synchronized (this) {
      if (retired) {
        return;
      }
      retired = true;
      if (!unanswered.isEmpty()) {
        return;
      }
    }
    close();
  }

  /** Sends nothing more. */
  void close() {
    synchronized (this) {
      retired = true;
      closing = true;
    }
    producer.close(Duration.ZERO);
  }

  private void forget(Unanswered call) {
    boolean wasLast;
    synchronized (this) {
      wasLast = unanswered.remove(call) && retired && !closing && unanswered.isEmpty();
    }
    if (wasLast) {
      close();
    }
  }

  private Future<RecordMetadata> start(ProducerRecord<byte[], byte[]> record, Unanswered call) {
    // The caller holds the send's permit. Its effect must not flush a batch that Kafka's thread
    // owns.
    try (Permit.Scope outside = Permit.outside()) {
      return producer.send(record, (stored, failure) -> call.answered());
    } catch (RuntimeException failure) {
      call.answered();
      return CompletableFuture.failedFuture(failure);
    }
  }

  private Outcome await(Future<RecordMetadata> future) throws InterruptedException {
    try {
      return new Outcome(future.get(), null);
    } catch (ExecutionException failure) {
      return new Outcome(null, isRetired() ? moved() : failure.getCause());
    }
  }

  private static Moved moved() {
    return new Moved("the cluster's metadata changed during the send");
  }

  /** Kafka tells a serializer of each update if it has this interface. */
  private final class UpdateListener extends ByteArraySerializer
      implements ClusterResourceListener {
    @Override
    public void onUpdate(ClusterResource cluster) {
      List<Pin> pins;
      synchronized (PinnedProducer.this) {
        version++;
        pins = unanswered.stream().map(call -> call.pin).toList();
      }
      boolean safe = false;
      try {
        safe =
            pins.stream().allMatch(pin -> hasSameLeaders(pin) && pin.topicsAreFit().getAsBoolean());
      } finally {
        if (!safe) {
          PinnedProducer.this.close();
        }
      }
    }

    private boolean hasSameLeaders(Pin pin) {
      // The look-up of a topic that has gone would wait for this very thread.
      Thread.currentThread().interrupt();
      try {
        return pin.leaders().keySet().stream()
            .map(TopicPartition::topic)
            .distinct()
            .flatMap(topic -> producer.partitionsFor(topic).stream())
            .allMatch(partition -> staysWithLeader(pin, partition));
      } catch (KafkaException gone) {
        return false;
      } finally {
        Thread.interrupted();
      }
    }

    /** If a record waits for a leader, the next update is judged again. */
    private boolean staysWithLeader(Pin pin, PartitionInfo partition) {
      Integer pinned =
          pin.leaders().get(new TopicPartition(partition.topic(), partition.partition()));
      Node leader = partition.leader();
      return pinned == null || (leader == null ? pin.awaitsLeader() : leader.id() == pinned);
    }
  }
}
