package io.fenceline.drill.workload;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Workloads for tests. */
public final class Workloads {
  private static final String BASE =
      """
      {"seed": 1, "duration_s": 60, "log_nodes": 5,
       "fleet": {"hosts": 4, "importer": 10, "cache": 10, "view_builder": 10, "exporter": 10, "idle_share": 0.1},
       "grants": {"count": 10000, "patients": 3000, "apps": 20, "app_zipf": 1.0},
       "jobs": {"backlog": 100, "per_s": 10, "grant_zipf": 0.9, "effect_ms": {"p50": 5, "p99": 25},
                "delayed_share": 0.2, "delay_s": 5}%s}
      """;

  private Workloads() {}

  /** A small workload with further top-level fields, in which ' stands for ". */
  public static Workload with(String fields) {
    return parse(textWith(fields));
  }

  public static Plan faults(String faults) {
    return new Plan(with("'faults': [" + faults + "]"));
  }

  static String textWith(String fields) {
    return BASE.formatted(fields.isEmpty() ? "" : ", " + fields.replace('\'', '"'));
  }

  static Workload parse(String json) {
    try {
      Path file = Files.writeString(Files.createTempFile("workload", ".json"), json);
      try {
        return Workload.read(file);
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
