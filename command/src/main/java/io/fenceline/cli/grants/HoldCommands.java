package io.fenceline.cli.grants;

import static io.fenceline.cli.evidence.ReceiptCommands.orAll;
import static io.fenceline.client.FencelineClient.await;
import static java.util.Objects.requireNonNull;

import io.fenceline.cli.common.Ages;
import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.TargetOptions;
import io.fenceline.cli.common.TextTable;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Hold;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "hold",
    description = "Stops access without ending it, and later lifts the hold or revokes.",
    subcommands = {
      HoldCommands.Place.class,
      HoldCommands.ListOpen.class,
      HoldCommands.Lift.class,
      HoldCommands.Revoke.class,
      HoldCommands.FleetUpgraded.class
    })
public final class HoldCommands {
  private HoldCommands() {}

  @Command(
      name = "place",
      description =
          "Holds a grant, a patient or an app, and prints the receipt, whose id is the hold's.")
  static final class Place extends ClientCommand {
    @Mixin final TargetOptions targetOptions = new TargetOptions();

    @Option(
        names = "--case",
        paramLabel = "TEXT",
        required = true,
        order = 8,
        description = "File it under this case.")
    String caseReference = "";

    @Option(
        names = "--reason",
        paramLabel = "TEXT",
        required = true,
        order = 9,
        description = "Why, for the signed history.")
    String reason = "";

    @Option(
        names = "--key",
        paramLabel = "TEXT",
        order = 10,
        description = "An idempotency key: the same key gives the first hold again.")
    @Nullable String key;

    @Override
    protected Exit run() throws IOException {
      if (!targetOptions.isGiven()) {
        throw new IllegalArgumentException("give --patient, --app or both, and perhaps --scope");
      }
      Target target = targetOptions.target();
      FencelineClient client = client();
      Receipt receipt =
          await(client.hold(target, caseReference, reason, RevokeCommand.keyOrNew(key)));
      print(receipt, () -> text(client, receipt, null));
      boolean alone = RevokeCommand.leavesNothingAlike(client, target, this::note);
      return alone && requireNonNull(receipt.hold()).covered() > 0 && receipt.absent() == null
          ? Exit.DONE
          : Exit.LOOK_AGAIN;
    }
  }

  @Command(name = "list", description = "Lists the open holds and bars, with their ages.")
  static final class ListOpen extends ClientCommand {
    @Option(names = "--case", paramLabel = "TEXT", description = "Only this case.")
    @Nullable String caseReference;

    @Override
    protected Exit run() throws IOException {
      List<Hold> holds = new ArrayList<>();
      Hold recovery = null;
      for (Long after = 0L; after != null; ) {
        Hold.Page page = await(client().holds(after, caseReference));
        recovery = page.recovery();
        holds.addAll(page.holds());
        after = page.next();
      }
      String none = caseReference == null ? "No hold is open." : "No hold of this case is open.";
      List<Hold> all = Stream.concat(Stream.ofNullable(recovery), holds.stream()).toList();
      print(new Hold.Page(holds, null, recovery), () -> all.isEmpty() ? none : table(all));
      return Exit.DONE;
    }

    private static String table(List<Hold> holds) {
      TextTable table =
          new TextTable("ID", "KIND", "AGE", "PATIENT", "APP", "SCOPE", "CASE", "BY", "REASON");
      for (Hold hold : holds) {
        Target target = hold.target();
        table.add(
            hold.id(),
            hold.bar() ? "bar" : "hold",
            Ages.of(hold.placed()),
            orAll(target.patient()),
            orAll(target.app()),
            orAll(target.scope()),
            hold.caseReference(),
            hold.requester(),
            hold.reason());
      }
      return table.toString();
    }
  }

  private abstract static class Closing extends ClientCommand {
    @Parameters(paramLabel = "ID", description = "The hold's id.")
    long id;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the signed history.")
    String reason = "";

    final void show(Receipt receipt) throws IOException {
      FencelineClient client = client();
      print(receipt, () -> text(client, receipt, null));
    }
  }

  @Command(
      name = "lift",
      description = "Closes one hold or bar. Access returns once no hold covers it.")
  static final class Lift extends Closing {
    @Override
    protected Exit run() throws IOException {
      show(await(client().lift(id, reason)));
      return Exit.DONE;
    }
  }

  @Command(
      name = "revoke",
      description = "Turns a hold into a revoke of its target, which cannot be undone.")
  static final class Revoke extends Closing {
    @Option(
        names = "--bar",
        description = "Also refuse the app new grants, until the revoke's id is lifted.")
    boolean bar;

    @Override
    protected Exit run() throws IOException {
      Receipt receipt =
          await(bar ? client().revokeAndBarHeld(id, reason) : client().revokeHeld(id, reason));
      show(receipt);
      return RevokeCommand.leavesNothing(client(), receipt, this::note)
          ? Exit.DONE
          : Exit.LOOK_AGAIN;
    }
  }

  @Command(
      name = "fleet-upgraded",
      description = {
        "Declares that every agent and guard is of 0.5.0 or later, so that the log takes holds.",
        "An older one gets no more leases, so its work stops. This cannot be undone."
      })
  static final class FleetUpgraded extends ClientCommand {
    @Override
    protected Exit run() throws IOException {
      await(client().declareFleetUpgraded());
      ConsentCommand.holdKeptDoubts(client(), this::note);
      print(
          Map.of(), () -> "The log takes holds once older leases have run out, in a few seconds.");
      return Exit.DONE;
    }
  }
}
