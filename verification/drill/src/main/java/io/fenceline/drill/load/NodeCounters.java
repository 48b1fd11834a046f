package io.fenceline.drill.load;

import java.util.List;

/** What a log node's page of metrics says of the load on it. */
public record NodeCounters(
    double renewals,
    double resumes,
    double handshakes,
    double reports,
    double cpuSeconds,
    double term) {
  public static NodeCounters parse(String page) {
    List<String> lines = page.lines().toList();
    String messages = "fenceline_agent_messages_total";
    return new NodeCounters(
        sum(lines, messages, "\"renew\""),
        sum(lines, messages, "\"subscribe\""),
        sum(lines, messages, "\"hello\""),
        sum(lines, messages, "\"report\""),
        sum(lines, "process_cpu_time_ns_total", "") / 1e9,
        sum(lines, "fenceline_term", ""));
  }

  private static double sum(List<String> lines, String name, String label) {
    return lines.stream()
        .filter(line -> line.startsWith(name) && line.contains(label))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }
}
