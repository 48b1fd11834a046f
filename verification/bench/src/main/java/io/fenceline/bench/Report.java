package io.fenceline.bench;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Builds a benchmark's line of JSON. */
final class Report {
  private Report() {}

  static ObjectNode of(String benchmark) {
    return JsonNodeFactory.instance.objectNode().put("benchmark", benchmark);
  }

  static void putLatency(ObjectNode report, String name, Histogram nanos, TimeUnit unit) {
    double nanosPerUnit = (double) unit.toNanos(1);
    report
        .putObject(name)
        .put("p50", rounded(nanos.getValueAtPercentile(50) / nanosPerUnit))
        .put("p99", rounded(nanos.getValueAtPercentile(99) / nanosPerUnit))
        .put("p999", rounded(nanos.getValueAtPercentile(99.9) / nanosPerUnit))
        .put("max", rounded(nanos.getMaxValue() / nanosPerUnit));
  }

  /** Says when the measured load ran, in milliseconds since 1970. */
  static void putMeasured(ObjectNode report, long fromMillis, long toMillis) {
    report.putArray("measured_ms").add(fromMillis).add(toMillis);
  }

  static long perSecond(long count, long nanos) {
    return Math.round(count * 1e9 / nanos);
  }

  static double rounded(double value) {
    return Math.round(value * 100) / 100.0;
  }

  static long cpuNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
