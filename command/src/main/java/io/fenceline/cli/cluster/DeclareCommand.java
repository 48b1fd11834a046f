package io.fenceline.cli.cluster;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.TextTable;
import io.fenceline.client.ConfigFile;
import io.fenceline.client.Registry;
import io.fenceline.receipt.Absent;
import io.fenceline.receipt.Declaration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "declare",
    description = {
      "Shows, or replaces, the list of components that must be registered.",
      "Exits with 4 if some are absent."
    })
public final class DeclareCommand extends ClientCommand {
  private record Result(long version, List<Declaration> declared, @Nullable Absent absent) {}

  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description =
          "JSON, as in {\"version\": 1, \"declared\": [{\"name\": \"billing\"}, {\"kind\": \"cache\", \"count\": 40}]}.")
  @Nullable Path file;

  @Override
  protected Exit run() throws IOException {
    List<Declaration> declared = file == null ? null : read(file);
    if (declared != null) {
      await(client().declare(declared));
    }
    Registry registry = await(client().registry());
    Result result = new Result(registry.version(), registry.declared(), registry.absent());
    print(result, () -> describe(result));
    return result.absent() == null ? Exit.DONE : Exit.LOOK_AGAIN;
  }

  private static List<Declaration> read(Path file) throws IOException {
    List<String> keys = List.of("name", "kind", "owner", "count");
    return ConfigFile.read(
        file,
        List.of("declared"),
        config -> config.objects("declared", keys, DeclareCommand::declaration));
  }

  private static Declaration declaration(ConfigFile item) {
    return new Declaration(
        text(item, "name"),
        text(item, "kind"),
        text(item, "owner"),
        item.has("count") ? item.number("count") : 1);
  }

  private static String text(ConfigFile item, String key) {
    return item.has(key) ? item.text(key) : "";
  }

  private static String describe(Result result) {
    if (result.declared().isEmpty()) {
      return "No component is declared, so a receipt cannot show one that is missing.";
    }
    Map<Declaration, Integer> unmet = new HashMap<>();
    if (result.absent() != null) {
      result.absent().declarations().forEach(each -> unmet.put(each.declared(), each.registered()));
    }
    TextTable table = new TextTable("DECLARED", "MUST BE", "OWNER", "STATE");
    for (Declaration each : result.declared()) {
      Integer registered = unmet.get(each);
      table.add(
          each.subject(),
          each.count(),
          each.owner(),
          registered == null ? "registered" : "ABSENT: " + registered + " registered");
    }
    return "Registry version " + result.version() + "\n\n" + table;
  }
}
