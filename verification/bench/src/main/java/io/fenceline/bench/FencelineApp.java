package io.fenceline.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.base.Ticket;
import io.fenceline.client.Targets;
import io.fenceline.drill.load.ClosedLoop;
import io.fenceline.receipt.Receipt;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "fenceline-app",
    description = "One request revokes all of a large app's grants, while other revokes go on.")
final class FencelineApp implements Callable<Integer> {
  private static final int OTHER_GRANTS = 100_000;
  private static final int OTHER_CALLERS = 4;

  @Mixin final Testbed.Settings settings = new Testbed.Settings();

  @Option(names = "--grants", description = "The app's grants.")
  int grants = 10_000_000;

  @Override
  public Integer call() throws Exception {
    try (Testbed bed = new Testbed(settings)) {
      Population app = Population.of(grants, 1);
      Population others = Population.of(OTHER_GRANTS, 100);
      ObjectNode report = Report.of("fenceline-app").put("grants", grants);
      report.put("grants_loaded_per_s", app.load(bed.client));
      others.load(bed.client);
      List<Ticket> sample = app.tickets(bed.client, 1_000);

      revokeOthers(bed, others, 8);
      ClosedLoop.Result before = revokeOthers(bed, others, 2);
      FutureTask<ClosedLoop.Result> during = new FutureTask<>(() -> revokeOthers(bed, others, 2));
      Thread.ofPlatform().start(during);
      Thread.sleep(1_000);
      long startNanos = System.nanoTime();
      long id = bed.client.revoke(Targets.app(app.app(0))).await().id();
      report.put("complete_ms", Report.rounded((System.nanoTime() - startNanos) / 1e6));
      Report.putLatency(report, "others_before_ms", before.callNanos(), MILLISECONDS);
      Report.putLatency(report, "others_around_it_ms", during.get().callNanos(), MILLISECONDS);

      Receipt receipt = bed.verified(id);
      report.put("components", receipt.counts().total()).put("fenced", receipt.counts().fenced());
      System.out.println(report.put("stale_jobs_refused", bed.guards.requireRefusals(sample)));
      return 0;
    }
  }

  private static ClosedLoop.Result revokeOthers(Testbed bed, Population others, int seconds)
      throws Exception {
    return ClosedLoop.forSeconds(
        seconds,
        OTHER_CALLERS,
        (_, n) -> bed.client.revoke(others.grant(n % OTHER_GRANTS)).await());
  }
}
