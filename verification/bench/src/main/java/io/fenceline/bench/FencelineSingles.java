package io.fenceline.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Revocation;
import io.fenceline.drill.load.OpenLoop;
import io.fenceline.harness.Threads;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "fenceline-singles",
    description = {
      "Single revokes, each with its own key and receipt, sent in bursts on a schedule.",
      "Each is timed from when its burst was due, and each receipt is checked."
    })
final class FencelineSingles implements Callable<Integer> {
  private static final int SAMPLE = 100;

  @Mixin final Testbed.Settings settings = new Testbed.Settings();
  @Mixin final Schedule schedule = new Schedule();

  @Option(names = "--grants", description = "Grants to load.")
  int grants = 3_000_000;

  @Option(names = "--burst", description = "Revokes that are due together.")
  int burst = 1_000;

  @Option(
      names = "--every-ms",
      description = "The time between bursts. With 0, they are sent as fast as receipts come.")
  double everyMillis = 250;

  @Option(
      names = "--warmup-every-ms",
      description = "The same in the warm-up, so that a slow pace too can meet compiled code.")
  @Nullable Double warmupEveryMillis;

  @Option(names = "--open", description = "The most revokes that may await their receipts.")
  int open = 4_000;

  @Option(names = "--clients", description = "Clients, which take the bursts in turn.")
  int clientCount = 1;

  @Option(names = "--skew", description = "The share of revokes that follow Zipf's law.")
  double skew = 0.5;

  private final SplittableRandom random = new SplittableRandom();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final List<FencelineClient> clients = new ArrayList<>();
  private long sent;

  /** The times of one stretch of the run. */
  private record Times(Histogram accepted, Histogram complete) {}

  @Override
  public Integer call() throws Exception {
    try (Testbed bed = new Testbed(settings)) {
      while (clients.size() < clientCount) {
        clients.add(FencelineClient.open(bed.profile));
      }
      Population population = Population.of(grants, 1_000);
      population.load(bed.client);
      List<Ticket> sample = population.tickets(bed.client, SAMPLE);
      var _ =
          run(
              population,
              schedule.warmupSeconds,
              Objects.requireNonNullElse(warmupEveryMillis, everyMillis));
      Future<Double> lostWork =
          Threads.submit(() -> bed.guards.millisWithoutLease(Duration.ofSeconds(schedule.seconds)));
      long startMillis = System.currentTimeMillis();
      long startNanos = System.nanoTime();
      Times times = run(population, schedule.seconds, everyMillis);
      long perSecond =
          Report.perSecond(times.complete.getTotalCount(), System.nanoTime() - startNanos);
      if (failure.get() != null) {
        throw new IllegalStateException("a revoke failed", failure.get());
      }
      ObjectNode report =
          Report.of("fenceline-singles").put("burst", burst).put("clients", clientCount);
      report.put("every_ms", everyMillis).put("revokes_per_s", perSecond);
      Report.putMeasured(report, startMillis, startMillis + schedule.seconds * 1_000L);
      report.put("lost_work_ms", Report.rounded(lostWork.get()));
      Report.putLatency(report, "accept_ms", times.accepted, MILLISECONDS);
      Report.putLatency(report, "complete_ms", times.complete, MILLISECONDS);
      System.out.println(report.put("stale_jobs_refused", bed.guards.requireRefusals(sample)));
      return 0;
    } finally {
      clients.forEach(FencelineClient::close);
    }
  }

  private Times run(Population population, int seconds, double gapMillis)
      throws InterruptedException {
    Times times = new Times(new ConcurrentHistogram(3), new ConcurrentHistogram(3));
    Semaphore permits = new Semaphore(Math.max(open, burst));
    OpenLoop bursts = new OpenLoop(1_000 / gapMillis);
    for (long n = 1; System.nanoTime() - bursts.startNanos() < seconds * 1e9; n++) {
      List<Target> targets = nextBurst(population);
      long scheduledNanos = bursts.await(n);
      permits.acquire(burst);
      long dueNanos = gapMillis == 0 ? System.nanoTime() : scheduledNanos;
      FencelineClient client = clients.get((int) (n % clientCount));
      targets.forEach(target -> revoke(client, target, dueNanos, times, permits));
    }
    permits.acquire(Math.max(open, burst));
    return times;
  }

  /** It begins with the sampled grants, whose tickets the guards must refuse in the end. */
  private List<Target> nextBurst(Population population) {
    Target[] targets = new Target[burst];
    for (int i = 0; i < burst; i++, sent++) {
      boolean popular = sent >= SAMPLE && random.nextDouble() < skew;
      long place = popular ? population.popularPlace(random) : sent % grants;
      targets[i] = population.grant(population.shuffle(place));
    }
    return List.of(targets);
  }

  private void revoke(
      FencelineClient client, Target target, long dueNanos, Times times, Semaphore permits) {
    Revocation<Receipt> revocation = client.revoke(target);
    var _ =
        revocation
            .accepted()
            .thenCompose(accepted -> {
              times.accepted.recordValue(System.nanoTime() - dueNanos);
              return revocation
                  .complete()
                  .thenAccept(receipt -> {
                    times.complete.recordValue(System.nanoTime() - dueNanos);
                    check(receipt, accepted.first(), target);
                  });
            })
            .whenComplete((_, cause) -> {
              failure.compareAndSet(null, cause);
              permits.release();
            });
  }

  private static void check(Receipt receipt, long id, Target target) {
    if (!receipt.isComplete()
        || receipt.id() != id
        || !receipt.target().equals(target)
        || !receipt.known()
        || receipt.epoch() < 1) {
      throw new IllegalStateException("receipt " + id + " is wrong: " + receipt);
    }
  }
}
