package io.fenceline.drill.workload;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * Says whose each grant is, by arithmetic alone. A patient's grants have neighbouring numbers.
 * Grants made during the run follow the loaded ones, and each has a new patient.
 */
public final class Population {
  private final int count;
  private final int patients;
  private final double grantZipf;
  private final Shuffle byApp;
  private final Shuffle byHeat;

  /** App n has the places from the end of app n - 1 to its own end. App 0 is the largest. */
  private final int[] appEnds;

  public Population(Workload workload) {
    count = workload.grants().count();
    patients = workload.grants().patients();
    grantZipf = workload.jobs().grantZipf();
    SplittableRandom random = workload.random("population");
    byApp = Shuffle.of(count, 0.618_034, random);
    byHeat = Shuffle.of(count, 0.414_214, random);
    appEnds = appEnds(workload.grants());
  }

  public int loaded() {
    return count;
  }

  public int patientOf(int grant) {
    return grant < count ? (int) ((long) grant * patients / count) : patients + grant - count;
  }

  public int appOf(int grant) {
    int place = byApp.forward(grant % count);
    int found = Arrays.binarySearch(appEnds, place);
    return found >= 0 ? found + 1 : -found - 1;
  }

  /** Tells a patient's grants apart. */
  public int scopeOf(int grant) {
    return grant < count ? grant - firstGrantOf(patientOf(grant)) : 0;
  }

  /** The loaded grants of one of the loaded patients. */
  public IntStream grantsOf(int patient) {
    return IntStream.range(firstGrantOf(patient), firstGrantOf(patient + 1));
  }

  /** How many of the loaded grants an app has. */
  public int sizeOf(int app) {
    return app < appEnds.length ? appEnds[app] - startOf(app) : 0;
  }

  /** An app's n-th grant, for n below its {@link #sizeOf size}. */
  public int grantOf(int app, int n) {
    return byApp.backward(startOf(app) + n);
  }

  public List<Integer> oneGrantOfEachApp() {
    return IntStream.range(0, appEnds.length).mapToObj(app -> grantOf(app, 0)).toList();
  }

  /** Draws grants with the jobs' skew. */
  public IntSupplier hotGrants(SplittableRandom random) {
    DiscreteSampler ranks = RejectionInversionZipfSampler.of(random::nextLong, count, grantZipf);
    return () -> byHeat.forward(ranks.sample() - 1);
  }

  private int startOf(int app) {
    return app == 0 ? 0 : appEnds[app - 1];
  }

  private int firstGrantOf(int patient) {
    return (int) Math.ceilDiv((long) patient * count, patients);
  }

  /** Sizes never rise with the app's number. Apps that are left without a grant are left out. */
  private static int[] appEnds(Workload.Grants grants) {
    double[] weights =
        IntStream.rangeClosed(1, grants.apps())
            .mapToDouble(rank -> Math.pow(rank, -grants.appZipf()))
            .toArray();
    double total = Arrays.stream(weights).sum();
    int[] sizes =
        Arrays.stream(weights).mapToInt(w -> (int) (grants.count() * w / total)).toArray();
    for (int app = 0, left = grants.count() - Arrays.stream(sizes).sum(); left > 0; left--) {
      sizes[app++ % sizes.length]++;
    }
    Arrays.parallelPrefix(sizes, Integer::sum);
    return Arrays.stream(sizes).distinct().toArray();
  }

  /** A permutation of 0 to size - 1 that sends neighbours far apart, and needs no memory. */
  private record Shuffle(long size, long step, long inverse, long offset) {
    static Shuffle of(int size, double spread, SplittableRandom random) {
      BigInteger modulus = BigInteger.valueOf(size);
      BigInteger step = BigInteger.valueOf(1 + (long) (size * spread));
      while (!step.gcd(modulus).equals(BigInteger.ONE)) {
        step = step.add(BigInteger.ONE);
      }
      return new Shuffle(
          size, step.longValue(), step.modInverse(modulus).longValue(), random.nextInt(size));
    }

    int forward(int value) {
      return (int) ((value * step + offset) % size);
    }

    int backward(int place) {
      return (int) ((place + size - offset) % size * inverse % size);
    }
  }
}
