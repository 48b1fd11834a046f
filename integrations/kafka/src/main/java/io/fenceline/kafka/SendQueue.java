package io.fenceline.kafka;

import io.fenceline.base.Ticket;
import io.fenceline.data.Batches;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Daemons;
import io.fenceline.kafka.Encoder.Encoded;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * The sends to one topic that nobody has waited for. Those that come within {@code linger.ms} are
 * checked again together, and share one permit and one request. See journal/deferred-sends.md.
 *
 * <p>They are stored in their order, and before any send that comes after them and is not queued.
 * One fails for its own tickets or behind a held one of its key, or else together with all that is
 * behind it.
 *
 * <p>A failure that would last must be its own sender's. So a record is queued only if the topic
 * has stored one as large, and none is for a while after a failure that was no refusal.
 */
final class SendQueue {
  private static final System.Logger LOG = System.getLogger(GuardedProducer.class.getName());
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Daemons.named("fenceline-sends"));

  private static final int MAX_SENDS = Batches.MAX_ITEMS;
  private static final int MAX_BYTES = 1 << 20;

  /** In one permit, unless one send has more. Other work needs room too. */
  private static final int MAX_TICKETS = 1_024;

  private static final long DISTRUST_NANOS = Duration.ofMinutes(1).toNanos();

  private final Guard guard;
  private final Delivery delivery;
  private final Encoder<?, ?> encoder;
  private final long lingerNanos;

  // The monitor guards all that follows.
  private final Deque<QueuedSend> waiting = new ArrayDeque<>();
  private int waitingBytes;

  /** Those that have left {@link #waiting}. Some may have ended. */
  private List<QueuedSend> leaving = List.of();

  /** Whether a thread is in {@link #sendAll}, as one is while any send has not ended. */
  private boolean isSending;

  private boolean isHurried;

  /** How many sends have been added, and how many of them are no longer waiting or leaving. */
  private long added;

  private long settled;

  /**
   * The first is running, or is about to. A callback may wait for a send, so it has its own thread.
   */
  private final Deque<Runnable> answers = new ArrayDeque<>();

  private int largestStored = -1;
  private long trustedFromNanos = System.nanoTime();

  SendQueue(Guard guard, Delivery delivery, Encoder<?, ?> encoder, Duration linger) {
    this.guard = guard;
    this.delivery = delivery;
    this.encoder = encoder;
    lingerNanos = linger.toNanos();
  }

  static void runOutside(Runnable task) {
    try (Permit.Scope own = Permit.outside()) {
      THREADS.execute(task);
    }
  }

  synchronized boolean takes(Encoded record) {
    return record.size() <= largestStored && !isFull() && System.nanoTime() - trustedFromNanos >= 0;
  }

  synchronized void noteStored(Encoded record) {
    largestStored = Math.max(largestStored, record.size());
  }

  /** The turn is checked under the monitor, so an earlier send's failure cannot miss this one. */
  synchronized void add(QueuedSend send, QueuedSend.Turn turn) throws Refused {
    turn.require();
    if (!isSending) {
      runOutside(this::sendAll);
      isSending = true;
    }
    waiting.add(send);
    added++;
    waitingBytes += send.record.size();
    if (isFull()) {
      hurry();
    }
  }

  private boolean isFull() {
    return waiting.size() >= MAX_SENDS || waitingBytes >= MAX_BYTES;
  }

  synchronized void hurry() {
    if (!waiting.isEmpty() && !isHurried) {
      isHurried = true;
      notifyAll();
    }
  }

  /** Waits until none that it has now can be stored later, as one that was given up still can. */
  synchronized void flush() throws InterruptedException {
    hurry();
    for (long wanted = added; settled < wanted; ) {
      wait();
    }
  }

  private void sendAll() {
    for (List<QueuedSend> batch = next(); !batch.isEmpty(); batch = next()) {
      try {
        if (batch.size() > 1 && !delivery.takesFullBatches(batch.get(0).record.topic())) {
          for (QueuedSend send : batch) {
            store(List.of(send));
          }
        } else {
          store(batch);
        }
      } catch (Refused refused) {
        failAll(refused);
      } catch (ExecutionException failed) {
        failAll(ProducerView.causeOf(failed));
      } catch (InterruptedException | RuntimeException | Error failure) {
        failAll(new KafkaException("a queued send failed", failure));
      }
    }
  }

  private synchronized List<QueuedSend> next() {
    settled = added - waiting.size();
    notifyAll();
    linger();
    List<QueuedSend> batch = new ArrayList<>(waiting.size());
    Set<Ticket> tickets = new HashSet<>();
    while (!waiting.isEmpty()) {
      if (tickets.addAll(waiting.element().tickets)
          && tickets.size() > MAX_TICKETS
          && !batch.isEmpty()) {
        break;
      }
      waitingBytes -= waiting.element().record.size();
      batch.add(waiting.remove());
    }
    isHurried = !waiting.isEmpty();
    isSending = !batch.isEmpty();
    leaving = batch;
    return batch;
  }

  private synchronized void linger() {
    try {
      while (!waiting.isEmpty() && !isHurried) {
        long leftNanos = waiting.element().queuedNanos + lingerNanos - System.nanoTime();
        isHurried = leftNanos <= 0;
        TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
      }
    } catch (InterruptedException onlyHurried) {
      // Others wait for these sends, so the thread goes on.
    }
  }

  private void store(List<QueuedSend> sends)
      throws Refused, ExecutionException, InterruptedException {
    List<QueuedSend> batch = new ArrayList<>(sends);
    for (batch.removeIf(QueuedSend::isEnding);
        !batch.isEmpty();
        batch.removeIf(QueuedSend::isEnding)) {
      Set<Ticket> tickets = new LinkedHashSet<>();
      batch.forEach(send -> tickets.addAll(send.tickets));
      try {
        List<Ticket> all = List.copyOf(tickets);
        guard.check(all);
        var stored = delivery.store(batch.stream().map(send -> send.record).toList(), all);
        for (int i = 0; i < batch.size(); i++) {
          batch.get(i).end(stored.get(i), null);
        }
      } catch (Refused refused) {
        Ticket named = refused.isHeld() ? refused.heldTicket() : refused.ticket();
        if (!tickets.contains(named)) {
          throw refused;
        }
        var stopped = batch.stream().filter(send -> send.tickets.contains(named)).toList();
        stopped.forEach(send -> send.fail(refused));
        if (refused.isHeld()) {
          failBehind(Set.copyOf(stopped));
        }
      }
    }
  }

  /** A held send is made again after the lift, so no later one of its key may be stored before. */
  private void failBehind(Set<QueuedSend> held) {
    List<QueuedSend> all;
    synchronized (this) {
      all = Stream.concat(leaving.stream(), waiting.stream()).toList();
    }
    Set<ByteBuffer> keys = new HashSet<>();
    for (QueuedSend send : all) {
      byte[] key = send.record.key;
      if (key != null && held.contains(send)) {
        keys.add(ByteBuffer.wrap(key));
      } else if (key != null && keys.contains(ByteBuffer.wrap(key))) {
        send.fail(Refused.leaseExpired("an earlier send of its key is on hold"));
      }
    }
  }

  private void failAll(Exception why) {
    List<QueuedSend> all;
    long trustedBeforeNanos;
    synchronized (this) {
      // Until their senders have heard, a new send would overtake these.
      trustedBeforeNanos = trustedFromNanos;
      trustedFromNanos = System.nanoTime() + DISTRUST_NANOS;
      all = Stream.concat(leaving.stream(), waiting.stream()).toList();
      leaving = all;
      waiting.clear();
      waitingBytes = 0;
      largestStored = -1;
    }
    all.forEach(send -> send.fail(why));
    synchronized (this) {
      trustedFromNanos = why instanceof Refused ? trustedBeforeNanos : trustedFromNanos;
    }
  }

  /** Tells the interceptors, and then takes the step. */
  synchronized void answer(
      @Nullable RecordMetadata stored, @Nullable Exception failure, Runnable step) {
    answers.add(() -> {
      encoder.acknowledge(stored, failure);
      step.run();
    });
    if (answers.size() == 1) {
      runOutside(this::answerAll);
    }
  }

  private void answerAll() {
    for (Runnable next = nextAnswer(false); next != null; next = nextAnswer(true)) {
      try {
        next.run();
      } catch (RuntimeException | Error failure) {
        // Without the message, which may quote the record.
        LOG.log(
            System.Logger.Level.ERROR, "a send's callback threw " + failure.getClass().getName());
      }
    }
  }

  private synchronized @Nullable Runnable nextAnswer(boolean hasRunFirst) {
    if (hasRunFirst) {
      answers.remove();
    }
    return answers.peek();
  }
}
