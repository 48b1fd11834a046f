package io.fenceline.guard.internal.gate;

import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.NestedPermit;
import io.fenceline.guard.spi.ApplicationCode;
import java.lang.StackWalker.StackFrame;
import org.jspecify.annotations.Nullable;

/**
 * Decides one line of a log or of standard output. A log must never fail its caller, so work whose
 * tickets fail their check still gets a line, which has nothing that the work gave it.
 */
public final class LogLines {
  private LogLines() {}

  /** Whether this thread's tickets fail their check, so that its line may be withheld. */
  public static boolean isStale() {
    return HeldLine.objection() != null;
  }

  /**
   * What to write in place of this thread's line, or null if that passes.
   *
   * @param thrown the exception that comes with the line
   */
  public static @Nullable String substitute(@Nullable Throwable thrown) {
    return decide(thrown, false);
  }

  /** The same for text that may be the program's result, so that its job must not pass for done. */
  public static @Nullable String substituteOutput() {
    return decide(null, true);
  }

  private static @Nullable String decide(@Nullable Throwable thrown, boolean isOutput) {
    Exception why = HeldLine.objection();
    if (why == null) {
      return null;
    }
    StackFrame site = Callers.lineWriter().orElse(null);
    // Fenceline's own lines quote no data, but an exception is the application's.
    if (thrown == null
        && !HeldLine.isAtQueuedEvent()
        && site != null
        && ApplicationCode.isFencelines(site.getDeclaringClass())) {
      return null;
    }
    if (!WriteGate.isEnforcing()) {
      String writer = site == null ? Callers.writer() : site.getClassName();
      Refusals.recordWithTickets(new Destination.Unnamed(writer), why, false);
      return null;
    }
    if (isOutput && why instanceof Refused refused) {
      NestedPermit.reportIfPassing(refused);
    }
    return "fenceline: withheld a line%s%s (%s)"
        .formatted(
            site == null ? "" : " of " + site.toStackTraceElement(),
            thrown == null ? "" : " with " + thrown.getClass().getName(),
            why.getMessage());
  }
}
