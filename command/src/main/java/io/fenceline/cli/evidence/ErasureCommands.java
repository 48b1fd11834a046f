package io.fenceline.cli.evidence;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.security.LifetimeConverter;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.Leftovers;
import io.fenceline.client.SweepStart;
import io.fenceline.receipt.ErasureReport;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "erasure",
    description = "Declares stores, and records and shows what their owners have erased.",
    subcommands = {
      ErasureCommands.Declare.class,
      ErasureCommands.Begin.class,
      ErasureCommands.State.class,
      ErasureCommands.Show.class,
      ErasureCommands.Reset.class,
      ErasureCommands.Retire.class
    })
public final class ErasureCommands {
  private ErasureCommands() {}

  abstract static class OfStore extends ClientCommand {
    @Parameters(paramLabel = "STORE", description = "The store's lasting name.")
    String store = "";

    final Exit done(String text) {
      print(Map.of("store", store), () -> text);
      return Exit.DONE;
    }
  }

  @Command(name = "declare", description = "Declares a store that must erase what is revoked.")
  static final class Declare extends OfStore {
    @Option(
        names = "--owner",
        required = true,
        paramLabel = "NAME",
        description = "The name of the token that speaks for it.")
    String owner = "";

    @Option(
        names = "--within",
        required = true,
        paramLabel = "TIME",
        converter = LifetimeConverter.class,
        description = "How long after a revoke it is overdue, such as 24h.")
    Duration within = Duration.ZERO;

    @Override
    protected Exit run() throws IOException {
      await(client().stores().declare(store, owner, within));
      return done("Declared " + store + ", for which the token named " + owner + " speaks.");
    }
  }

  @Command(name = "begin", description = "Says what a sweep that begins now may state afterwards.")
  static final class Begin extends OfStore {
    @Override
    protected Exit run() throws IOException {
      SweepStart start = await(client().stores().beginSweep(store));
      print(
          start,
          () ->
              "Once the sweep has erased all that is revoked, state it with --through "
                  + start.completeThrough()
                  + " --generation "
                  + start.generation());
      return Exit.DONE;
    }
  }

  @Command(
      name = "state",
      description = "States that a store holds nothing revoked through a receipt.")
  static final class State extends OfStore {
    @Option(
        names = "--through",
        required = true,
        paramLabel = "ID",
        description = "Every receipt up to this one was complete before the sweep began.")
    long through;

    @Option(
        names = "--generation",
        paramLabel = "N",
        description = "The store's when the sweep began. Default: 0.")
    int generation;

    @Option(
        names = "--kept",
        paramLabel = "N",
        description = "How many revoked copies are still there.")
    long kept;

    @Option(
        names = "--except",
        paramLabel = "TEXT",
        description = "What was not swept. Name no patient.")
    String exceptions = "";

    @Override
    protected Exit run() throws IOException {
      await(client().stores().state(store, generation, through, new Leftovers(kept, exceptions)));
      return done("Recorded the statement of " + store + " through receipt " + through + ".");
    }
  }

  @Command(name = "reset", description = "Voids the statements of a store that has been restored.")
  static final class Reset extends OfStore {
    @Override
    protected Exit run() throws IOException {
      await(client().stores().reset(store));
      return done(
          "Nothing that was stated of " + store + " counts now, until a new sweep states it.");
    }
  }

  @Command(
      name = "retire",
      description = "Says that a store is gone, so that no later revoke waits for it.")
  static final class Retire extends OfStore {
    @Override
    protected Exit run() throws IOException {
      await(client().stores().retire(store));
      return done("Retired " + store + ".");
    }
  }

  @Command(
      name = "show",
      description =
          "Shows which stores have erased a case, or all revokes. Exits with 4 if one is overdue.")
  static final class Show extends ClientCommand {
    @Option(names = "--case", paramLabel = "TEXT", description = "As given to 'revoke --case'.")
    @Nullable String caseReference;

    @Option(names = "--receipt", paramLabel = "ID", description = "The revokes up to this one.")
    @Nullable Long receipt;

    @Option(
        names = "--out",
        paramLabel = "FILE",
        description = "Save it in a new file, with a proof for 'fenceline verify'.")
    @Nullable Path out;

    @Mixin final WitnessOption witnesses = new WitnessOption();

    @Override
    protected Exit run() throws IOException {
      if (out != null && Files.exists(out)) {
        throw new FileAlreadyExistsException(out.toString());
      }
      if (out == null && !witnesses.urls.isEmpty()) {
        throw new IllegalArgumentException("--witness is for a report that --out saves");
      }
      ErasureReport report =
          out != null
              ? ErasureFile.save(client(), witnesses, out, caseReference, receipt)
              : ApiProtocol.decode(
                  await(client().stores().reportFile(caseReference, receipt, false)),
                  ErasureReport.class);
      print(report, report::describe);
      return report.count(ErasureReport.State.OVERDUE) > 0 ? Exit.LOOK_AGAIN : Exit.DONE;
    }
  }
}
