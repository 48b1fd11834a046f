package io.fenceline.kafka;

import io.fenceline.kafka.Attempts.Next;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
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
   * @param next what was decided after the last attempt
   */
  public record Resumed(long offset, Attempts attempts, int jobs, Next next) {
    /** Whether another attempt now would be refused too. */
    public boolean isHopeless() {
      return next == Next.FAIL || next == Next.KEEP;
    }
  }

  private final Map<TopicPartition, Resumed> resumed = new ConcurrentHashMap<>();

  /** Whether an attempt can have left its mark on the record's key or value. */
  public static boolean mayChange(ConsumerRecord<?, ?> record) {
    return mayChange(record.key()) || mayChange(record.value());
  }

  static boolean mayChange(@Nullable Object part) {
    return part != null && !UNCHANGING.contains(part.getClass());
  }

  /** Returns the step that gives these records their present headers back. */
  public static Runnable saveHeaders(List<? extends ConsumerRecord<?, ?>> records) {
    Header[][] saved = new Header[records.size()][];
    Arrays.setAll(saved, i -> records.get(i).headers().toArray());
    return () -> {
      for (int i = 0; i < saved.length; i++) {
        Headers headers = records.get(i).headers();
        if (!Arrays.equals(headers.toArray(), saved[i])) {
          Stream.of(headers.toArray()).map(Header::key).forEach(headers::remove);
          Stream.of(saved[i]).forEach(headers::add);
        }
      }
    };
  }

  /** Notes what was decided about so many jobs, of which this is the first. */
  public void note(ConsumerRecord<?, ?> first, int jobs, Attempts attempts, Next next) {
    resumed.put(
        partitionOf(first),
        next == Next.SPLIT
            ? new Resumed(first.offset(), attempts.afresh(), jobs / 2, next)
            : new Resumed(first.offset(), attempts, jobs, next));
  }

  /** What was noted for the jobs that start with this one, or null. */
  public @Nullable Resumed at(ConsumerRecord<?, ?> first) {
    Resumed found = resumed.isEmpty() ? null : resumed.get(partitionOf(first));
    return found != null && found.offset() == first.offset() ? found : null;
  }

  /** For a job that has been kept, whose next attempt starts afresh. */
  public void forget(ConsumerRecord<?, ?> job) {
    resumed.computeIfPresent(
        partitionOf(job), (partition, noted) -> noted.offset() == job.offset() ? null : noted);
  }

  static TopicPartition partitionOf(ConsumerRecord<?, ?> record) {
    return new TopicPartition(record.topic(), record.partition());
  }
}
