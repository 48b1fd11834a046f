package io.fenceline.guard.internal.intercept;

import java.lang.instrument.Instrumentation;
import org.jspecify.annotations.Nullable;

/** The class that the JVM calls as an agent. The system class loader loads it, maybe as a copy. */
public final class AgentEntry {
  private static volatile @Nullable Instrumentation given;

  private AgentEntry() {}

  public static void agentmain(String arguments, Instrumentation instrumentation) {
    given = instrumentation;
  }

  /** Hands it over once, so that no other code finds it here. */
  public static @Nullable Instrumentation take() {
    Instrumentation instrumentation = given;
    given = null;
    return instrumentation;
  }
}
