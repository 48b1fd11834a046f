package io.fenceline.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.checker.Plot;
import io.fenceline.checker.Plot.Curve;
import io.fenceline.checker.Plot.Panel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Joins what the parts of one fleet run printed. */
@Command(
    name = "fleet-return",
    description = {
      "Says how soon a fleet worked after each cut-off or a cold start, and plots it.",
      "Exits with 1 if a guard or a receipt gave a wrong answer, or a receipt or a result never came."
    })
final class FleetReturnCommand implements Callable<Integer> {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int SAMPLES_PER_SECOND = 1_000 / FleetHostsCommand.SAMPLE_MILLIS;

  @Option(names = "--revoker", required = true, description = "What fleet-revoker printed.")
  Path revoker = Path.of("");

  @Option(names = "--plot", description = "An SVG file to write.")
  @Nullable Path plot;

  @Parameters(arity = "1..*", description = "What each fleet-hosts printed.")
  List<Path> hosts = List.of();

  @Override
  public Integer call() throws IOException {
    ArrayNode withoutResult = JSON.createArrayNode();
    List<JsonNode> machines =
        hosts.stream().flatMap(host -> read(host, withoutResult).stream()).toList();
    Optional<FleetRun> run = read(revoker, withoutResult).map(own -> new FleetRun(own, machines));
    ObjectNode report = run.map(FleetRun::report).orElseGet(() -> Report.of("fleet-return"));
    report.set("without_result", withoutResult);
    System.out.println(report);
    if (plot != null && run.isPresent() && !machines.isEmpty()) {
      Files.writeString(plot, draw(run.get()));
    }
    return FleetRun.passed(report) ? 0 : 1;
  }

  /** A part that died or hung must not take the others' figures with it. */
  private static Optional<JsonNode> read(Path file, ArrayNode withoutResult) {
    try {
      JsonNode result = JSON.readTree(file.toFile());
      if (result.has("benchmark")) {
        return Optional.of(result);
      }
    } catch (IOException e) {
      System.err.println("Cannot read " + file + ": " + e.getMessage());
    }
    withoutResult.add(file.getFileName().toString());
    return Optional.empty();
  }

  private static String draw(FleetRun run) {
    double[] working = run.working();
    double[] requests = run.requests();
    double[] eachSecond =
        IntStream.range(0, requests.length)
            .mapToDouble(second -> working[second * SAMPLES_PER_SECOND + SAMPLES_PER_SECOND / 2])
            .toArray();
    return Plot.draw(
        panel("Components that can work", eachSecond),
        panel("Renewals and resumes a second", requests),
        panel("Handshakes a second", run.series("handshakes")),
        panel("Cores used by all log nodes", run.series("all_cores")));
  }

  private static Panel panel(String title, double[] values) {
    return new Panel(title, false, List.of(new Curve("", values)));
  }
}
