package io.fenceline.kafka;

import io.fenceline.encryption.Unopened;
import io.fenceline.kafka.Decrypting.Closed;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordDeserializationException;

/**
 * Holds a partition at a record that {@link Decrypting} cannot open now, while the others go on.
 *
 * <p>Kafka's position stays at a record whose deserializer threw, so no offset passes it. Only the
 * consumer's thread uses this.
 */
public final class ClosedRecords {
  private static final System.Logger LOG = System.getLogger(ClosedRecords.class.getName());

  /** The longest poll while a record waits. */
  private static final Duration STEP = Duration.ofMillis(100);

  /** Kafka then meets the record again, unless retention or a seek has moved the position. */
  private static final long REPEAT_NANOS = Duration.ofSeconds(10).toNanos();

  private record Waiting(Closed why, long sinceNanos) {
    boolean isOver() {
      return System.nanoTime() - sinceNanos > REPEAT_NANOS || !why.stillHolds.getAsBoolean();
    }
  }

  private final boolean waitsAtDamage;
  private final Map<TopicPartition, Waiting> waiting = new HashMap<>();

  /** The partitions that this has paused, and has yet to resume. */
  private final Set<TopicPartition> paused = new HashSet<>();

  /** Without {@code waitsAtDamage}, a damaged record fails the poll, as a garbled one does. */
  public ClosedRecords(boolean waitsAtDamage) {
    this.waitsAtDamage = waitsAtDamage;
  }

  /** Whether a partition is waiting. */
  public boolean areWaiting() {
    return !waiting.isEmpty();
  }

  /** The paused partitions, without those that only wait here. */
  public Set<TopicPartition> pausedByOwner(Consumer<?, ?> consumer) {
    Set<TopicPartition> others = new HashSet<>(consumer.paused());
    others.removeAll(paused);
    return others;
  }

  /** The consumer's owner pauses these partitions itself, so only it may resume them. */
  public void leavePaused(Collection<?> partitions) {
    paused.removeAll(partitions);
  }

  /** Polls the partitions that are not waiting. Give it the same consumer each time. */
  public <K, V> ConsumerRecords<K, V> poll(Consumer<K, V> consumer, Duration timeout) {
    if (!waiting.isEmpty() || !paused.isEmpty()) {
      pauseOnlyWaiting(consumer);
    }
    try {
      return consumer.poll(waiting.isEmpty() || timeout.compareTo(STEP) < 0 ? timeout : STEP);
    } catch (RecordDeserializationException failure) {
      waitAt(failure);
      return ConsumerRecords.empty();
    }
  }

  /** This comes before the poll, since a failure after it would lose the poll's records. */
  private void pauseOnlyWaiting(Consumer<?, ?> consumer) {
    Set<TopicPartition> assigned = consumer.assignment();
    paused.retainAll(assigned);
    waiting.keySet().retainAll(assigned);
    waiting.values().removeIf(Waiting::isOver);
    var released = paused.stream().filter(each -> !waiting.containsKey(each)).toList();
    consumer.resume(released);
    released.forEach(paused::remove);
    Set<TopicPartition> running = new HashSet<>(waiting.keySet());
    running.removeAll(consumer.paused());
    paused.addAll(running);
    consumer.pause(running);
  }

  private void waitAt(RecordDeserializationException failure) {
    if (!(failure.getCause() instanceof Closed closed)) {
      throw failure;
    }
    if (!(closed.getCause() instanceof Unopened why)) {
      // The record is not at fault, so nobody may pass over it as garbled.
      throw closed;
    }
    if (why.reason() == Unopened.Reason.DAMAGED && !waitsAtDamage) {
      throw failure;
    }
    waiting.put(failure.topicPartition(), new Waiting(closed, System.nanoTime()));
    boolean passes = why.reason() == Unopened.Reason.LEASE_EXPIRED;
    LOG.log(
        passes ? System.Logger.Level.WARNING : System.Logger.Level.ERROR,
        "paused at " + failure.topicPartition() + "@" + failure.offset() + ": " + why.getMessage());
  }
}
