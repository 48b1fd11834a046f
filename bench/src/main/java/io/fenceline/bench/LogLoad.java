package io.fenceline.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.fenceline.client.FencelineClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;

/** Reads the log nodes' metrics now and then, to show what a fleet asks of them. */
final class LogLoad {
  private final FencelineClient client;
  private final List<String> nodes;
  private final List<List<CompletableFuture<String>>> samples = new ArrayList<>();

  LogLoad(FencelineClient client, List<String> nodes) {
    this.client = client;
    this.nodes = nodes;
  }

  void sample() {
    samples.add(nodes.stream().map(client::metrics).toList());
  }

  /** What changed between each sample and the next; null where a node gave no answer. */
  ArrayNode series() {
    ArrayNode series = JsonNodeFactory.instance.arrayNode();
    for (int i = 1; i < samples.size(); i++) {
      if (!answered(i - 1) || !answered(i)) {
        series.addNull();
        continue;
      }
      Predicate<String> cpu = line -> line.startsWith("process_cpu_time_ns_total");
      series
          .addObject()
          .put("renewals", messages(i, "renew"))
          .put("resumes", messages(i, "subscribe"))
          .put("handshakes", messages(i, "hello"))
          .put("reports", messages(i, "report"))
          .put("busiest_cores", Report.rounded(growth(i, cpu).max().orElseThrow() / 1e9))
          .put("all_cores", Report.rounded(growth(i, cpu).sum() / 1e9))
          .put("new_terms", growth(i, line -> line.startsWith("fenceline_term")).max().orElse(0));
    }
    return series;
  }

  private double messages(int sample, String kind) {
    String label = '"' + kind + '"';
    return growth(
            sample,
            line -> line.startsWith("fenceline_agent_messages_total") && line.contains(label))
        .sum();
  }

  private boolean answered(int sample) {
    return samples.get(sample).stream()
        .allMatch(text -> text.isDone() && !text.isCompletedExceptionally());
  }

  private DoubleStream growth(int sample, Predicate<String> lines) {
    DoubleStream.Builder growth = DoubleStream.builder();
    for (int node = 0; node < nodes.size(); node++) {
      growth.add(sum(sample, node, lines) - sum(sample - 1, node, lines));
    }
    return growth.build();
  }

  private double sum(int sample, int node, Predicate<String> lines) {
    return samples
        .get(sample)
        .get(node)
        .resultNow()
        .lines()
        .filter(lines)
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }
}
