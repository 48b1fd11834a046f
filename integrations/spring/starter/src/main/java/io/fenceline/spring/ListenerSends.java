package io.fenceline.spring;

import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Daemons;
import io.fenceline.kafka.GuardedProducer;
import io.fenceline.kafka.KeptJobs;
import io.fenceline.kafka.QueuedSend;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/**
 * The sends of one consumer's jobs that the broker has yet to answer. Each counts as a task of its
 * job: no offset passes the job until it has ended, and its failure takes the partition back. A job
 * that runs again waits for each send, so a failure that lasts is thrown in that job's own call.
 *
 * <p>The consumer waits for them before it commits offsets or polls. A transaction waits, before
 * its commit, for those of its own job and of the earlier jobs of its key, since a job that is
 * repeated after a crash may find its work marked as done. Jobs of other keys have no order that
 * the commit could break. See journal/deferred-sends.md.
 */
final class ListenerSends {
  /** No job starts while a send is older, so the listener does not run far ahead of its broker. */
  private static final Duration MAX_LEAD = Duration.ofMillis(100);

  /** A callback may itself be waiting for the consumer's thread. */
  private static final Duration FOR_CALLBACKS = Duration.ofMillis(100);

  private static final long LOOK_NANOS = Duration.ofMillis(20).toNanos();

  private record Pending(QueuedSend send, Call call) {}

  /** The oldest comes first. Only the consumer's thread changes it. */
  private final Queue<Pending> pending = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean isLooking = new AtomicBoolean();

  /** Whether a send has failed since the last poll that had jobs. */
  private volatile boolean hasFailed;

  /** One attempt at a listener's call. */
  final class Call {
    private final Thread consumer = Thread.currentThread();
    private final Guard guard;
    private final Redeliveries.Call pass;
    private final long lane;
    private volatile @Nullable Permit effect;
    private volatile @Nullable Refused failure;
    private @Nullable QueuedSend last;

    /** The lane is that of {@link KeptJobs#laneOf}. */
    Call(Guard guard, Redeliveries.Call pass, long lane) {
      this.guard = guard;
      this.pass = pass;
      this.lane = lane;
    }

    void runsAs(Permit permit) {
      effect = permit;
    }

    boolean isOnConsumersThread() {
      return consumer.equals(Thread.currentThread());
    }

    /** Returns null if the send was not queued. The callback has then had its answer. */
    <K, V> @Nullable QueuedSend send(
        GuardedProducer<K, V> producer, ProducerRecord<K, V> record, Callback callback) {
      QueuedSend send =
          producer.sendSoon(
              record,
              this::requireInTurn,
              callback,
              () -> new Task(this, Work.current(), callback));
      if (send != null) {
        last = send;
        pending.add(new Pending(send, this));
        lookSoon();
      }
      return send;
    }

    /** Its last send that was queued. */
    @Nullable QueuedSend last() {
      return last;
    }

    /** Refuses a send that would overtake one which has failed, and will be made again. */
    void requireInTurn() throws Refused {
      if (cutsShort(pass)) {
        throw Refused.leaseExpired("an earlier job's send has failed, so both run again");
      }
    }

    void beforeCommit() throws Refused {
      await(other -> KeptJobs.mayBeOneLane(other.lane, lane));
      requireInTurn();
      Refused own = failure;
      if (own != null) {
        throw own;
      }
    }

    void awaitOwn() {
      await(this::equals);
    }
  }

  private final class Task implements QueuedSend.Watcher {
    private final Call call;
    private final Work work;
    private final Callback callback;
    private final Runnable atEnd;
    private final @Nullable Permit permit = Permit.current();

    Task(Call call, Work work, Callback callback) {
      this.call = call;
      this.work = work;
      this.callback = callback;
      atEnd = work.taskGiven();
    }

    @Override
    public void failed(Exception why) {
      Refused refusal =
          why instanceof Refused refused
              ? refused
              : Refused.leaseExpired("a send failed with " + why.getClass().getName());
      call.failure = refusal;
      hasFailed = true;
      work.sendRefused(refusal);
    }

    @Override
    public void answered(RecordMetadata metadata, @Nullable Exception failure) {
      try (Permit.Scope task = Work.ofTask(call.guard, work, permit).enterUntilEnd()) {
        callback.onCompletion(metadata, failure);
      } finally {
        atEnd.run();
      }
    }
  }

  /** Whether a failed send has taken the call's partition back, so that it need not run now. */
  boolean cutsShort(Redeliveries.Call pass) {
    return hasFailed && pass.isWhollyOvertaken();
  }

  void beforeCall() {
    while (!pending.isEmpty() && pending.element().send().isAnswered()) {
      pending.remove();
    }
    if (!pending.isEmpty() && pending.element().send().age().compareTo(MAX_LEAD) > 0) {
      awaitAll();
    }
  }

  void polledJobs() {
    hasFailed = false;
  }

  void awaitAll() {
    await(any -> true);
    try {
      for (Pending each : pending) {
        if (!each.send().awaitAnswer(FOR_CALLBACKS)) {
          break;
        }
      }
      pending.clear();
    } catch (InterruptedException interrupted) {
      throw new InterruptException(interrupted);
    }
  }

  private void await(Predicate<Call> wanted) {
    List<QueuedSend> sends = new ArrayList<>();
    for (Pending each : pending) {
      if (wanted.test(each.call())) {
        each.send().hurry();
        sends.add(each.send());
      }
    }
    try {
      for (QueuedSend send : sends) {
        send.await();
      }
    } catch (InterruptedException interrupted) {
      throw new InterruptException(interrupted);
    }
  }

  private void lookSoon() {
    if (!isLooking.get() && !pending.isEmpty() && isLooking.compareAndSet(false, true)) {
      Daemons.schedule(this::giveUpAborted, LOOK_NANOS);
    }
  }

  /** No interrupt ends a call's {@code join()}, and an effect that ignores its abort is killed. */
  private void giveUpAborted() {
    isLooking.set(false);
    lookSoon();
    for (Pending each : pending) {
      Permit effect = each.call().effect;
      Refused why = effect == null ? null : effect.abortedBy();
      if (why != null) {
        each.send().giveUp(why);
      }
    }
  }
}
