package io.fenceline.kafka;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Daemons;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@link SpareCopies} of one consumer's kept jobs, and deletes them once the group has
 * passed those jobs. It has a thread and clients of its own from the first kept job on, and no job
 * waits for it.
 */
final class Copier implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(KeptJobs.class.getName());
  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration WITHOUT_RIGHTS = Duration.ofMinutes(5);

  /** For how long jobs are read into memory at a time. */
  private static final Duration STEP = Duration.ofMillis(20);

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
    private final Admin admin = Admins.beside(settings);
    private final Consumer<byte[], byte[]> reader = SpareCopies.reader(settings);
    private @Nullable CopyWriter writer;

    private final Map<TopicPartition, CopyShelf> shelves = new HashMap<>();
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
      UUID place = Places.nameOf(source.topicId(), partition, settings);
      CopyShelf shelf =
          shelves.compute(
              partition,
              (same, old) ->
                  old != null && old.place().equals(place) ? old : new CopyShelf(same, place));
      long finishedBefore = finishedBefore(partition);
      if (offsets.end() > finishedBefore) {
        shelf
            .newest()
            .open(admin, source.partitions().get(partition.partition()).replicas().size());
        if (!copy(shelf, offsets, finishedBefore)) {
          putBack(partition, offsets);
        }
      }
      if (deletes && delete(shelf, finishedBefore)) {
        wanted.computeIfPresent(partition, (same, left) -> left.isEmpty() ? null : left);
        shelves.remove(partition);
      }
    }

    /** Returns whether nothing is left for this consumer to delete. */
    private boolean delete(CopyShelf shelf, long finishedBefore)
        throws ExecutionException, InterruptedException {
      try {
        var unused = shelf.catchUp(reader, SpareCopies.NO_LIMIT);
      } catch (AuthorizationException madeNone) {
        return true;
      }
      return shelf.deleteBefore(reader, admin, finishedBefore);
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
    private boolean copy(CopyShelf shelf, OffsetSet offsets, long finishedBefore)
        throws ExecutionException, InterruptedException {
      if (!guard.hasLease()) {
        return false;
      }
      var unused = shelf.catchUp(reader, SpareCopies.NO_LIMIT);
      SpareCopies copies = shelf.newest();
      long from = offsets.next(finishedBefore);
      while (shelf.surelyHas(from)) {
        from = offsets.next(from + 1);
      }
      try {
        while (from != OffsetSet.NONE) {
          List<ConsumerRecord<byte[], byte[]>> some = new ArrayList<>();
          from =
              offsets.next(
                  SpareCopies.scan(reader, copies.source(), from, offsets.end(), STEP, some::add));
          for (var job : some) {
            if (offsets.contains(job.offset()) && !shelf.surelyHas(job.offset())) {
              writer().add(copies, job);
            }
          }
        }
        if (writer != null) {
          writer.flush(copies);
        }
        return true;
      } catch (Refused notNow) {
        return false;
      } finally {
        if (writer != null) {
          writer.clear();
        }
      }
    }

    private CopyWriter writer() {
      if (writer == null) {
        writer = new CopyWriter(guard, settings);
      }
      return writer;
    }

    @Override
    public void close() {
      admin.close(Duration.ZERO);
      if (writer != null) {
        writer.close();
      }
      reader.close();
    }
  }
}
