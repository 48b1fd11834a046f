package io.fenceline.drill.host;

import io.fenceline.agent.Agent;
import io.fenceline.agent.AgentOptions;
import io.fenceline.agent.Pace;
import io.fenceline.drill.fault.Signals;
import io.fenceline.drill.fault.SkewFile;
import io.fenceline.drill.part.Routes;
import io.fenceline.drill.part.Supervised;
import io.fenceline.guard.internal.linux.Priority;
import io.fenceline.protocol.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * An agent on its host's clock: {@code HOST_DIRECTORY SKEW_FILE CREDENTIAL LOGS SPACING FEEDERS
 * SITE}.
 */
public final class AgentMain {
  private AgentMain() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Signals.dieWithParent();
    Priority.raise();
    AgentOptions options =
        AgentOptions.of(Path.of(args[0]), Routes.parse(args[3]), Credential.load(Path.of(args[2])))
            .withFeeders(Routes.parse(args[5]))
            .withSite(args[6])
            .withPace(new Pace(Duration.parse(args[4])))
            .withClock(SkewFile.clockAt(Path.of(args[1])));
    Optional<ProcessHandle> predecessor =
        Optional.ofNullable(System.getenv(Supervised.PREDECESSOR))
            .map(Long::parseLong)
            .flatMap(ProcessHandle::of);
    Agent agent = Agent.takeOver(options, () -> predecessor.ifPresent(ProcessHandle::destroy));
    Runtime.getRuntime().addShutdownHook(new Thread(agent::close));
    Thread.sleep(Long.MAX_VALUE);
  }
}
