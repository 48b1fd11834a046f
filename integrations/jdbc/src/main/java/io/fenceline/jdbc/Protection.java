package io.fenceline.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/** The SQL that makes unchecked queries of a table fail, for a migration written in Java. */
public final class Protection {
  private Protection() {}

  /**
   * Creates the schema {@code fenceline_guard}. After it, a superuser calls {@code
   * fenceline_guard.hide_values('role')} for each component's role, and each table's owner calls
   * {@code fenceline_guard.protect('table')}.
   */
  public static String script() throws IOException {
    try (InputStream script = Protection.class.getResourceAsStream("protect.sql")) {
      return new String(Objects.requireNonNull(script).readAllBytes(), UTF_8);
    }
  }
}
