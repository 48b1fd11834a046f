package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoreThreadTest {
  @Test
  void itIsStalledWhileItIsBlockedAndNotWhileItIsBusy() {
    try (CoreThread thread = new CoreThread(() -> Long.MAX_VALUE, _ -> {})) {
      thread.start();
      AtomicBoolean busy = new AtomicBoolean(true);
      Semaphore disk = new Semaphore(0);
      thread.execute(() -> {
        while (busy.get()) {
          Thread.onSpinWait();
        }
        // As some drivers wait for a disk.
        while (!disk.tryAcquire()) {
          LockSupport.parkNanos(40_000_000);
        }
      });
      try {
        await()
            .during(Duration.ofSeconds(2))
            .atMost(Duration.ofSeconds(30))
            .until(() -> !thread.isStalled());
        busy.set(false);
        await().atMost(Duration.ofSeconds(30)).until(thread::isStalled);
      } finally {
        busy.set(false);
        disk.release();
      }
      await().until(() -> !thread.isStalled());
    }
  }

  @Test
  void callsAreLimitedByTheirBytesAndGiveThemBack() {
    try (CoreThread thread = new CoreThread(() -> Long.MAX_VALUE, _ -> {})) {
      int third = (int) (CoreThread.OFFERED_BYTES / 3);
      assertThat(
              IntStream.range(0, 3)
                  .mapToObj(_ -> thread.offerCall(() -> {}, () -> {}, third, "", false))
                  .toList())
          .containsExactly(true, true, false);
      assertThat(thread.offer(() -> {}, third)).as("other nodes' messages count apart").isTrue();

      thread.start();
      await().until(() -> thread.offerCall(() -> {}, () -> {}, 2 * third, "", false));
    }
  }

  @Test
  void grantsThatFillTheQueueLeaveRoomForRevokes() {
    try (CoreThread thread = new CoreThread(() -> Long.MAX_VALUE, _ -> {})) {
      int bytes = 1 << 20;
      IntStream.range(0, 1_000)
          .forEach(_ -> thread.offerCall(() -> {}, () -> {}, bytes, "", false));

      assertThat(
              IntStream.range(0, 1_000)
                  .filter(_ -> thread.offerCall(() -> {}, () -> {}, bytes, "", true))
                  .count())
          .isEqualTo(CoreThread.URGENT_BYTES / bytes);
    }
  }

  @Test
  void aCallerThatFindsItIdleTakesTheTurnWithItsStep() {
    List<Thread> stepped = new CopyOnWriteArrayList<>();
    LongSupplier step =
        () -> {
          stepped.add(Thread.currentThread());
          return Long.MAX_VALUE;
        };
    try (CoreThread thread = new CoreThread(step, _ -> {})) {
      thread.start();
      await()
          .pollInSameThread()
          .until(() -> {
            CompletableFuture<Thread> ran = new CompletableFuture<>();
            thread.executeHereIfIdle(() -> ran.complete(Thread.currentThread()));
            return ran.join().equals(Thread.currentThread());
          });
      assertThat(stepped).contains(Thread.currentThread());
    }
  }

  @Test
  void aFailureStopsItOnWhicheverThreadItRuns() {
    CompletableFuture<Throwable> fatal = new CompletableFuture<>();
    try (CoreThread thread = new CoreThread(() -> Long.MAX_VALUE, fatal::complete)) {
      thread.start();
      thread.submit(() -> true).join();
      thread.executeHereIfIdle(() -> {
        throw new IllegalStateException("impossible");
      });

      assertThat(fatal.join()).hasMessage("impossible");
      assertThat(thread.offerCall(() -> {}, () -> {}, 0, "", false)).isFalse();
    }
  }

  @Test
  void aCommitDoesNotWaitForAllThatTheSocketsHaveBrought() {
    try (CoreThread thread = new CoreThread(() -> Long.MAX_VALUE, _ -> {})) {
      thread.start();
      AtomicInteger read = new AtomicInteger();
      CompletableFuture<Integer> readBeforeCommit = new CompletableFuture<>();
      // The turn before may have been long, and then the sockets are owed as much.
      thread
          .loop()
          .execute(() -> {
            thread.execute(() -> readBeforeCommit.complete(read.get()));
            while (!readBeforeCommit.isDone() && read.incrementAndGet() < 5_000) {
              thread.runFromSocket(
                  () -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(3)));
            }
          });

      assertThat(readBeforeCommit.join()).isLessThan(5_000);
    }
  }

  @Test
  void afterAHeavyTaskMoreSocketsAreReadThanOneTurnTakes() {
    try (CoreThread thread = new CoreThread(() -> Long.MAX_VALUE, _ -> {})) {
      AtomicInteger turnsLeft = new AtomicInteger(20);
      Runnable sockets =
          new Runnable() {
            @Override
            public void run() {
              thread.runFromSocket(turnsLeft::decrementAndGet);
              if (turnsLeft.get() > 0) {
                // A timer, unlike a task, does not run before the turn has ended.
                var _ = thread.loop().schedule(this, 0, TimeUnit.NANOSECONDS);
              }
            }
          };
      thread.execute(() -> {
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
        thread.loop().execute(sockets);
      });
      CompletableFuture<Integer> leftAtNextTask = thread.submit(turnsLeft::get);
      thread.start();

      assertThat(leftAtNextTask.join()).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"same, false", "other, true"})
  void aBacklogOfGrantsOrOfAnotherCallerTurnsNoRevokeAway(String caller, boolean urgent) {
    try (CoreThread thread = new CoreThread(() -> Long.MAX_VALUE, _ -> {})) {
      CompletableFuture<String> revoke = new CompletableFuture<>();
      thread.offerCall(
          () -> revoke.complete("served"), () -> revoke.complete("refused"), 0, "same", true);
      for (int grant = 0; grant < 2 * CoreThread.BACKLOG_CALLS; grant++) {
        thread.offerCall(() -> {}, () -> {}, 0, caller, urgent);
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(CoreThread.STALE_NANOS).plusMillis(1));
      thread.start();

      assertThat(revoke.join()).isEqualTo("served");
    }
  }

  @Test
  void staleCallsAreTurnedAwayUntilTheBacklogIsShort() {
    try (CoreThread thread = new CoreThread(() -> Long.MAX_VALUE, _ -> {})) {
      List<Integer> served = new CopyOnWriteArrayList<>();
      List<Integer> refused = new CopyOnWriteArrayList<>();
      List<Integer> callers = IntStream.range(0, CoreThread.BACKLOG_CALLS + 50).boxed().toList();
      for (int caller : callers) {
        thread.offerCall(() -> served.add(caller), () -> refused.add(caller), 0, "", false);
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(CoreThread.STALE_NANOS).plusMillis(1));
      thread.start();

      await().atMost(Duration.ofSeconds(30)).until(() -> served.contains(callers.getLast()));
      assertThat(refused).isEqualTo(callers.subList(0, 50));
      assertThat(served).isEqualTo(callers.subList(50, callers.size()));
    }
  }

  @Test
  void slowStepsMoveApart() {
    AtomicInteger steps = new AtomicInteger();
    LongSupplier step =
        () -> {
          steps.incrementAndGet();
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(15));
          return Long.MAX_VALUE;
        };
    try (CoreThread thread = new CoreThread(step, _ -> {})) {
      AtomicLong workedNanos = new AtomicLong();
      for (int task = 0; task < 200; task++) {
        thread.execute(() -> {
          long startNanos = System.nanoTime();
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(3));
          workedNanos.addAndGet(System.nanoTime() - startNanos);
        });
      }
      CompletableFuture<Integer> stepped = thread.submit(steps::get);
      thread.start();

      // A step for each task would make 200. A slower machine works longer, and so may step more.
      assertThat(stepped.join()).isLessThan(10 + (int) (workedNanos.get() / 10_000_000));
    }
  }

  @Test
  void itsLoopHasPriorityWhereThatIsAllowedAndPassesNoneOn() throws Exception {
    int usual = nice();
    // It only warns if it may not.
    Process probe =
        new ProcessBuilder("nice", "-n", "" + (LoopPriority.NICE - usual), "nice").start();
    int allowed = Integer.parseInt(probe.inputReader().readLine());
    try (CoreThread thread = new CoreThread(() -> Long.MAX_VALUE, _ -> {})) {
      thread.start();
      FutureTask<Integer> child = new FutureTask<>(CoreThreadTest::nice);

      assertThat(thread.loop().submit(CoreThreadTest::nice).get()).isEqualTo(allowed);
      thread.loop().execute(() -> Thread.ofPlatform().start(child));
      assertThat(child.get()).isEqualTo(Math.max(allowed, 0));
    }
  }

  @Test
  void soHaveTheThreadsThatCarryHeartbeatsAndNoOthers() throws Exception {
    try (CoreThread thread = new CoreThread(() -> Long.MAX_VALUE, _ -> {});
        RaftPriority priority = new RaftPriority();
        ExecutorService link = threadNamed("raft-to-n2-1-1");
        ExecutorService other = threadNamed("raft-service")) {
      thread.start();
      link.submit(CoreThreadTest::nice).get();
      int usual = other.submit(CoreThreadTest::nice).get();

      priority.start();

      int allowed = thread.loop().submit(CoreThreadTest::nice).get();
      await().until(() -> link.submit(CoreThreadTest::nice).get() == allowed);
      assertThat(other.submit(CoreThreadTest::nice).get()).isEqualTo(usual);
    }
  }

  private static ExecutorService threadNamed(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
  }

  private static int nice() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }

  @Test
  void aRenewalWaitsBehindOneTurnOfCallersWhoKeepTheirOrder() {
    try (CoreThread thread = new CoreThread(() -> Long.MAX_VALUE, _ -> {})) {
      List<Integer> served = new CopyOnWriteArrayList<>();
      List<Integer> callers = IntStream.range(0, 50).boxed().toList();
      for (int caller : callers) {
        thread.offerCall(
            () -> {
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
              served.add(caller);
            },
            () -> {},
            0,
            "",
            false);
      }
      CompletableFuture<Integer> servedBeforeRenewal = thread.submit(served::size);
      thread.start();

      assertThat(servedBeforeRenewal.join()).isLessThanOrEqualTo(2);
      await().atMost(Duration.ofSeconds(30)).until(() -> served.equals(callers));
    }
  }
}
