package io.fenceline.spring;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.springframework.kafka.support.Acknowledgment;

/**
 * Stands between a listener and the container's acknowledgement of one call, which commits every
 * earlier offset of its partitions too. That is passed on only once each of the call's jobs has
 * been acknowledged in an attempt that counted, or was skipped.
 */
final class Acknowledgments {
  /** Null unless the listener acknowledges by hand. */
  private final @Nullable Acknowledgment container;

  /** Whether some of the call's jobs will be delivered again. */
  private final BooleanSupplier isOvertaken;

  /** The attempts that have yet to be acknowledged, and one more until the call is over. */
  private int missing = 1;

  private boolean hasRun;
  private boolean nacked;

  /** The newest later call that had only skipped jobs, and waits for this one. */
  private @Nullable Acknowledgments follower;

  Acknowledgments(@Nullable Acknowledgment container, BooleanSupplier isOvertaken) {
    this.isOvertaken = isOvertaken;
    this.container = container;
  }

  /**
   * For an attempt at some of the call's jobs.
   *
   * @param places where each of these jobs is in the call's own list
   */
  Attempt attempt(List<Integer> places) {
    return new Attempt(places);
  }

  /** Whether the container will deliver the rest of the call again. */
  synchronized boolean isNacked() {
    return nacked;
  }

  /**
   * Says that each job has run or is revoked.
   *
   * @param newest for each partition, the last call in which a job ran
   */
  void finish(List<ConsumerRecord<?, ?>> records, Map<TopicPartition, Acknowledgments> newest) {
    if (container == null) {
      return;
    }
    List<TopicPartition> partitions =
        records.stream().map(ListenerCall::partitionOf).distinct().toList();
    if (hasRun()) {
      partitions.forEach(partition -> newest.put(partition, this));
      countDown();
      return;
    }
    List<Acknowledgments> open =
        partitions.stream()
            .map(newest::get)
            .filter(Objects::nonNull)
            .filter(Acknowledgments::isOpen)
            .distinct()
            .toList();
    // Behind several open calls, it is left to the next acknowledgement.
    if (open.isEmpty() || (open.size() == 1 && !open.get(0).lead(this))) {
      countDown();
    }
  }

  private synchronized boolean hasRun() {
    return hasRun;
  }

  private synchronized boolean isOpen() {
    return missing > 0 && !isOvertaken.getAsBoolean();
  }

  /** Returns false if it has been acknowledged already. */
  private synchronized boolean lead(Acknowledgments later) {
    follower = later;
    return missing > 0;
  }

  /** Says that an attempt has been acknowledged, or that the call is over. */
  synchronized void countDown() {
    if (--missing == 0 && !isOvertaken.getAsBoolean()) {
      target().acknowledge();
      if (follower != null) {
        follower.countDown();
      }
    }
  }

  private Acknowledgment target() {
    return Objects.requireNonNull(container);
  }

  /** What the listener gets. It holds each word back until the attempt is known to count. */
  final class Attempt implements Acknowledgment {
    private final List<Integer> places;
    private final List<Runnable> held = new ArrayList<>();
    private boolean counts;
    private boolean acknowledged;

    private Attempt(List<Integer> places) {
      this.places = places;
    }

    /** The attempt was not refused, so these jobs will not be run again. */
    void count() {
      synchronized (Acknowledgments.this) {
        counts = true;
        hasRun = true;
        missing++;
        held.forEach(Runnable::run);
        held.clear();
      }
    }

    @Override
    public void acknowledge() {
      say(() -> {
        if (!acknowledged) {
          acknowledged = true;
          countDown();
        }
      });
    }

    @Override
    public void acknowledge(int index) {
      int place = places.get(index);
      say(() -> {
        if (!isOvertaken.getAsBoolean()) {
          target().acknowledge(place);
        }
      });
    }

    @Override
    public void nack(Duration sleep) {
      say(() -> target().nack(sleep));
    }

    @Override
    public void nack(int index, Duration sleep) {
      int place = places.get(index);
      say(() -> {
        target().nack(place, sleep);
        nacked = true;
      });
    }

    @Override
    public boolean isOutOfOrderCommit() {
      return target().isOutOfOrderCommit();
    }

    private void say(Runnable word) {
      synchronized (Acknowledgments.this) {
        if (counts) {
          word.run();
        } else {
          held.add(word);
        }
      }
    }
  }
}
