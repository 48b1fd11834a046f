package io.fenceline.effects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.harness.Threads;
import io.fenceline.harness.Wait;
import io.fenceline.receipt.Receipt;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real cluster, a guard with default options, and two new patients for each test. */
@Timeout(60)
abstract class OnCluster {
  static final Duration PATIENCE = Duration.ofSeconds(20);

  static TestCluster cluster;
  static TestHost host;
  static Guard guard;

  @TempDir Path directory;
  Ticket ticket;
  Ticket othersTicket;
  private String patient;

  @BeforeAll
  static void startCluster(@TempDir Path home) throws Exception {
    cluster = new TestCluster(home, 1);
    host = cluster.addHost("host");
    guard = host.guard("component");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void grant() throws InterruptedException {
    patient = UUID.randomUUID().toString();
    ticket = cluster.grant(patient, "labs");
    othersTicket = cluster.grant(UUID.randomUUID().toString(), "labs");
    assertThat(guard.awaitLease(PATIENCE)).isTrue();
  }

  /** Revokes {@link #ticket}, and returns once the receipt is complete. */
  Receipt revoke() {
    return cluster.revoke(patient, "labs");
  }

  /** Runs an effect under {@link #ticket} on a new thread, and returns once it has begun. */
  Future<?> begin(Guard.Effect<Exception> effect) throws InterruptedException {
    CountDownLatch begun = new CountDownLatch(1);
    FutureTask<?> job =
        new FutureTask<>(() -> {
          guard.<Exception>run(
              ticket,
              permit -> {
                begun.countDown();
                effect.perform(permit);
              });
          return null;
        });
    Threads.start(job);
    begun.await();
    return job;
  }

  /** Makes a unit of work with those tickets current, as a request that has read their rows. */
  static Permit.Scope enterUnit(List<Ticket> tickets) {
    UnitOfWork unit = new UnitOfWork(guard);
    unit.add(tickets);
    return unit.makeCurrent();
  }

  /** Writes a file of the test's own. */
  static Path fixture(Path file, byte[] content) throws IOException {
    try (Permit.Scope own = Permit.outside()) {
      return Files.write(file, content);
    }
  }

  static void assertRevoked(Future<?> job) {
    assertThatThrownBy(() -> job.get(PATIENCE.toSeconds(), TimeUnit.SECONDS))
        .satisfies(OnCluster::assertRevoked);
  }

  static void assertRevoked(Throwable failure) {
    assertThat(Refused.find(failure)).as("the refusal in %s", failure).isNotNull();
    assertThat(Refused.find(failure).reason()).as("%s", failure).isEqualTo(Refused.Reason.REVOKED);
  }

  /** Runs it on a thread that has no permit. */
  static <T> Future<T> inBackground(Callable<T> step) {
    try (Permit.Scope own = Permit.outside()) {
      FutureTask<T> task = new FutureTask<>(step);
      Threads.start(task);
      return task;
    }
  }

  /** Runs the step while the host has no lease, and returns once it has one again. */
  static void inOutage(Callable<?> step) throws Exception {
    host.cutOff();
    try {
      Wait.until("the lease's end", PATIENCE, () -> !guard.hasLease());
      step.call();
    } finally {
      host.heal();
      assertThat(guard.awaitLease(PATIENCE)).isTrue();
    }
  }

  /** A failure after which a job is repeated, and not dropped as revoked. */
  static void assertRepeatable(Throwable failure) {
    assertThat(failure).isInstanceOfAny(IOException.class, UncheckedIOException.class);
    assertThat(Refused.find(failure)).as("the refusal in %s", failure).isNull();
  }
}
