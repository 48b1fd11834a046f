package io.fenceline.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.apache.kafka.clients.consumer.ConsumerConfig.AUTO_OFFSET_RESET_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG;

import io.fenceline.base.Ticket;
import io.fenceline.data.Batches;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/**
 * Runs queued jobs at least once, each under the tickets in its header. One thread uses it.
 *
 * <p>A revoked job is dropped and reported. When the lease expires, the consumer rewinds to the
 * first job that has not run and pauses. It goes on polling, so it stays in its group, and resumes
 * with the next lease. If a handler throws, it rewinds likewise and passes the exception on.
 *
 * @param <K> the key's type
 * @param <V> the value's type
 */
public final class GuardedConsumer<K, V> implements AutoCloseable {
  /** How often a paused consumer looks for a lease. */
  private static final Duration PAUSE = Duration.ofMillis(50);

  private final Guard guard;
  private final Consumer<K, V> consumer;
  private final Skipped<K, V> skipped;
  private boolean paused;

  /** The records of the poll in progress, and how many of them are finished with. */
  private final List<ConsumerRecord<K, V>> records = new ArrayList<>();

  private int finished;

  /** Gives jobs to a destination that checks them, such as {@code GuardedTable.putAll}. */
  @FunctionalInterface
  public interface BatchHandler<K, V, X extends Exception> {
    /** Returns the indexes of the jobs that were left out as revoked. */
    BitSet handle(List<Ticketed<ConsumerRecord<K, V>>> jobs) throws Refused, X;
  }

  /**
   * Subscribes to the topics. A new group starts at the earliest offset unless told otherwise.
   *
   * @param config Kafka's consumer settings, with a {@code group.id}
   */
  public GuardedConsumer(
      Guard guard,
      Map<String, ?> config,
      Deserializer<K> keys,
      Deserializer<V> values,
      Collection<String> topics,
      Skipped<K, V> skipped) {
    Map<String, Object> settings = new HashMap<>(config);
    if (Boolean.parseBoolean(String.valueOf(settings.put(ENABLE_AUTO_COMMIT_CONFIG, false)))) {
      throw new IllegalArgumentException(
          ENABLE_AUTO_COMMIT_CONFIG + " must be off: offsets are committed once jobs have run");
    }
    settings.putIfAbsent(AUTO_OFFSET_RESET_CONFIG, "earliest");
    this.guard = guard;
    this.skipped = skipped;
    consumer = new KafkaConsumer<>(settings, keys, values);
    consumer.subscribe(topics);
  }

  /**
   * Runs each job that has arrived as a direct effect, which must be over when the handler returns.
   *
   * @return how many records were run or skipped
   */
  public <X extends Exception> int poll(
      Duration timeout, Guard.HandOver<ConsumerRecord<K, V>, X> handler)
      throws X, InterruptedException {
    return this.<X>step(timeout, () -> this.<X>runNext(handler));
  }

  /**
   * Passes the jobs that have arrived, less those known to be revoked, to the handler, which must
   * be safe to repeat.
   *
   * @return how many records were run or skipped
   */
  public <X extends Exception> int pollBatch(Duration timeout, BatchHandler<K, V, X> handler)
      throws X, InterruptedException {
    return this.<X>step(timeout, () -> this.<X>runNextBatch(handler));
  }

  /** Whether it is waiting for a lease. */
  public boolean isPaused() {
    return paused;
  }

  /** Commits the offsets of what has run, and leaves the group. */
  @Override
  public void close() {
    try (consumer) {
      consumer.commitSync();
    }
  }

  private interface Advance<X extends Exception> {
    void run() throws Refused, X;
  }

  private <X extends Exception> int step(Duration timeout, Advance<X> advance)
      throws X, InterruptedException {
    fetch(timeout);
    try {
      while (finished < records.size()) {
        advance.run();
      }
    } catch (Refused refused) {
      if (refused.reason() == Refused.Reason.REVOKED) {
        throw new IllegalStateException("a batch handler must leave revoked jobs out", refused);
      }
      paused = true;
    } finally {
      rewindUnfinished();
    }
    if (finished > 0) {
      consumer.commitAsync();
    }
    return finished;
  }

  private void fetch(Duration timeout) throws InterruptedException {
    records.clear();
    finished = 0;
    if (!paused) {
      consumer.poll(timeout).forEach(records::add);
      return;
    }
    consumer.pause(consumer.assignment());
    // A partition that is assigned during this poll is not paused yet, and may yield records.
    consumer.poll(PAUSE).forEach(records::add);
    if (guard.awaitLease(Duration.ZERO)) {
      consumer.resume(consumer.paused());
      paused = false;
    }
  }

  private <X extends Exception> void runNext(Guard.HandOver<ConsumerRecord<K, V>, X> handler)
      throws Refused, X {
    ConsumerRecord<K, V> record = records.get(finished);
    Ticketed<ConsumerRecord<K, V>> job = jobOrReport(record);
    try {
      if (job != null) {
        job.<X>use(guard, handler);
      }
    } catch (Refused refused) {
      if (refused.reason() != Refused.Reason.REVOKED) {
        throw refused;
      }
      skipped.revoked(partitionOf(record), record.offset(), refused);
    }
    finished++;
  }

  /** A batch ends before a record that is no job, so that everything happens in order. */
  private <X extends Exception> void runNextBatch(BatchHandler<K, V, X> handler) throws Refused, X {
    List<Ticketed<ConsumerRecord<K, V>>> jobs = new ArrayList<>(records.size() - finished);
    try {
      for (ConsumerRecord<K, V> record : records.subList(finished, records.size())) {
        jobs.add(job(record));
      }
    } catch (IllegalArgumentException noJob) {
      if (jobs.isEmpty()) {
        reportNoJob(records.get(finished), noJob);
        finished++;
        return;
      }
    }
    BitSet stale = Batches.findRevoked(guard, jobs);
    List<Ticketed<ConsumerRecord<K, V>>> rest = Batches.without(jobs, stale);
    BitSet leftOut = rest.isEmpty() ? new BitSet() : handler.handle(rest);
    stale.stream().mapToObj(jobs::get).forEach(this::reportRevoked);
    leftOut.stream().mapToObj(rest::get).forEach(this::reportRevoked);
    finished += jobs.size();
  }

  private void reportRevoked(Ticketed<ConsumerRecord<K, V>> job) {
    ConsumerRecord<K, V> record = job.uncheckedValue();
    int index = guard.findRevoked(job.tickets()).nextSetBit(0);
    Ticket ticket = job.tickets().get(Math.max(index, 0));
    skipped.revoked(partitionOf(record), record.offset(), Refused.revoked(ticket));
  }

  private @Nullable Ticketed<ConsumerRecord<K, V>> jobOrReport(ConsumerRecord<K, V> record) {
    try {
      return job(record);
    } catch (IllegalArgumentException noJob) {
      reportNoJob(record, noJob);
      return null;
    }
  }

  private void reportNoJob(ConsumerRecord<K, V> record, IllegalArgumentException cause) {
    if (record.value() == null && record.headers().lastHeader(Tickets.HEADER) == null) {
      skipped.deleted(record);
    } else {
      skipped.unreadable(record, cause);
    }
  }

  private Ticketed<ConsumerRecord<K, V>> job(ConsumerRecord<K, V> record) {
    Header header = record.headers().lastHeader(Tickets.HEADER);
    if (header == null || header.value() == null) {
      throw new IllegalArgumentException("it has no " + Tickets.HEADER + " header");
    }
    List<Ticket> tickets = Tickets.parse(new String(header.value(), US_ASCII));
    for (Ticket ticket : tickets) {
      if (guard.isForeign(ticket)) {
        throw new IllegalArgumentException("its ticket is from another cluster");
      }
    }
    return Ticketed.of(tickets, record);
  }

  private void rewindUnfinished() {
    Map<TopicPartition, Long> firsts = new HashMap<>();
    for (ConsumerRecord<K, V> record : records.subList(finished, records.size())) {
      firsts.putIfAbsent(partitionOf(record), record.offset());
    }
    firsts.forEach(consumer::seek);
  }

  private static TopicPartition partitionOf(ConsumerRecord<?, ?> record) {
    return new TopicPartition(record.topic(), record.partition());
  }
}
