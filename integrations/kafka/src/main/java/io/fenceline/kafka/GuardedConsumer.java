package io.fenceline.kafka;

import static io.fenceline.kafka.Refetches.partitionOf;
import static org.apache.kafka.clients.consumer.ConsumerConfig.AUTO_OFFSET_RESET_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG;

import io.fenceline.base.Ticket;
import io.fenceline.data.Batches;
import io.fenceline.data.Series;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.kafka.Attempts.Next;
import io.fenceline.kafka.Refetches.Resumed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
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
 * passes the exception on. A partition also waits at an encrypted job whose key is not in the ring.
 * A job that a hold stops is {@linkplain KeptJobs kept}, and those of other keys go on.
 *
 * @param <K> the key's type
 * @param <V> the value's type
 */
public final class GuardedConsumer<K, V> implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(GuardedConsumer.class.getName());

  /** How often a paused consumer looks for a lease. */
  private static final Duration PAUSE = Duration.ofMillis(50);

  private static final ThreadLocal<@Nullable Ticketed<?>> RUNNING = new ThreadLocal<>();

  private final Guard guard;
  private final Consumer<K, V> consumer;
  private final KeptJobs<K, V> kept;
  private final Skipped<K, V> skipped;
  private boolean paused;

  /** The records of the poll in progress, and how many of them are finished with. */
  private final List<ConsumerRecord<K, V>> records = new ArrayList<>();

  private int finished;

  /** Where each partition goes on. Kafka's own position is past jobs that have yet to run. */
  private final Map<TopicPartition, Long> resumeAt = new HashMap<>();

  private final Map<TopicPartition, Long> rewinds = new HashMap<>();

  private final ClosedRecords closed = new ClosedRecords(/* waitsAtDamage= */ false);

  private final Refetches refetches = new Refetches();

  /** Whether the rest of the poll in progress is to be fetched again. */
  private boolean refetching;

  /** Ends the poll in progress, if that has set a partition's first record aside. */
  private SetAside.@Nullable Unhandled firstSetAside;

  /** Gives jobs to a destination that checks them, such as {@code GuardedTable.putAll}. */
  @FunctionalInterface
  public interface BatchHandler<K, V, X extends Exception> {
    /** Returns the indexes of the jobs that were left out as revoked. */
    BitSet handle(List<Ticketed<ConsumerRecord<K, V>>> jobs) throws Refused, X;
  }

  /**
   * Subscribes to the topics. A group with no offset starts at the oldest record.
   *
   * @param config Kafka's consumer settings, with a {@code group.id}
   * @throws IllegalStateException if it has no key ring
   */
  public GuardedConsumer(
      Guard guard,
      Map<String, ?> config,
      Deserializer<K> keys,
      Deserializer<V> values,
      Collection<String> topics,
      Skipped<K, V> skipped) {
    this(guard, config, keys, values, topics, skipped, Surroundings.REAL);
  }

  GuardedConsumer(
      Guard guard,
      Map<String, ?> config,
      Deserializer<K> keys,
      Deserializer<V> values,
      Collection<String> topics,
      Skipped<K, V> skipped,
      Surroundings around) {
    Map<String, Object> settings = new HashMap<>(config);
    if (Boolean.parseBoolean(String.valueOf(settings.put(ENABLE_AUTO_COMMIT_CONFIG, false)))) {
      throw new IllegalArgumentException(
          ENABLE_AUTO_COMMIT_CONFIG + " must be off: offsets are committed once jobs have run");
    }
    settings.put(
        AUTO_OFFSET_RESET_CONFIG, Safeguards.resetFor(settings.get(AUTO_OFFSET_RESET_CONFIG)));
    this.guard = guard;
    this.skipped = skipped;

    settings.put(INTERCEPTOR_CLASSES_CONFIG, Screening.interceptorsIn(settings));
    var opening =
        new KeptJobs.Deserializers<K, V>(
            new Decrypting<>(guard, settings, keys, true, Set.of()).complete(settings),
            new Decrypting<>(guard, settings, values, false, Set.of()).complete(settings));
    var plain = around.consumer(settings, opening);
    kept = new KeptJobs<>(guard, plain, settings, opening, record -> false, around);
    consumer = kept.consumer();
    try {
      topics.forEach(kept::requireRing);
    } catch (IllegalStateException noRing) {
      consumer.close();
      throw noRing;
    }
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

  /** Whether it is waiting for a lease, a key, or the lift of a hold. */
  public boolean isPaused() {
    return paused || closed.areWaiting() || kept.areWaiting();
  }

  /** Commits the offsets of what has run, and leaves the group. */
  @Override
  public void close() {
    try (consumer) {
      consumer.commitSync(offsets());
    } catch (CommitFailedException | RebalanceInProgressException moved) {
      LOG.log(
          System.Logger.Level.WARNING,
          "the group has moved on, so the next owner runs the last jobs again: " + moved);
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

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}
  }

  private Map<TopicPartition, OffsetAndMetadata> offsets() {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    resumeAt.forEach((partition, offset) -> offsets.put(partition, new OffsetAndMetadata(offset)));
    return offsets;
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

      while (finished < records.size() && !refetching && firstSetAside == null) {
        advance.run();
      }
    } catch (Refused mustWait) {
      paused = true;
    } finally {
      noteProgress(polled);
    }
    if (finished > 0 || records.size() < polled.count()) {
      commit();
    }
    return finished;
  }

  /** The exception comes once, even to a program that it ends and that is then started again. */
  private void commit() {
    SetAside.Unhandled first = firstSetAside;
    if (first == null) {
      consumer.commitAsync(offsets(), null);
    } else {
      consumer.commitSync(offsets());
      throw first;
    }
  }

  /** Kafka hands out all earlier records first, and then fails each poll at this one. */
  private void passOver(RecordDeserializationException garbled) {
    TopicPartition partition = garbled.topicPartition();
    var record =
        new ConsumerRecord<K, V>(
            partition.topic(), partition.partition(), garbled.offset(), null, null);
    garbled.headers().forEach(record.headers()::add);

    if (garbled.getCause() instanceof Decrypting.Closed damaged) {
      reportNoTicket(
          record, new IllegalArgumentException(damaged.getMessage(), damaged.getCause()));
    } else if (Jobs.isDeletion(record) || !kept.wasFinished(record)) {
      reportGarbled(record);
    }
    kept.stepOver(record);
    resumeAt.put(partition, record.offset() + 1);
    commit();
  }

  private void reportGarbled(ConsumerRecord<K, V> record) {
    // Without the cause, whose message may quote the value.
    var unreadable = new IllegalArgumentException("its key or value cannot be deserialized");
    List<Ticket> tickets;
    try {
      tickets = Jobs.ticketsIn(guard, record.headers());
    } catch (IllegalArgumentException noTicket) {
      unreadable.addSuppressed(noTicket);
      reportNoTicket(record, unreadable);
      return;
    }
    Refused revoked = new Attempts(guard).ownRevoke(tickets);
    if (revoked != null) {
      skipped.revoked(partitionOf(record), record.offset(), revoked);
    } else {
      skipped.unreadable(record, unreadable);
    }
  }

  private ConsumerRecords<K, V> fetch(Duration timeout) {
    records.clear();
    finished = 0;
    refetching = false;
    firstSetAside = null;
    // With group.protocol=consumer an interrupt fails a seek. The next call makes them all again.
    rewinds.forEach(consumer::seek);
    rewinds.clear();
    if (!paused) {
      return closed.poll(consumer, timeout);
    }
    consumer.pause(consumer.assignment());
    // A partition that is assigned during this poll is not paused yet, and may yield records.
    return closed.poll(consumer, PAUSE);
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
      for (; finished < records.size() && firstSetAside == null; finished++) {
        ConsumerRecord<K, V> record = records.get(finished);
        if (kept.isKept(record)) {
          continue;
        }
        Ticketed<ConsumerRecord<K, V>> job;
        try {
          job = Jobs.of(guard, record);
        } catch (IllegalArgumentException noJob) {
          series.close();
          reportNoJob(record, noJob);
          continue;
        }
        this.<X>runJob(series, job, handler);
        if (refetching) {
          return;
        }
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
    ConsumerRecord<K, V> record = job.uncheckedValue();
    Resumed resumed = refetches.at(record);
    Attempts attempts = resumed == null ? new Attempts(guard) : resumed.attempts();
    Runnable restoreHeaders = Refetches.saveHeaders(List.of(record));
    while (true) {
      try {
        series.<ConsumerRecord<K, V>, X>use(
            job,
            unused -> GuardedConsumer.<ConsumerRecord<K, V>, X>runWhole(handler, job, attempts));
        return;
      } catch (Exception failure) {
        Refused refused = Refused.find(failure);
        if (refused == null) {
          throw failure;
        }
        restoreHeaders.run();
        Next next = attempts.after(refused, 1);
        Refused own = attempts.ownRevoke(job.tickets());
        if (own != null) {
          skipped.revoked(partitionOf(record), record.offset(), own);
          return;
        } else if (next == Next.KEEP && keep(record, attempts)) {
          return;
        }
        stopUnlessAgain(next, refused);
        if (refetchIfChanged(List.of(job), attempts, next)) {
          return;
        }
      }
    }
  }

  /**
   * A handler may catch the failure that a lost lease caused, and return with its job half done.
   */
  private static <T, X extends Exception> void runWhole(
      Guard.HandOver<T, X> handler, Ticketed<T> job, Attempts earlier) throws X {
    Permit effect = Objects.requireNonNull(Permit.current());
    try (CaughtRefusals caught = CaughtRefusals.watch(List.of(job))) {
      handler.accept(job.uncheckedValue());
      caught.requireNone(earlier);
    }
    Refused abort = effect.abortedBy();
    if (abort != null && abort.reason() == Refused.Reason.LEASE_EXPIRED) {
      throw abort.unchecked();
    }
  }

  private boolean keep(ConsumerRecord<K, V> record, Attempts attempts) {
    refetches.forget(record);
    return kept.keep(record, attempts.hold());
  }

  private static void stopUnlessAgain(Next next, Refused why) throws Refused {
    if (next == Next.WAIT || next == Next.KEEP) {
      throw why;
    } else if (next == Next.FAIL) {
      throw why.unchecked();
    }
  }

  private <X extends Exception> void runNextBatch(BatchHandler<K, V, X> handler) throws Refused, X {
    List<Ticketed<ConsumerRecord<K, V>>> jobs = nextJobs();
    if (jobs.isEmpty()) {
      return;
    }
    Resumed resumed = refetches.at(jobs.get(0).uncheckedValue());
    Attempts attempts = resumed == null ? new Attempts(guard) : resumed.attempts();
    jobs = resumed == null ? jobs : jobs.subList(0, Math.min(jobs.size(), resumed.jobs()));
    Runnable restoreHeaders =
        Refetches.saveHeaders(jobs.stream().map(Ticketed::uncheckedValue).toList());
    while (true) {
      try {
        this.<X>runBatch(jobs, handler, attempts);
        return;
      } catch (Exception failure) {
        Refused refused = Refused.find(failure);
        restoreHeaders.run();
        Next next = attempts.after(failure, jobs.size());
        if (next == Next.KEEP && keep(jobs.get(0).uncheckedValue(), attempts)) {
          finished++;
          return;
        } else if (next != Next.SPLIT) {
          if (refused == null) {
            throw failure;
          }
          stopUnlessAgain(next, refused);
        }
        if (refetchIfChanged(jobs, attempts, next)) {
          return;
        } else if (next == Next.SPLIT) {
          jobs = jobs.subList(0, jobs.size() / 2);
          attempts = attempts.afresh();
        }
      }
    }
  }

  private boolean refetchIfChanged(
      List<Ticketed<ConsumerRecord<K, V>>> jobs, Attempts attempts, Next next) {
    refetching = jobs.stream().map(Ticketed::uncheckedValue).anyMatch(Refetches::mayChange);
    if (refetching) {
      refetches.note(jobs.get(0).uncheckedValue(), jobs.size(), attempts, next);
    }
    return refetching;
  }

  private <X extends Exception> void runBatch(
      List<Ticketed<ConsumerRecord<K, V>>> jobs, BatchHandler<K, V, X> handler, Attempts earlier)
      throws Refused, X {
    BitSet stale = Batches.skippingRevoked(guard, jobs, some -> guard.check(Tickets.of(some)));
    List<Ticketed<ConsumerRecord<K, V>>> rest = Batches.without(jobs, stale);
    BitSet leftOut;
    try (CaughtRefusals caught = CaughtRefusals.watch(jobs)) {
      leftOut = rest.isEmpty() ? new BitSet() : handler.handle(rest);
      caught.requireNone(earlier);
    }
    stale.stream().mapToObj(jobs::get).forEach(this::reportRevoked);
    leftOut.stream().mapToObj(rest::get).forEach(this::reportRevoked);
    finished += jobs.size();
  }

  /**
   * The jobs before the next record that is no job, so that everything happens in order. If that
   * record comes first, it is reported and there are none. Those that are kept leave the poll.
   */
  private List<Ticketed<ConsumerRecord<K, V>>> nextJobs() throws Refused {
    List<Ticketed<ConsumerRecord<K, V>>> jobs = new ArrayList<>(records.size() - finished);
    try {
      for (var left = records.listIterator(finished); left.hasNext(); ) {
        ConsumerRecord<K, V> record = left.next();
        Ticketed<ConsumerRecord<K, V>> job = kept.isKept(record) ? null : Jobs.of(guard, record);
        if (job == null || kept.keepIfHeld(record, job.tickets())) {
          left.remove();
        } else {
          jobs.add(job);
        }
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

  private void reportNoJob(ConsumerRecord<K, V> record, IllegalArgumentException cause)
      throws Refused {
    if (Jobs.awaitsLease(guard, record.headers())) {
      throw Refused.leaseExpired("only a lease tells which cluster this host serves");
    }
    if (Jobs.isDeletion(record)) {
      skipped.deleted(record);
    } else {
      reportNoTicket(record, cause);
    }
  }

  private void reportNoTicket(ConsumerRecord<K, V> record, IllegalArgumentException cause) {
    try {
      skipped.unreadable(record, cause);
    } catch (SetAside.Unhandled unhandled) {
      LOG.log(System.Logger.Level.ERROR, unhandled.getMessage() + "; it is set aside");
      if (kept.setAside(record)) {
        firstSetAside = unhandled;
      }
    }
  }

  private void noteProgress(ConsumerRecords<K, V> polled) {
    for (ConsumerRecord<K, V> record : records.subList(finished, records.size())) {
      rewinds.putIfAbsent(partitionOf(record), record.offset());
    }
    for (TopicPartition partition : polled.partitions()) {
      List<ConsumerRecord<K, V>> fetched = polled.records(partition);
      if (!fetched.isEmpty()) {
        resumeAt.put(partition, fetched.get(fetched.size() - 1).offset() + 1);
      }
    }
    resumeAt.putAll(rewinds);
  }
}
