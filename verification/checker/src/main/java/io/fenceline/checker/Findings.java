package io.fenceline.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** The broken promises found so far, and the reasons why the run may show nothing. */
final class Findings {
  /** The promises. Their names, in lower case, are summary.json's. */
  enum Violation {
    LATE_EFFECTS,
    EFFECTS_AFTER_COMPLETE,
    RESURRECTED_READS,
    LOST_EPOCHS,
    FALSE_RECEIPTS,
    INCOMPLETE_RECEIPTS,
    WRONG_REFUSALS,
    LOST_JOBS;

    String key() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private static final int EXAMPLES_OF_EACH = 10;

  private final Map<Violation, Long> counts = new EnumMap<>(Violation.class);
  final List<String> examples = new ArrayList<>();
  final List<String> voidReasons = new ArrayList<>();

  void add(Violation violation, Supplier<String> example) {
    if (counts.merge(violation, 1L, Long::sum) <= EXAMPLES_OF_EACH) {
      examples.add(violation.key() + ": " + example.get());
    }
  }

  long count(Violation violation) {
    return counts.getOrDefault(violation, 0L);
  }

  /** A promise that was seen to break stays broken, whatever else went wrong with the run. */
  Verdict.Outcome outcome() {
    if (!counts.isEmpty()) {
      return Verdict.Outcome.BROKEN;
    }
    return voidReasons.isEmpty() ? Verdict.Outcome.HELD : Verdict.Outcome.VOID;
  }
}
