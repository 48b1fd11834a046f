package io.fenceline.checker;

import io.fenceline.checker.Faults.Fault;
import io.fenceline.checker.Fleet.Life;
import java.util.List;

/** How long the components that a split had stopped took to hold a lease again. */
final class Recovery {
  /** A component that ended this soon after the heal had no fair chance to recover. */
  private static final long CHANCE_MICROS = 5_000_000;

  private Recovery() {}

  /** Milliseconds from the heal, as one sample for each healed split. */
  static List<Sample> ofSplits(Faults faults, Fleet fleet) {
    return faults.applied.stream()
        .filter(fault -> fault.kind().equals("split") && fault.lifted() != Fleet.NEVER)
        .map(fault -> of(fault, fleet))
        .toList();
  }

  private static Sample of(Fault split, Fleet fleet) {
    long healed = split.lifted();
    return new Sample(
        split.hit().stream()
            .mapToObj(fleet::get)
            .filter(life -> life.started < healed && !life.leasedAt(healed))
            .filter(life -> regained(life, healed) || life.ended > healed + CHANCE_MICROS)
            .mapToDouble(life ->
                regained(life, healed)
                    ? (life.next(true, healed) - healed) / 1e3
                    : Double.POSITIVE_INFINITY));
  }

  private static boolean regained(Life life, long healed) {
    return life.next(true, healed) != Fleet.NEVER;
  }
}
