package io.fenceline.kafka;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Refused;
import io.fenceline.kafka.Encoder.Encoded;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.jspecify.annotations.Nullable;

/** A job that has passed its first check, and whose sender has not waited for the broker. */
public final class QueuedSend {
  /** Hears how it ends, on threads of the producer's that have no permit. */
  public interface Watcher {
    /** It comes before any wait for the send is over, so it must be quick. */
    void failed(Exception why);

    /** As Kafka's own callback. A topic's sends are answered one at a time. */
    void answered(RecordMetadata metadata, @Nullable Exception failure);
  }

  /** Refuses a send that would overtake one which has failed. It must take no lock. */
  public interface Turn {
    void require() throws Refused;
  }

  final Encoded record;
  final List<Ticket> tickets;
  final long queuedNanos = System.nanoTime();

  private final SendQueue queue;
  private final Watcher watcher;
  private final AtomicBoolean isEnding = new AtomicBoolean();
  private final CountDownLatch ended = new CountDownLatch(1);
  private final CountDownLatch answered = new CountDownLatch(1);

  QueuedSend(SendQueue queue, Encoded record, List<Ticket> tickets, Watcher watcher) {
    this.queue = queue;
    this.record = record;
    this.tickets = tickets;
    this.watcher = watcher;
  }

  public Duration age() {
    return Duration.ofNanos(System.nanoTime() - queuedNanos);
  }

  /** Has it sent without waiting for company. */
  public void hurry() {
    if (!isEnding.get()) {
      queue.hurry();
    }
  }

  /** Waits until it is stored or has failed. */
  public void await() throws InterruptedException {
    if (ended.getCount() > 0) {
      hurry();
      ended.await();
    }
  }

  /** Whether {@link Watcher#answered} has returned, or does so in that time. */
  public boolean awaitAnswer(Duration patience) throws InterruptedException {
    return isAnswered() || answered.await(patience.toNanos(), TimeUnit.NANOSECONDS);
  }

  public boolean isAnswered() {
    return answered.getCount() == 0;
  }

  /** Has it fail soon, unless it has ended. If it is on its way, it may still be stored in time. */
  public void giveUp(Refused why) {
    if (!isEnding.get()) {
      SendQueue.runOutside(() -> fail(why));
    }
  }

  boolean isEnding() {
    return isEnding.get();
  }

  void fail(Exception why) {
    end(ProducerView.nowhereIn(record.topic()), why);
  }

  /** Only the first end counts. */
  void end(RecordMetadata metadata, @Nullable Exception failure) {
    if (!isEnding.compareAndSet(false, true)) {
      return;
    }
    try {
      if (failure != null) {
        watcher.failed(failure);
      }
    } finally {
      ended.countDown();
      queue.answer(
          failure == null ? metadata : null,
          failure,
          () -> {
            try {
              watcher.answered(metadata, failure);
            } finally {
              answered.countDown();
            }
          });
    }
  }
}
