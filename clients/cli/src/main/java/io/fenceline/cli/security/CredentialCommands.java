package io.fenceline.cli.security;

import io.fenceline.api.ClusterFiles;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.local.AgentConfig;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "credential",
    description = "Enrols hosts, and issues, lists, shows and withdraws their credentials.",
    subcommands = {
      EnrolCommands.Invite.class,
      EnrolCommands.Join.class,
      CredentialCommands.Issue.class,
      ListIssuedCommand.OfCredentials.class,
      CredentialCommands.Show.class,
      WithdrawCommand.class
    })
public final class CredentialCommands {
  private record Described(String id, String name, String directory) {
    Described(Credential credential, Path directory) {
      this(credential.id(), credential.name(), directory.toString());
    }
  }

  private CredentialCommands() {}

  @Command(name = "issue", description = "Makes a new host's credential and agent.json.")
  static final class Issue extends BaseCommand {
    @Parameters(paramLabel = "HOST", description = "The host's name, as receipts will show it.")
    String host = "";

    @Option(
        names = "--shared",
        paramLabel = "DIR",
        description = "Where, on a tmpfs, its guards find the agent. Default: ${DEFAULT-VALUE}.")
    Path shared = Path.of(AgentConfig.USUAL_DIRECTORY);

    @Option(
        names = "--lifetime",
        paramLabel = "TIME",
        converter = LifetimeConverter.class,
        description = "How long it lasts between renewals. Default: 30d.")
    Duration lifetime = Authority.HOST_LIFETIME;

    @Mixin final DirectoryOption directory = new DirectoryOption();

    @Override
    protected Exit run() throws IOException {
      ClusterFiles files = directory.open();
      AgentConfig config = AgentConfig.of(files, host, shared);
      Described issued = new Described(files.issueHost(host, lifetime), files.hostDirectory(host));
      config.write(AgentConfig.fileOf(files, host));
      print(
          issued,
          () ->
              """
              Issued credential %s to %s.
              Copy %s to the host, and there: fenceline agent --config %s/agent.json
              """
                  .formatted(issued.id(), host, issued.directory(), host));
      return Exit.DONE;
    }
  }

  @Command(name = "show", description = "Prints the id of a host's credential.")
  static final class Show extends BaseCommand {
    @Parameters(paramLabel = "HOST", description = "The host's name.")
    String host = "";

    @Mixin final DirectoryOption directory = new DirectoryOption();

    @Override
    protected Exit run() throws IOException {
      Path home = directory.open().hostDirectory(host);
      Described described = new Described(Credential.load(home), home);
      print(described, described::id);
      return Exit.DONE;
    }
  }
}
