package io.fenceline.cli.common;

import io.fenceline.receipt.Target;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The parts of a grant. */
public final class TargetOptions {
  @Option(names = "--patient", paramLabel = "ID", order = 1, description = "Whose records.")
  public @Nullable String patient;

  @Option(names = "--app", paramLabel = "ID", order = 2, description = "Which app.")
  public @Nullable String app;

  @Option(names = "--scope", paramLabel = "NAME", order = 3, description = "Which records.")
  public @Nullable String scope;

  public boolean isGiven() {
    return patient != null || app != null || scope != null;
  }

  public Target target() {
    return new Target(part("--patient", patient), part("--app", app), part("--scope", scope));
  }

  /** An unset shell variable must not widen a revoke from one grant to a whole app. */
  public static String part(String option, @Nullable String value) {
    if (value != null && value.isEmpty()) {
      throw new IllegalArgumentException(option + " is empty");
    }

    return value == null ? "" : value;
  }
}
