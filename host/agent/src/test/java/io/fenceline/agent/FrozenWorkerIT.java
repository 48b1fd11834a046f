package io.fenceline.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fenceline.agent.FakeLog.Outcome;
import io.fenceline.base.LeaseTerms;
import io.fenceline.base.Ticket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Real processes that stop, freeze and die. */
class FrozenWorkerIT extends OnLiveHost {
  private static final int KILLED = 128 + 9;
  private static final int BOUND_MILLIS = LeaseTerms.DEFAULT.boundMillis();

  @Test
  void workerStoppedInsideAnEffectIsDeadByTheBoundAndHoldsOnlyItsOwnGrant() throws Exception {
    Worker worker = host.worker("w").leased();
    int component = log.component("w");
    assertThat(worker.ask("begin " + log.ticket(1))).isEqualTo("ok");
    worker.signal("STOP");

    long held = log.revoke(1);
    long deadline = System.nanoTime() + BOUND_MILLIS * 1_000_000L;
    awaitOutcome(component, log.revoke(2), Outcome.BARRED);
    assertThat(log.outcome(component, held)).isEqualTo(Outcome.PENDING);

    assertThat(worker.process.waitFor(deadline - System.nanoTime(), TimeUnit.NANOSECONDS)).isTrue();
    assertThat(worker.process.exitValue()).isEqualTo(KILLED);
    awaitOutcome(component, held, Outcome.EXITED);
    await().until(() -> log.components().isEmpty());
  }

  @Test
  void soIsOneInASideLaneThatTheNextAgentHasTakenOver() throws Exception {
    Worker worker = host.worker("w").leased();
    int component = log.component("w");
    assertThat(worker.ask("lanes")).isEqualTo("ok");
    host.agent().halt();
    host.startAgent();
    assertThat(host.agent().awaitServing(LiveHost.PATIENCE)).isTrue();
    await().until(() -> worker.leased().ask("begin " + log.ticket(1)).equals("ok"));
    worker.signal("STOP");

    long held = log.revoke(1);
    awaitOutcome(component, log.revoke(2), Outcome.BARRED);
    assertThat(log.outcome(component, held) == Outcome.PENDING || !worker.process.isAlive())
        .isTrue();
    assertThat(worker.process.waitFor()).isEqualTo(KILLED);
    await().until(() -> log.components().isEmpty());
  }

  /** Nobody on the host can hear of a revoke, so the kill may need no process to run. */
  @Test
  void workerStoppedInsideAnEffectIsDeadByTheBoundThoughItsAgentIsSilentToo() throws Exception {
    Worker worker = host.worker("w").leased();
    assertThat(worker.ask("begin " + log.ticket(1))).isEqualTo("ok");
    worker.signal("STOP");
    host.agent().halt();

    assertThat(worker.process.waitFor(BOUND_MILLIS, TimeUnit.MILLISECONDS)).isTrue();
    assertThat(worker.process.exitValue()).isEqualTo(KILLED);
  }

  @Test
  void workerFrozenByItsCgroupPerformsNothingAfterTheThaw() throws Exception {
    Worker worker = host.worker("w").leased();
    assertThat(worker.ask("begin " + log.ticket(1))).isEqualTo("ok");
    try (Freezer _ = new Freezer(worker)) {
      worker.tell("end");
      Thread.sleep(BOUND_MILLIS);
    }
    assertThat(worker.reply()).isNull();
    assertThat(worker.process.waitFor()).isEqualTo(KILLED);
  }

  @Test
  void workerStoppedWithNothingOpenSurvivesAndRefusesWhenItWakes() throws Exception {
    Worker worker = host.worker("w").leased();
    Ticket ticket = log.ticket(1);
    assertThat(worker.ask("run " + ticket)).isEqualTo("ok");
    worker.signal("STOP");
    long revoke = log.revoke(1);
    awaitOutcome(log.component("w"), revoke, Outcome.BARRED);
    awaitOutcome(log.component("w"), revoke, Outcome.LEASE_EXPIRED);

    worker.signal("CONT");
    assertThat(worker.ask("run " + ticket)).isEqualTo("REVOKED");
    assertThat(worker.leased().ask("run " + log.ticket(1))).isEqualTo("ok");
  }

  @Test
  void busyWorkerThatIsStoppedIsKilledOnlyIfAnEffectIsOpen() throws Exception {
    Worker idle = host.worker("idle").leased();
    Worker inside = host.worker("inside").leased();
    int component = log.component("inside");
    assertThat(idle.ask("spin " + log.ticket(1))).isEqualTo("ok");
    idle.signal("STOP");
    inside.tell("spin " + log.ticket(1));
    assertThat(List.of(inside.ask("begin " + log.ticket(1)), inside.reply())).containsOnly("ok");
    inside.signal("STOP");

    long held = log.revoke(1);
    awaitOutcome(component, log.revoke(2), Outcome.BARRED);
    assertThat(log.outcome(component, held)).isEqualTo(Outcome.PENDING);
    assertThat(inside.process.waitFor(BOUND_MILLIS, TimeUnit.MILLISECONDS)).isTrue();
    assertThat(inside.process.exitValue()).isEqualTo(KILLED);
    awaitOutcome(log.component("idle"), held, Outcome.LEASE_EXPIRED);
    idle.signal("CONT");
    assertThat(idle.leased().ask("run " + log.ticket(1))).isEqualTo("ok");
  }

  @Test
  void receiverEnforcedEffectArmsNoTimerAndOutlivesItsProcess() throws Exception {
    Worker stopped = host.worker("stopped").leased();
    Worker crashed = host.worker("crashed").leased();
    int component = log.component("crashed");
    sendForTheFirstTime(stopped, log.ticket(1));
    stopped.signal("STOP");
    sendForTheFirstTime(crashed, log.ticket(2));
    crashed.close();

    long held = log.revoke(2);
    awaitOutcome(component, log.revoke(3), Outcome.EXITED);
    assertThat(log.outcome(component, held)).isEqualTo(Outcome.PENDING);
    awaitOutcome(component, held, Outcome.EXITED);
    assertThat(stopped.process.isAlive()).isTrue();
  }

  @Test
  void cutOffWithAHungSinkKillsNobodyAndWorkResumes() throws Exception {
    Worker worker = host.worker("w").leased();
    assertThat(worker.ask("hang " + log.ticket(1))).isEqualTo("hanging");
    host.setCutOff(true);
    assertThat(worker.reply()).isEqualTo("LEASE_EXPIRED");
    assertThat(worker.process.waitFor(2, TimeUnit.SECONDS)).isFalse();
    assertThat(worker.ask("run " + log.ticket(1))).isEqualTo("LEASE_EXPIRED");
    assertThat(host.agent().status().trouble()).contains("no log node is in touch");

    host.setCutOff(false);
    assertThat(worker.leased().ask("run " + log.ticket(1))).isEqualTo("ok");
  }

  @Test
  void processOneIsRefusedTheTimerAndExitsAreSeenAcrossPidNamespaces() throws Exception {
    String[] unshare = {"unshare", "--map-root-user", "--pid", "--kill-child"};
    Process probe =
        new ProcessBuilder(Stream.concat(Stream.of(unshare), Stream.of("true")).toList()).start();
    assumeTrue(probe.waitFor() == 0, "needs PID namespaces");
    assertThat(host.worker("direct", unshare).reply()).contains("PID 1", "--init");

    Worker receiver = host.worker("receiver", unshare).leased();
    int component = log.component("receiver");
    assertThat(receiver.ask("run " + log.ticket(1))).contains("starts no direct effect");
    sendForTheFirstTime(receiver, log.ticket(1));
    assertThat(receiver.ask("end")).isEqualTo("ok");
    receiver.close();
    await().until(() -> log.components().isEmpty());
    assertThat(log.outcome(component, log.revoke(1))).isEqualTo(Outcome.EXITED);
  }

  private static void sendForTheFirstTime(Worker worker, Ticket ticket) throws IOException {
    assertThat(worker.ask("send " + ticket)).contains("waits up to 0.3 s for a new lease");
    assertThat(worker.reply()).isEqualTo("ok");
  }

  /** Freezes one worker in a new child of this process's own version 2 cgroup. */
  private static final class Freezer implements AutoCloseable {
    private final Worker worker;
    private final Path group;

    Freezer(Worker worker) throws IOException {
      this.worker = worker;
      String mount = field("/proc/self/mounts", " cgroup2 ", " ", 1);
      group =
          Path.of(
              mount,
              field("/proc/self/cgroup", "0::", "::", 1),
              "fenceline-" + worker.process.pid());
      assumeTrue(
          !mount.isEmpty() && Files.isWritable(group.getParent()), "needs a writable cgroup2");
      Files.createDirectory(group);
      Files.writeString(group.resolve("cgroup.procs"), Long.toString(worker.process.pid()));
      Files.writeString(group.resolve("cgroup.freeze"), "1");
      await().until(() -> Files.readString(group.resolve("cgroup.events")).contains("frozen 1"));
    }

    private static String field(String file, String marker, String separator, int index)
        throws IOException {
      return Files.readAllLines(Path.of(file)).stream()
          .filter(line -> line.contains(marker))
          .map(line -> line.split(separator, -1)[index])
          .findFirst()
          .orElse("");
    }

    @Override
    public void close() throws IOException, InterruptedException {
      Files.writeString(group.resolve("cgroup.freeze"), "0");
      if (!worker.process.waitFor(2, TimeUnit.SECONDS)) {
        worker.close();
        Files.delete(group);
        throw new AssertionError("the worker outlived its deadline");
      }
      Files.delete(group);
    }
  }
}
