package io.fenceline.guard.internal.gate;

import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.NestedPermit;
import io.fenceline.guard.internal.core.OpenEffect;
import java.io.IOException;

/** Tells the current work of a failed write whose exception may never reach it. */
public final class Losses {
  private Losses() {}

  /** The work cannot end well, whoever catches the exception. */
  public static IOException record(IOException failure) {
    OpenEffect effect = OpenEffect.inProgress();
    if (effect != null) {
      effect.lose(failure);
    }
    NestedPermit current = NestedPermit.current();
    Refused refused = Refused.find(failure);
    if (current != null && refused != null) {
      current.reportSwallowed(refused);
    }
    return failure;
  }

  /**
   * Code that gets the exception may still write the bytes another way, so only this one counts.
   */
  public static IOException recordIfPrinting(IOException failure) {
    return NestedPermit.current() != null && Callers.isPrinting() ? record(failure) : failure;
  }
}
