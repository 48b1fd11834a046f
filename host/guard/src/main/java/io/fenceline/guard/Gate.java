package io.fenceline.guard;

import io.fenceline.guard.internal.gate.Declarations;
import io.fenceline.guard.internal.gate.Exemptions;
import io.fenceline.guard.internal.gate.Refusals;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The write gate. Once a JVM has opened a guard that intercepts, a write to a file, a socket or a
 * child process needs a current permit, unless it is declared or exempt. The gate belongs to the
 * JVM, and stays when the guard is closed, as the data that its effects left in memory does.
 */
public final class Gate {
  private Gate() {}

  /**
   * Declares destinations as carrying no patient data, so that writes to them need no permit. Work
   * whose tickets fail their check can write there only in an {@linkplain #exempt exempt} scope.
   * The system property {@code fenceline.gate.declare} may list more, with commas between them.
   *
   * @param destinations each one of {@code file:PATH} for a file, a directory or a Unix socket,
   *     where {@code *} stands for any part of one name; {@code address:HOST:PORT}; {@code
   *     listener:PORT} for the connections accepted there; {@code program:NAME}; {@code
   *     cache:PREFIX} for the caches of Caffeine's or Guava's that classes with such names fill; or
   *     {@code code:PREFIX} for the files and sockets that classes with such names write to
   * @throws IllegalArgumentException if one is malformed, in which case none is declared
   */
  public static void declare(String... destinations) {
    Declarations.COMPONENTS.add(List.of(destinations));
  }

  /**
   * Lets this thread's writes pass until the scope is closed, because they carry no patient data or
   * the caller holds a permit for them. It does not reach into a permit made current inside it.
   */
  public static Permit.Scope exempt() {
    return Exemptions.enter();
  }

  /**
   * For an integration that guards a client library. A socket that the library writes to, in this
   * scope or on a thread started in it, is the integration's own and needs no permit from then on.
   *
   * @param library how the names of the library's classes start
   */
  public static Permit.Scope ownConnections(String library) {
    return Exemptions.ownConnections(library);
  }

  /** How many writes had no permit. A write refused for a revoke or a lapsed lease is not one. */
  public static long refusals() {
    return Refusals.count();
  }

  /** The first 1,000 destinations of those writes, each as {@link #declare} takes it. */
  public static List<String> refusedDestinations() {
    return Refusals.destinations();
  }

  /** Sends reports there, on the writing thread, and no longer to standard error. */
  public static void reportTo(Consumer<Report> log) {
    Refusals.reportTo(log);
  }

  /**
   * The first write to a destination with no permit, or the first of a unit of work that could get
   * none.
   *
   * @param destination as {@link #declare} takes it
   * @param refused false if the gate only observes
   * @param cause null if the write had no tickets, and otherwise why it could get no permit
   * @param stack shows who wrote
   */
  public record Report(
      String destination, boolean refused, @Nullable Exception cause, Throwable stack) {
    /** What to tell of a write that has a {@link #cause}. */
    public String unstopped() {
      if (refused) {
        return "refused a write to %s: %s".formatted(destination, cause);
      }
      return "let a write to %s through, only because the gate observes. It would be refused: %s"
          .formatted(destination, cause);
    }
  }
}
