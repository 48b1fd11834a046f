package io.fenceline.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidGroupIdException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each new partition paused until the brokers have told what its last owner left. Only the
 * consumer's thread uses it.
 */
final class Takeovers {
  private static final System.Logger LOG = System.getLogger(KeptJobs.class.getName());

  /** It is repeated if it throws. */
  interface Step {
    void takeOver(TopicPartition partition, @Nullable OffsetAndMetadata committed);
  }

  private final Consumer<?, ?> consumer;
  private final Step step;
  private final Surroundings around;

  /** The next to be tried comes first. */
  private final Set<TopicPartition> waiting = new LinkedHashSet<>();

  /** Those that this has paused, and the consumer's owner has not. */
  private final Set<TopicPartition> paused = new HashSet<>();

  private long nextTryNanos;

  Takeovers(Consumer<?, ?> consumer, Step step, Surroundings around) {
    this.around = around;
    nextTryNanos = around.nanoTime();
    this.consumer = consumer;
    this.step = step;
  }

  /** Those that fail wait for {@link #beforePoll}. */
  void attempt(Collection<TopicPartition> partitions, Duration timeout) {
    postpone(partitions);
    try {
      Map<TopicPartition, OffsetAndMetadata> offsets =
          partitions.isEmpty() ? Map.of() : consumer.committed(Set.copyOf(partitions), timeout);
      for (TopicPartition partition : partitions) {
        step.takeOver(partition, offsets.get(partition));
        waiting.remove(partition);
      }
    } catch (InvalidGroupIdException hasNoGroup) {
      partitions.forEach(waiting::remove);
    } catch (ApiException unanswered) {
      nextTryNanos = around.nanoTime() + KeptJobs.PATIENCE.toNanos();
      LOG.log(
          unanswered instanceof Safeguards.Missing
              ? System.Logger.Level.ERROR
              : System.Logger.Level.WARNING,
          unanswered instanceof Safeguards.Missing
              ? "taking no job from %s: %s".formatted(waiting, unanswered.getMessage())
              : "paused at %s, until the brokers tell which jobs were kept: %s"
                  .formatted(waiting, unanswered));
    }
  }

  /** Has these taken over again, before any of their jobs is fetched. */
  void postpone(Collection<TopicPartition> partitions) {
    partitions.forEach(waiting::remove);
    waiting.addAll(partitions);
  }

  void beforePoll() {
    if (waiting.isEmpty() && paused.isEmpty()) {
      return;
    }
    waiting.retainAll(consumer.assignment());
    while (!waiting.isEmpty() && around.nanoTime() - nextTryNanos >= 0) {
      attempt(List.of(waiting.iterator().next()), KeptJobs.PATIENCE);
    }
    pauseOnlyWaiting();
  }

  void pauseOnlyWaiting() {
    if (waiting.isEmpty() && paused.isEmpty()) {
      return;
    }
    Set<TopicPartition> assigned = consumer.assignment();
    paused.retainAll(assigned);
    consumer.resume(paused.stream().filter(each -> !waiting.contains(each)).toList());
    paused.retainAll(waiting);
    Set<TopicPartition> running = new HashSet<>(waiting);
    running.retainAll(assigned);
    running.removeAll(consumer.paused());
    paused.addAll(running);
    consumer.pause(running);
  }

  boolean isWaiting(TopicPartition partition) {
    return waiting.contains(partition);
  }

  void giveUp(Collection<TopicPartition> partitions) {
    partitions.forEach(waiting::remove);
    pauseOnlyWaiting();
  }

  Set<TopicPartition> pausedByOwner() {
    Set<TopicPartition> others = new HashSet<>(consumer.paused());
    others.removeAll(paused);
    return others;
  }

  /** The owner pauses these itself, so only it may resume them. */
  void leavePaused(Collection<TopicPartition> partitions) {
    partitions.forEach(paused::remove);
  }
}
