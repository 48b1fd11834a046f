package io.fenceline.cli.cluster;

import io.fenceline.api.ServerConfig;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.raft.startup.TrustRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "trust",
    description = {
      "Starts the log from the majority that is running, after a power cut.",
      "Run it once, on the machine of any node that waits for absent members."
    })
final class TrustCommand extends BaseCommand {
  private static final String RISK =
      """
      This starts the log from the nodes that are running, though not all can prove that their disks are current.
      If one of those disks was emptied, or put back from a copy or a snapshot, an accepted revoke that is
      otherwise only on the absent nodes is lost, and the access that it withdrew works again.
      If the machines only lost power, nothing is lost. To go on, add --accept-risk.\
      """;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The waiting node's node.json.")
  Path file = Path.of("");

  /**
   * Starts a log that would otherwise wait for ever for a lost member. It is off because an old
   * disk can then lose a revoke. Give it only if no running node's disk was emptied or put back.
   * See journal/restart-mark.md.
   */
  @Option(names = "--accept-risk", description = "Go on. Without it, only the risk is stated.")
  boolean acceptRisk;

  @Override
  protected Exit run() throws IOException, InterruptedException {
    ServerConfig config = ServerConfig.read(file);
    if (!acceptRisk) {
      throw new IllegalStateException(RISK);
    }
    TrustRequest.send(config.raft());
    print(
        Map.of("trusted", config.name()),
        () -> config.name() + " and the nodes that it can reach are starting the log.");
    return Exit.DONE;
  }
}
