package io.fenceline.drill.workload;

import io.fenceline.checker.Line.Scope;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A fleet, its traffic and its faults, as workloads/README.md describes them. Times are seconds
 * from the end of set-up.
 *
 * @param compactEveryS infinite if the product keeps its own schedule
 */
public record Workload(
    String name,
    long seed,
    double durationS,
    int logNodes,
    double roundTripMillis,
    Sites sites,
    Fleet fleet,
    Grants grants,
    Jobs jobs,
    double compactEveryS,
    List<Phase> revokes,
    List<BulkRevoke> bulkRevokes,
    List<Ends> ends,
    List<Holds> holds,
    List<Fault> faults) {

  /** What a component does. */
  public enum Kind {
    IMPORTER,
    CACHE,
    VIEW_BUILDER,
    EXPORTER
  }

  /** How a phase chooses what to revoke. */
  public enum Pick {
    UNIFORM,
    HOT,
    QUEUED,
    ONE_APP,
    REPEAT,
    PATIENT,
    EXPOSED
  }

  /** The components at second 0. */
  public record Fleet(int hosts, int feeders, Map<Kind, Integer> components, double idleShare) {
    public int size() {
      return components.values().stream().mapToInt(Integer::intValue).sum();
    }
  }

  /** The grants loaded before the run, and the rate of new ones. */
  public record Grants(int count, int patients, int apps, double appZipf, double newPerS) {}

  /** The work that the fleet is given. */
  public record Jobs(
      int backlog,
      double perS,
      double grantZipf,
      double effectP50Millis,
      double effectP99Millis,
      double delayedShare,
      double delayS) {}

  /**
   * A stretch of revokes.
   *
   * @param burstEveryS 0 if they arrive one by one
   */
  public record Phase(
      double fromS,
      double toS,
      double perS,
      Pick pick,
      double regrantShare,
      double regrantAfterS,
      double burstEveryS) {}

  /** One request that revokes the app with the n-th most grants, from 1. */
  public record BulkRevoke(double atS, int appRank) {}

  /** Further grants, whose end dates are spread evenly over a stretch. */
  public record Ends(double fromS, double toS, int count) {}

  /**
   * Holds that are placed evenly over a stretch, on grants or patients drawn with the jobs' skew or
   * on the app with the n-th most grants.
   *
   * @param forS the time from each one's receipt to its lift; infinite if it stays
   */
  public record Holds(double fromS, double toS, int count, Scope of, int appRank, double forS) {}

  /**
   * Reads a workload file.
   *
   * @throws IllegalArgumentException naming the field or value that is wrong
   */
  public static Workload read(Path file) throws IOException {
    return WorkloadReader.read(file);
  }

  /** One of the seed's streams. Each purpose has its own, so that none disturbs another. */
  public SplittableRandom random(String purpose) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() + purpose.hashCode()).split();
  }

  public boolean has(Fault.Action... actions) {
    return faults.stream().anyMatch(fault -> List.of(actions).contains(fault.action()));
  }
}
