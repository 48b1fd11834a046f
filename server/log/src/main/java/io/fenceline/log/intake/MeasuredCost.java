package io.fenceline.log.intake;

/** What one kind of request has lately taken of the core's thread, for each unit of its weight. */
final class MeasuredCost {
  /** Each request also costs something on other threads, however quickly it is applied. */
  private static final long LEAST_NANOS = 1_000;

  /** The first requests of a kind run cold code. */
  private static final long FIRST_NANOS = 10_000;

  private static final long REMEMBERED_WEIGHT = 10_000;

  /** A time beyond this, and many times the usual one, is mostly a pause of the whole process. */
  private static final long PAUSE_NANOS = 50_000_000;

  private long weight = REMEMBERED_WEIGHT / 10;
  private long nanos = weight * FIRST_NANOS;

  void took(int itsWeight, long itsNanos) {
    nanos += Math.min(itsNanos, PAUSE_NANOS + 8 * nanosFor(itsWeight));
    weight += itsWeight;
    if (weight > REMEMBERED_WEIGHT) {
      weight /= 2;
      nanos /= 2;
    }
  }

  long nanosFor(int anyWeight) {
    return Math.max(LEAST_NANOS, nanos / weight) * anyWeight;
  }
}
