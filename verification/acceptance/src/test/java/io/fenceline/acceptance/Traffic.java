package io.fenceline.acceptance;

import static io.fenceline.acceptance.OnSite.job;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Wait;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Load that checks itself. Callers grant, revoke and then try the stale ticket on every guard,
 * while each guard runs a valid job every millisecond.
 */
final class Traffic implements AutoCloseable {
  private static final int CALLERS = 4;
  private static final int CALLER_PAUSE_MILLIS = 20;

  private final FencelineClient client;
  private final List<Guard> guards;
  private final List<Thread> threads = new ArrayList<>();
  private final Queue<Receipt> receipts = new ConcurrentLinkedQueue<>();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final AtomicLong patients = new AtomicLong();
  private volatile boolean stopping;

  /** Zero, unless the cluster has been restored. */
  private final int firstEpoch;

  interface Step {
    void run() throws Exception;
  }

  Traffic(FencelineClient client, List<Guard> guards) throws Exception {
    this.client = client;
    this.guards = guards;
    Target steady = Targets.grant("steady", "traffic", "labs");
    firstEpoch = client.lookUp(steady).get().epoch();
    Ticket valid = Ticket.parse(client.grant(new Grant(steady, firstEpoch)).get());
    for (Guard guard : guards) {
      repeat(1, () -> assertThat(job(guard, valid)).as("a valid job").isEqualTo("RAN"));
    }
    for (int i = 0; i < CALLERS; i++) {
      repeat(CALLER_PAUSE_MILLIS, this::grantAndRevoke);
    }
  }

  private void repeat(int pauseMillis, Step step) {
    Runnable loop =
        () -> {
          try {
            while (!stopping) {
              step.run();
              Thread.sleep(pauseMillis);
            }
          } catch (Exception | AssertionError e) {
            failures.add(e);
          }
        };
    threads.add(Thread.ofPlatform().daemon().start(loop));
  }

  private void grantAndRevoke() throws Exception {
    Target target = Targets.grant("patient-" + patients.incrementAndGet(), "traffic", "labs");
    Ticket ticket = Ticket.parse(client.grant(new Grant(target, firstEpoch)).get());
    Receipt receipt = client.revoke(target).await();
    for (Guard guard : guards) {
      assertThat(job(guard, ticket)).as("a job after receipt %d", receipt.id()).isNotEqualTo("RAN");
    }
    receipts.add(receipt);
  }

  /** Waits for some more complete receipts, and fails if anything has gone wrong so far. */
  void awaitProgress() throws Exception {
    int goal = receipts.size() + 5 * CALLERS;
    Wait.until("receipts", Site.PATIENCE, () -> receipts.size() >= goal || !failures.isEmpty());
    check();
  }

  List<Receipt> receipts() {
    return List.copyOf(receipts);
  }

  /**
   * Stops, and returns every receipt. No valid job was refused, no stale one ran, no call failed.
   */
  List<Receipt> finish() throws Exception {
    awaitProgress();
    stopping = true;
    for (Thread thread : threads) {
      thread.join();
    }
    check();
    assertThat(receipts).extracting(Receipt::id).doesNotHaveDuplicates();
    return receipts();
  }

  private void check() {
    if (!failures.isEmpty()) {
      throw new AssertionError("the traffic failed: " + failures, failures.peek());
    }
  }

  @Override
  public void close() {
    stopping = true;
  }
}
