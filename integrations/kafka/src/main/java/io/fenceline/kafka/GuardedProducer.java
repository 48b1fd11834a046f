package io.fenceline.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.apache.kafka.clients.producer.ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG;

import io.fenceline.base.Ticket;
import io.fenceline.data.Batches;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.Serializer;

/**
 * Queues jobs with their tickets in a header, so that the broker holds the deadline. Any number of
 * threads may share one.
 *
 * <p>A record's timestamp is a reading of the brokers' clock from before the check, and the topic
 * turns down a record that is a second older than that. A job that came too late is checked and
 * sent again, for as long as {@code delivery.timeout.ms}, so it may be stored twice.
 *
 * @param <K> the key's type
 * @param <V> the value's type
 */
public final class GuardedProducer<K, V> implements AutoCloseable {
  /** The settings that a topic must have to be sent to, as {@code NewTopic.configs} takes them. */
  public static final Map<String, String> TOPIC_CONFIG = TopicRules.SETTINGS;

  /** For the difference between two brokers' clocks, and for an append that has just begun. */
  private static final Duration MARGIN = Duration.ofMillis(400);

  /** A request that has been sent cannot be called back, so an abort does nothing. */
  private static final EffectOptions OPTIONS =
      EffectOptions.receiverEnforced(TopicRules.WINDOW.plus(MARGIN)).withAbort(() -> {});

  /** Kafka reports several late records as it does invalid ones, so only time tells them apart. */
  private static final long MAYBE_LATE_NANOS = TopicRules.WINDOW.minus(MARGIN).toNanos();

  private final Guard guard;
  private final Producer<K, V> producer;
  private final Admin admin;
  private final BrokerClock clock;
  private final TopicRules rules;
  private final long patienceNanos;

  private interface Attempt<X extends Exception> {
    List<RecordMetadata> send(long timestamp) throws X, ExecutionException, InterruptedException;
  }

  /**
   * Connects to Kafka.
   *
   * @param config Kafka's producer settings
   */
  public GuardedProducer(
      Guard guard, Map<String, ?> config, Serializer<K> keys, Serializer<V> values) {
    Map<String, Object> settings = new HashMap<>(config);
    // Otherwise a stray copy of a request could be appended after its permit had closed.
    if ("false".equalsIgnoreCase(String.valueOf(settings.put(ENABLE_IDEMPOTENCE_CONFIG, true)))) {
      throw new IllegalArgumentException(
          ENABLE_IDEMPOTENCE_CONFIG + " must be on: a send must be over once it is answered");
    }
    var defaults = ProducerConfig.configDef().defaultValues();
    Object millis =
        settings.getOrDefault(DELIVERY_TIMEOUT_MS_CONFIG, defaults.get(DELIVERY_TIMEOUT_MS_CONFIG));
    patienceNanos = Duration.ofMillis(Long.parseLong(String.valueOf(millis))).toNanos();
    this.guard = guard;
    producer = new KafkaProducer<>(settings, keys, values);
    admin = Admin.create(settings);
    clock = new BrokerClock(admin, producer);
    rules = new TopicRules(admin, producer);
  }

  /** Sends a job, and waits until it is stored. {@link #sendAll} is far quicker for many. */
  public RecordMetadata send(Ticketed<ProducerRecord<K, V>> job)
      throws Refused, ExecutionException, InterruptedException {
    requireSendable(job.uncheckedValue());
    return store(List.of(job)).getFirst();
  }

  /**
   * Sends the jobs that are not revoked, and waits until they are stored.
   *
   * @return the indexes of the jobs that were left out as revoked
   * @throws Refused if the lease expired
   */
  public BitSet sendAll(List<Ticketed<ProducerRecord<K, V>>> jobs)
      throws Refused, ExecutionException, InterruptedException {
    for (Ticketed<ProducerRecord<K, V>> job : jobs) {
      requireSendable(job.uncheckedValue());
    }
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
    return this.<RuntimeException>untilInTime(timestamp ->
            append(List.of(new ProducerRecord<>(topic, null, timestamp, key, null, null))))
        .getFirst();
  }

  @Override
  public void close() {
    try (admin) {
      producer.close();
    }
  }

  private void requireSendable(ProducerRecord<K, V> record)
      throws ExecutionException, InterruptedException {
    if (record.timestamp() != null) {
      throw new IllegalArgumentException(
          "a job's timestamp holds its deadline, so put the event's time in a header or the value");
    }
    rules.require(record.topic());
  }

  /** A repeat sends every job again, so that the last copies of them are in order. */
  private List<RecordMetadata> store(List<Ticketed<ProducerRecord<K, V>>> jobs)
      throws Refused, ExecutionException, InterruptedException {
    List<Ticket> tickets = Tickets.of(jobs);
    return this.<Refused>untilInTime(timestamp -> {
      var records = jobs.stream().map(job -> stamped(job, timestamp)).toList();
      try (Permit permit = guard.begin(tickets, OPTIONS)) {
        return appendUnder(permit, records);
      }
    });
  }

  private <X extends Exception> List<RecordMetadata> untilInTime(Attempt<X> attempt)
      throws X, ExecutionException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      BrokerClock.Reading reading = clock.read();
      try {
        return attempt.send(reading.brokerMillis());
      } catch (ExecutionException failure) {
        if (reading.ageNanos() < MAYBE_LATE_NANOS
            || System.nanoTime() - startNanos > patienceNanos) {
          throw failure;
        }
      }
    }
  }

  private List<RecordMetadata> appendUnder(Permit permit, List<ProducerRecord<K, V>> records)
      throws ExecutionException, InterruptedException {
    try {
      return append(records);
    } catch (Exception | Error failure) {
      permit.outcomeUnknown();
      throw failure;
    }
  }

  private List<RecordMetadata> append(List<ProducerRecord<K, V>> records)
      throws ExecutionException, InterruptedException {
    List<Future<RecordMetadata>> sent = records.stream().map(producer::send).toList();
    producer.flush();
    List<RecordMetadata> stored = new ArrayList<>(sent.size());
    for (Future<RecordMetadata> future : sent) {
      stored.add(future.get());
    }
    return stored;
  }

  /** Makes a copy, since the given record's headers may be shared with another job. */
  private ProducerRecord<K, V> stamped(Ticketed<ProducerRecord<K, V>> job, long timestamp) {
    ProducerRecord<K, V> given = job.uncheckedValue();
    var record =
        new ProducerRecord<>(
            given.topic(),
            given.partition(),
            timestamp,
            given.key(),
            given.value(),
            List.of(given.headers().toArray()));
    record.headers().remove(Tickets.HEADER);
    record.headers().add(Tickets.HEADER, Tickets.format(job.tickets()).getBytes(US_ASCII));
    return record;
  }
}
