package io.fenceline.kafka;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Daemons;
import io.fenceline.kafka.CopyShelf.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@link SpareCopies} of one consumer's kept jobs, and deletes them once the group has
 * passed those jobs. It has a thread and clients of its own from the first kept job on, and no job
 * waits for it.
 */
class Copier implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(KeptJobs.class.getName());
  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration WITHOUT_RIGHTS = Duration.ofMinutes(5);

  /** For how long jobs are read into memory at a time. */
  private static final Duration STEP = Duration.ofMillis(20);

  private static final int ROUNDS_PER_DELETION = 15;

  final MetJobs met = new MetJobs();

  private final Guard guard;
  private final Map<String, Object> settings;
  private final CopyCipher cipher;

  /**
   * The offsets that have yet to be copied, in each partition whose group may have yet to pass a
   * copy, even if it has moved. A set is touched only inside the map's methods, or once it has
   * left.
   */
  private final Map<TopicPartition, Wanted> wanted = new ConcurrentHashMap<>();

  /** New partitions, in which an earlier owner may have left copies. */
  private final Set<TopicPartition> inherited = ConcurrentHashMap.newKeySet();

  private final Map<TopicPartition, String> troubles = new HashMap<>();

  private final CountDownLatch closed = new CountDownLatch(1);
  private @Nullable Thread thread;

  private record Wanted(OffsetSet kept, OffsetSet aside) {
    Wanted() {
      this(new OffsetSet(), new OffsetSet());
    }

    OffsetSet of(Kind kind) {
      return kind == Kind.KEPT ? kept : aside;
    }

    boolean isEmpty() {
      return kept.isEmpty() && aside.isEmpty();
    }

    Wanted and(Wanted more) {
      kept.addAll(more.kept);
      aside.addAll(more.aside);
      return this;
    }
  }

  Copier(Guard guard, Map<String, Object> consumerSettings, CopyCipher cipher) {
    this.cipher = cipher;
    this.guard = guard;
    settings = consumerSettings;
  }

  /** Has the record copied soon. */
  void add(TopicPartition partition, Kind kind, long offset) {
    wanted.compute(
        partition,
        (same, earlier) -> {
          Wanted offsets = earlier == null ? new Wanted() : earlier;
          offsets.of(kind).add(offset);
          return offsets;
        });
    start();
  }

  /** Has the copies that the partition is known to have deleted in time. */
  void follow(TopicPartition partition) {
    wanted.putIfAbsent(partition, new Wanted());
    start();
  }

  /** The same for any that it turns out to have, as after an owner's crash. */
  void takeOver(TopicPartition partition) {
    inherited.add(partition);
    start();
  }

  void start() {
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
    } finally {
      met.clear();
    }
  }

  private void run() {
    for (boolean isLast = false; !isLast; ) {
      try {
        isLast = awaitClose();
        if (!isLast && !inherited.isEmpty()) {
          Admin admin = Admins.beside(settings);
          try {
            followInherited(admin);
          } finally {
            admin.close(Duration.ZERO);
          }
        }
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

  /** Most partitions have never had a copy, so a failure here is no cause for a warning. */
  private void followInherited(Admin admin) throws InterruptedException {
    for (TopicPartition partition : List.copyOf(inherited)) {
      if (closed.getCount() == 0) {
        return;
      }
      inherited.remove(partition);
      try {
        var topic = Admins.describe(admin, partition.topic()).topicId();
        for (var copies : SpareCopies.allOf(partition, Places.nameOf(topic, partition, settings))) {
          if (Admins.exists(admin, copies.partition().topic())) {
            wanted.putIfAbsent(partition, new Wanted());
          }
        }
      } catch (ExecutionException failure) {
        LOG.log(System.Logger.Level.DEBUG, "no copies were found for " + partition, failure);
        if (failure.getCause() instanceof RetriableException
            && !(failure.getCause() instanceof UnknownTopicOrPartitionException)) {
          inherited.add(partition);
          return;
        }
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
        followInherited(clients.admin);
      }
    }
  }

  private final class Clients implements AutoCloseable {
    private final Admin admin = Admins.beside(settings);

    /** A reader fetches ahead, so only its own age limits that of the records which it gives. */
    private long readerSinceNanos = guard.lease().nowNanos();

    private Consumer<byte[], byte[]> reader = SpareCopies.reader(settings);
    private @Nullable CopyWriter writer;

    private final Map<TopicPartition, CopyShelf> shelves = new HashMap<>();
    private final Map<TopicPartition, Long> forbiddenAtNanos = new HashMap<>();

    /** One partition's failure does not keep another from its copies. */
    void serve(TopicPartition partition, boolean deletes) throws InterruptedException {
      Long sinceNanos = forbiddenAtNanos.get(partition);
      if (sinceNanos != null && System.nanoTime() - sinceNanos < WITHOUT_RIGHTS.toNanos()) {
        return;
      }
      Wanted offsets = Objects.requireNonNull(wanted.put(partition, new Wanted()));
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

    private void putBack(TopicPartition partition, Wanted offsets) {
      wanted.merge(partition, offsets, (newer, older) -> older.and(newer));
    }

    private void update(TopicPartition partition, Wanted offsets, boolean deletes)
        throws ExecutionException, InterruptedException {
      TopicDescription source = Admins.describe(admin, partition.topic());
      UUID place = Places.nameOf(source.topicId(), partition, settings);
      CopyShelf shelf =
          shelves.compute(
              partition,
              (same, old) ->
                  old != null && old.place().equals(place) ? old : new CopyShelf(same, place));
      OffsetAndMetadata stored = committed(partition);
      OffsetAndMetadata committed =
          stored == null || Origins.isFromElsewhere(stored, place)
              ? null
              : Origins.untagged(stored);
      for (Kind kind : Kind.values()) {
        long from = offsets.of(kind).next(kind.unneededBefore(committed));
        if (from != OffsetSet.NONE) {
          cipher.requireKeyFor(partition.topic());
          int replicas = source.partitions().get(partition.partition()).replicas().size();
          shelf.of(kind).copies.open(admin, replicas);
          if (!copy(shelf, shelf.of(kind), offsets.of(kind), from)) {
            putBack(partition, offsets);
            return;
          }
        }
        met.remove(partition, offsets.of(kind));
      }
      if (deletes && !hasSetMoreAside(partition) && delete(shelf, committed)) {
        wanted.computeIfPresent(partition, (same, left) -> left.isEmpty() ? null : left);
        shelves.remove(partition);
      }
    }

    /** The commit may count a kept job as set aside, while its first copy is its only one. */
    private boolean hasSetMoreAside(TopicPartition partition) {
      boolean[] has = {false};
      wanted.computeIfPresent(
          partition,
          (same, newer) -> {
            has[0] = !newer.aside().isEmpty();
            return newer;
          });
      return has[0];
    }

    /** Returns whether nothing is left for this consumer to delete. */
    private boolean delete(CopyShelf shelf, @Nullable OffsetAndMetadata committed)
        throws ExecutionException, InterruptedException {
      try {
        var unused = shelf.catchUp(reader, SpareCopies.NO_LIMIT);
      } catch (AuthorizationException madeNone) {
        return true;
      }
      return shelf.deleteBefore(reader, admin, committed);
    }

    /** Only the broker knows which of the consumer's commits have counted. */
    private @Nullable OffsetAndMetadata committed(TopicPartition partition)
        throws ExecutionException, InterruptedException {
      String group = String.valueOf(settings.get(ConsumerConfig.GROUP_ID_CONFIG));
      return admin
          .listConsumerGroupOffsets(group)
          .partitionsToOffsetAndMetadata()
          .get()
          .get(partition);
    }

    /** False if it must be done again, since the guard had no lease. */
    private boolean copy(CopyShelf shelf, CopyIndex index, OffsetSet offsets, long first)
        throws ExecutionException, InterruptedException {
      if (!guard.hasLease()) {
        return false;
      }
      var unused = shelf.catchUp(reader, SpareCopies.NO_LIMIT);
      SpareCopies copies = index.copies;
      long from = first;
      while (index.surelyHas(from)) {
        from = offsets.next(from + 1);
      }
      try {
        // A record that retention has removed may have a copy of another kind.
        long start = Math.min(SpareCopies.startOf(reader, copies.source()), offsets.end());
        for (long renewedAt = OffsetSet.NONE; from != OffsetSet.NONE; ) {
          List<ConsumerRecord<byte[], byte[]>> some = new ArrayList<>();
          long next;
          if (from < start) {
            shelf.read(reader, from, start).forEach(copy -> some.add(cipher.reveal(copy)));
            next = some.isEmpty() ? start : some.get(some.size() - 1).offset() + 1;
          } else {
            next = SpareCopies.scan(reader, copies.source(), from, offsets.end(), STEP, some::add);
          }
          some.addAll(removedSince(shelf.place(), copies.source(), from, next, some));
          some.removeIf(job -> !offsets.contains(job.offset()) || index.surelyHas(job.offset()));
          boolean hasOldKey = some.stream().anyMatch(cipher::hasOldKey);
          if (hasOldKey && renewedAt != from && renewOldReader()) {
            renewedAt = from;
            continue;
          }
          for (var job : some) {
            writer().add(copies, job, readerSinceNanos);
          }
          if (hasOldKey) {
            writer().flush(copies);
          }
          from = offsets.next(next);
        }
        if (writer != null) {
          writer.finish(copies);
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

    /** One with an old key is left out, since a census may have missed it meanwhile. */
    private List<ConsumerRecord<byte[], byte[]>> removedSince(
        UUID place,
        TopicPartition source,
        long from,
        long end,
        List<ConsumerRecord<byte[], byte[]>> found) {
      Set<Long> left = found.stream().map(ConsumerRecord::offset).collect(Collectors.toSet());
      return met.between(source, place, from, end).stream()
          .filter(job -> !left.contains(job.offset()) && !cipher.hasOldKey(job))
          .toList();
    }

    /** Returns false if what the reader has given is still fresh enough to be sent. */
    private boolean renewOldReader() {
      long nowNanos = guard.lease().nowNanos();
      if (nowNanos - readerSinceNanos < CopyWriter.FRESH.toNanos() / 2) {
        return false;
      }
      Consumer<byte[], byte[]> old = reader;
      reader = SpareCopies.reader(settings);
      readerSinceNanos = nowNanos;
      old.close();
      return true;
    }

    private CopyWriter writer() {
      if (writer == null) {
        writer = new CopyWriter(guard, settings, cipher);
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
