package io.fenceline.bench.size;

import com.google.common.base.CaseFormat;
import com.google.common.base.Splitter;
import java.util.List;

/** A step of a run, which is written as {@code load=10e6} or {@code cold-start}. */
record Step(Kind kind, long amount) {
  /** verification/bench/README.md says what each does. */
  enum Kind {
    LOAD,
    PEAK,
    UNCACHED,
    SIZES,
    NEW_HOSTS,
    COLD_START,
    AWAY,
    EMPTIED,
    MASS,
    MIDNIGHT,
    AFFECTED,
    READERS,
    PROOFS
  }

  static Step parse(String text) {
    List<String> parts = Splitter.on('=').limit(2).splitToList(text);
    Kind kind =
        Kind.valueOf(CaseFormat.LOWER_HYPHEN.to(CaseFormat.UPPER_UNDERSCORE, parts.getFirst()));
    long amount = parts.size() == 1 ? 1 : (long) Double.parseDouble(parts.getLast());
    if (amount < 1) {
      throw new IllegalArgumentException("its amount must be at least 1");
    }
    return new Step(kind, amount);
  }

  @Override
  public String toString() {
    return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, kind.name())
        + (amount == 1 ? "" : "=" + amount);
  }
}
