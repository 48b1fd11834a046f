package io.fenceline.guard.internal.gate;

import java.util.List;
import java.util.function.BiPredicate;

/**
 * The gates of this library's copies in other class loaders, as in a server with two applications.
 * Each sees every write of the JVM, but knows only its own permits and declarations.
 */
public final class OtherCopies {
  /**
   * Each takes a {@link Destination#key} and a writer. The types are the JDK's, which all share.
   */
  private static volatile List<BiPredicate<Object, String>> gates = List.of();

  private static final BiPredicate<Object, String> OWN = OtherCopies::decidesHere;

  private OtherCopies() {}

  private static boolean decidesHere(Object key, String writer) {
    return WriteGate.isOn()
        && (WriteGate.passesThread()
            || !WriteGate.tickets().isEmpty()
            || Callers.isOwn(writer)
            || Exemptions.ownsConnectionsOf(writer)
            || Declarations.COMPONENTS.cover(key, writer)
            || Declarations.INTEGRATIONS.cover(key, writer));
  }

  /** Adds this copy to the JVM's one list. */
  public static void join(List<BiPredicate<Object, String>> all) {
    all.add(OWN);
    gates = all;
  }

  /** Whether another of them will decide on this thread's write. */
  static boolean claim(Destination destination, String writer) {
    return gates.stream()
        .anyMatch(gate -> !gate.equals(OWN) && gate.test(destination.key(), writer));
  }
}
