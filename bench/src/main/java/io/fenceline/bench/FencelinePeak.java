package io.fenceline.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.base.Ticket;
import io.fenceline.client.Accepted;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Summary;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.VerificationException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "fenceline-peak",
    description = {
      "Peak revokes through the batch call. A call counts once all of its receipts are complete.",
      "It loads grants, and revokes each once in shuffled order; the first fifth is a warm-up."
    })
final class FencelinePeak implements Callable<Integer> {
  @Mixin final Testbed.Settings settings = new Testbed.Settings();

  @Option(names = "--grants", description = "Grants to load and revoke.")
  int grants = 5_000_000;

  @Option(names = "--batch", description = "Revokes in a call.")
  int batch = 5_000;

  @Option(names = "--callers", description = "Calls in flight.")
  int callers = 8;

  private final Map<Long, Accepted> answers = new ConcurrentHashMap<>();

  @Override
  public Integer call() throws Exception {
    try (Testbed bed = new Testbed(settings)) {
      Population population = Population.of(grants, 1_000);
      ObjectNode report = Report.of("fenceline-peak").put("batch", batch).put("callers", callers);
      report.put("grants", grants).put("grants_loaded_per_s", population.load(bed.client));
      List<Ticket> sample = population.tickets(bed.client, 100);

      long calls = grants / batch;
      long warmup = calls / 5;
      ClosedLoop.forCalls(warmup, callers, (_, n) -> revoke(bed, population, n));
      ClosedLoop.Result result =
          ClosedLoop.forCalls(
              calls - warmup, callers, (_, n) -> revoke(bed, population, warmup + n));
      report.put("revokes_per_s", result.perSecond(batch));
      report.put("seconds", Report.rounded(result.elapsedNanos() / 1e9));
      Report.putLatency(report, "complete_ms", result.callNanos(), MILLISECONDS);

      audit(bed, population, report);
      System.out.println(report.put("stale_jobs_refused", bed.guards.requireRefusals(sample)));
      return 0;
    }
  }

  private void revoke(Testbed bed, Population population, long call) {
    answers.put(call, bed.client.revokeBatch(population.shuffled(call * batch, batch)).await());
  }

  /** Reads every receipt's state back from the history, and verifies one of each call offline. */
  private void audit(Testbed bed, Population population, ObjectNode report)
      throws VerificationException {
    long complete = 0;
    int components = 0;
    int mostFenced = 0;
    for (Map.Entry<Long, Accepted> answer : answers.entrySet()) {
      Accepted accepted = answer.getValue();
      Summary summary =
          FencelineClient.await(bed.client.summary(accepted.first(), accepted.last()));
      int item = ThreadLocalRandom.current().nextInt(batch);
      Receipt receipt = bed.verified(accepted.first() + item);
      if (summary.pending() > 0
          || !summary.unknown().isEmpty()
          || !receipt
              .target()
              .equals(population.shuffled(answer.getKey() * batch + item, 1).getFirst())) {
        throw new IllegalStateException("the receipts of a call are wrong: " + summary);
      }
      complete += accepted.last() - accepted.first() + 1;
      components = Math.max(components, summary.mostComponents());
      mostFenced = Math.max(mostFenced, summary.mostFenced());
    }
    report.put("receipts_complete", complete).put("receipts_verified", answers.size());
    report.put("components", components).put("most_fenced", mostFenced);
  }
}
