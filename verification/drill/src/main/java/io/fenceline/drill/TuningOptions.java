package io.fenceline.drill;

import io.fenceline.agent.Pace;
import io.fenceline.drill.part.Tuning;
import io.fenceline.drill.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options behind a {@link Tuning}. */
final class TuningOptions {
  private static final double LEAST_WARM_UP_S = 5;
  private static final double COMPONENTS_PER_WARM_UP_S = 400;

  @Option(
      names = "--warm-up-s",
      paramLabel = "S",
      description = "Length of the warm-up (default: 5, and 1 more for each 400 components).")
  private @Nullable Double warmUpS;

  @Option(
      names = "--round-spacing-ms",
      paramLabel = "MS",
      description = "The agents' least time between wake-ups of their guards.")
  private double roundSpacingMillis = Pace.DEFAULT.roundSpacing().toNanos() / 1e6;

  @Option(names = "--log-jvm", paramLabel = "OPTION", description = "For the log nodes' JVMs.")
  private List<String> logJvm = new ArrayList<>();

  @Option(names = "--agent-jvm", paramLabel = "OPTION", description = "For agents and feeders.")
  private List<String> agentJvm = new ArrayList<>();

  Tuning of(Workload workload) {
    return new Tuning(
        warmUpS != null
            ? warmUpS
            : LEAST_WARM_UP_S + workload.fleet().size() / COMPONENTS_PER_WARM_UP_S,
        new Pace(Duration.ofNanos((long) (roundSpacingMillis * 1e6))),
        logJvm,
        agentJvm);
  }

  /** Passes on what log and host parts need. */
  List<String> asArguments() {
    List<String> arguments = new ArrayList<>();
    arguments.add("--round-spacing-ms=" + roundSpacingMillis);
    logJvm.forEach(option -> arguments.add("--log-jvm=" + option));
    agentJvm.forEach(option -> arguments.add("--agent-jvm=" + option));
    return arguments;
  }
}
