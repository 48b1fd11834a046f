package io.fenceline.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.agent.FakeLog.Outcome;
import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.shm.FdBundle;
import io.fenceline.guard.sink.HandOff;
import io.fenceline.protocol.pb.Report;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An agent and its guards on real shared memory. */
class HostIT extends OnLiveHost {
  @Test
  void revokeRefusesTheOldTicketAndIsAcknowledged() throws Exception {
    Guard guard = host.guard("g");
    Ticket old = log.ticket(5);
    List<String> effects = new ArrayList<>();
    guard.run(old, _ -> effects.add("before"));

    long revoke = log.revoke(5);
    assertThat(guard.awaitPositionAfter(0, LiveHost.PATIENCE)).isEqualTo(revoke);
    awaitOutcome(log.component("g"), revoke, Outcome.ACKNOWLEDGED);
    assertThatThrownBy(() -> guard.run(old, _ -> effects.add("stale")))
        .hasMessageStartingWith("revoked");
    guard.read(() -> "row", _ -> List.of(log.ticket(5)), effects::add);
    assertThat(effects).containsExactly("before", "row");
    assertThat(List.of(old, new Ticket(1, 5, 1, 0)))
        .map(guard::isForeign)
        .containsExactly(false, true);
    assertThat(guard.findRevoked(List.of(log.ticket(4), old, log.ticket(5))).stream())
        .containsExactly(1);
  }

  @Test
  void holdAbortsAndRefusesWithoutCallingAnythingRevokedAndItsLiftRestoresTheTicket()
      throws Exception {
    Guard guard = host.guard("g");
    Ticket ticket = log.ticket(5);
    List<Ticket> stored = List.of(log.ticket(4), ticket);
    assertThatThrownBy(() ->
            guard.run(
                ticket,
                _ -> {
                  log.hold(5);
                  Thread.sleep(LiveHost.PATIENCE);
                }))
        .hasMessage("lease expired: the grant is on hold")
        .hasCauseInstanceOf(InterruptedException.class)
        .isInstanceOfSatisfying(
            Refused.class,
            refused -> {
              assertThat(refused.heldTicket()).isEqualTo(ticket);
              assertThat(refused.ticket()).isNull();
            });
    assertThat(guard.findRevoked(stored).stream()).isEmpty();
    assertThat(guard.findHeld(stored).stream()).containsExactly(1);
    guard.run(log.ticket(4), _ -> {});

    assertThatThrownBy(() -> guard.check(stored)).hasMessageEndingWith("on hold");
    long before = System.nanoTime();
    assertThat(guard.awaitLease(LiveHost.PATIENCE)).isTrue();
    assertThat(System.nanoTime() - before).as("a retry's pause").isGreaterThan(200_000_000);

    guard.awaitPositionAfter(log.lift(5) - 1, LiveHost.PATIENCE);
    guard.check(stored);
    assertThat(guard.findHeld(stored).stream()).isEmpty();
  }

  @Test
  void revokeInterruptsManyVirtualThreadsAndLeavesNoInterruptBehind() throws Exception {
    Guard guard = host.guard("g");
    int count = 2_000;
    CountDownLatch open = new CountDownLatch(count);
    List<Future<String>> ends = new ArrayList<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < count; i++) {
        Ticket ticket = log.ticket(i * FakeLog.APPS);
        ends.add(threads.submit(() -> sleepUnder(guard, ticket, open)));
      }
      open.await();
      awaitOutcome(log.component("g"), log.revoke(-1), Outcome.ACKNOWLEDGED);
    }
    assertThat(ends).extracting(Future::get).containsOnly("REVOKED false");
  }

  private static String sleepUnder(Guard guard, Ticket ticket, CountDownLatch open)
      throws InterruptedException {
    try {
      guard.run(
          ticket,
          _ -> {
            open.countDown();
            Thread.sleep(LiveHost.PATIENCE);
          });
      return "not aborted";
    } catch (Refused refused) {
      return refused.reason() + " " + Thread.interrupted();
    }
  }

  @Test
  void ticketNewerThanTheTableWaitsForItToGrow() throws Exception {
    Guard guard = host.guard("g");
    Ticket fresh = log.ticket(GRANTS + 999_999);
    assertThatThrownBy(() -> guard.run(fresh, _ -> {}))
        .hasMessageContaining("lease expired: the ticket is newer");
    var granted = CompletableFuture.runAsync(() -> log.addGrants(1_000_000));
    assertThat(
            guard.<String, RuntimeException>call(List.of(fresh), EffectOptions.DEFAULT, _ -> "ran"))
        .isEqualTo("ran");
    granted.join();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedAgentAdoptsItsGuardsAndTheirOpenEffects(boolean gaveItsLeaseBack) throws Exception {
    Guard guard = host.guard("g");
    int component = log.component("g");
    long generation = host.agent().status().generation();
    long held;
    try (Permit _ = guard.begin(log.ticket(1), EffectOptions.DEFAULT.withAbort(() -> {}))) {
      if (gaveItsLeaseBack) {
        host.agent().close();
      } else {
        host.agent().halt();
      }
      held = log.revoke(1);
      if (gaveItsLeaseBack) {
        assertThat(guard.awaitLease(Duration.ZERO)).as("even inside an effect").isFalse();
      } else {
        guard.run(log.ticket(2), _ -> {});
      }
      host.startAgent();
      guard.run(log.ticket(2), _ -> {});
      awaitOutcome(component, log.revoke(3), Outcome.ACKNOWLEDGED);
      assertThat(log.outcome(component, held)).isEqualTo(Outcome.PENDING);
    }
    awaitOutcome(component, held, Outcome.ACKNOWLEDGED);
    assertThat(host.agent().status().generation()).isEqualTo(generation);
    assertThat(host.agent().status().incarnation()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aComponentThatExitsJustAfterItsBytesWereReadHoldsNoReceipt(boolean closesGuard)
      throws Exception {
    Worker worker = host.worker("w").leased();
    Path path = scratch.resolve("reader");
    try (var server =
        ServerSocketChannel.open(StandardProtocolFamily.UNIX)
            .bind(UnixDomainSocketAddress.of(path))) {
      worker.tell("last %s %s %b".formatted(log.ticket(1), path, closesGuard));
      try (var reader = server.accept()) {
        reader.read(ByteBuffer.allocate(1));

        reader.write(ByteBuffer.allocate(1));
        assertThat(worker.process.waitFor()).isZero();
      }
    }
    long revoke = log.revoke(1);
    Report report = await().until(log::report, each -> each.getThrough() == revoke);
    assertThat(report.getLaggardsList()).isEmpty();
  }

  @Test
  void anAgentThatStopsGivesItsLeaseBackAndItsGuardsJobsWaitForTheNext() throws Exception {
    Guard guard = host.guard("g");
    int component = log.component("g");
    host.agent().close();
    assertThat(log.outcome(component, log.revoke(1))).isEqualTo(Outcome.LEASE_EXPIRED);

    Ticket staleTicket = log.ticket(2);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<Boolean> stale =
          threads.submit(() -> guard.call(List.of(staleTicket), EffectOptions.DEFAULT, _ -> true));
      Future<Boolean> valid =
          threads.submit(
              () -> guard.call(List.of(log.ticket(3)), EffectOptions.DEFAULT, _ -> true));
      Future<Boolean> read =
          threads.submit(() -> {
            guard.requireLease();
            return true;
          });
      Thread.sleep(200);
      assertThat(List.of(stale, valid, read)).noneMatch(Future::isDone);
      log.revoke(2);
      host.startAgent();
      assertThat(valid.get()).isTrue();
      assertThat(read.get()).isTrue();
      assertThatThrownBy(stale::get).hasCauseInstanceOf(Refused.class);
    }
  }

  @Test
  void anEffectThatIsOpenAsTheAgentStopsMayBeginOthersInsideIt() throws Exception {
    Guard guard = host.guard("g");
    int component = log.component("g");
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      try (Permit _ = guard.begin(log.ticket(1), EffectOptions.DEFAULT)) {
        // A task that is handed on inside the effect would be part of it.
        try (var _ = Permit.outside()) {
          threads.execute(host.agent()::close);
        }
        Callable<Boolean> othersMayStart = () -> guard.awaitLease(Duration.ZERO);
        await()
            .pollInterval(Duration.ofMillis(5))
            .until(() -> !threads.submit(othersMayStart).get());
        guard.requireLease();
        guard.run(log.ticket(2), _ -> {});
        try (var _ = Permit.outside()) {
          assertThat(threads.submit(othersMayStart).get()).isFalse();
        }
      }
    }
    assertThat(log.outcome(component, log.revoke(1))).isEqualTo(Outcome.LEASE_EXPIRED);
  }

  @Test
  void anEffectThatIsOpenAsTheAgentStopsMayJoinTheTasksThatItHandsOn() throws Exception {
    Guard guard = host.guard("g");
    int component = log.component("g");
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Callable<Boolean> othersMayStart = () -> guard.awaitLease(Duration.ZERO);
      Callable<List<Ticket>> task = () -> Permit.current().tickets();
      try (Permit _ = guard.begin(log.ticket(1), EffectOptions.DEFAULT)) {
        try (var _ = Permit.outside()) {
          threads.execute(host.agent()::close);
        }
        await().pollInterval(Duration.ofMillis(5)).until(() -> !othersMayStart.call());
        assertThat(threads.submit(task).get()).containsExactly(log.ticket(1));
        var outlivesItsParent = threads.submit(() -> HandOff.callable(task)).get();
        try (var _ = Permit.outside()) {
          assertThat(threads.submit(outlivesItsParent).get()).containsExactly(log.ticket(1));
          assertThat(threads.submit(othersMayStart).get())
              .as("the agent has had to give its leases back")
              .isFalse();
        }
      }
    }
    assertThat(log.outcome(component, log.revoke(1))).isEqualTo(Outcome.LEASE_EXPIRED);
  }

  @Test
  void jobsAreRefusedOnceNoAgentHasComeWithinTheLease() throws Exception {
    Guard guard = host.guard("g");
    host.agent().close();
    assertThatThrownBy(() -> guard.run(log.ticket(1), _ -> {}))
        .isInstanceOfSatisfying(
            Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(Refused.Reason.LEASE_EXPIRED));
    assertThatThrownBy(guard::requireLease).isInstanceOf(Refused.class);
  }

  @Test
  void secondAgentInTheDirectoryIsRefused() throws Exception {
    Guard guard = host.guard("g");
    assertThatThrownBy(() -> Agent.start(host.options()))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("another agent");
    Files.delete(host.directory.resolve("agent.lock"));
    assertThatThrownBy(() -> Agent.start(host.options())).hasMessageContaining("another agent");
    guard.run(log.ticket(1), _ -> {});
  }

  @Test
  void twoProcessesWithOneNameAreTwoComponents() throws Exception {
    Worker first = host.worker("twin").leased();
    host.worker("twin").leased();
    List<Integer> components = log.components();
    first.signal("STOP");
    long revoke = log.revoke(1);
    awaitOutcome(components.get(1), revoke, Outcome.ACKNOWLEDGED);
    awaitOutcome(components.get(0), revoke, Outcome.BARRED);
  }

  @Test
  void guardMayOpenBeforeItsAgentAndIsReleasedOnClose() throws Exception {
    Path later = scratch.resolve("later");
    Guard guard = Guard.open(GuardOptions.of(later, "g", "test", "tests"));
    assertThatThrownBy(() -> guard.run(log.ticket(1), _ -> {}))
        .hasMessageContaining("no agent has set up");
    try (LiveHost other = new LiveHost(later, GRANTS, Pace.DEFAULT)) {
      assertThat(guard.awaitLease(LiveHost.PATIENCE)).isTrue();
      int component = other.log.component("g");
      guard.close();
      await().until(() -> other.log.components().isEmpty());
      assertThat(other.log.outcome(component, other.log.revoke(1))).isEqualTo(Outcome.RELEASED);
      await().until(() -> Worker.memory(ProcessHandle.current(), FdBundle.SLOT_LABEL).isEmpty());
    }
  }

  @Test
  void listenerHearsOfEachRevokeWithoutWaitingForALease() throws Exception {
    Guard guard = host.guard("g");
    long start = System.nanoTime();
    for (long seen = 0; seen < 40; seen++) {
      CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS).execute(() -> log.revoke(1));
      assertThat(guard.awaitPositionAfter(seen, LiveHost.PATIENCE)).isEqualTo(seen + 1);
    }
    assertThat(Duration.ofNanos(System.nanoTime() - start))
        .as("40 leases take 10 s")
        .isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void guardsThatAreOpenedAndClosedOnManyThreadsLeaveNothingBehind() throws Exception {
    Callable<Long> cycle =
        () -> {
          try (Guard guard = Guard.open(GuardOptions.of(host.directory, "job", "test", "tests"))) {
            assertThat(guard.awaitLease(LiveHost.PATIENCE)).isTrue();
            guard.run(log.ticket(1), _ -> {});
          }
          return Thread.getAllStackTraces().keySet().stream()
              .filter(thread -> thread.getName().equals("fenceline-guard"))
              .count();
        };
    try (var threads = Executors.newFixedThreadPool(40)) {
      for (Future<Long> left : threads.invokeAll(Collections.nCopies(600, cycle))) {
        assertThat(left.get()).isLessThanOrEqualTo(80);
      }
    }
    await().until(() -> log.components().isEmpty());
    await().until(() -> Worker.memory(ProcessHandle.current(), FdBundle.SLOT_LABEL).isEmpty());
  }

  @Test
  void noEffectIsOpenAfterItsRevokeWasReportedAcrossProcesses() throws Exception {
    Path file = scratch.resolve("stress");
    MemorySegment shared = WorkerMain.map(file);
    // With no spacing, guards are woken as often as they can be.
    try (LiveHost fast = new LiveHost(scratch.resolve("fast"), 1, new Pace(Duration.ZERO))) {
      List<Worker> workers = List.of(fast.worker("a"), fast.worker("b"), fast.worker("c"));
      assertThat(workers.getFirst().leased().ask("lanes")).isEqualTo("ok");
      for (Worker worker : workers) {
        worker.leased().tell("stress " + file);
      }
      for (int i = 0; i < 2_000; i++) {
        long ran = (long) WorkerMain.LONG.getVolatile(shared, WorkerMain.RAN);
        while ((long) WorkerMain.LONG.getVolatile(shared, WorkerMain.RAN) < ran + 10) {
          LockSupport.parkNanos(1_000);
        }
        long revoke = fast.log.revoke(0);
        while (fast.log.components().stream()
            .anyMatch(each -> fast.log.receipt(each, revoke) == Outcome.PENDING)) {
          LockSupport.parkNanos(1_000);
        }
        WorkerMain.LONG.setVolatile(shared, WorkerMain.STOPPED, revoke);
        WorkerMain.LONG.setVolatile(shared, WorkerMain.STAMP, revoke);
      }
      WorkerMain.LONG.setVolatile(shared, WorkerMain.STAMP, -1L);
      assertThat(workers).extracting(Worker::reply).containsOnly("ok");
    }
    assertThat((long) WorkerMain.LONG.getVolatile(shared, WorkerMain.LATE)).isZero();
  }
}
