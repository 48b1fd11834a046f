package io.fenceline.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.base.Ticket;
import io.fenceline.drill.load.ClosedLoop;
import io.fenceline.guard.Guard;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "fenceline-checks",
    description = "The cost of checking jobs with a guard, on one thread. Compare with 'valkey'.")
final class FencelineChecks implements Callable<Integer> {
  private static final int REVOKED = 1_000;

  @Mixin final Testbed.Settings settings = new Testbed.Settings();

  @Option(names = "--grants", description = "Grants loaded before the checks.")
  int grants = 1_000_000;

  @Option(names = "--jobs", description = "Queued jobs to screen.")
  int jobs = 2_000_000;

  @Override
  public Integer call() throws Exception {
    try (Testbed bed = new Testbed(settings)) {
      Guard guard = bed.guards.any();
      Population population = Population.of(grants, 1_000);
      population.load(bed.client);
      List<Ticket> tickets = population.tickets(bed.client, grants);
      ClosedLoop.Call effect = (_, n) -> guard.run(tickets.get((int) (n % grants)), _ -> {});
      ClosedLoop.forSeconds(2, 1, effect);
      ObjectNode report = Report.of("fenceline-checks").put("grants", grants);
      ClosedLoop.Result single = ClosedLoop.forSeconds(5, 1, effect);
      Report.putLatency(report, "check_us", single.callNanos(), TimeUnit.MICROSECONDS);

      bed.client.revokeBatch(population.shuffled(0, REVOKED)).await();
      List<Ticket> queue = IntStream.range(0, jobs).mapToObj(i -> tickets.get(i % grants)).toList();
      long stale = IntStream.range(0, jobs).filter(i -> i % grants < REVOKED).count();
      ClosedLoop.Call screen =
          (_, _) -> {
            if (guard.findRevoked(queue).cardinality() != stale) {
              throw new IllegalStateException("the screen did not find exactly the stale jobs");
            }
          };
      ClosedLoop.forSeconds(2, 1, screen);
      long nanos = ClosedLoop.forCalls(1, 1, screen).elapsedNanos();
      report.put("jobs", jobs).put("stale", stale).put("screen_ms", Report.rounded(nanos / 1e6));
      System.out.println(report);
      return 0;
    }
  }
}
