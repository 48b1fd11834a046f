package io.fenceline.guard.internal.gate;

import io.fenceline.guard.Permit;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The scopes in which a thread writes with no permit of the gate's. */
public final class Exemptions {
  /** A scope holds only under the permit that was current when it was entered. */
  private record Exemption(@Nullable Permit under) {}

  private static final ThreadLocal<@Nullable Exemption> CURRENT = new ThreadLocal<>();
  private static final ThreadLocal<@Nullable String> LIBRARY = new InheritableThreadLocal<>();

  private Exemptions() {}

  public static Permit.Scope enter() {
    Exemption before = CURRENT.get();
    CURRENT.set(new Exemption(Permit.current()));
    return () -> CURRENT.set(before);
  }

  public static boolean isExempt() {
    Exemption exemption = CURRENT.get();
    return exemption != null && Objects.equals(exemption.under(), Permit.current());
  }

  public static Permit.Scope ownConnections(String library) {
    String before = LIBRARY.get();
    LIBRARY.set(library);
    return () -> LIBRARY.set(before);
  }

  /** Whether that class is of the library whose connections this thread makes. */
  static boolean ownsConnectionsOf(String writer) {
    String library = LIBRARY.get();
    return library != null && writer.startsWith(library);
  }
}
