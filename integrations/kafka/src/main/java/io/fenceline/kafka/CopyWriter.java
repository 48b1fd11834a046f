package io.fenceline.kafka;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.kafka.Encoder.Encoded;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Stores {@link SpareCopies} with the deadline of any other send.
 *
 * <p>No permit can name a held ticket. So each request has one that every receipt waits for, and
 * goes out only if none of its jobs is revoked once that is open.
 *
 * <p>A job keeps its key in its copy, even a retired one. Such a copy must soon follow the read of
 * its original, so that a {@link TopicCensus} meets one of the two.
 */
final class CopyWriter implements Cover, AutoCloseable {
  /** How long after its read a job with an old key may still be sent. */
  static final Duration FRESH = Duration.ofSeconds(5);

  /** That time and a send's own, on clocks that run 10% slow here and 10% fast at a census. */
  static final Duration STORED_WITHIN = FRESH.plusSeconds(3);

  /** A request has a second to reach its broker. */
  private static final int BATCH_BYTES = 256 << 10;

  private final Guard guard;
  private final CopyCipher cipher;
  private final Delivery delivery;
  private final List<Copy> batch = new ArrayList<>();
  private long bytes;

  /** Whether a job has been left out since {@link #clear}, and must be added again later. */
  private boolean lacksKey;

  /** The same for a job that must be read again. */
  private boolean hasLateJob;

  private record Copy(
      ConsumerRecord<byte[], byte[]> job,
      ConsumerRecord<byte[], byte[]> hidden,
      long readAfterNanos) {}

  CopyWriter(Guard guard, Map<String, Object> consumerSettings, CopyCipher cipher) {
    this.guard = guard;
    this.cipher = cipher;
    Map<String, Object> own = new HashMap<>(consumerSettings);
    own.keySet().removeAll(Encoder.SETTINGS);
    own.remove(ProducerConfig.CLIENT_ID_CONFIG);
    own.put(ProducerConfig.ACKS_CONFIG, "all");
    own.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
    own.put(ProducerConfig.BATCH_SIZE_CONFIG, BATCH_BYTES);
    own.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, SpareCopies.MAX_RECORD_BYTES);
    var raw = new ByteArraySerializer();
    delivery = Delivery.ofCopies(guard, own, new Encoder<>(own, raw, raw));
  }

  /**
   * Has the job copied by {@link #finish} at the latest, unless it is revoked.
   *
   * @param readAfterNanos a time on the guard's clock from before the broker gave the job out
   */
  void add(SpareCopies copies, ConsumerRecord<byte[], byte[]> job, long readAfterNanos)
      throws Refused, ExecutionException, InterruptedException {
    batch.add(new Copy(job, cipher.hide(job), readAfterNanos));
    bytes += CopyIndex.sizeOf(job);
    if (bytes >= BATCH_BYTES) {
      flush(copies);
    }
  }

  /** Returns once each job that was added is stored or revoked. */
  void finish(SpareCopies copies) throws Refused, ExecutionException, InterruptedException {
    flush(copies);
    if (lacksKey) {
      guard.requireLease();
      throw new IllegalStateException(
          "the newest key is retired, on hold or another cluster's. Give the consumer a newer ring.");
    } else if (hasLateJob) {
      throw new IllegalStateException("a job with an old key took too long, and is read again");
    }
  }

  void flush(SpareCopies copies) throws Refused, ExecutionException, InterruptedException {
    while (true) {
      batch.removeIf(copy -> cipher.isRevoked(copy.job()));
      lacksKey |= batch.removeIf(copy -> !cipher.mayBeStored(copy.hidden()));
      hasLateJob |= batch.removeIf(this::isLate);
      try {
        if (!batch.isEmpty()) {
          var unused =
              delivery.store(
                  batch.stream().map(copy -> Encoded.asItIs(copies.copyOf(copy.hidden()))).toList(),
                  this);
        }
        batch.clear();
        bytes = 0;
        return;
      } catch (Refused refused) {
        // Anyone's revoke refuses such a permit if it comes at that very moment.
        if (!guard.hasLease() || refused.isGuardFull()) {
          throw refused;
        }
        Thread.sleep(10);
      }
    }
  }

  /** Forgets the jobs that have not been stored. */
  void clear() {
    lacksKey = false;
    hasLateJob = false;
    batch.clear();
    bytes = 0;
  }

  @Override
  public void check() throws Refused {
    guard.requireLease();
  }

  @Override
  public Permit begin(EffectOptions options) throws Refused {
    Permit permit = guard.beginForAll(options);
    if (!batch.stream().allMatch(this::mayBeStored) || !guard.hasLease()) {
      permit.close();
      throw Refused.leaseExpired("a job may have been revoked before it was copied");
    }
    return permit;
  }

  private boolean mayBeStored(Copy copy) {
    return !cipher.isRevoked(copy.job()) && cipher.mayBeStored(copy.hidden()) && !isLate(copy);
  }

  private boolean isLate(Copy copy) {
    return cipher.hasOldKey(copy.job())
        && guard.lease().nowNanos() - copy.readAfterNanos() > FRESH.toNanos();
  }

  @Override
  public void close() {
    delivery.close();
  }
}
