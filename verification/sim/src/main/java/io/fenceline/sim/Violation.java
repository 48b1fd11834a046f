package io.fenceline.sim;

import java.util.function.Supplier;

/** A broken promise. It ends the simulation. */
final class Violation extends RuntimeException {
  /** Which promise broke. */
  enum Kind {
    LATE_EFFECT,
    EFFECT_AFTER_SEAL,
    LOST_EPOCH,
    FALSE_RECEIPT,
    WRONG_REFUSAL,
    REPLICAS_DIFFER,
    HEALTHY_WORKER_KILLED,
    NO_PROGRESS
  }

  Violation(Kind kind, String detail) {
    super(kind + ": " + detail.replaceAll("\\s+", " "));
  }

  static void unless(boolean held, Kind kind, Supplier<String> detail) {
    if (!held) {
      throw new Violation(kind, detail.get());
    }
  }
}
