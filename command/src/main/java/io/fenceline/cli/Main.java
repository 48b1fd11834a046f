package io.fenceline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.api.Preloader;
import io.fenceline.cli.cluster.BackupCommand;
import io.fenceline.cli.cluster.DeclareCommand;
import io.fenceline.cli.cluster.HostCommands;
import io.fenceline.cli.cluster.InitCommand;
import io.fenceline.cli.cluster.NodeCommands;
import io.fenceline.cli.cluster.RestoreCommand;
import io.fenceline.cli.cluster.StatusCommand;
import io.fenceline.cli.cluster.TimeCommands;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.Failures;
import io.fenceline.cli.demo.DemoCommand;
import io.fenceline.cli.evidence.AffectedCommand;
import io.fenceline.cli.evidence.ArchiveCommand;
import io.fenceline.cli.evidence.BundleCommand;
import io.fenceline.cli.evidence.CheckpointCommand;
import io.fenceline.cli.evidence.ErasureCommands;
import io.fenceline.cli.evidence.ReceiptCommands;
import io.fenceline.cli.evidence.VerifyCommand;
import io.fenceline.cli.evidence.WatchCommand;
import io.fenceline.cli.evidence.WitnessCommand;
import io.fenceline.cli.grants.BackfillCommand;
import io.fenceline.cli.grants.ConsentCommand;
import io.fenceline.cli.grants.GrantCommand;
import io.fenceline.cli.grants.GrantsCommand;
import io.fenceline.cli.grants.HoldCommands;
import io.fenceline.cli.grants.RecoverCommands;
import io.fenceline.cli.grants.RevokeCommand;
import io.fenceline.cli.local.DelaysCommand;
import io.fenceline.cli.local.DownCommand;
import io.fenceline.cli.local.UpCommand;
import io.fenceline.cli.security.CredentialCommands;
import io.fenceline.cli.security.IssuerCommands;
import io.fenceline.cli.security.KeyCommands;
import io.fenceline.cli.security.KeyRingCommands;
import io.fenceline.cli.security.LoginCommand;
import io.fenceline.cli.security.TokenCommands;
import io.fenceline.cli.service.AgentCommand;
import io.fenceline.cli.service.FeederCommand;
import io.fenceline.cli.service.LogCommand;
import io.fenceline.cli.service.PrepareCommand;
import io.fenceline.cli.service.PurgeCommand;
import io.fenceline.cli.signals.SignalsCommand;
import io.fenceline.sidecar.SidecarCommand;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The {@code fenceline} command. */
@Command(
    name = "fenceline",
    description = "Makes withdrawn access stop everywhere by a deadline, and proves it.",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    sortSynopsis = false,
    usageHelpWidth = 100,
    scope = ScopeType.INHERIT)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          UpCommand.class,
          DownCommand.class,
          DelaysCommand.class,
          StatusCommand.class,
          GrantCommand.class,
          GrantsCommand.class,
          RevokeCommand.class,
          HoldCommands.class,
          ConsentCommand.class,
          BackfillCommand.class,
          ReceiptCommands.class,
          AffectedCommand.class,
          BundleCommand.class,
          VerifyCommand.class,
          CheckpointCommand.class,
          WatchCommand.class,
          SignalsCommand.class,
          ErasureCommands.class,
          WitnessCommand.class,
          DeclareCommand.class,
          InitCommand.class,
          LogCommand.class,
          PrepareCommand.class,
          AgentCommand.class,
          FeederCommand.class,
          SidecarCommand.class,
          PurgeCommand.class,
          CredentialCommands.class,
          TokenCommands.class,
          IssuerCommands.class,
          LoginCommand.class,
          KeyCommands.class,
          KeyRingCommands.class,
          NodeCommands.class,
          HostCommands.class,
          TimeCommands.class,
          BackupCommand.class,
          RecoverCommands.class,
          RestoreCommand.class,
          ArchiveCommand.class,
          HelpCommand.class);

  private static final Set<String> EVERYDAY_CALLS =
      Set.of("status", "grant", "grants", "revoke", "hold", "receipt", "checkpoint");

  private static final String FOOTER =
      """
        drill       In a checkout, runs a workload with faults, and judges it.
        bench       In a checkout, runs the same jobs on Fenceline, etcd and Valkey.

      New here? Run 'fenceline demo'.
      Exit status: 0 done; 1 refused, or failed a check; 2 bad input; 3 no answer, so the outcome is
      unknown; 4 done, but some targets need a second look.\
      """;

  private Main() {}

  public static void main(String[] args) {
    if (args.length == 0
        || !Set.of("log", "prepare", "agent", "feeder", "sidecar", "signals").contains(args[0])) {
      // Short commands say what they have to say themselves, and start sooner without a logger.
      System.setProperty("slf4j.provider", "org.slf4j.helpers.NOP_FallbackServiceProvider");
      System.setProperty("slf4j.internal.verbosity", "ERROR");
      System.setProperty(
          "vertx.logger-delegate-factory-class-name",
          "io.vertx.core.logging.SLF4JLogDelegateFactory");
      // Netty would look for a hardware address, and warn on a machine that has only loopback.
      System.setProperty("io.netty.machineId", "00:00:00:00:00:01");
    }
    if (args.length > 0 && EVERYDAY_CALLS.contains(args[0])) {
      // A second key share would cost each handshake 30 ms, and every node takes this one.
      System.setProperty("jdk.tls.namedGroups", "x25519");
      // The JVM can crash if a thread is still loading classes while it writes their archive.
      if (!Boolean.getBoolean("fenceline.archiving")) {
        Preloader.begin();
      }
    }
    if (args.length > 0 && args[0].equals("log")) {
      Preloader.beginForLogNode();
    }
    PrintWriter out = new PrintWriter(System.out, true, UTF_8);
    System.exit(run(out, new PrintWriter(System.err, true, UTF_8), args));
  }

  static int run(PrintWriter out, PrintWriter err, String... args) {
    CommandLine command = new CommandLine(new Main());
    // Set first, so that the subcommands inherit it.
    command
        .getCommandSpec()
        .version("fenceline " + Main.class.getPackage().getImplementationVersion());
    commandsFor(args).forEach(command::addSubcommand);
    command.getCommandSpec().usageMessage().footer(FOOTER.lines().toArray(String[]::new));
    int status =
        command
            .setOut(out)
            .setErr(err)
            // An identifier may start with @.
            .setExpandAtFiles(false)
            .registerConverter(String.class, Main::readable)
            .registerConverter(Instant.class, Main::instant)
            .setParameterExceptionHandler(Failures::ofUsage)
            .setExecutionExceptionHandler(Failures::ofCommand)
            .execute(args);
    if ((status == Exit.DONE.status || status == Exit.LOOK_AGAIN.status) && out.checkError()) {
      err.println("fenceline: the command was carried out, but its output could not be written");
      return Exit.BAD_INPUT.status;
    }
    return status;
  }

  /** The named command, or else all: reading every command's options doubles the start-up time. */
  private static List<Class<?>> commandsFor(String[] args) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(type -> args.length > 0 && !type.equals(HelpCommand.class))
            .filter(type -> type.getAnnotation(Command.class).name().equals(args[0]))
            .toList();
    return named.isEmpty() ? COMMANDS : named;
  }

  /** The JVM decodes arguments by the locale, and a mangled name means another grant or case. */
  private static String readable(String text) {
    if (text.contains("\ufffd")) {
      throw new TypeConversionException(
          "it holds characters that this locale cannot read; try LC_ALL=C.UTF-8");
    }
    return text;
  }

  private static Instant instant(String text) {
    try {
      return OffsetDateTime.parse(text).toInstant();
    } catch (DateTimeParseException _) {
      throw new TypeConversionException(
          "'" + text + "' is not a time with a zone, such as 2027-01-31T09:00:00Z");
    }
  }
}
