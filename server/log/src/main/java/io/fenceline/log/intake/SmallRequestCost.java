package io.fenceline.log.intake;

/** What small requests have lately taken of the core's thread, for each unit of their weight. */
final class SmallRequestCost {
  /** The mean covers about so much weight, which a storm replaces in a second or two. */
  private static final long REMEMBERED_WEIGHT = 100_000;

  private long weight;
  private long nanos;

  void applied(int itsWeight, long itsNanos) {
    weight += itsWeight;
    nanos += itsNanos;
    if (weight > REMEMBERED_WEIGHT) {
      weight /= 2;
      nanos /= 2;
    }
  }

  long nanosFor(int anyWeight) {
    return weight == 0 ? 0 : nanos / weight * anyWeight;
  }
}
