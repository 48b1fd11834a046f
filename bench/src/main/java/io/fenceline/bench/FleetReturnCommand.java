package io.fenceline.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.checker.Plot;
import io.fenceline.checker.Plot.Curve;
import io.fenceline.checker.Plot.Panel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Joins what the parts of one fleet run printed. */
@Command(
    name = "fleet-return",
    description = "Says how soon a fleet worked after a cut-off or a cold start, and plots it.")
final class FleetReturnCommand implements Callable<Integer> {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int SAMPLES_PER_SECOND = 1_000 / FleetHostsCommand.SAMPLE_MILLIS;

  @Option(names = "--revoker", required = true, description = "What fleet-revoker printed.")
  Path revoker = Path.of("");

  @Option(names = "--healed", description = "When the cut ended, in seconds after the start.")
  double healedSeconds;

  @Option(names = "--plot", description = "An SVG file to write.")
  @Nullable Path plot;

  @Parameters(arity = "1..*", description = "What each fleet-hosts printed.")
  List<Path> hosts = List.of();

  @Override
  public Integer call() throws IOException {
    JsonNode run = JSON.readTree(revoker.toFile());
    JsonNode load = run.required("log_each_second");
    int guards = run.required("components").asInt();
    int[] working = working();
    double[] requests = series(load, "renewals");
    double[] resumes = series(load, "resumes");
    Arrays.setAll(requests, second -> requests[second] + resumes[second]);

    ObjectNode report = Report.of("fleet-return");
    report.put("most_work_after_s", secondsUntil(working, 0.99 * guards));
    report.put("all_work_after_s", secondsUntil(working, guards));
    double peak = Arrays.stream(requests).skip((long) healedSeconds).max().orElse(0);
    report.put("peak_requests_per_s", peak);
    System.out.println(report.put("new_terms", Arrays.stream(series(load, "new_terms")).sum()));
    if (plot != null) {
      Files.writeString(plot, draw(working, requests, load));
    }
    return 0;
  }

  /** A sample that a machine missed counts as its one before. */
  private int[] working() throws IOException {
    int[] total = {};
    for (Path host : hosts) {
      JsonNode samples = JSON.readTree(host.toFile()).required("working");
      total = Arrays.copyOf(total, samples.size());
      for (int i = 0, last = 0; i < total.length; i++) {
        last = samples.get(i).asInt() < 0 ? last : samples.get(i).asInt();
        total[i] += last;
      }
    }
    return total;
  }

  /** Null if it never came to that. */
  private @Nullable Double secondsUntil(int[] working, double least) {
    for (int i = (int) Math.ceil(healedSeconds * SAMPLES_PER_SECOND); i < working.length; i++) {
      if (working[i] >= least) {
        return Report.rounded((double) i / SAMPLES_PER_SECOND - healedSeconds);
      }
    }
    return null;
  }

  private static String draw(int[] working, double[] requests, JsonNode load) {
    double[] eachSecond =
        IntStream.range(0, requests.length)
            .mapToDouble(second -> working[second * SAMPLES_PER_SECOND + SAMPLES_PER_SECOND / 2])
            .toArray();
    return Plot.draw(
        panel("Components that can work", eachSecond),
        panel("Renewals and resumes a second", requests),
        panel("Handshakes a second", series(load, "handshakes")),
        panel("Cores used by all log nodes", series(load, "all_cores")));
  }

  private static Panel panel(String title, double[] values) {
    return new Panel(title, false, List.of(new Curve("", values)));
  }

  private static double[] series(JsonNode load, String name) {
    return load.valueStream().mapToDouble(second -> second.path(name).asDouble()).toArray();
  }
}
