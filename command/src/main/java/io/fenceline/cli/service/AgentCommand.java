package io.fenceline.cli.service;

import io.fenceline.agent.Agent;
import io.fenceline.agent.AgentOptions;
import io.fenceline.agent.DrainRequest;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.ShutdownHook;
import io.fenceline.cli.local.AgentConfig;
import io.fenceline.cli.notice.Cloud;
import io.fenceline.cli.notice.NoticeWatcher;
import io.fenceline.guard.internal.linux.Priority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "agent",
    description = "Runs a host's agent in the foreground, until SIGTERM.",
    subcommands = {DrainCommands.Drain.class, DrainCommands.Resume.class})
public final class AgentCommand extends BaseCommand {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The host's agent.json, from 'fenceline credential issue'.")
  @Nullable Path file;

  @Option(names = "--check", description = "Check the file and the credential, and start nothing.")
  boolean check;

  /**
   * Cuts the wait of receipts during an agent's restart from about 3 s to 0.3 s, so use it for
   * upgrades. It is off so that a second agent that is started by mistake is refused aloud. See
   * journal/agent-restart.md.
   */
  @Option(
      names = "--standby",
      description = "If an agent is running, get ready, and take over as soon as it stops.")
  boolean standby;

  /**
   * A host with long effects leaves after about 1 s instead of 5.4 s, and no receipt waits for its
   * lease. It is off because it aborts effects that a restarted agent would carry on. Use it where
   * a stop without a standby means that the machine is going away. See journal/draining-hosts.md.
   */
  @Option(
      names = "--drain-on-stop",
      description = "On SIGTERM, abort the host's effects, unless a standby is waiting.")
  boolean drainOnStop;

  /**
   * Spares every receipt the 4.4 s that a vanished host costs. It is off because only the operator
   * knows which cloud this is, and whether the agent may ask its metadata service. Use it on every
   * machine that a cloud may take away. See journal/cloud-notices.md.
   */
  @Option(
      names = "--drain-on-notice",
      paramLabel = "CLOUD",
      description = "Drain the host while aws, google or azure announces its end.")
  @Nullable Cloud cloud;

  @Option(
      names = "--notice-address",
      paramLabel = "URL",
      description = "The cloud's metadata service, if it is not at its usual address.")
  @Nullable URI noticeAddress;

  /**
   * Names the disk for an agent whose user has no lasting home, and saves the copy in the host
   * directory. The shipped units set it. See journal/bugs/killed-agent-saves-no-table.md.
   */
  @Option(
      names = "--evidence-dir",
      paramLabel = "DIR",
      description =
          "Where to keep the table for 'fenceline recover apply'. Default: the host directory, and under ~/.local/state/fenceline.")
  @Nullable Path evidence;

  @Option(
      names = "--ready-file",
      paramLabel = "FILE",
      description = "For a readiness probe: made once the agent has a lease, or can take over.")
  @Nullable Path readyFile;

  @Override
  protected Exit run() throws IOException, InterruptedException {
    if (file == null) {
      throw new IllegalArgumentException("give --config, with the host's agent.json");
    }
    if (evidence != null && !(Files.isDirectory(evidence) && Files.isWritable(evidence))) {
      throw new IllegalArgumentException(evidence + " is no directory that this user can write");
    }
    if (noticeAddress != null && (cloud == null || !isOrigin(noticeAddress))) {
      throw new IllegalArgumentException(
          "--notice-address needs --drain-on-notice, and the form http://HOST or http://HOST:PORT");
    }
    AgentOptions usual = AgentConfig.read(file).options();
    AgentOptions options = evidence == null ? usual : usual.withEvidence(evidence);
    if (check) {
      print(Map.of("valid", true), () -> file + " is valid.");
      return Exit.DONE;
    }
    if (!Priority.raise()) {
      note("The agent may not raise its priority, so a busy host will delay every receipt.");
    }
    if (readyFile != null) {
      Files.deleteIfExists(readyFile);
    }
    Agent agent = standby ? Agent.takeOver(options, this::awaitTurn) : Agent.start(options);
    ShutdownHook.stopAtExit(drainOnStop ? agent::drainAndClose : agent::close);
    if (cloud != null) {
      URI address = noticeAddress != null ? noticeAddress : cloud.usualAddress();
      new NoticeWatcher(cloud, address, new DrainRequest(options.directory())).start();
    }
    String host = options.credential().name();
    print(
        Map.of("host", host, "directory", options.directory().toString()),
        () -> "The agent of " + host + " serves the guards in " + options.directory());
    if (readyFile != null && agent.awaitServing(ChronoUnit.FOREVER.getDuration())) {
      markReady();
    }
    HeapBound.keep();
    return Exit.DONE;
  }

  private static boolean isOrigin(URI address) {
    return address.getHost() != null && address.toString().matches("http://[^/?#@]+/?");
  }

  private void awaitTurn() {
    markReady();
    note("Ready to take over: stop the running agent.");
  }

  /** It stays ready through an outage of the log, in which a rollout should replace no agent. */
  private void markReady() {
    try {
      if (readyFile != null) {
        Files.write(readyFile, new byte[0]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
