package io.fenceline.spring;

import io.fenceline.guard.Guard;
import io.fenceline.guard.Lease;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.commons.logging.LogFactory;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/**
 * Knows whether a consumer may have lost its partitions unawares. One that was cut off or frozen
 * keeps its assignment until it next hears from its group, and the lease's return would release its
 * old jobs before that. So from the end of each outage it is in doubt, until the group confirms it.
 * So it is once it has lost contact with its group, even if its host has kept the lease, and once a
 * database has named another owner.
 */
final class Membership {
  private static final Duration LOOK = Duration.ofMillis(250);
  private static final Duration STEP = Duration.ofMillis(10);
  private static final Duration CONFIRMATION = Duration.ofSeconds(5);

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Guard guard;
  private final Consumer<?, ?> consumer;
  private final GroupContact contact;
  private final Tenures tenures;

  /**
   * The lowest offset that was fetched of each partition. It passes no job, even of a topic that
   * was made again.
   */
  private final Map<TopicPartition, OffsetAndMetadata> starts = new HashMap<>();

  private final Set<TopicPartition> givenUp = new HashSet<>();
  private @Nullable Thread watcher;

  /** The lease's end at the last look. These two are on the guard's clock. */
  private long leaseEnd = Long.MAX_VALUE;

  /** When the last reason for doubt came, or null if the group has confirmed the consumer since. */
  private @Nullable Long doubtSince;

  /** Whether contact was lost at the last look. */
  private volatile boolean isCutOff;

  /** Whether the consumer's thread has gone into the listener since it last polled or committed. */
  private volatile boolean isWithListener;

  /** The doubt that holds no task back any more, since the listener kept it from being settled. */
  private volatile @Nullable Long waived;

  Membership(Guard guard, Consumer<?, ?> consumer, GroupContact contact, Tenures tenures) {
    this.tenures = tenures;
    this.guard = guard;
    this.consumer = consumer;
    this.contact = contact;
  }

  /** Has a thread follow the lease, since the consumer's own may be busy for long. */
  void watch() {
    if (watcher == null) {
      look();
      watcher = new Thread(this::lookUntilInterrupted, "fenceline-membership");
      watcher.setDaemon(true);
      watcher.start();
    }
  }

  void stopWatching() {
    if (watcher != null) {
      watcher.interrupt();
    }
  }

  private void lookUntilInterrupted() {
    while (sleep(LOOK)) {
      note(contact::countHeartbeats);
    }
  }

  /** It looks first, or news that follows a freeze would hide it. */
  private synchronized void note(Runnable news) {
    look();
    news.run();
    look();
  }

  /** As {@link Tenures#assigned}. */
  void assigned(Collection<TopicPartition> partitions, int generation, boolean isUnbroken) {
    note(contact::heard);
    tenures.assigned(partitions, generation, isUnbroken);
  }

  /** What the commits of these partitions' present jobs must show their database, if anything. */
  Tenures.@Nullable Claim claimFor(Set<TopicPartition> partitions) {
    return tenures.claimFor(partitions, this::doubt);
  }

  boolean hasRival() {
    return tenures.haveRival();
  }

  private synchronized void doubt() {
    doubtSince = guard.lease().nowNanos();
  }

  /** Returns how long that poll may wait. */
  Duration pollBegins() {
    note(contact::pollBegins);
    return contact.longestPoll();
  }

  /** Returns {@link #doubtSince}. A lease that ended unseen, as in a freeze, is an outage too. */
  private synchronized @Nullable Long look() {
    Lease lease = guard.lease();
    boolean wasCutOff = isCutOff;
    isCutOff = contact.isLost();
    if (isCutOff != wasCutOff
        || (leaseEnd <= lease.nowNanos() && lease.nowNanos() < lease.endNanos())) {
      doubtSince = lease.nowNanos();
    }
    leaseEnd = lease.endNanos();
    return doubtSince;
  }

  boolean isInDoubt() {
    return look() != null;
  }

  void polled(ConsumerRecords<?, ?> records) {
    for (TopicPartition partition : records.partitions()) {
      starts.merge(
          partition,
          new OffsetAndMetadata(records.records(partition).get(0).offset()),
          (old, now) -> now.offset() < old.offset() ? now : old);
    }
  }

  /** Called when the group takes these from the consumer. */
  void gaveUp(Collection<TopicPartition> partitions) {
    givenUp.addAll(partitions);
    tenures.gaveUp(partitions);
  }

  /** The partitions that were taken since this was last called, even if they have come back. */
  Set<TopicPartition> takeGivenUp() {
    Set<TopicPartition> taken = Set.copyOf(givenUp);
    givenUp.clear();
    return taken;
  }

  /**
   * Asks the group whether the consumer still has its partitions. Only a commit makes the broker
   * check a member, so this commits again what is committed already, or else where it started.
   */
  boolean confirm() {
    Long doubt = look();
    Runnable outlastRivals = tenures.outlastRivals();
    boolean hasAsked;
    try {
      hasAsked = !consumer.subscription().isEmpty() && commitAgain();
    } catch (InterruptException stopping) {
      throw stopping;
    } catch (KafkaException failure) {
      LogFactory.getLog(Membership.class).debug("the group has not confirmed its member", failure);
      return false;
    }
    synchronized (this) {
      if (hasAsked) {
        outlastRivals.run();
        contact.heard();
        isCutOff = false;
      }
      doubtSince = (!isCutOff && Objects.equals(doubt, doubtSince)) ? null : doubtSince;
    }
    return true;
  }

  /** False if it has no offset to commit, and so no job either. */
  private boolean commitAgain() {
    var offsets = new HashMap<>(consumer.committed(consumer.assignment(), CONFIRMATION));
    offsets.values().removeIf(Objects::isNull);
    if (offsets.isEmpty()) {
      offsets.putAll(starts);
      offsets.keySet().retainAll(consumer.assignment());
    }
    if (!offsets.isEmpty()) {
      consumer.commitSync(offsets, CONFIRMATION);
    }
    return !offsets.isEmpty();
  }

  void setWithListener(boolean isSo) {
    isWithListener = isSo;
  }

  /**
   * Holds a task's thread while there is doubt. Returns false if the task must not start. A
   * listener that keeps the consumer's thread may be waiting for this very task, which then has to
   * run, although it can commit nothing.
   */
  boolean awaitCertainty(BooleanSupplier isWanted) {
    for (Long doubt = look(); doubt != null && !doubt.equals(waived); doubt = look()) {
      boolean isOverdue = guard.lease().nowNanos() - doubt > PATIENCE.toNanos();
      if (isOverdue && isWithListener) {
        waived = doubt;
      } else if ((isOverdue && !isCutOff) || !isWanted.getAsBoolean() || !sleep(STEP)) {
        return doubt.equals(waived);
      }
    }
    return true;
  }

  /** False if the thread was interrupted. */
  private static boolean sleep(Duration time) {
    try {
      Thread.sleep(time.toMillis());
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
