package io.fenceline.bench;

import static io.fenceline.client.FencelineClient.await;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.Revocation;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Receipt;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "fenceline-overload",
    description = {
      "Offers batches of revokes at a fixed rate, and grants and lookups, each only once.",
      "Single revokes go beside them through the Java client. The warm-up is at a tenth of the rate."
    })
final class FencelineOverload implements Callable<Integer> {
  private static final int OTHERS_PER_SECOND = 100;
  private static final int WATCH_MILLIS = 100;

  @Mixin final Testbed.Settings settings = new Testbed.Settings();
  @Mixin final Schedule schedule = new Schedule();

  @Option(names = "--grants", description = "Grants to load, which are revoked over and over.")
  int grants = 1_000_000;

  @Option(names = "--rate", description = "Revokes a second that are offered in batches.")
  int rate = 750_000;

  @Option(names = "--batch", description = "Revokes in a call.")
  int batch = 5_000;

  @Option(names = "--singles", description = "Single revokes a second.")
  int singles = 667;

  @Override
  public Integer call() throws Exception {
    try (Testbed bed = new Testbed(settings);
        BareCaller large = new BareCaller(bed.profile);
        BareCaller small = new BareCaller(bed.profile);
        var watch = Executors.newSingleThreadScheduledExecutor();
        var threads = Executors.newCachedThreadPool()) {
      for (BareCaller caller : List.of(large, small)) {
        var _ = watch.scheduleWithFixedDelay(caller::findLeader, 0, WATCH_MILLIS, MILLISECONDS);
      }
      Population population = Population.of(grants, 1_000);
      population.load(bed.client);
      Offer offer = new Offer(bed, large, small, population, threads);
      offer.make(rate / 10, schedule.warmupSeconds);

      long term = await(bed.client.status()).term();
      System.err.println("The measured load begins.");
      Future<ObjectNode> measured = threads.submit(() -> offer.make(rate, schedule.seconds));
      long lapses = 0;
      for (; !measured.isDone(); Thread.sleep(WATCH_MILLIS)) {
        lapses += bed.guards.countWithoutLease();
      }
      ObjectNode report = measured.get();
      report.put("new_terms", await(bed.client.status()).term() - term);
      System.out.println(report.put("looks_without_lease", lapses));
      return 0;
    }
  }

  /** All four kinds of traffic at once. */
  private final class Offer {
    private final Testbed bed;
    private final BareCaller large;
    private final BareCaller small;
    private final Population population;
    private final ExecutorService threads;
    private final List<byte[]> batches;

    Offer(
        Testbed bed,
        BareCaller large,
        BareCaller small,
        Population population,
        ExecutorService threads) {
      this.bed = bed;
      this.large = large;
      this.small = small;
      this.population = population;
      this.threads = threads;
      batches =
          IntStream.range(0, Math.max(1, grants / batch))
              .mapToObj(i -> Map.of("targets", population.shuffled((long) i * batch, batch)))
              .map(ApiProtocol::encode)
              .toList();
    }

    ObjectNode make(int perSecond, int seconds) throws Exception {
      Histogram acceptNanos = new ConcurrentHistogram(3);
      Future<Outcomes> batched =
          threads.submit(() -> Outcomes.of((double) perSecond / batch, seconds, this::revokeBatch));
      Future<Outcomes> granted =
          threads.submit(() -> Outcomes.of(OTHERS_PER_SECOND, seconds, i -> ask("/v1/grants", i)));
      Future<Outcomes> lookedUp =
          threads.submit(() -> Outcomes.of(OTHERS_PER_SECOND, seconds, i -> ask("/v1/lookups", i)));
      Outcomes single = Outcomes.of(singles, seconds, i -> revoke(i, acceptNanos));

      ObjectNode report = Report.of("fenceline-overload").put("offered_per_s", perSecond);
      report.put("done_per_s", batched.get().count(BareCaller.DONE) * batch / Math.max(1, seconds));
      batched.get().report(report.putObject("batches"));
      single.report(report.putObject("singles"));
      Report.putLatency(report, "singles_accept_ms", acceptNanos, MILLISECONDS);
      granted.get().report(report.putObject("grants"));
      lookedUp.get().report(report.putObject("lookups"));
      return report;
    }

    private CompletableFuture<String> revokeBatch(int call) {
      return large.post("/v1/revokes/batch?wait=10s", batches.get(call % batches.size()));
    }

    private CompletableFuture<String> ask(String uri, int call) {
      String patient = population.prefix() + "-kept-" + call;
      return small.post(uri, ApiProtocol.encode(Targets.grant(patient, "kept", "scope")));
    }

    private CompletableFuture<String> revoke(int call, Histogram acceptNanos) {
      long startNanos = System.nanoTime();
      Revocation<Receipt> revocation = bed.client.revoke(population.grant(call % grants));
      return revocation
          .accepted()
          .thenRun(() -> acceptNanos.recordValue(System.nanoTime() - startNanos))
          .thenCombine(revocation.complete(), (_, _) -> BareCaller.DONE);
    }
  }
}
