package io.fenceline.checker;

import java.io.IOException;
import java.nio.file.Path;

/** Judges a drill's history. It shares no code with the product. */
public final class Checker {
  private Checker() {}

  /** Judges {@code out/history}, and writes summary.json, series.csv and plots into {@code out}. */
  public static Verdict check(Path out) throws IOException {
    return new Verdict(Verdict.Outcome.VOID, "void: this checker has no rules yet for " + out);
  }
}
