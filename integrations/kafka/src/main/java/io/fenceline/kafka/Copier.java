package io.fenceline.kafka;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.spi.Daemons;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@link SpareCopies} of one consumer's kept jobs, and deletes them once the group has
 * passed those jobs. It has a thread and clients of its own from the first kept job on, and no job
 * waits for it.
 *
 * <p>No permit covers a held ticket. So it copies only what shows nothing, within the brokers that
 * hold it already, and only while a lease shows that the job is not revoked.
 */
final class Copier implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(KeptJobs.class.getName());
  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration WITHOUT_RIGHTS = Duration.ofMinutes(5);
  private static final int ROUNDS_PER_DELETION = 15;

  private final Guard guard;
  private final Map<String, Object> settings;

  /** The partitions whose group may have yet to pass a copy, even if they have moved. */
  private final Map<SpareCopies, Wanted> wanted = new ConcurrentHashMap<>();

  private final CountDownLatch closed = new CountDownLatch(1);
  private @Nullable Thread thread;

  /** The offsets of one partition that have yet to be copied. */
  private static final class Wanted {
    /** A bit for each, in words by their number. */
    private final TreeMap<Long, Long> words = new TreeMap<>();

    /** Earlier owners have copied up to here. It is null until the topic is known to exist. */
    @Nullable Long copiedBefore;

    synchronized void add(long offset) {
      words.merge(offset / Long.SIZE, 1L << offset, (some, more) -> some | more);
    }

    synchronized NavigableMap<Long, Long> now() {
      return new TreeMap<>(words);
    }

    synchronized void remove(Map<Long, Long> done) {
      done.forEach((number, bits) ->
          words.computeIfPresent(number, (same, all) -> (all & ~bits) == 0 ? null : all & ~bits));
    }
  }

  Copier(Guard guard, Map<String, Object> consumerSettings) {
    this.guard = guard;
    settings = consumerSettings;
  }

  /** Has the job copied soon. With a negative offset, earlier copies are only deleted in time. */
  void add(SpareCopies copies, long offset) {
    wanted.compute(
        copies,
        (same, earlier) -> {
          Wanted offsets = earlier == null ? new Wanted() : earlier;
          if (offset >= 0) {
            offsets.add(offset);
          }
          return offsets;
        });
    if (thread == null) {
      try (Permit.Scope outside = Permit.outside();
          Permit.Scope own = Gate.ownConnections("org.apache.kafka.")) {
        thread = Daemons.named("fenceline-copier").newThread(this::run);
        thread.start();
      }
    }
  }

  /** Waits a while for the last copies. */
  @Override
  public void close() {
    closed.countDown();
    try {
      if (thread != null) {
        thread.join(PATIENCE.toMillis());
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    String lastTrouble = "";
    for (boolean isLast = false; !isLast; ) {
      try {
        isLast = awaitClose();
        if (!wanted.isEmpty()) {
          isLast = serve(isLast);
        }
      } catch (ExecutionException | RuntimeException failure) {
        String trouble =
            String.valueOf(failure instanceof ExecutionException ? failure.getCause() : failure);
        if (!trouble.equals(lastTrouble)) {
          LOG.log(
              System.Logger.Level.WARNING,
              "kept jobs have no spare copy yet, so retention can remove them: " + trouble);
        }
        lastTrouble = trouble;
        if (failure.getCause() instanceof AuthorizationException) {
          awaitRights();
        }
      } catch (InterruptedException stopped) {
        return;
      }
    }
  }

  private void awaitRights() {
    try {
      var unused = closed.await(WITHOUT_RIGHTS.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean awaitClose() throws InterruptedException {
    return closed.await(PAUSE.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Goes on until no partition has a kept job, and returns whether the consumer has closed. */
  private boolean serve(boolean isClosed) throws ExecutionException, InterruptedException {
    try (Clients clients = new Clients()) {
      boolean isLast = isClosed;
      for (int round = 0; ; round++) {
        for (var each : wanted.entrySet()) {
          clients.update(
              each.getKey(), each.getValue(), isLast || round % ROUNDS_PER_DELETION == 0);
        }
        if (isLast || wanted.isEmpty()) {
          return isLast;
        }
        isLast = awaitClose();
      }
    }
  }

  private final class Clients implements AutoCloseable {
    private final EncryptedRecords encryption = new EncryptedRecords(guard, settings);
    private final Admin admin = Admins.beside(settings);
    private @Nullable Consumer<byte[], byte[]> reader;
    private @Nullable Producer<byte[], byte[]> writer;

    void update(SpareCopies copies, Wanted offsets, boolean deletes)
        throws ExecutionException, InterruptedException {
      NavigableMap<Long, Long> words = offsets.now();
      if (words.isEmpty() && !deletes) {
        return;
      }
      long finishedBefore = finishedBefore(copies.source());
      if (!words.isEmpty() && copy(copies, offsets, words, finishedBefore)) {
        offsets.remove(words);
      }
      if (deletes && (!copies.exists(admin) || copies.deleteBefore(admin, finishedBefore))) {
        wanted.computeIfPresent(copies, (same, left) -> left.now().isEmpty() ? null : left);
      }
    }

    /** Only the broker knows which of the consumer's commits have counted. */
    private long finishedBefore(TopicPartition partition)
        throws ExecutionException, InterruptedException {
      String group = String.valueOf(settings.get(ConsumerConfig.GROUP_ID_CONFIG));
      var offset =
          admin
              .listConsumerGroupOffsets(group)
              .partitionsToOffsetAndMetadata()
              .get()
              .get(partition);
      return offset == null ? 0 : SetAside.finishedBefore(offset);
    }

    /** False if it must be done again, since the guard had no lease. */
    private boolean copy(
        SpareCopies copies, Wanted offsets, NavigableMap<Long, Long> words, long finishedBefore)
        throws ExecutionException, InterruptedException {
      long end =
          (words.lastKey() + 1) * Long.SIZE
              - Long.numberOfLeadingZeros(words.lastEntry().getValue());
      if (end <= finishedBefore || !guard.hasLease()) {
        return end <= finishedBefore;
      }
      if (offsets.copiedBefore == null) {
        offsets.copiedBefore = copies.open(admin) + 1;
      }
      long from =
          Math.max(words.firstKey() * Long.SIZE, Math.max(finishedBefore, offsets.copiedBefore));
      var failure = new AtomicReference<@Nullable Exception>();
      var lackedLease = new AtomicBoolean();
      reader = reader == null ? SpareCopies.reader(settings) : reader;
      SpareCopies.scan(
          reader,
          copies.source(),
          from,
          end,
          job -> {
            // The next owner goes on from the last copy, so none may follow one that is missing.
            lackedLease.compareAndSet(false, !guard.hasLease());
            boolean isWanted =
                (words.getOrDefault(job.offset() / Long.SIZE, 0L) & (1L << job.offset())) != 0;
            if (isWanted
                && !lackedLease.get()
                && failure.get() == null
                && encryption.mayBeCopied(job)) {
              var unused =
                  writer()
                      .send(copies.copyOf(job), (stored, why) -> failure.compareAndSet(null, why));
            }
          });
      writer().flush();
      if (failure.get() != null) {
        throw new ExecutionException(failure.get());
      }
      return !lackedLease.get();
    }

    private Producer<byte[], byte[]> writer() {
      if (writer == null) {
        Map<String, Object> own = new HashMap<>(settings);
        own.remove(ProducerConfig.CLIENT_ID_CONFIG);
        own.remove(ProducerConfig.INTERCEPTOR_CLASSES_CONFIG);
        own.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, SpareCopies.MAX_RECORD_BYTES);
        writer = new KafkaProducer<>(own, new ByteArraySerializer(), new ByteArraySerializer());
      }
      return writer;
    }

    @Override
    public void close() {
      admin.close(Duration.ZERO);
      if (writer != null) {
        writer.close(Duration.ZERO);
      }
      if (reader != null) {
        reader.close();
      }
    }
  }
}
