package io.fenceline.kafka;

import static org.apache.kafka.clients.consumer.ConsumerConfig.AUTO_OFFSET_RESET_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG;

import io.fenceline.base.Ticket;
import io.fenceline.data.Batches;
import io.fenceline.data.Series;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.kafka.Attempts.Next;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordDeserializationException;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/**
 * Runs queued jobs at least once, each under the tickets in its header. One thread uses it.
 *
 * <p>A job is dropped and reported only if a ticket of its own is revoked. If it is refused for
 * another ticket it runs again, and fails if that ticket refuses it twice. When the lease expires,
 * the consumer rewinds to the first job that has not run and pauses. It goes on polling, so it
 * stays in its group, and resumes with the next lease. If a handler throws, it rewinds likewise and
 * passes the exception on.
 *
 * @param <K> the key's type
 * @param <V> the value's type
 */
public final class GuardedConsumer<K, V> implements AutoCloseable {
  /** How often a paused consumer looks for a lease. */
  private static final Duration PAUSE = Duration.ofMillis(50);

  private static final ThreadLocal<@Nullable Ticketed<?>> RUNNING = new ThreadLocal<>();

  private final Guard guard;
  private final Consumer<K, V> consumer;
  private final Skipped<K, V> skipped;
  private final boolean startsAtEarliest;
  private boolean paused;

  /** The records of the poll in progress, and how many of them are finished with. */
  private final List<ConsumerRecord<K, V>> records = new ArrayList<>();

  private int finished;

  /** Where each partition goes on. Kafka's own position is past jobs that have yet to run. */
  private final Map<TopicPartition, OffsetAndMetadata> resumeAt = new HashMap<>();

  private final Map<TopicPartition, Long> rewinds = new HashMap<>();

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
    startsAtEarliest = "earliest".equals(settings.get(AUTO_OFFSET_RESET_CONFIG));
    this.guard = guard;
    this.skipped = skipped;
    consumer = new KafkaConsumer<>(settings, keys, values);
    consumer.subscribe(topics, new Reassignment());
  }

  /**
   * Runs each job that has arrived as a direct effect, which must be over when the handler returns.
   *
   * @return how many records were run or skipped
   */
  public <X extends Exception> int poll(
      Duration timeout, Guard.HandOver<ConsumerRecord<K, V>, X> handler)
      throws X, InterruptedException {
    return this.<X>step(timeout, () -> this.<X>runJobs(handler));
  }

  /**
   * Passes the jobs that have arrived to the handler, which must be safe to repeat. It gets only
   * jobs that a lease has just confirmed.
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
      consumer.commitSync(Map.copyOf(resumeAt));
    }
  }

  /** The job whose handler {@link #poll} is running on this thread, or null. */
  static @Nullable Ticketed<?> runningJob() {
    return RUNNING.get();
  }

  /** Finishes with some records, or throws the refusal that must be waited out. */
  private interface Advance<X extends Exception> {
    void run() throws Refused, X;
  }

  /** Another member may get further with a partition, so its offset is forgotten when it leaves. */
  private final class Reassignment implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
      partitions.forEach(resumeAt::remove);
    }

    /** Or the next owner would start at a later end, past the jobs that came during a pause. */
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      if (startsAtEarliest || partitions.isEmpty()) {
        return;
      }
      var committed = consumer.committed(Set.copyOf(partitions));
      for (TopicPartition partition : partitions) {
        if (committed.get(partition) == null) {
          resumeAt.put(partition, new OffsetAndMetadata(consumer.position(partition)));
        }
      }
      consumer.commitAsync(Map.copyOf(resumeAt), null);
    }
  }

  private <X extends Exception> int step(Duration timeout, Advance<X> advance)
      throws X, InterruptedException {
    ConsumerRecords<K, V> polled;
    try {
      polled = fetch(timeout);
    } catch (RecordDeserializationException garbled) {
      passOver(garbled);
      return 1;
    }
    polled.forEach(records::add);
    try {
      resumeIfLeased();
      while (finished < records.size()) {
        advance.run();
      }
    } catch (Refused mustWait) {
      paused = true;
    } finally {
      noteProgress(polled);
    }
    if (finished > 0) {
      consumer.commitAsync(Map.copyOf(resumeAt), null);
    }
    return finished;
  }

  /** Kafka hands out all earlier records first, and then fails each poll at this one. */
  private void passOver(RecordDeserializationException garbled) {
    TopicPartition partition = garbled.topicPartition();
    var record =
        new ConsumerRecord<K, V>(
            partition.topic(), partition.partition(), garbled.offset(), null, null);
    garbled.headers().forEach(record.headers()::add);
    Refused revoked = null;
    // Without the cause, whose message may quote the value.
    var unreadable = new IllegalArgumentException("its key or value cannot be deserialized");
    try {
      revoked = new Attempts(guard).ownRevoke(Jobs.ticketsIn(guard, record.headers()));
    } catch (IllegalArgumentException noTicket) {
      unreadable.addSuppressed(noTicket);
    }
    if (revoked != null) {
      skipped.revoked(partition, record.offset(), revoked);
    } else {
      skipped.unreadable(record, unreadable);
    }
    rewinds.put(partition, record.offset() + 1);
    resumeAt.put(partition, new OffsetAndMetadata(record.offset() + 1));
    consumer.commitAsync(Map.copyOf(resumeAt), null);
  }

  private ConsumerRecords<K, V> fetch(Duration timeout) {
    records.clear();
    finished = 0;
    // With group.protocol=consumer an interrupt fails a seek. The next call makes them all again.
    rewinds.forEach(consumer::seek);
    rewinds.clear();
    if (!paused) {
      return consumer.poll(timeout);
    }
    consumer.pause(consumer.assignment());
    // A partition that is assigned during this poll is not paused yet, and may yield records.
    return consumer.poll(PAUSE);
  }

  private void resumeIfLeased() throws InterruptedException {
    if (paused && guard.awaitLease(Duration.ZERO)) {
      consumer.resume(consumer.paused());
      paused = false;
    }
  }

  /**
   * Reads each job's tickets just before it runs, while they are still in the processor's cache.
   */
  private <X extends Exception> void runJobs(Guard.HandOver<ConsumerRecord<K, V>, X> handler)
      throws Refused, X {
    try (Series series = new Series(guard)) {
      for (; finished < records.size(); finished++) {
        ConsumerRecord<K, V> record = records.get(finished);
        Ticketed<ConsumerRecord<K, V>> job;
        try {
          job = Jobs.of(guard, record);
        } catch (IllegalArgumentException noJob) {
          series.close();
          reportNoJob(record, noJob);
          continue;
        }
        this.<X>runJob(series, job, handler);
      }
    } finally {
      RUNNING.remove();
    }
  }

  private <X extends Exception> void runJob(
      Series series,
      Ticketed<ConsumerRecord<K, V>> job,
      Guard.HandOver<ConsumerRecord<K, V>, X> handler)
      throws Refused, X {
    RUNNING.set(job);
    Attempts attempts = null;
    while (true) {
      try {
        series.<ConsumerRecord<K, V>, X>use(
            job, record -> GuardedConsumer.<ConsumerRecord<K, V>, X>runWhole(handler, record));
        return;
      } catch (Exception failure) {
        Refused refused = Refused.find(failure);
        if (refused == null) {
          throw failure;
        }
        attempts = attempts == null ? new Attempts(guard) : attempts;
        Next next = attempts.after(refused, 1);
        Refused own = attempts.ownRevoke(job.tickets());
        if (own != null) {
          ConsumerRecord<K, V> record = job.uncheckedValue();
          skipped.revoked(partitionOf(record), record.offset(), own);
          return;
        }
        stopUnlessAgain(next, refused);
      }
    }
  }

  /**
   * A handler may catch the failure that a lost lease caused, and return with its job half done.
   */
  private static <T, X extends Exception> void runWhole(Guard.HandOver<T, X> handler, T record)
      throws X {
    Permit effect = Objects.requireNonNull(Permit.current());
    handler.accept(record);
    Refused abort = effect.abortedBy();
    if (abort != null && abort.reason() == Refused.Reason.LEASE_EXPIRED) {
      throw abort.unchecked();
    }
  }

  private static void stopUnlessAgain(Next next, Refused why) throws Refused {
    if (next == Next.WAIT) {
      throw why;
    } else if (next == Next.FAIL) {
      throw why.unchecked();
    }
  }

  private <X extends Exception> void runNextBatch(BatchHandler<K, V, X> handler) throws Refused, X {
    List<Ticketed<ConsumerRecord<K, V>>> jobs = nextJobs();
    Attempts attempts = new Attempts(guard);
    while (true) {
      try {
        this.<X>runBatch(jobs, handler);
        return;
      } catch (Exception failure) {
        Refused refused = Refused.find(failure);
        Next next = attempts.after(failure, jobs.size());
        if (next == Next.SPLIT) {
          jobs = jobs.subList(0, jobs.size() / 2);
          attempts = new Attempts(guard);
        } else if (refused == null) {
          throw failure;
        } else {
          stopUnlessAgain(next, refused);
        }
      }
    }
  }

  private <X extends Exception> void runBatch(
      List<Ticketed<ConsumerRecord<K, V>>> jobs, BatchHandler<K, V, X> handler) throws Refused, X {
    BitSet stale = Batches.skippingRevoked(guard, jobs, some -> guard.check(Tickets.of(some)));
    List<Ticketed<ConsumerRecord<K, V>>> rest = Batches.without(jobs, stale);
    BitSet leftOut = rest.isEmpty() ? new BitSet() : handler.handle(rest);
    stale.stream().mapToObj(jobs::get).forEach(this::reportRevoked);
    leftOut.stream().mapToObj(rest::get).forEach(this::reportRevoked);
    finished += jobs.size();
  }

  /**
   * The jobs before the next record that is no job, so that everything happens in order. If that
   * record comes first, it is reported and there are none.
   */
  private List<Ticketed<ConsumerRecord<K, V>>> nextJobs() {
    List<Ticketed<ConsumerRecord<K, V>>> jobs = new ArrayList<>(records.size() - finished);
    try {
      for (int i = finished; i < records.size(); i++) {
        jobs.add(Jobs.of(guard, records.get(i)));
      }
    } catch (IllegalArgumentException noJob) {
      if (jobs.isEmpty()) {
        reportNoJob(records.get(finished), noJob);
        finished++;
      }
    }
    return jobs;
  }

  private void reportRevoked(Ticketed<ConsumerRecord<K, V>> job) {
    ConsumerRecord<K, V> record = job.uncheckedValue();
    int index = guard.findRevoked(job.tickets()).nextSetBit(0);
    Ticket ticket = job.tickets().get(Math.max(index, 0));
    skipped.revoked(partitionOf(record), record.offset(), Refused.revoked(ticket));
  }

  private void reportNoJob(ConsumerRecord<K, V> record, IllegalArgumentException cause) {
    if (Jobs.isDeletion(record)) {
      skipped.deleted(record);
    } else {
      skipped.unreadable(record, cause);
    }
  }

  private void noteProgress(ConsumerRecords<K, V> polled) {
    for (ConsumerRecord<K, V> record : records.subList(finished, records.size())) {
      rewinds.putIfAbsent(partitionOf(record), record.offset());
    }
    for (TopicPartition partition : polled.partitions()) {
      List<ConsumerRecord<K, V>> fetched = polled.records(partition);
      if (!fetched.isEmpty()) {
        resumeAt.put(
            partition, new OffsetAndMetadata(fetched.get(fetched.size() - 1).offset() + 1));
      }
    }
    rewinds.forEach((partition, offset) -> resumeAt.put(partition, new OffsetAndMetadata(offset)));
  }

  private static TopicPartition partitionOf(ConsumerRecord<?, ?> record) {
    return new TopicPartition(record.topic(), record.partition());
  }
}
