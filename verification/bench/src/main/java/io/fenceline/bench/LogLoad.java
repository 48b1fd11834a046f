package io.fenceline.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.fenceline.client.FencelineClient;
import io.fenceline.drill.load.NodeCounters;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/** Reads the log nodes' metrics each second, to show what a fleet asks of them. */
final class LogLoad {
  private final FencelineClient client;
  private final Map<String, NavigableMap<Integer, NodeCounters>> readings = new LinkedHashMap<>();
  private volatile int samples;

  LogLoad(FencelineClient client, List<String> nodes) {
    this.client = client;
    nodes.forEach(node -> readings.put(node, new ConcurrentSkipListMap<>()));
  }

  /** One thread calls this. An answer that comes after the next call is dropped. */
  void sample() {
    int sample = samples;
    samples = sample + 1;
    readings.forEach((node, answers) -> {
      var _ =
          client
              .metrics(node)
              .thenAcceptAsync(text -> {
                if (samples == sample + 1) {
                  answers.put(sample, NodeCounters.parse(text));
                }
              });
    });
  }

  ArrayNode series() {
    return series(List.copyOf(readings.values()), samples);
  }

  /** What changed between each sample and the next. */
  static ArrayNode series(List<NavigableMap<Integer, NodeCounters>> nodes, int samples) {
    ArrayNode series = JsonNodeFactory.instance.arrayNode();
    for (int i = 1; i < samples; i++) {
      int sample = i;
      series
          .addObject()
          .put("nodes", nodes.stream().filter(node -> node.containsKey(sample)).count())
          .put("renewals", Math.round(growth(nodes, i, NodeCounters::renewals).sum()))
          .put("resumes", Math.round(growth(nodes, i, NodeCounters::resumes).sum()))
          .put("handshakes", Math.round(growth(nodes, i, NodeCounters::handshakes).sum()))
          .put("reports", Math.round(growth(nodes, i, NodeCounters::reports).sum()))
          .put(
              "busiest_cores",
              Report.rounded(growth(nodes, i, NodeCounters::cpuSeconds).max().orElse(0)))
          .put("all_cores", Report.rounded(growth(nodes, i, NodeCounters::cpuSeconds).sum()))
          .put("new_terms", term(nodes, i - 1) == 0 ? 0 : term(nodes, i) - term(nodes, i - 1));
    }
    return series;
  }

  private static long term(List<NavigableMap<Integer, NodeCounters>> nodes, int sample) {
    return nodes.stream()
        .flatMap(node -> node.headMap(sample, true).values().stream())
        .mapToLong(reading -> (long) reading.term())
        .max()
        .orElse(0);
  }

  /** Spreads a node's growth over the samples that it missed. One that restarted has none. */
  private static DoubleStream growth(
      List<NavigableMap<Integer, NodeCounters>> nodes,
      int sample,
      ToDoubleFunction<NodeCounters> counter) {
    return nodes.stream()
        .mapToDouble(node -> {
          var before = node.lowerEntry(sample);
          var after = node.ceilingEntry(sample);
          if (before == null || after == null) {
            return 0;
          }
          double growth =
              counter.applyAsDouble(after.getValue()) - counter.applyAsDouble(before.getValue());
          return Math.max(0, growth) / (after.getKey() - before.getKey());
        });
  }
}
