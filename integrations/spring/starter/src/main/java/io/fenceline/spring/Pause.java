package io.fenceline.spring;

import io.fenceline.guard.Guard;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.jspecify.annotations.Nullable;
import org.springframework.kafka.listener.MessageListenerContainer;

/** Holds a listener's thread at its job, and polls meanwhile so that it stays in its group. */
final class Pause {
  private static final Duration STEP = Duration.ofMillis(50);

  private Pause() {}

  /**
   * The container was stopped before the job could run. It is an error because the container would
   * give an exception to its error handler, which may commit the job's offset.
   */
  private static final class StoppedWhilePaused extends Error {
    StoppedWhilePaused(@Nullable Throwable cause) {
      super(
          "the listener stops without a lease; its jobs will be delivered again",
          cause,
          true,
          false);
    }
  }

  /** Whether an effect could start. */
  static boolean hasLease(Guard guard) {
    try {
      return guard.awaitLease(Duration.ZERO);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Waits for at least one step. Without a consumer it only waits. */
  static void untilLeased(
      Guard guard, MessageListenerContainer container, @Nullable Consumer<?, ?> consumer) {
    Set<TopicPartition> paused = new HashSet<>();
    try {
      do {
        if (!container.isRunning()) {
          throw new StoppedWhilePaused(null);
        }
        Thread.sleep(STEP.toMillis());
        if (consumer != null) {
          pollWhilePaused(consumer, paused);
        }
      } while (!hasLease(guard));
      if (consumer != null) {
        paused.retainAll(consumer.assignment());
        consumer.resume(paused);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StoppedWhilePaused(e);
    } catch (RuntimeException e) {
      throw new StoppedWhilePaused(e);
    }
  }

  private static void pollWhilePaused(Consumer<?, ?> consumer, Set<TopicPartition> paused) {
    Set<TopicPartition> running = new HashSet<>(consumer.assignment());
    running.removeAll(consumer.paused());
    consumer.pause(running);
    paused.addAll(running);
    try {
      // A partition that is assigned during this poll is not paused yet, and may yield records.
      ConsumerRecords<?, ?> early = consumer.poll(Duration.ZERO);
      for (TopicPartition partition : early.partitions()) {
        consumer.seek(partition, early.records(partition).get(0).offset());
      }
    } catch (WakeupException stopping) {
      // The next step asks the container.
    }
  }
}
