package io.fenceline.kafka;

import static org.apache.kafka.clients.producer.ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.TRANSACTIONAL_ID_CONFIG;

import io.fenceline.base.Ticket;
import io.fenceline.data.Batches;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.kafka.Encoder.Encoded;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.Serializer;
import org.jspecify.annotations.Nullable;

/**
 * Queues jobs, encrypted under their tickets, so that the partition's leader holds the deadline.
 * Any number of threads may share one. A send inside {@code guard.run} needs that permit's tickets
 * as well as the job's.
 *
 * <p>A job that came too late, or whose partition moved, is checked and sent again, for as long as
 * {@code delivery.timeout.ms}. So it may be stored twice.
 *
 * @param <K> the key's type
 * @param <V> the value's type
 */
public final class GuardedProducer<K, V> implements AutoCloseable {
  /** The settings that a topic must have to be sent to, as {@code NewTopic.configs} takes them. */
  public static final Map<String, String> TOPIC_CONFIG = TopicRules.SETTINGS;

  /**
   * The setting that lists topics which this producer leaves unencrypted even if they are new.
   *
   * <p>Their records can then be compressed, and read by consumers that cannot decrypt. It is empty
   * by default, because those can also read revoked records. List a topic only for such a consumer.
   * See journal/encrypted-values.md.
   */
  public static final String PLAIN_TOPICS_CONFIG = "fenceline.plain.topics";

  /** Others may be waiting for a queued send in ways that do not hurry it. */
  private static final long MAX_LINGER_MILLIS = 20;

  private final Guard guard;
  private final Encoder<K, V> encoder;
  private final Delivery delivery;
  private final Duration linger;
  private final Map<String, SendQueue> queues = new ConcurrentHashMap<>();

  /**
   * Connects to Kafka. A serializer that is null is taken from the settings.
   *
   * @param config Kafka's producer settings
   */
  public GuardedProducer(
      Guard guard,
      Map<String, ?> config,
      @Nullable Serializer<K> keys,
      @Nullable Serializer<V> values) {
    Map<String, Object> settings = new HashMap<>(config);
    // Otherwise a stray copy of a request could be appended after its permit had closed.
    if ("false".equalsIgnoreCase(String.valueOf(settings.put(ENABLE_IDEMPOTENCE_CONFIG, true)))) {
      throw new IllegalArgumentException(
          ENABLE_IDEMPOTENCE_CONFIG + " must be on: a send must be over once it is answered");
    }
    if (settings.get(TRANSACTIONAL_ID_CONFIG) != null) {
      throw new IllegalArgumentException(
          TRANSACTIONAL_ID_CONFIG + " must not be set: " + ProducerView.NO_TRANSACTIONS);
    }
    this.guard = guard;
    encoder = new Encoder<>(settings, keys, values);
    delivery = new Delivery(guard, settings, encoder);
    linger =
        Duration.ofMillis(
            Math.min(delivery.setting(ProducerConfig.LINGER_MS_CONFIG), MAX_LINGER_MILLIS));
  }

  /** Sends a job, and waits until it is stored. {@link #sendAll} is far quicker for many. */
  public RecordMetadata send(Ticketed<ProducerRecord<K, V>> job)
      throws Refused, ExecutionException, InterruptedException {
    return store(List.of(job)).get(0);
  }

  /**
   * Sends a job under the tickets in its header or, if it has none, those of the permit that this
   * is called in. A header that was copied from the job which {@link GuardedConsumer#poll} is
   * running gains the permit's. A record with a key and neither value nor tickets is a deletion
   * marker.
   *
   * @throws IllegalStateException if a job has no tickets
   */
  public RecordMetadata send(ProducerRecord<K, V> record)
      throws Refused, ExecutionException, InterruptedException {
    Ticketed<ProducerRecord<K, V>> job = asJob(record);
    return job == null ? sendMarker(record) : send(job);
  }

  /**
   * As {@link #send(ProducerRecord)}, for a framework that can deal with a later failure. The job
   * is checked and serialized now. If only a refusal or a fault is likely to stop it, it is queued,
   * and is checked again and sent with the others that come within {@code linger.ms}.
   *
   * @param ifSent gets the answer, on this thread, if the job is not queued
   * @param ifQueued is asked on this thread otherwise
   * @return null if the job is not queued
   */
  public @Nullable QueuedSend sendSoon(
      ProducerRecord<K, V> record,
      QueuedSend.Turn turn,
      Callback ifSent,
      Supplier<QueuedSend.Watcher> ifQueued) {
    try {
      var job = Objects.requireNonNull(asJob(record), "a deletion marker cannot be queued");
      List<Ticket> tickets = Tickets.withCurrent(job.tickets());
      Encoded encoded = encode(List.of(job), tickets).get(0);
      SendQueue queue =
          queues.computeIfAbsent(
              encoded.topic(), first -> new SendQueue(guard, delivery, encoder, linger));
      if (queue.takes(encoded)) {
        var send = new QueuedSend(queue, encoded.detached(), tickets, ifQueued.get());
        try {
          queue.add(send, turn);
        } catch (Refused outOfTurn) {
          send.fail(outOfTurn);
        }
        return send;
      }
      queue.flush();
      turn.require();
      RecordMetadata stored = deliver(List.of(encoded), tickets).get(0);
      queue.noteStored(encoded);
      ifSent.onCompletion(stored, null);
    } catch (Refused refused) {
      ifSent.onCompletion(ProducerView.nowhereIn(record.topic()), refused);
    } catch (ExecutionException failed) {
      ifSent.onCompletion(ProducerView.nowhereIn(record.topic()), ProducerView.causeOf(failed));
    } catch (InterruptedException interrupted) {
      throw new InterruptException(interrupted);
    }
    return null;
  }

  /** Waits until each job that {@link #sendSoon} has queued is stored or has failed. */
  public void flush() throws InterruptedException {
    for (SendQueue queue : queues.values()) {
      queue.flush();
    }
  }

  /** Null for a deletion marker. */
  private @Nullable Ticketed<ProducerRecord<K, V>> asJob(ProducerRecord<K, V> record) {
    Header header = record.headers().lastHeader(Tickets.HEADER);
    Ticketed<?> running = GuardedConsumer.runningJob();
    if (header != null && header.value() != null) {
      List<Ticket> stated = Tickets.parse(header.value());
      if (running == null || !Set.copyOf(stated).equals(Set.copyOf(running.tickets()))) {
        return Jobs.marked(Ticketed.of(stated, record), record.headers());
      }
    }
    Permit permit = Permit.current();
    List<Ticket> tickets =
        Tickets.withCurrent(running == null || header == null ? List.of() : running.tickets());
    if (!tickets.isEmpty()) {
      List<Ticket> readers =
          running != null ? running.readers() : permit != null ? permit.readers() : List.of();
      return Ticketed.of(tickets, record).withReaders(readers);
    }
    if (record.value() == null && record.key() != null) {
      return null;
    }
    throw new IllegalStateException(
        "a job for %s has no ticket: send it inside guard.run, or name its tickets in the %s header"
            .formatted(record.topic(), Tickets.HEADER));
  }

  /**
   * Sends the jobs that are not revoked, and waits until they are stored.
   *
   * @return the indexes of the jobs that were left out as revoked
   * @throws Refused if the lease expired, or the permit that this is called in is revoked
   */
  public BitSet sendAll(List<Ticketed<ProducerRecord<K, V>>> jobs)
      throws Refused, ExecutionException, InterruptedException {
    Batches.without(jobs, Batches.findRevoked(guard, jobs)).forEach(this::requireNoTimestamp);
    try {
      return Batches.skippingRevoked(guard, jobs, this::store);
    } catch (Refused | ExecutionException | InterruptedException | RuntimeException declared) {
      throw declared;
    } catch (Exception e) {
      throw new AssertionError("store throws nothing else", e);
    }
  }

  /** Stores a deletion marker in a compacted topic. Deleting needs no ticket. */
  public RecordMetadata delete(String topic, K key)
      throws ExecutionException, InterruptedException {
    return sendMarker(new ProducerRecord<>(topic, key, null));
  }

  private RecordMetadata sendMarker(ProducerRecord<K, V> record)
      throws ExecutionException, InterruptedException {
    if (record.value() != null) {
      throw new IllegalArgumentException("a record with a value needs tickets");
    }
    try {
      return deliver(List.of(encoder.encode(record, List.of(), List.of())), List.of()).get(0);
    } catch (Refused impossible) {
      throw new AssertionError("nothing is checked without tickets", impossible);
    }
  }

  /**
   * This producer under Kafka's own interface, for frameworks. Each send waits, so it returns a
   * finished future; a refusal is that future's cause. It has no transactions, and closing it does
   * nothing.
   */
  public Producer<K, V> asProducer() {
    return new ProducerView<K, V>(this::send, delivery).asProducer();
  }

  /**
   * As {@link #asProducer}, for records that have no value, such as deletion markers. They gain no
   * ticket and need none, but keep their order with this producer's jobs.
   */
  public Producer<K, V> asProducerOfMarkers() {
    return new ProducerView<K, V>(this::sendMarker, delivery).asProducer();
  }

  /** The topics that this producer has sent jobs to, and that are not marked for encryption. */
  public Set<String> unprotectedTopics() {
    return delivery.unprotectedTopics();
  }

  @Override
  public void close() {
    try (encoder) {
      delivery.close();
    }
  }

  private void requireNoTimestamp(Ticketed<ProducerRecord<K, V>> job) {
    if (job.uncheckedValue().timestamp() != null) {
      throw new IllegalArgumentException(
          "a job's timestamp holds its deadline, so put the event's time in a header or the value");
    }
  }

  private List<RecordMetadata> store(List<Ticketed<ProducerRecord<K, V>>> jobs)
      throws Refused, ExecutionException, InterruptedException {
    List<Ticket> tickets = Tickets.withCurrent(Tickets.of(jobs));
    return deliver(encode(jobs, tickets), tickets);
  }

  private List<Encoded> encode(List<Ticketed<ProducerRecord<K, V>>> jobs, List<Ticket> tickets)
      throws Refused {
    // Interceptors and serializers read the jobs. The check that holds the deadline comes later.
    guard.check(tickets);
    jobs.forEach(this::requireNoTimestamp);
    return jobs.stream()
        .map(job -> encoder.encode(job.uncheckedValue(), job.tickets(), job.readers()))
        .toList();
  }

  private List<RecordMetadata> deliver(List<Encoded> records, List<Ticket> tickets)
      throws Refused, ExecutionException, InterruptedException {
    try {
      for (Encoded record : records) {
        SendQueue earlier = queues.get(record.topic());
        if (earlier != null) {
          earlier.flush();
        }
      }
      List<RecordMetadata> stored = delivery.store(records, tickets);
      stored.forEach(metadata -> encoder.acknowledge(metadata, null));
      return stored;
    } catch (Refused | ExecutionException | InterruptedException | RuntimeException failure) {
      records.forEach(record -> encoder.acknowledge(null, failure));
      throw failure;
    }
  }
}
