package io.fenceline.checker;

import java.util.stream.DoubleStream;

/** Exact percentiles by nearest rank. An empty sample's are 0. */
final class Sample {
  private final double[] sorted;

  Sample(DoubleStream values) {
    sorted = values.sorted().toArray();
  }

  double percentile(double percent) {
    int rank = (int) Math.ceil(sorted.length * percent / 100 - 1e-9);
    return sorted.length == 0 ? 0 : sorted[Math.max(0, rank - 1)];
  }

  double max() {
    return percentile(100);
  }
}
