package io.fenceline.cli.grants;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.cli.bulk.OtherSpelling;
import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.TargetOptions;
import io.fenceline.cli.common.TextTable;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.ListedGrant;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "grants", description = "Lists a patient's grants, live and revoked.")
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
    List<ListedGrant> grants = await(client.grantsOf(target));
    print(Map.of("grants", grants), () -> grants.isEmpty() ? "None found." : table(grants));
    OtherSpelling.of(target)
        .ifPresent(other -> {
          long live = await(client.grantsOf(other)).stream().filter(ListedGrant::live).count();
          if (live > 0) {
            note("Note: " + OtherSpelling.warning(other, live) + ".");
          }
        });
    return Exit.DONE;
  }

  private static String table(List<ListedGrant> grants) {
    TextTable table = new TextTable("APP", "SCOPE", "EPOCH", "STATE");
    for (ListedGrant grant : grants) {
      Target target = grant.target();
      String live = grant.ends() == null ? "live" : "live until " + grant.ends();
      table.add(target.app(), target.scope(), grant.epoch(), grant.live() ? live : "revoked");
    }
    return table.toString();
  }
}
