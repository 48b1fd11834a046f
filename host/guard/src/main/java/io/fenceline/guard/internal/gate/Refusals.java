package io.fenceline.guard.internal.gate;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Counts and reports the writes that had no permit, since libraries swallow their exceptions. */
public final class Refusals {
  /** Temporary files have a new name each time. */
  private static final int MAX_DESTINATIONS = 1_000;

  private static final LongAdder COUNT = new LongAdder();
  private static final Set<String> DESTINATIONS = new LinkedHashSet<>();
  private static final Set<String> WITH_TICKETS = new HashSet<>();

  /** Once a set is full, files are reported by their directories, and the oldest are forgotten. */
  private static final Set<String> OVERFLOW = new LinkedHashSet<>();

  private static volatile Consumer<Gate.Report> log = Refusals::print;

  private Refusals() {}

  public static long count() {
    return COUNT.sum();
  }

  public static synchronized List<String> destinations() {
    return List.copyOf(DESTINATIONS);
  }

  public static void reportTo(Consumer<Gate.Report> value) {
    log = value;
  }

  static void record(Destination destination, boolean refused) {
    COUNT.increment();
    String declaration = destination.declaration();
    if (isNew(DESTINATIONS, declaration)) {
      report(new Gate.Report(declaration, refused, null, Callers.trace()));
    }
  }

  /** It had tickets, so it is not counted, and needs no declaration. */
  static void recordWithTickets(Destination destination, Exception why, boolean refused) {
    String declaration = destination.declaration();
    // A lapsed lease must not use up the one report that a revoke would get.
    Object kind = why instanceof Refused refusal ? refusal.reason() : why.getClass();
    if (isNew(WITH_TICKETS, kind + " " + declaration)) {
      report(new Gate.Report(declaration, refused, why, Callers.trace()));
    }
  }

  private static void report(Gate.Report report) {
    try (Permit.Scope own = Permit.outside()) {
      if (isExiting()) {
        print(report);
      } else {
        log.accept(report);
      }
    }
  }

  /** A logging library may have been shut down by then, and would drop the report. */
  private static boolean isExiting() {
    try {
      return Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
    } catch (IllegalStateException exiting) {
      return true;
    }
  }

  private static synchronized boolean isNew(Set<String> reported, String name) {
    if (reported.size() < MAX_DESTINATIONS || reported.contains(name)) {
      return reported.add(name);
    }
    if (OVERFLOW.size() > MAX_DESTINATIONS) {
      OVERFLOW.remove(OVERFLOW.iterator().next());
    }
    return OVERFLOW.add(name.replaceFirst("/[^/]*$", ""));
  }

  private static void print(Gate.Report report) {
    StringWriter text = new StringWriter();
    text.write(
        report.cause() != null
            ? "fenceline: " + report.unstopped() + "\n"
            : """
            fenceline: %s a write to %s, which had no permit. Write patient data inside guard.run, \
            and give other threads a HandOff. If this destination never gets any, add:
              Gate.declare("%s");
            """
                .formatted(
                    report.refused() ? "refused" : "would refuse",
                    report.destination(),
                    report.destination().replace("\\", "\\\\").replace("\"", "\\\"")));
    report.stack().printStackTrace(new PrintWriter(text));
    System.err.print(text);
  }
}
