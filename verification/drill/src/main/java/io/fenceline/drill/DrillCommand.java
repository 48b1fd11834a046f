package io.fenceline.drill;

import com.google.common.hash.Hashing;
import io.fenceline.base.LeaseTerms;
import io.fenceline.checker.Checker;
import io.fenceline.checker.Verdict;
import io.fenceline.drill.fault.Signals;
import io.fenceline.drill.part.Jvm;
import io.fenceline.drill.part.PartContext;
import io.fenceline.drill.part.Secrets;
import io.fenceline.drill.workload.RandomMix;
import io.fenceline.drill.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** The command line of {@code fenceline drill}. */
@Command(
    name = "fenceline drill",
    sortOptions = false,
    customSynopsis = {
      "fenceline drill WORKLOAD --out=DIR [OPTIONS]",
      "   or: fenceline drill COMMAND"
    },
    description = "Runs a workload against real processes, and judges what happened.",
    subcommands = PartCommand.class,
    exitCodeListHeading = "Exit status:%n",
    exitCodeList = {
      "0:every promise held",
      "1:one broke",
      "2:the run was void, or could not start"
    })
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class DrillCommand implements Callable<Integer> {
  private static final int VOID = 2;
  private static final String LEASE_HELP = "The cluster's lease (default: ${DEFAULT-VALUE}).";

  @Parameters(paramLabel = "WORKLOAD", arity = "0..1", description = "A workload file.")
  private @Nullable Path file;

  @Option(names = "--out", paramLabel = "DIR", description = "Takes the history and the summary.")
  private @Nullable Path out;

  @Option(names = "--lease-ms", paramLabel = "MS", description = LEASE_HELP)
  private int leaseMillis = LeaseTerms.DEFAULT.leaseMillis();

  @Mixin private TuningOptions tuning;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  public static void main(String[] args) {
    Signals.dieWithParent();
    System.setProperty(Jvm.LOGGING.getKey(), Jvm.LOGGING.getValue());
    // A crash of the drill says nothing about the promises, so it must not exit with 1.
    int status = VOID;
    try {
      status =
          new CommandLine(new DrillCommand())
              .setCaseInsensitiveEnumValuesAllowed(true)
              .setExecutionExceptionHandler((failure, command, parsed) -> {
                command.getErr().println("fenceline drill: " + PartContext.causeOf(failure));
                return VOID;
              })
              .execute(args);
    } catch (Error crash) {
      System.err.println("fenceline drill: " + crash);
    } finally {
      System.exit(status);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (file == null || out == null) {
      throw new IllegalArgumentException("give a workload file and --out DIR, or see --help");
    }
    new OneMachine(file, out, new LeaseTerms(leaseMillis), tuning).run();
    return judge(out);
  }

  @Command(name = "check", description = "Judges a run's records again.")
  int check(@Parameters(paramLabel = "DIR", description = "The run's --out.") Path directory)
      throws IOException {
    return judge(directory);
  }

  @Command(name = "secrets", description = "Makes the keys for a drill on many machines.")
  void secrets(
      @Parameters(paramLabel = "WORKLOAD", description = "Gives the number of each part.")
          Path workload,
      @Option(
              names = "--out",
              required = true,
              paramLabel = "DIR",
              description = "A new directory.")
          Path directory,
      @Option(
              names = "--lease-ms",
              paramLabel = "MS",
              defaultValue = "" + LeaseTerms.MAX_LEASE_MILLIS,
              description = LEASE_HELP)
          int lease)
      throws IOException {
    Secrets.create(directory, Workload.read(workload), new LeaseTerms(lease));
  }

  @Command(name = "generate", description = "Prints a small workload with a mix of all faults.")
  void generate(
      @Option(names = "--seed", required = true, paramLabel = "N", description = "Picks the mix.")
          long seed,
      @Option(
              names = "--feeders",
              paramLabel = "N",
              description = "Adds feeders, and their faults.")
          int feeders) {
    System.out.println(RandomMix.json(seed, feeders));
  }

  static int judge(Path out) throws IOException {
    Verdict verdict = Checker.check(out);
    System.out.println(verdict.report());
    return verdict.exitStatus();
  }

  static void requireNoHistory(Path out) {
    if (Files.exists(out.resolve("history"))) {
      throw new IllegalArgumentException(out + " holds an earlier run: give another --out");
    }
  }

  static String sha256(Path file) throws IOException {
    return Hashing.sha256().hashBytes(Files.readAllBytes(file)).toString();
  }
}
