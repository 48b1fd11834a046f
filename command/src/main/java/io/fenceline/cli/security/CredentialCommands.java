package io.fenceline.cli.security;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.api.ClusterFiles;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.local.AgentConfig;
import io.fenceline.cli.local.FeederConfig;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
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

  @Command(
      name = "issue",
      description = "Makes a new host's credential and agent.json, or a feeder's.")
  static final class Issue extends BaseCommand {
    @Parameters(paramLabel = "NAME", description = "The host's name, as receipts will show it.")
    String host = "";

    @Option(
        names = "--feeder",
        paramLabel = "HOST:PORT",
        description = "Issue to a feeder that listens here. Hosts that are issued later use it.")
    @Nullable String feeder;

    @Option(
        names = "--site",
        paramLabel = "NAME",
        description = "Where it stands. The log nodes and feeders of that site then feed it.")
    String site = "";

    @Option(
        names = "--shared",
        paramLabel = "DIR",
        description = "Where, on a tmpfs, its guards find the agent. Default: ${DEFAULT-VALUE}.")
    Path shared = Path.of(AgentConfig.USUAL_DIRECTORY);

    @Option(
        names = "--lifetime",
        paramLabel = "TIME",
        converter = LifetimeConverter.class,
        description =
            "How long it lasts between renewals. Default: 30d. A feeder's is not renewed, and lasts 730d.")
    @Nullable Duration lifetime;

    @Mixin final DirectoryOption directory = new DirectoryOption();

    @Override
    protected Exit run() throws IOException {
      ClusterFiles files = directory.open();
      if (feeder != null) {
        return issueFeeder(files, feeder);
      }
      AgentConfig config = AgentConfig.of(files, host, shared, site);
      Duration lasts = requireNonNullElse(lifetime, Authority.HOST_LIFETIME);
      Described issued = new Described(files.issueHost(host, lasts), files.hostDirectory(host));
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

    private Exit issueFeeder(ClusterFiles files, String listen) throws IOException {
      if (!shared.equals(Path.of(AgentConfig.USUAL_DIRECTORY))) {
        throw new IllegalArgumentException("--shared is for a host: a feeder has no guards");
      }
      Duration lasts = requireNonNullElse(lifetime, Authority.NODE_LIFETIME);
      FeederConfig config = FeederConfig.of(files, host, listen).withSite(site);
      Described issued = new Described(files.issueFeeder(host, lasts), files.feederDirectory(host));
      config.write(FeederConfig.fileOf(files, host));
      print(
          issued,
          () ->
              """
              Issued credential %s to the feeder %s.
              Copy %s to a machine that runs no component, and there: fenceline feeder --config %s/feeder.json
              """
                  .formatted(issued.id(), host, issued.directory(), host));
      return Exit.DONE;
    }
  }

  @Command(name = "show", description = "Prints the id of a host's or a feeder's credential.")
  static final class Show extends BaseCommand {
    @Parameters(paramLabel = "NAME", description = "The host's name.")
    String name = "";

    @Option(names = "--feeder", description = "The name is a feeder's.")
    boolean feeder;

    @Mixin final DirectoryOption directory = new DirectoryOption();

    @Override
    protected Exit run() throws IOException {
      ClusterFiles files = directory.open();
      Path home = feeder ? files.feederDirectory(name) : files.hostDirectory(name);
      Described described = new Described(Credential.load(home), home);
      print(described, described::id);
      return Exit.DONE;
    }
  }
}
