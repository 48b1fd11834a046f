package io.fenceline.kafka;

import static org.apache.kafka.clients.producer.ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG;

import io.fenceline.base.Ticket;
import io.fenceline.data.ReceiverClock;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.kafka.BrokerClock.Reading;
import io.fenceline.kafka.Encoder.Encoded;
import io.fenceline.kafka.PinnedProducer.Moved;
import io.fenceline.kafka.PinnedProducer.Outcome;
import io.fenceline.kafka.PinnedProducer.Pin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Stores records so that each partition's leader holds the deadline. A record's timestamp is a
 * reading of that leader's own clock from before the check, and the topic turns down a record that
 * is a second older. What came too late is checked and sent again.
 */
final class Delivery implements AutoCloseable {
  /** For an append that has just passed the broker's check. */
  private static final Duration MARGIN = Duration.ofMillis(400);

  /** A request that has been sent cannot be called back, so an abort does nothing. */
  private static final EffectOptions OPTIONS =
      EffectOptions.receiverEnforced(TopicRules.WINDOW.plus(MARGIN))
          .withReceiverClock()
          .withAbort(() -> {});

  /** Kafka reports several late records as it does invalid ones, so only time tells them apart. */
  private static final long MAYBE_LATE_NANOS = TopicRules.WINDOW.minus(MARGIN).toNanos();

  private static final long MAX_PAUSE_MILLIS = 200;
  private static final long DISCLOSURE_NANOS = Duration.ofSeconds(5).toNanos();

  /** How often a partition that is missing is looked up again. */
  private static final long REFRESH_GAP_NANOS = 1_000_000_000;

  private final Guard guard;
  private final Encoder<?, ?> encoder;
  private final Map<String, Object> settings;
  private final Admin admin;
  private final TopicRules rules;
  private final CopyRules copyRules;
  private final EncryptedTopics encryptedTopics;
  private final EncryptedRecords encryption;
  private final Map<Integer, BrokerClock> clocks = new ConcurrentHashMap<>();
  private final long timeoutNanos;
  private final long batchBytes;
  private PinnedProducer current;
  private boolean closed;

  /** A consumer makes its copies' topics itself, and has rights only under their prefix. */
  private final boolean isForCopies;

  Delivery(Guard guard, Map<String, Object> config, Encoder<?, ?> encoder) {
    this(guard, config, encoder, false);
  }

  static Delivery ofCopies(Guard guard, Map<String, Object> config, Encoder<?, ?> encoder) {
    return new Delivery(guard, config, encoder, true);
  }

  private Delivery(
      Guard guard, Map<String, Object> config, Encoder<?, ?> encoder, boolean isForCopies) {
    this.isForCopies = isForCopies;
    this.guard = guard;
    this.encoder = encoder;
    settings = new HashMap<>(config);
    settings.keySet().removeAll(Encoder.SETTINGS);
    long timeoutMillis = setting(DELIVERY_TIMEOUT_MS_CONFIG);
    timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    batchBytes = setting(ProducerConfig.BATCH_SIZE_CONFIG);
    encryption = new EncryptedRecords(guard, settings);
    current = new PinnedProducer(settings);
    admin = Admins.beside(settings);
    rules = new TopicRules(admin);
    copyRules = new CopyRules(admin, rules);
    encryptedTopics = new EncryptedTopics(admin, settings);
  }

  /** A setting, or its default. */
  long setting(String name) {
    Object value =
        settings.getOrDefault(name, ProducerConfig.configDef().defaultValues().get(name));
    return Long.parseLong(String.valueOf(value).strip());
  }

  /** Waits until all are stored. With no tickets nothing is checked, which is for deletions. */
  List<RecordMetadata> store(List<Encoded> records, List<Ticket> tickets)
      throws Refused, ExecutionException, InterruptedException {
    return store(records, tickets.isEmpty() ? null : new Cover.OfJobs(guard, tickets));
  }

  List<RecordMetadata> store(List<Encoded> records, @Nullable Cover cover)
      throws Refused, ExecutionException, InterruptedException {
    var call = new Call(records, cover);
    long startNanos = System.nanoTime();
    for (long pauseMillis = 0; ; pauseMillis = Math.min(2 * pauseMillis + 1, MAX_PAUSE_MILLIS)) {
      Throwable failure = call.tryOnce();
      if (failure == null) {
        return List.of(call.stored);
      }
      boolean mayPass = call.mayPass(failure);
      if (mayPass) {
        // A request that was given up may still be on its way, and must not land after a later one.
        TimeUnit.NANOSECONDS.sleep(call.landedByNanos - System.nanoTime());
      }
      if (!mayPass || System.nanoTime() - startNanos > timeoutNanos) {
        throw failure instanceof ExecutionException same ? same : new ExecutionException(failure);
      }
      Thread.sleep(pauseMillis);
    }
  }

  /** Kafka's client splits a refused batch only down to its own size, and then tries for ever. */
  boolean takesFullBatches(String topic) throws InterruptedException {
    PinnedProducer producer = producer();
    try {
      return rules.require(topic, producer, producer.version()) >= batchBytes;
    } catch (ExecutionException unanswered) {
      return false;
    }
  }

  Set<String> unprotectedTopics() {
    return encryptedTopics.unprotected();
  }

  /** The producer to use now. */
  synchronized PinnedProducer producer() {
    if (closed) {
      throw new IllegalStateException("the producer is closed");
    }
    if (current.isRetired()) {
      current = new PinnedProducer(settings);
    }
    return current;
  }

  @Override
  public synchronized void close() {
    closed = true;
    current.close();
    admin.close(Duration.ZERO);
  }

  /** Where a record goes, and in what form. */
  private record Route(
      TopicPartition partition, BrokerClock clock, Encoded record, boolean isEncrypted) {}

  /** One call's records, over all attempts. */
  private final class Call {
    private final List<Encoded> records;
    private final @Nullable Cover cover;
    private final RecordMetadata[] stored;
    private final int turn = ThreadLocalRandom.current().nextInt();
    private final Map<BrokerClock, Reading> readings = new HashMap<>();
    private List<Integer> unstored;

    /** When the broker has stored all that was sent, or would turn it down as late. */
    long landedByNanos = System.nanoTime();

    Call(List<Encoded> records, @Nullable Cover cover) {
      this.records = records;
      this.cover = cover;
      stored = new RecordMetadata[records.size()];
      unstored = IntStream.range(0, records.size()).boxed().toList();
    }

    boolean mayPass(Throwable failure) {
      return failure instanceof RetriableException
          || failure.getCause() instanceof RetriableException
          || readings.values().stream().anyMatch(read -> read.ageNanos() >= MAYBE_LATE_NANOS);
    }

    /** Returns why not all is stored, or null. */
    @Nullable Throwable tryOnce() throws Refused, InterruptedException {
      readings.clear();
      try {
        return attempt(producer());
      } catch (ExecutionException | RetriableException failure) {
        return failure;
      }
    }

    private @Nullable Throwable attempt(PinnedProducer producer)
        throws Refused, ExecutionException, InterruptedException {
      long version = producer.version();
      List<Route> routes = route(producer, version);
      readClocks(producer, routes);
      List<ProducerRecord<byte[], byte[]>> stamped = new ArrayList<>(routes.size());
      for (int i = 0; i < routes.size(); i++) {
        Route route = routes.get(i);
        long timestamp = timestamp(route.clock());
        stamped.add(route.record().stamped(route.partition().partition(), timestamp));
      }
      long stampedNanos = System.nanoTime();
      List<Outcome> outcomes;
      try (Permit.Scope keys = encryption.needingKeysOf(encryptedValues(routes))) {
        outcomes = send(producer, pin(version, routes), stamped);
      }
      landedByNanos = stampedNanos + OPTIONS.budget().toNanos();
      return note(routes, outcomes);
    }

    private Pin pin(long version, List<Route> routes) {
      Map<TopicPartition, Integer> leaders = new HashMap<>();
      routes.forEach(route -> leaders.put(route.partition(), route.clock().broker));
      var topics = leaders.keySet().stream().map(TopicPartition::topic).distinct().toList();
      return new Pin(version, leaders, () -> rules.holdFor(topics), true);
    }

    private List<Route> route(PinnedProducer producer, long version)
        throws Refused, ExecutionException, InterruptedException {
      Map<String, List<PartitionInfo>> topics = new HashMap<>();
      Map<TopicPartition, BrokerClock> known = new HashMap<>();
      List<Route> routes = new ArrayList<>(unstored.size());
      for (int index : unstored) {
        Encoded record = records.get(index);
        List<PartitionInfo> partitions = topics.get(record.topic());
        if (partitions == null) {
          // First, since the producer's look-up would have brokers create a missing topic.
          if (!isForCopies) {
            rules.require(record.topic(), producer, version);
          }
          partitions = producer.partitions(record.topic());
          topics.put(record.topic(), partitions);
        }
        var chosen =
            new TopicPartition(record.topic(), encoder.partition(record, partitions, turn));
        BrokerClock clock = known.get(chosen);
        if (clock == null) {
          clock = leadersClock(producer, chosen, partitions);
          known.put(chosen, clock);
          if (isForCopies) {
            copyRules.require(producer, version, chosen, clock);
          }
        }
        // This comes before the clocks are read, so it takes none of the time that a send has.
        boolean encrypts = !isForCopies && mustEncrypt(record, version);
        routes.add(
            new Route(chosen, clock, encrypts ? record.encrypted(encryption) : record, encrypts));
      }
      return routes;
    }

    private boolean mustEncrypt(Encoded record, long version)
        throws Refused, ExecutionException, InterruptedException {
      // It asks for a deletion marker too, after which the topic would no longer count as new.
      boolean isMarked = encryptedTopics.include(record.topic(), version);
      boolean encrypts = isMarked || record.asksForEncryption();
      if (record.isPlainJob() && !encrypts) {
        encryptedTopics.requireLeftPlain(record.topic());
        disclose(record.topic());
      }
      return record.isPlainJob() && encrypts;
    }

    /** No readable job is stored while receipts would leave its topic out. */
    private void disclose(String topic) throws Refused, InterruptedException {
      for (long sinceNanos = System.nanoTime(); !guard.disclosePlainTopic(topic); ) {
        if (cover != null) {
          cover.check();
        }
        if (System.nanoTime() - sinceNanos > DISCLOSURE_NANOS) {
          throw Refused.leaseExpired("the unencrypted topic " + topic + " is not registered yet");
        }
        Thread.sleep(1);
      }
    }

    private BrokerClock leadersClock(
        PinnedProducer producer, TopicPartition chosen, List<PartitionInfo> partitions)
        throws ExecutionException, InterruptedException {
      String prefix = (isForCopies ? SpareCopies.PREFIX : "fenceline-") + "clock-";
      for (PartitionInfo partition : partitions) {
        if (partition.partition() == chosen.partition() && partition.leader() != null) {
          BrokerClock clock =
              clocks.computeIfAbsent(
                  partition.leader().id(), broker -> new BrokerClock(guard, admin, prefix, broker));
          clock.prepare(producer);
          return clock;
        }
      }
      // Kafka's client looks for a missing leader by itself, but not for added partitions.
      if (chosen.partition() >= partitions.size() && producer.ageNanos() > REFRESH_GAP_NANOS) {
        producer.retire();
      }
      throw new Moved("the partition " + chosen + " does not exist, or has no leader");
    }

    /** Reads each leader's clock, until the lease is known to outlast the send by that clock. */
    private void readClocks(PinnedProducer producer, List<Route> routes)
        throws Refused, ExecutionException, InterruptedException {
      List<BrokerClock> leaders = routes.stream().map(Route::clock).distinct().toList();
      long sinceNanos = 0;
      for (int round = 0; ; round++) {
        for (BrokerClock clock : leaders) {
          readings.put(clock, clock.read(producer));
        }
        if (cover == null || leaders.stream().allMatch(this::isCovered)) {
          return;
        }
        cover.check();
        // From the first answers, so that a broker that stalls does not use the time up.
        sinceNanos = round == 0 ? System.nanoTime() : sinceNanos;
        ReceiverClock.requireWithinTimeout(sinceNanos);
        Thread.sleep(ReceiverClock.RETRY.toMillis());
      }
    }

    private List<byte[]> encryptedValues(List<Route> routes) {
      return routes.stream()
          .filter(Route::isEncrypted)
          .map(route -> EncryptedRecords.storedIn(route.record().value, route.record().headers))
          .filter(Objects::nonNull)
          .toList();
    }

    private boolean isCovered(BrokerClock clock) {
      return clock.lease.covers(timestamp(clock) + OPTIONS.budget().toMillis());
    }

    private long timestamp(BrokerClock clock) {
      return Objects.requireNonNull(readings.get(clock)).brokerMillis();
    }

    private List<Outcome> send(
        PinnedProducer producer, Pin pin, List<ProducerRecord<byte[], byte[]>> stamped)
        throws Refused, InterruptedException {
      if (cover == null) {
        return producer.send(pin, stamped);
      }
      try (Permit permit = cover.begin(OPTIONS)) {
        boolean over = false;
        try {
          List<Outcome> outcomes = producer.send(pin, stamped);
          over = outcomes.stream().allMatch(outcome -> outcome.stored() != null);
          return outcomes;
        } catch (Moved nothingSent) {
          over = true;
          throw nothingSent;
        } finally {
          if (!over) {
            permit.outcomeUnknown();
          }
        }
      }
    }

    /** From a partition's first failure on, all is sent again, so the last copies are in order. */
    private @Nullable Throwable note(List<Route> routes, List<Outcome> outcomes) {
      Throwable first = null;
      Set<TopicPartition> failed = new HashSet<>();
      List<Integer> again = new ArrayList<>();
      for (int i = 0; i < outcomes.size(); i++) {
        RecordMetadata metadata = outcomes.get(i).stored();
        TopicPartition partition = routes.get(i).partition();
        if (metadata != null && !failed.contains(partition)) {
          stored[unstored.get(i)] = metadata;
        } else {
          first = first != null ? first : outcomes.get(i).failure();
          failed.add(partition);
          again.add(unstored.get(i));
        }
      }
      unstored = again;
      return first;
    }
  }
}
