package io.fenceline.drill.workload;

import io.fenceline.drill.workload.Workload.Phase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;

/** When each revoke is due, and what it hits as far as the seed decides that. */
public final class RevokeSchedule {
  /**
   * One revoke of a phase.
   *
   * @param grant what the seed chose; a pick that looks at the run falls back on it
   * @param dice lets such a pick choose, from 0 up to 1
   */
  public record Due(double atS, Phase phase, int grant, double dice, boolean regrant) {}

  private RevokeSchedule() {}

  /** Each phase has exactly its rate's worth of revokes, at independent random times. */
  public static List<Due> of(Workload workload, Population population) {
    List<Due> all = new ArrayList<>();
    for (int i = 0; i < workload.revokes().size(); i++) {
      Phase phase = workload.revokes().get(i);
      SplittableRandom random = workload.random("revokes " + i);
      IntSupplier grants = grants(phase, population, random);
      double lengthS = phase.toS() - phase.fromS();
      for (long left = Math.round(lengthS * phase.perS()); left > 0; left--) {
        double afterS = random.nextDouble(lengthS);
        if (phase.burstEveryS() > 0) {
          afterS = Math.floor(afterS / phase.burstEveryS()) * phase.burstEveryS();
        }
        boolean regrant = random.nextDouble() < phase.regrantShare();
        all.add(
            new Due(
                phase.fromS() + afterS, phase, grants.getAsInt(), random.nextDouble(), regrant));
      }
    }
    all.sort(Comparator.comparingDouble(Due::atS));
    return all;
  }

  private static IntSupplier grants(Phase phase, Population population, SplittableRandom random) {
    return switch (phase.pick()) {
      case HOT -> population.hotGrants(random);
      case ONE_APP -> () -> population.grantOf(0, random.nextInt(population.sizeOf(0)));
      default -> () -> random.nextInt(population.loaded());
    };
  }
}
