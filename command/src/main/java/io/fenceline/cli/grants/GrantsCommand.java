package io.fenceline.cli.grants;

import static io.fenceline.client.FencelineClient.await;
import static io.fenceline.client.Problem.Kind.FORBIDDEN;
import static io.fenceline.client.Problem.Kind.INTERNAL;
import static io.fenceline.client.Problem.Kind.NOT_FOUND;

import io.fenceline.cli.bulk.OtherSpelling;
import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.TargetOptions;
import io.fenceline.cli.evidence.GrantText;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.GrantHistory;
import io.fenceline.client.ListedGrant;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "grants",
    description =
        "Says of each of a patient's grants whether it is live, and if not, why and since when.")
public final class GrantsCommand extends ClientCommand {
  @Option(
      names = "--patient",
      paramLabel = "ID",
      required = true,
      order = 1,
      description = "Whose grants.")
  String patient = "";

  @Option(names = "--app", paramLabel = "ID", order = 2, description = "Only those to this app.")
  @Nullable String app;

  @Override
  protected Exit run() throws IOException {
    Target target =
        new Target(TargetOptions.part("--patient", patient), TargetOptions.part("--app", app), "");
    FencelineClient client = client();
    show(client, target);
    OtherSpelling.of(target)
        .ifPresent(other -> {
          List<ListedGrant> grants = await(client.grantsOf(other));
          long live = grants.stream().filter(ListedGrant::live).count();
          if (live > 0) {
            note("Note: " + OtherSpelling.warning(other, live) + ".");
          } else if (!grants.isEmpty()) {
            note(
                "Note: patient '%s' has grants that have ended, and may be the same person."
                    .formatted(Printable.of(other.patient())));
          }
        });
    return Exit.DONE;
  }

  /** A token that may not read receipts, or a lost archive, still leaves the grants' states. */
  private void show(FencelineClient client, Target target) {
    try {
      GrantHistory history = await(client.grantHistory(target));
      print(history, () -> GrantText.of(target, history));
    } catch (FencelineException e) {
      if (Stream.of(FORBIDDEN, INTERNAL, NOT_FOUND).noneMatch(e.problem()::is)) {
        throw e;
      }
      List<ListedGrant> grants = await(client.grantsOf(target));
      print(Map.of("grants", grants), () -> GrantText.of(target, grants, restores(client)));
      note("The revokes that ended these grants are left out: " + e.getMessage());
    }
  }
}
