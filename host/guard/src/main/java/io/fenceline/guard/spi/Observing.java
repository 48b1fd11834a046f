package io.fenceline.guard.spi;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.gate.WriteGate;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Lets a service whose gate only observes learn what would be refused. Each text is reported once.
 * It must name code, tables and remedies, and no data.
 */
public final class Observing {
  /** For code that has no logger. */
  public static final Consumer<String> STANDARD_ERROR =
      text -> System.err.println("fenceline: " + text);

  private static final int MAX_REPORTED = 10_000;
  private static final Set<String> REPORTED = ConcurrentHashMap.newKeySet();

  private Observing() {}

  public static boolean isOn() {
    return WriteGate.isObserving();
  }

  /** Whether the caller must refuse this. If not, it has been reported. */
  public static boolean refuses(String what, Consumer<String> log) {
    boolean observes = isOn();
    if (observes) {
      reportOnce("would refuse " + what, log);
    }
    return !observes;
  }

  /** As {@link #refuses}, for a refusal that might go unseen unless it too is reported. */
  public static boolean refusesAloud(String what, Consumer<String> log) {
    boolean refuses = refuses(what, log);
    if (refuses) {
      reportOnce("refused " + what, log);
    }
    return refuses;
  }

  public static void reportOnce(String text, Consumer<String> log) {
    if (REPORTED.size() < MAX_REPORTED && REPORTED.add(text)) {
      try (Permit.Scope own = Permit.outside()) {
        log.accept(text);
      }
    }
  }
}
