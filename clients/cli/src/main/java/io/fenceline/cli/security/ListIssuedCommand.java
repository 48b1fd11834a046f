package io.fenceline.cli.security;

import io.fenceline.api.IssueRecord;
import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.TextTable;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.KnownHost;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;

/** Lists what the cluster's directory has issued, and asks the cluster which are withdrawn. */
abstract class ListIssuedCommand extends ClientCommand {
  @Command(name = "list", description = "Lists the tokens that this directory has issued.")
  static final class OfTokens extends ListIssuedCommand {
    OfTokens() {
      super(true);
    }
  }

  @Command(
      name = "list",
      description =
          "Lists the credentials that this directory has issued, and the hosts that joined.")
  static final class OfCredentials extends ListIssuedCommand {
    OfCredentials() {
      super(false);
    }
  }

  private record Row(
      String id, String kind, String name, List<String> roles, String issued, String state) {}

  private final boolean tokens;

  ListIssuedCommand(boolean tokens) {
    this.tokens = tokens;
    timeoutSeconds = 5;
  }

  @Override
  protected Exit run() throws IOException {
    Map<String, IssueRecord.Entry> entries = new LinkedHashMap<>();
    directory.open().issued().all().forEach(entry -> entries.put(entry.id(), entry));
    Optional<Set<String>> withdrawn = askCluster(entries);
    List<Row> rows =
        entries.values().stream()
            .filter(entry -> entry.kind().equals(IssueRecord.TOKEN) == tokens)
            .map(entry -> row(entry, withdrawn))
            .toList();
    print(Map.of(tokens ? "tokens" : "credentials", rows), () -> table(rows));
    return Exit.DONE;
  }

  /** Adds the hosts that only the log knows, and returns the withdrawn ids. */
  private Optional<Set<String>> askCluster(Map<String, IssueRecord.Entry> entries)
      throws IOException {
    try {
      for (KnownHost host : FencelineClient.await(client().knownHosts())) {
        entries.putIfAbsent(
            host.id(),
            new IssueRecord.Entry(
                0, host.id(), IssueRecord.HOST, host.name(), List.of(), "elsewhere"));
      }
      return Optional.of(Set.copyOf(FencelineClient.await(client().withdrawals())));
    } catch (FencelineException e) {
      note("The cluster did not say which are withdrawn: " + e.getMessage());
      return Optional.empty();
    }
  }

  private static Row row(IssueRecord.Entry entry, Optional<Set<String>> withdrawn) {
    String state =
        withdrawn.map(ids -> ids.contains(entry.id()) ? "withdrawn" : "valid").orElse("unknown");
    return new Row(entry.id(), entry.kind(), entry.name(), entry.roles(), entry.issued(), state);
  }

  private String table(List<Row> rows) {
    TextTable table = new TextTable("ID", "NAME", tokens ? "ROLES" : "KIND", "ISSUED", "STATE");
    for (Row row : rows) {
      String what = tokens ? String.join(",", row.roles()) : row.kind();
      table.add(row.id(), row.name(), what, row.issued(), row.state());
    }
    return table.toString();
  }
}
