package io.fenceline.kafka;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.spi.Daemons;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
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

  /**
   * The offsets that have yet to be copied, in each partition whose group may have yet to pass a
   * copy, even if it has moved. A set is touched only inside the map's methods, or once it has
   * left.
   */
  private final Map<TopicPartition, OffsetSet> wanted = new ConcurrentHashMap<>();

  private final Map<TopicPartition, String> troubles = new HashMap<>();

  private final CountDownLatch closed = new CountDownLatch(1);
  private @Nullable Thread thread;

  Copier(Guard guard, Map<String, Object> consumerSettings) {
    this.guard = guard;
    settings = consumerSettings;
  }

  /** Has the job copied soon. With a negative offset, earlier copies are only deleted in time. */
  void add(TopicPartition partition, long offset) {
    wanted.compute(
        partition,
        (same, earlier) -> {
          OffsetSet offsets = earlier == null ? new OffsetSet() : earlier;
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
    for (boolean isLast = false; !isLast; ) {
      try {
        isLast = awaitClose();
        if (!wanted.isEmpty()) {
          isLast = serve(isLast);
        }
      } catch (RuntimeException failure) {
        wanted.keySet().forEach(partition -> warn(partition, failure));
      } catch (InterruptedException stopped) {
        return;
      }
    }
  }

  private void warn(TopicPartition partition, @Nullable Throwable why) {
    String trouble = String.valueOf(why);
    if (!trouble.equals(troubles.put(partition, trouble))) {
      LOG.log(
          System.Logger.Level.WARNING,
          "kept jobs have no spare copy yet, so retention can remove them from %s: %s"
              .formatted(partition, trouble));
    }
  }

  private boolean awaitClose() throws InterruptedException {
    return closed.await(PAUSE.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Goes on until no partition has a kept job, and returns whether the consumer has closed. */
  private boolean serve(boolean isClosed) throws InterruptedException {
    try (Clients clients = new Clients()) {
      boolean isLast = isClosed;
      for (int round = 0; ; round++) {
        for (TopicPartition partition : wanted.keySet()) {
          clients.serve(partition, isLast || round % ROUNDS_PER_DELETION == 0);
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

    private final Map<TopicPartition, CopyIndex> indexes = new HashMap<>();
    private final Map<TopicPartition, Long> forbiddenAtNanos = new HashMap<>();

    /** One partition's failure does not keep another from its copies. */
    void serve(TopicPartition partition, boolean deletes) throws InterruptedException {
      Long sinceNanos = forbiddenAtNanos.get(partition);
      if (sinceNanos != null && System.nanoTime() - sinceNanos < WITHOUT_RIGHTS.toNanos()) {
        return;
      }
      OffsetSet offsets = Objects.requireNonNull(wanted.put(partition, new OffsetSet()));
      try {
        if (deletes || !offsets.isEmpty()) {
          update(partition, offsets, deletes);
        }
      } catch (ExecutionException | RuntimeException failure) {
        Throwable why = failure instanceof ExecutionException ? failure.getCause() : failure;
        warn(partition, why);
        if (why instanceof AuthorizationException) {
          forbiddenAtNanos.put(partition, System.nanoTime());
        }
        putBack(partition, offsets);
      }
    }

    private void putBack(TopicPartition partition, OffsetSet offsets) {
      wanted.merge(
          partition,
          offsets,
          (newer, older) -> {
            older.addAll(newer);
            return older;
          });
    }

    private void update(TopicPartition partition, OffsetSet offsets, boolean deletes)
        throws ExecutionException, InterruptedException {
      TopicDescription source = Admins.describe(admin, partition.topic());
      var copies = SpareCopies.of(partition, Places.nameOf(source.topicId(), partition, settings));
      CopyIndex index =
          indexes.compute(
              partition,
              (same, old) ->
                  old != null && old.copies.equals(copies) ? old : new CopyIndex(copies));
      long finishedBefore = finishedBefore(partition);
      if (offsets.end() > finishedBefore) {
        copies.open(admin, source.partitions().get(partition.partition()).replicas().size());
        if (!copy(index, offsets, finishedBefore)) {
          putBack(partition, offsets);
        }
      }
      if (deletes && (!copies.exists(admin) || copies.deleteBefore(admin, finishedBefore))) {
        wanted.computeIfPresent(partition, (same, left) -> left.isEmpty() ? null : left);
        indexes.remove(partition);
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
    private boolean copy(CopyIndex index, OffsetSet offsets, long finishedBefore)
        throws ExecutionException {
      if (!guard.hasLease()) {
        return false;
      }
      reader = reader == null ? SpareCopies.reader(settings) : reader;
      var unused = index.catchUp(reader, SpareCopies.NO_LIMIT);
      long from = offsets.next(finishedBefore);
      while (index.surelyHas(from)) {
        from = offsets.next(from + 1);
      }
      var failure = new AtomicReference<@Nullable Exception>();
      var lackedLease = new AtomicBoolean();
      SpareCopies.scan(
          reader,
          index.copies.source(),
          from,
          offsets.end(),
          job -> {
            lackedLease.compareAndSet(false, !guard.hasLease());
            if (offsets.contains(job.offset())
                && !index.surelyHas(job.offset())
                && !lackedLease.get()
                && failure.get() == null
                && encryption.mayBeCopied(job)) {
              var unusedAnswer =
                  writer()
                      .send(
                          index.copies.copyOf(job),
                          (stored, why) -> failure.compareAndSet(null, why));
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
        own.put(ProducerConfig.ACKS_CONFIG, "all");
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
