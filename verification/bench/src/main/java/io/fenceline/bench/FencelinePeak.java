package io.fenceline.bench;

import static io.fenceline.client.FencelineClient.await;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.base.Ticket;
import io.fenceline.client.Accepted;
import io.fenceline.client.GrantState;
import io.fenceline.client.Summary;
import io.fenceline.drill.load.ClosedLoop;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "fenceline-peak",
    description = {
      "Peak revokes through the batch call. A call counts once all of its receipts are complete.",
      "It loads grants and revokes some of them; the first fifth of the revokes is a warm-up."
    })
final class FencelinePeak implements Callable<Integer> {
  private static final int SAMPLE = 100;

  @Mixin final Testbed.Settings settings = new Testbed.Settings();

  @Option(names = "--grants", description = "Grants to load.")
  int grants = 20_000_000;

  @Option(names = "--revokes", description = "Revokes to send; no more than there are grants.")
  int revokes = 5_000_000;

  @Option(
      names = "--skew",
      description = "The share of revokes that follow Zipf's law. The rest each name a new grant.")
  double skew = 0.5;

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
      List<Ticket> sample = population.tickets(bed.client, SAMPLE);

      report.put("skew", skew);
      int[] plan = plan(population);
      long calls = plan.length / batch;
      long warmup = calls / 5;
      ClosedLoop.forCalls(warmup, callers, (_, n) -> revoke(bed, targets(population, plan, n), n));
      ClosedLoop.Result result =
          ClosedLoop.forCalls(
              calls - warmup,
              callers,
              (_, n) -> revoke(bed, targets(population, plan, warmup + n), warmup + n));
      report.put("revokes_per_s", result.perSecond(batch));
      report.put("seconds", Report.rounded(result.elapsedNanos() / 1e9));
      Report.putLatency(report, "complete_ms", result.callNanos(), MILLISECONDS);

      checkReceipts(bed, population, plan, report);
      report.put("epochs_checked", checkEpochs(bed, population, plan));
      System.out.println(report.put("stale_jobs_refused", bed.guards.requireRefusals(sample)));
      return 0;
    }
  }

  /** The numbers of the grants to revoke, in whole calls. It begins with the sampled ones. */
  private int[] plan(Population population) {
    int count = Math.min(grants, revokes);
    SplittableRandom random = new SplittableRandom();
    return IntStream.range(0, count / batch * batch)
        .map(i ->
            population.shuffle(
                i >= SAMPLE && random.nextDouble() < skew ? population.popularPlace(random) : i))
        .toArray();
  }

  private List<Target> targets(Population population, int[] numbers, long call) {
    int first = (int) call * batch;
    return Arrays.stream(numbers, first, Math.min(numbers.length, first + batch))
        .mapToObj(population::grant)
        .toList();
  }

  private void revoke(Testbed bed, List<Target> targets, long call) {
    answers.put(call, bed.client.revokeBatch(targets).await());
  }

  /** Reads every receipt's state back from the history, and verifies one of each call offline. */
  private void checkReceipts(Testbed bed, Population population, int[] plan, ObjectNode report)
      throws InterruptedException, ExecutionException {
    Queue<Summary> summaries = new ConcurrentLinkedQueue<>();
    ClosedLoop.Call check =
        (_, call) -> {
          Accepted accepted = Objects.requireNonNull(answers.get(call));
          Summary summary = await(bed.client.summary(accepted.first(), accepted.last()));
          int item = ThreadLocalRandom.current().nextInt(batch);
          Receipt receipt = bed.verified(accepted.first() + item);
          if (summary.pending() > 0
              || !summary.unknown().isEmpty()
              || accepted.last() - accepted.first() + 1 != batch
              || !receipt.target().equals(population.grant(plan[(int) call * batch + item]))) {
            throw new IllegalStateException("the receipts of a call are wrong: " + summary);
          }
          summaries.add(summary);
        };
    long calls = ClosedLoop.forCalls(answers.size(), callers, check).calls();
    report.put("receipts_complete", calls * batch).put("receipts_verified", calls);
    report.put("components", summaries.stream().mapToInt(Summary::mostComponents).max().orElse(0));
    report.put("most_fenced", summaries.stream().mapToInt(Summary::mostFenced).max().orElse(0));
  }

  /** Each grant that was named must have no ticket, and an epoch for each time that it was. */
  private int checkEpochs(Testbed bed, Population population, int[] plan)
      throws InterruptedException, ExecutionException {
    int[] epochs = new int[grants];
    Arrays.stream(plan).forEach(number -> epochs[number]++);
    int[] named = IntStream.range(0, grants).filter(number -> epochs[number] > 0).toArray();
    ClosedLoop.Call check =
        (_, call) -> {
          int next = (int) call * batch;
          for (GrantState state : await(bed.client.lookUpBatch(targets(population, named, call)))) {
            if (!state.equals(new GrantState(epochs[named[next++]], null))) {
              throw new IllegalStateException("a revoked grant is wrong: " + state);
            }
          }
        };
    ClosedLoop.forCalls(Math.ceilDiv(named.length, batch), callers, check);
    return named.length;
  }
}
