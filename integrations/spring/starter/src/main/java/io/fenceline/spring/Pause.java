package io.fenceline.spring;

import io.fenceline.guard.Guard;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.apache.commons.logging.LogFactory;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.jspecify.annotations.Nullable;
import org.springframework.kafka.listener.AbstractMessageListenerContainer;
import org.springframework.kafka.listener.MessageListenerContainer;

/** Holds a listener's thread at its job, and polls meanwhile so that it stays in its group. */
final class Pause {
  private static final Duration STEP = Duration.ofMillis(50);

  private Pause() {}

  /**
   * Ends the container's thread with the job still to do. It is an error because the container
   * would give an exception to its error handler, which may commit the job's offset.
   */
  private static final class StoppedWhilePaused extends Error {
    StoppedWhilePaused(String why, @Nullable Throwable cause) {
      super("the listener stops " + why + "; its jobs will be delivered again", cause, true, false);
    }

    StoppedWhilePaused(@Nullable Throwable cause) {
      this("without a lease", cause);
    }
  }

  /**
   * Returns when the job may be tried again. If a partition was lost meanwhile, another member may
   * have got further with it, so the rest of the poll is given up, with no offset committed.
   */
  static void atJob(
      Guard guard,
      AbstractMessageListenerContainer<?, ?> container,
      @Nullable Consumer<?, ?> consumer) {
    boolean canRewind = Recovery.handlesErrorsOf(container);
    if (consumer == null && canRewind) {
      // Only the error handler is given the consumer, so that is where this listener waits.
      throw Recovery.rewind(Set.of());
    }
    Runnable stepForward = HeldOffsets.stepBack();
    Set<TopicPartition> lost =
        untilLeased(
            guard, container, consumer != null ? consumer : HeldOffsets.consumerIfRivalled());
    if (lost.isEmpty()) {
      stepForward.run();
      return;
    } else if (canRewind) {
      throw Recovery.rewind(lost);
    }
    throw new StoppedWhilePaused(
        "as it lost partitions in a pause, and its error handler was set after the starter had"
            + " guarded its container: set the handler on the factory",
        null);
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

  /**
   * Waits for at least one step, and until the group has confirmed the consumer, if there is one.
   *
   * @return the partitions that were taken from the consumer, even if they have come back
   */
  static Set<TopicPartition> untilLeased(
      Guard guard, MessageListenerContainer container, @Nullable Consumer<?, ?> consumer) {
    Set<TopicPartition> paused = new HashSet<>();
    var unused = HeldOffsets.takeGivenUp();
    try {
      do {
        if (!container.isRunning()) {
          throw new StoppedWhilePaused(null);
        }
        Thread.sleep(STEP.toMillis());
        if (consumer != null) {
          pollWhilePaused(consumer, paused);
        }
      } while (!hasLease(guard) || (consumer != null && !HeldOffsets.isStillOwner()));
      if (consumer != null) {
        paused.retainAll(consumer.assignment());
        consumer.resume(paused);
      }
      return HeldOffsets.takeGivenUp();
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
    ConsumerRecords<?, ?> early = ConsumerRecords.empty();
    try {
      early = consumer.poll(Duration.ZERO);
    } catch (WakeupException stopping) {
      // The next step asks the container.
    } catch (KafkaException failure) {
      // If it lasts, the container's own poll meets it once the lease is back.
      LogFactory.getLog(Pause.class).warn("a poll failed during a pause: " + failure);
    }
    // A partition that is assigned during this poll is not paused yet, and may yield records.
    HeldOffsets.putBack(consumer, early);
  }
}
