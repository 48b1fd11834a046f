package io.fenceline.checker;

import io.fenceline.checker.Line.Gauge;
import io.fenceline.checker.Line.Metric;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The measured run, second by second. */
final class Series {
  /** The columns of series.csv. A revoke belongs to the second in which it was due. */
  enum Column {
    REVOKES_SENT,
    COMPLETE_P50_MS,
    COMPLETE_P99_MS,
    COMPLETE_MAX_MS,
    EFFECTS,
    REFUSED_REVOKED,
    REFUSED_LEASE_EXPIRED,
    COMPONENTS_LEASED,
    QUEUE_DEPTH,
    CPU_CORES,
    LOG_REQUESTS_PER_S
  }

  /** A gauge's reading stands until the next, but for no longer than this. */
  private static final int READING_SECONDS = 3;

  final Map<String, Double> meanCoresByRole = new LinkedHashMap<>();
  private final long startMicros;
  private final int seconds;
  private final Map<Column, double[]> columns = new EnumMap<>(Column.class);

  Series(History history, Latency latency, Fleet fleet) {
    startMicros = history.start.micros();
    seconds = Math.max(1, (int) Math.ceil(history.run.durationS()));
    for (int second = 0; second < seconds; second++) {
      Sample complete = latency.toComplete(second, 1);
      get(Column.REVOKES_SENT)[second] = latency.dueIn(second).size();
      get(Column.COMPLETE_P50_MS)[second] = complete.percentile(50);
      get(Column.COMPLETE_P99_MS)[second] = complete.percentile(99);
      get(Column.COMPLETE_MAX_MS)[second] = complete.max();
      get(Column.COMPONENTS_LEASED)[second] =
          (double) fleet.leasedAt(startMicros + second * 1_000_000L);
    }
    columns.put(Column.QUEUE_DEPTH, sum(history, Metric.QUEUE_DEPTH, ""));
    columns.put(Column.CPU_CORES, sum(history, Metric.CPU_CORES, ""));
    columns.put(Column.LOG_REQUESTS_PER_S, logRequests(history));
    for (String role : List.of("log", "feeder", "agent", "components", "drill")) {
      double[] cores = sum(history, Metric.CPU_CORES, role + "/");
      meanCoresByRole.put(role, Arrays.stream(cores).average().orElse(0));
    }
  }

  double[] get(Column column) {
    return columns.computeIfAbsent(column, _ -> new double[seconds]);
  }

  double mean(Column column) {
    return Arrays.stream(get(column)).average().orElse(0);
  }

  double max(Column column) {
    return Arrays.stream(get(column)).max().orElse(0);
  }

  void count(Column column, Stamp at) {
    long second = secondOf(at);
    if (second >= 0 && second < seconds) {
      get(column)[(int) second]++;
    }
  }

  String csv() {
    Stream<String> names = Stream.of(Column.values()).map(c -> c.name().toLowerCase(Locale.ROOT));
    return names.collect(Collectors.joining(",", "second,", "\n"))
        + IntStream.range(0, seconds).mapToObj(this::row).collect(Collectors.joining());
  }

  private String row(int second) {
    return Stream.of(Column.values())
        .map(column -> String.format(Locale.ROOT, "%.3f", get(column)[second]))
        .map(value -> value.replace(".000", ""))
        .collect(Collectors.joining(",", second + ",", "\n"));
  }

  private long secondOf(Stamp at) {
    return Math.floorDiv(at.micros() - startMicros, 1_000_000);
  }

  /**
   * A node's reading is its rate since the one before, so it also stands for the seconds between
   * them. Carried forward, it would count a dead node's agents again beside their new node.
   */
  private double[] logRequests(History history) {
    Map<String, TreeMap<Long, Double>> nodes = new HashMap<>();
    for (var reading : history.all(Gauge.class)) {
      if (reading.line().metric() == Metric.LOG_REQUESTS_PER_S) {
        nodes
            .computeIfAbsent(reading.line().source(), _ -> new TreeMap<>())
            .merge(secondOf(reading.at()), reading.line().value(), Math::max);
      }
    }
    return LongStream.range(0, seconds)
        .mapToDouble(second ->
            nodes.values().stream()
                .map(readings -> readings.ceilingEntry(second))
                .mapToDouble(next -> next == null ? 0 : next.getValue())
                .sum())
        .toArray();
  }

  private double[] sum(History history, Metric metric, String sourcePrefix) {
    Map<String, double[]> sources = new HashMap<>();
    for (var reading : history.all(Gauge.class)) {
      if (reading.line().metric() == metric && reading.line().source().startsWith(sourcePrefix)) {
        double[] values =
            sources.computeIfAbsent(reading.line().source(), _ -> new double[seconds]);
        long second = secondOf(reading.at());
        int to = Math.clamp(second + READING_SECONDS, 0, seconds);
        Arrays.fill(values, Math.clamp(second, 0, seconds), to, reading.line().value());
      }
    }
    return IntStream.range(0, seconds)
        .mapToDouble(s -> sources.values().stream().mapToDouble(v -> v[s]).sum())
        .toArray();
  }
}
