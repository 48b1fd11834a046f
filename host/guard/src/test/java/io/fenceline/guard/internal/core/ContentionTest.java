package io.fenceline.guard.internal.core;

import static io.fenceline.guard.internal.core.MemoryHost.UNARMED;
import static io.fenceline.guard.internal.core.MemoryHost.ticket;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.harness.Wait;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** What must go on while a worker has the core's lock, and a crowd waits for it. */
class ContentionTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final EffectOptions DIRECT = EffectOptions.DEFAULT.withAbort(() -> {});

  private final MemoryHost host;
  private final Semaphore letGo = new Semaphore(0);

  ContentionTest() throws IOException {
    host = new MemoryHost();
    host.lease(3_000);
  }

  private record Running<T>(Thread thread, FutureTask<T> task) {
    T result() throws Exception {
      return task.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
    }

    Running<T> waiting() throws Exception {
      Wait.until("its wait", PATIENCE, () -> thread.getState() != Thread.State.RUNNABLE);
      return this;
    }
  }

  private static <T> Running<T> start(Callable<T> step) {
    FutureTask<T> task = new FutureTask<>(step);
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
    return new Running<>(thread, task);
  }

  private Permit begin(int grant) throws Refused {
    return host.guard.tryBegin(List.of(ticket(grant, 0)), DIRECT);
  }

  /** Starts an effect under grant 9, which stops inside the lock until it is let go. */
  private Running<Permit> holdTheLock() throws Exception {
    host.exitNanos = 1;
    host.onArm =
        () -> {
          host.onArm = () -> {};
          letGo.acquireUninterruptibly();
        };
    EffectOptions earliest = EffectOptions.sending(Duration.ofMillis(100)).withAbort(() -> {});
    Running<Permit> holder = start(() -> host.guard.tryBegin(List.of(ticket(9, 0)), earliest));
    Wait.until("the holder", PATIENCE, letGo::hasQueuedThreads);
    return holder;
  }

  @Test
  void abortGoesAheadOfWorkersThatCameBeforeAndAfterIt() throws Exception {
    Permit revoked = begin(2);
    host.revoke(2);
    Running<Permit> holder = holdTheLock();
    Queue<Thread> beforeTheAbort = new ConcurrentLinkedQueue<>();
    host.onClock =
        () -> {
          if (revoked.abortedBy() == null && !Thread.currentThread().equals(holder.thread())) {
            beforeTheAbort.add(Thread.currentThread());
          }
        };
    List<Running<?>> all = new ArrayList<>();
    for (int i = 0; i < 9; i++) {
      all.add(i == 4 ? start(host.guard::sweep).waiting() : start(() -> begin(1)).waiting());
    }
    letGo.release();
    for (Running<?> running : all) {
      running.result();
    }
    assertThat(revoked.abortedBy()).isNotNull();
    assertThat(beforeTheAbort).containsOnly(all.get(4).thread());
  }

  @Test
  void abortedEffectHearsOfItAndClosesWithoutWaiting() throws Exception {
    Permit aborted = begin(1);
    host.revoke(1);
    host.guard.wake();
    Running<Permit> holder = holdTheLock();

    assertThat(start(() -> catchThrowable(aborted::check)).result()).isInstanceOf(Refused.class);
    start(Executors.callable(aborted::close)).result();
    letGo.release();
    Permit last = holder.result();
    assertThat(host.openGrants()).containsExactly(9);
    last.close();
    assertThat(host.killAtNanos).isEqualTo(UNARMED);
  }

  @Test
  void socketsTimerLearnsWhatIsLeftWithoutWaiting() throws Exception {
    Permit open = begin(1);
    host.ask();
    Running<Permit> holder = holdTheLock();
    host.answer(host.writer.leaseSerial(), 3_500);

    assertThat(start(open::remaining).result()).isEqualTo(Duration.ofSeconds(3));
    letGo.release();
    holder.result();
    assertThat(open.remaining()).isEqualTo(Duration.ofMillis(3_500));
  }

  @Test
  void waitForTheLockIsNotOneThatAnAbortInterrupts() throws Exception {
    Running<Permit> holder = holdTheLock();
    Running<Boolean> worker = start(() -> begin(1) != null && Thread.interrupted()).waiting();
    assertThat(Waits.endsOnInterrupt(worker.thread())).isFalse();
    worker.thread().interrupt();
    letGo.release();
    holder.result();
    assertThat(worker.result()).as("it began, and kept the interrupt").isTrue();
  }

  @Test
  void closesThatRaceLeaveNothingShownOrTimed() throws Exception {
    for (int round = 0; round < 100; round++) {
      List<Running<?>> workers = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        workers.add(start(this::beginAndCloseMany));
      }
      for (Running<?> worker : workers) {
        worker.result();
      }
      assertThat(host.openGrants()).isEmpty();
      assertThat(host.killAtNanos).isEqualTo(UNARMED);
    }
  }

  private boolean beginAndCloseMany() throws Refused {
    for (int i = 0; i < 200; i++) {
      try (Permit unused = begin(1)) {
        if (i % 16 == 0) {
          host.guard.wake();
        }
      }
    }
    return true;
  }
}
