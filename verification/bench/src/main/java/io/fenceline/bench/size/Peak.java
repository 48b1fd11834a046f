package io.fenceline.bench.size;

import static io.fenceline.client.FencelineClient.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Profile;
import io.fenceline.client.Revocation;
import io.fenceline.drill.load.OpenLoop;
import io.fenceline.guard.Refused;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends single revokes and single grants on a fixed schedule, and records what it is told. Revokes
 * are spread evenly over all grants, which no cache can help. Ten new grants in eleven end soon.
 */
final class Peak {
  static final Duration LIFE = Duration.ofSeconds(10);

  /** A guard tries the ticket of one revoke in so many, once its receipt is complete. */
  private static final int SAMPLE = 100;

  final Calls accepted;
  final Calls complete;
  final Calls granted;
  final long[] receipts;
  final int[] ticketHashes;
  final long grants;
  int revokesSent;
  int grantsSent;

  private final Nation nation;
  private final Bystander bystander;
  private final Findings findings;
  private final FencelineClient revoker;
  private final FencelineClient granter;
  private final List<GrantState> sampled = new ArrayList<>();
  private final AtomicLong open = new AtomicLong();
  private final Instant start;
  private final Thread sender;
  private volatile boolean stopping;

  /** The calls in each second, the readers of the stream, and for how long they can go on. */
  record Rates(int revokes, int grants, int readers, int mostSeconds) {}

  Peak(
      Nation nation,
      long grants,
      Rates rates,
      Profile profile,
      Bystander bystander,
      Findings findings)
      throws IOException {
    this.nation = nation;
    this.grants = grants;
    this.bystander = bystander;
    this.findings = findings;
    revoker = FencelineClient.open(profile);
    granter = FencelineClient.open(profile);
    receipts = new long[rates.revokes() * rates.mostSeconds()];
    ticketHashes = new int[rates.grants() * rates.mostSeconds()];
    List<Target> sample =
        IntStream.range(0, Math.ceilDiv(receipts.length, SAMPLE))
            .mapToObj(n -> nation.target(revoked(n * SAMPLE)))
            .toList();
    Lists.partition(sample, 10_000)
        .forEach(some -> sampled.addAll(await(revoker.lookUpBatch(some))));
    start = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    OpenLoop revokes = new OpenLoop(rates.revokes());
    accepted = new Calls(revokes, receipts.length);
    complete = new Calls(revokes, receipts.length);
    granted = new Calls(new OpenLoop(rates.grants()), ticketHashes.length);
    sender = Thread.ofPlatform().name("peak").daemon().start(this::send);
  }

  /** The index of the grant that a revoke names. */
  long revoked(int n) {
    return Nation.pick(0, n, grants);
  }

  boolean endsSoon(int n) {
    return n % 11 != 0;
  }

  Grant added(int n) {
    Instant due = start.plusMillis((long) (n * 1_000.0 / granted.schedule.perSecond()));
    return new Grant(nation.added(n, grants), 0)
        .until(due.plus(endsSoon(n) ? LIFE : Duration.ofDays(365)));
  }

  void report(ObjectNode report, long fromNanos, long untilNanos) {
    complete.report(report, "receipt", fromNanos, untilNanos);
    granted.report(report, "grant", fromNanos, untilNanos);
  }

  /** Returns once every call has ended, and every grant that ends soon. */
  void stop() throws InterruptedException {
    stopping = true;
    sender.join();
    Thread.sleep(LIFE.plusSeconds(2));
    while (open.get() > 0) {
      Thread.sleep(100);
    }
    revoker.close();
    granter.close();
  }

  private void send() {
    while (!stopping) {
      long nowNanos = System.nanoTime();
      while (revokesSent < receipts.length && accepted.schedule.dueNanos(revokesSent) < nowNanos) {
        revoke(revokesSent++);
      }
      while (grantsSent < ticketHashes.length && granted.schedule.dueNanos(grantsSent) < nowNanos) {
        grant(grantsSent++);
      }
      LockSupport.parkNanos(150_000);
    }
  }

  private void revoke(int n) {
    Target target = nation.target(revoked(n));
    open.addAndGet(2);
    Revocation<Receipt> revocation = revoker.revoke(target);
    var _ =
        revocation
            .accepted()
            .whenComplete((answer, failure) -> {
              receipts[n] = failure == null ? answer.first() : 0;
              end(accepted, n, failure);
            });
    var _ =
        revocation
            .complete()
            .whenComplete((receipt, failure) -> {
              if (failure == null) {
                check(n, target, receipt);
              }
              end(complete, n, failure);
            });
  }

  private void check(int n, Target target, Receipt receipt) {
    findings.require(
        receipt.target().equals(target) && receipt.isComplete() && receipt.known(),
        receipt::toString);
    String ticket = n % SAMPLE == 0 ? sampled.get(n / SAMPLE).ticket() : null;
    if (ticket != null) {
      Refused.Reason reason = bystander.refusal(Ticket.parse(ticket));
      findings.require(reason != null, () -> "a ticket passed after receipt " + receipt.id());
      findings.count("stale_jobs_refused", 1);
    }
  }

  private void grant(int n) {
    open.incrementAndGet();
    var _ =
        granter
            .grant(added(n))
            .whenComplete((ticket, failure) -> {
              ticketHashes[n] = failure == null ? ticket.hashCode() : 0;
              end(granted, n, failure);
            });
  }

  private void end(Calls calls, int n, @Nullable Throwable failure) {
    calls.ended(n, failure);
    open.decrementAndGet();
  }
}
