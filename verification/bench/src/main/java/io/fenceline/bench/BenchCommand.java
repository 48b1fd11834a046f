package io.fenceline.bench;

import io.fenceline.bench.size.SizeCommand;
import io.fenceline.guard.Gate;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** Each benchmark prints its settings and figures as one line of JSON. */
@Command(
    name = "fenceline bench",
    description = "Runs the same jobs on Fenceline, etcd and Valkey.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      FencelinePeak.class,
      FencelineSingles.class,
      SizeCommand.class,
      PlatformProbe.class,
      FencelineApp.class,
      FencelineOverload.class,
      FencelineChecks.class,
      FencelineGuardsCommand.class,
      EtcdReceipts.class,
      EtcdPeak.class,
      FleetFeedersCommand.class,
      FleetHostsCommand.class,
      FleetRevokerCommand.class,
      FleetReturnCommand.class,
      EtcdMemberCommand.class,
      EtcdWatchersCommand.class,
      EtcdRevokerCommand.class,
      ValkeyLookups.class
    })
public final class BenchCommand {
  private BenchCommand() {}

  public static void main(String[] args) {
    // The guards that are measured share this JVM with the code that measures them.
    Gate.declare("code:io.fenceline.bench.", "code:io.fenceline.harness.");
    System.exit(new CommandLine(new BenchCommand()).execute(args));
  }
}
