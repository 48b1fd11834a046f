package io.fenceline.kafka;

import io.fenceline.kafka.Attempts.Next;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the attempts at jobs that are fetched again, so that none is tried for ever.
 *
 * <p>A refused attempt may have changed its jobs' objects, as JPA does when it gives an entity its
 * id, and no rollback undoes that. So the next attempt needs new ones from the broker.
 */
public final class Refetches {
  private static final Set<Class<?>> UNCHANGING =
      Set.of(
          String.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          Boolean.class,
          UUID.class);

  /**
   * How to go on at an offset.
   *
   * @param jobs the most that the next attempt may have
   * @param isHopeless whether the job has failed, and must not be tried again
   */
  public record Resumed(long offset, Attempts attempts, int jobs, boolean isHopeless) {}

  private final Map<TopicPartition, Resumed> resumed = new ConcurrentHashMap<>();

  /** Whether an attempt can have left its mark on the record's key or value. */
  public static boolean mayChange(ConsumerRecord<?, ?> record) {
    return mayChange(record.key()) || mayChange(record.value());
  }

  private static boolean mayChange(@Nullable Object part) {
    return part != null && !UNCHANGING.contains(part.getClass());
  }

  /** Notes what was decided about so many jobs, of which this is the first. */
  public void note(ConsumerRecord<?, ?> first, int jobs, Attempts attempts, Next next) {
    resumed.put(
        partitionOf(first),
        next == Next.SPLIT
            ? new Resumed(first.offset(), attempts.afresh(), jobs / 2, false)
            : new Resumed(first.offset(), attempts, jobs, next == Next.FAIL));
  }

  /** What was noted for the jobs that start with this one, or null. */
  public @Nullable Resumed at(ConsumerRecord<?, ?> first) {
    Resumed found = resumed.isEmpty() ? null : resumed.get(partitionOf(first));
    return found != null && found.offset() == first.offset() ? found : null;
  }

  static TopicPartition partitionOf(ConsumerRecord<?, ?> record) {
    return new TopicPartition(record.topic(), record.partition());
  }
}
