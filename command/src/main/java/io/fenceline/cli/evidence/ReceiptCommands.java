package io.fenceline.cli.evidence;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.TargetOptions;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.HistoryGap;
import io.fenceline.client.Hold;
import io.fenceline.client.Search;
import io.fenceline.client.Standing;
import io.fenceline.protocol.DurableFiles;
import io.fenceline.receipt.Proof;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptHtml;
import io.fenceline.receipt.ReceiptJson;
import io.fenceline.receipt.RollCall;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "receipt",
    description = "Shows, awaits, finds and exports receipts.",
    subcommands = {
      ReceiptCommands.Show.class,
      ReceiptCommands.Wait.class,
      ReceiptCommands.Find.class,
      ReceiptCommands.Export.class
    })
public final class ReceiptCommands {
  private ReceiptCommands() {}

  private abstract static class OfOne extends ClientCommand {
    @Parameters(paramLabel = "ID", description = "The receipt's id.")
    long id;

    final Exit show(Receipt receipt) throws IOException {
      FencelineClient client = client();
      print(receipt, () -> text(client, receipt, rollCall(client, receipt)));
      return Exit.DONE;
    }

    /** The receipt stands without its roll call, so a failure to fetch that is only noted. */
    final @Nullable RollCall rollCall(FencelineClient client, Receipt receipt) {
      if (!receipt.hasRollCall()) {
        return null;
      }
      try {
        return await(client.rollCall(receipt.id()));
      } catch (FencelineException e) {
        note("The roll call is left out: " + e.getMessage());
        return null;
      }
    }
  }

  @Command(name = "show", description = "Shows a receipt as it stands, complete or not.")
  static final class Show extends OfOne {
    @Option(names = "--full", description = "List every component, and not only the exceptions.")
    boolean full;

    @Override
    protected Exit run() throws IOException {
      return show(await(full ? client().fullReceipt(id) : client().receipt(id)));
    }
  }

  @Command(name = "wait", description = "Waits until a receipt is complete, and shows it.")
  static final class Wait extends OfOne {
    @Option(
        names = "--reachable",
        description = "Do not wait for silent hosts. Name them instead, and exit with 4.")
    boolean reachable;

    @Override
    protected Exit run() throws IOException {
      if (!reachable) {
        return show(await(client().completeReceipt(id)));
      }
      Standing standing = await(client().standing(id));
      print(standing, () -> inWords(standing));
      return standing.complete() ? Exit.DONE : Exit.LOOK_AGAIN;
    }

    private static String inWords(Standing standing) {
      if (standing.complete()) {
        return "Receipt %d is complete.".formatted(standing.id());
      }
      StringBuilder text =
          new StringBuilder(
              "Receipt %d is NOT complete. Guarded work has stopped everywhere except on these hosts, which must have stopped by %s:"
                  .formatted(standing.id(), standing.stoppedBy()));
      for (Standing.Host host : standing.exceptOn()) {
        text.append(
            "\n  %s: %d component%s, silent"
                .formatted(host.host(), host.components(), host.components() == 1 ? "" : "s"));
      }
      return text.toString();
    }
  }

  @Command(
      name = "export",
      description = {
        "Waits until a receipt is complete, and saves it for 'fenceline verify'.",
        "Its roll call goes beside it, as NAME.roll-call."
      })
  static final class Export extends OfOne {
    @Option(names = "--html", description = "Save a printable page instead.")
    boolean html;

    @Option(
        names = "--out",
        paramLabel = "FILE",
        description = "A new file. Default: receipt-ID.json, or receipt-ID.html.")
    @Nullable Path out;

    @Mixin final WitnessOption witnesses = new WitnessOption();

    private byte[] cosignedReceipt(FencelineClient client) {
      Receipt full = await(client.fullReceipt(id));
      Proof proof = Objects.requireNonNull(full.proof(), "a complete receipt has a proof");
      Proof cosigned = proof.with(witnesses.cosign(client, proof.signed()));
      return ReceiptJson.write(full.with(full.components(), cosigned));
    }

    private byte @Nullable [] cosignedRollCall(FencelineClient client, Receipt receipt) {
      RollCall call = rollCall(client, receipt);
      return call == null
          ? null
          : ReceiptJson.write(call.with(witnesses.cosign(client, call.proof().signed())));
    }

    @Override
    protected Exit run() throws IOException {
      FencelineClient client = client();
      if (html && !witnesses.urls.isEmpty()) {
        throw new IllegalArgumentException("a page holds no proof for a witness to cosign");
      }
      Receipt receipt = await(client.completeReceipt(id));
      Path file = out == null ? Path.of("receipt-" + id + (html ? ".html" : ".json")) : out;
      Map<String, String> saved = new LinkedHashMap<>(Map.of("file", file.toString()));
      if (html) {
        RollCall call = rollCall(client, receipt);
        Files.writeString(
            file, ReceiptHtml.render(await(client.fullReceipt(id)), call), CREATE_NEW);
      } else {
        byte[] call = WitnessOption.fresh(() -> cosignedRollCall(client, receipt));
        Files.write(file, WitnessOption.fresh(() -> cosignedReceipt(client)), CREATE_NEW);
        if (call != null) {
          saved.put(
              "roll_call",
              DurableFiles.keep(Files.write(RollCallFiles.beside(file), call)).toString());
        }
      }
      DurableFiles.keep(file);
      print(saved, () -> "Saved " + String.join(" and ", saved.values()));
      return Exit.DONE;
    }
  }

  @Command(name = "search", description = "Lists receipts by patient, app, grant, case and time.")
  static final class Find extends ClientCommand {
    private static final int PAGE = 1_000;

    @Mixin final TargetOptions target = new TargetOptions();

    @Option(names = "--case", paramLabel = "TEXT", order = 9, description = "Only this case.")
    @Nullable String caseReference;

    @Option(names = "--from", paramLabel = "TIME", order = 10, description = "Accepted since.")
    @Nullable Instant from;

    @Option(names = "--until", paramLabel = "TIME", order = 11, description = "Accepted before.")
    @Nullable Instant until;

    @Option(names = "--after", paramLabel = "ID", order = 12, description = "Only later ids.")
    long after;

    @Option(
        names = "--limit",
        paramLabel = "N",
        order = 13,
        description = "At most this many. Default: ${DEFAULT-VALUE}.")
    int limit = 100;

    @Option(names = "--holds", order = 14, description = "List holds and lifts too.")
    boolean withHolds;

    @Option(
        names = "--requester",
        paramLabel = "NAME",
        order = 15,
        description = "Only those of this token's name, or of this ISSUER:PERSON.")
    @Nullable String requester;

    @Override
    protected Exit run() throws IOException {
      if (from != null && until != null && !from.isBefore(until)) {
        throw new IllegalArgumentException("--from must be before --until");
      }
      Target named = target.target();
      Search search =
          new Search(named, from, until, after, limit, caseReference, withHolds, requester);
      List<Receipt> found = new ArrayList<>();
      List<Long> doubted = new ArrayList<>();
      List<Hold.Closed> closed = new ArrayList<>();
      Search.Page page;
      Long next = after;
      do {
        int wanted = Math.min(PAGE, limit - found.size());
        page = await(client().search(search.withAfter(next).withLimit(wanted)));
        List<Long> others = Objects.requireNonNullElse(page.unaffectedBy(), List.of());
        page.receipts().stream().filter(each -> !others.contains(each.id())).forEach(found::add);
        doubted.addAll(Objects.requireNonNullElse(page.perhapsUnaffectedBy(), List.of()));
        closed.addAll(Objects.requireNonNullElse(page.closed(), List.of()));
        next = page.next();
      } while (next != null && found.size() < limit);
      Search.Page all =
          new Search.Page(
              found,
              next,
              page.grants(),
              null,
              doubted.isEmpty() ? null : doubted,
              closed.isEmpty() ? null : closed);
      FencelineClient client = client();
      print(all, () -> text(named, all, restores(client)));
      if (named.patient().isEmpty() && !named.app().isEmpty() && !json) {
        note("Revokes of a whole patient are left out; add --patient to see them.");
      }
      if (next != null && !json) {
        note("There may be more: continue with --after " + next);
      }
      return Exit.DONE;
    }

    private static String text(Target named, Search.Page page, List<HistoryGap> restores) {
      String receipts = page.receipts().isEmpty() ? "None found.\n" : GrantText.ofReceipts(page);
      return page.grants() == null
          ? receipts + GrantText.ofRestores(restores)
          : receipts
              + "\nThe patient's grants now:\n"
              + GrantText.of(named, page.grants(), restores);
    }
  }

  /** An empty part of a target stands for every value. */
  public static String orAll(String part) {
    return part.isEmpty() ? "(all)" : part;
  }
}
