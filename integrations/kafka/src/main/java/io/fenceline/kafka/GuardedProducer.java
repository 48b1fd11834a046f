package io.fenceline.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fenceline.data.Batches;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;

/**
 * Queues jobs with their tickets in a header.
 *
 * <p>Kafka cannot turn down a late write, so a job that was handed to the producer in time may
 * reach the broker at any later time. It keeps its tickets, and {@link GuardedConsumer} checks
 * them.
 *
 * @param <K> the key's type
 * @param <V> the value's type
 */
public final class GuardedProducer<K, V> implements AutoCloseable {
  private final Guard guard;
  private final Producer<K, V> producer;

  /** Wraps a producer, and closes it in the end. */
  public GuardedProducer(Guard guard, Producer<K, V> producer) {
    this.guard = guard;
    this.producer = producer;
  }

  /** Checks a job and hands it to the producer. It is stored once the future has succeeded. */
  public Future<RecordMetadata> send(Ticketed<ProducerRecord<K, V>> job) throws Refused {
    return guard.call(job.tickets(), EffectOptions.DEFAULT, permit -> enqueue(job));
  }

  /**
   * Sends the jobs that are not revoked, and waits until they are stored.
   *
   * @return the indexes of the jobs that were left out as revoked
   * @throws Refused if the lease expired
   */
  public BitSet sendAll(List<Ticketed<ProducerRecord<K, V>>> jobs)
      throws Refused, ExecutionException, InterruptedException {
    List<Future<RecordMetadata>> sent = new ArrayList<>(jobs.size());
    Batches.Attempt<ProducerRecord<K, V>, RuntimeException> attempt =
        current ->
            guard.run(
                Tickets.of(current),
                EffectOptions.DEFAULT,
                permit -> current.forEach(job -> sent.add(enqueue(job))));
    BitSet revoked = Batches.skippingRevoked(guard, jobs, attempt);
    producer.flush();
    for (Future<RecordMetadata> future : sent) {
      future.get();
    }
    return revoked;
  }

  /** Sends a deletion marker for a compacted topic. Deleting needs no ticket. */
  public Future<RecordMetadata> delete(String topic, K key) {
    return producer.send(new ProducerRecord<>(topic, key, null));
  }

  /** Waits until every job has been stored or has failed. */
  public void flush() {
    producer.flush();
  }

  @Override
  public void close() {
    producer.close();
  }

  /** Sends a copy, since the given record's headers may be shared with another job. */
  private Future<RecordMetadata> enqueue(Ticketed<ProducerRecord<K, V>> job) {
    ProducerRecord<K, V> given = job.uncheckedValue();
    var record =
        new ProducerRecord<>(
            given.topic(),
            given.partition(),
            given.timestamp(),
            given.key(),
            given.value(),
            List.of(given.headers().toArray()));
    record.headers().remove(Tickets.HEADER);
    record.headers().add(Tickets.HEADER, Tickets.format(job.tickets()).getBytes(US_ASCII));
    return producer.send(record);
  }
}
