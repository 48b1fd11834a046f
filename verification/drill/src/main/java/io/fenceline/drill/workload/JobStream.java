package io.fenceline.drill.workload;

import io.fenceline.drill.workload.Workload.Kind;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;

/** The seeded sequence of jobs. Each kind gets jobs in proportion to its working components. */
public final class JobStream {
  /** The 99th percentile of the standard normal distribution. */
  private static final double Z_99 = 2.326_348;

  /** One job, before it has a ticket. A held one is an import message that arrives late. */
  public record Draw(Kind kind, int grant, int effectMicros, boolean held) {}

  private final Workload.Jobs jobs;
  private final SplittableRandom random;
  private final IntSupplier grants;
  private final List<Kind> workers;
  private final double sigma;

  public JobStream(Plan plan, Population population) {
    jobs = plan.workload().jobs();
    random = plan.workload().random("jobs");
    grants = population.hotGrants(random);
    workers = plan.members().stream().filter(m -> !m.idle()).map(Member::kind).toList();
    double p50 = jobs.effectP50Millis();
    sigma = p50 > 0 ? Math.log(jobs.effectP99Millis() / p50) / Z_99 : 0;
  }

  public Draw next() {
    Kind kind = workers.isEmpty() ? Kind.IMPORTER : workers.get(random.nextInt(workers.size()));
    double millis = jobs.effectP50Millis() * Math.exp(sigma * random.nextGaussian());
    boolean held = random.nextDouble() < jobs.delayedShare() && kind == Kind.IMPORTER;
    return new Draw(kind, grants.getAsInt(), (int) (millis * 1000), held);
  }
}
