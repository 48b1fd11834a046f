package io.fenceline.cli.security;

import io.fenceline.api.IssueRecord;
import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.TextTable;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.KnownHost;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** Lists what the cluster's directory has issued, and asks the cluster what became of each. */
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
      String id,
      String kind,
      String name,
      List<String> roles,
      @Nullable List<String> apps,
      String issued,
      @Nullable String ends,
      String state) {}

  private record Known(Set<String> withdrawn, Map<String, String> tokenEnds) {}

  private final boolean tokens;

  ListIssuedCommand(boolean tokens) {
    this.tokens = tokens;
    timeoutSeconds = 5;
  }

  @Override
  protected Exit run() throws IOException {
    Map<String, IssueRecord.Entry> entries = new LinkedHashMap<>();
    directory.open().issued().all().forEach(entry -> entries.put(entry.id(), entry));
    Optional<Known> cluster = askCluster(entries);
    List<Row> rows =
        entries.values().stream()
            .filter(entry -> entry.kind().equals(IssueRecord.TOKEN) == tokens)
            .map(entry -> row(entry, cluster))
            .toList();
    print(Map.of(tokens ? "tokens" : "credentials", rows), () -> table(rows));
    return Exit.DONE;
  }

  /** Adds the hosts that only the log knows, and is empty if the cluster does not answer. */
  private Optional<Known> askCluster(Map<String, IssueRecord.Entry> entries) throws IOException {
    try {
      for (KnownHost host : FencelineClient.await(client().knownHosts())) {
        entries.putIfAbsent(
            host.id(),
            new IssueRecord.Entry(
                0, host.id(), IssueRecord.HOST, host.name(), List.of(), "elsewhere", null, null));
      }
      return Optional.of(
          new Known(
              Set.copyOf(FencelineClient.await(client().withdrawals())),
              tokens ? FencelineClient.await(client().tokenEnds()) : Map.of()));
    } catch (FencelineException e) {
      note("The cluster did not say what became of each: " + e.getMessage());
      return Optional.empty();
    }
  }

  private Row row(IssueRecord.Entry entry, Optional<Known> cluster) {
    Optional<Instant> ends =
        cluster.flatMap(known ->
            Stream.of(entry.ends(), known.tokenEnds().get(entry.id()))
                .filter(Objects::nonNull)
                .map(Instant::parse)
                .max(Comparator.naturalOrder()));
    String state;
    if (cluster.isEmpty()) {
      state = "unknown";
    } else if (cluster.get().withdrawn().contains(entry.id())) {
      state = "withdrawn";
    } else if (tokens) {
      state = ends.map(end -> end.isBefore(Instant.now()) ? "expired" : "valid").orElse("unknown");
    } else {
      // A host renews even an expired certificate, and the cluster accepts an expired node.
      state = "valid";
    }
    String end = ends.map(Instant::toString).orElse(null);
    return new Row(
        entry.id(),
        entry.kind(),
        entry.name(),
        entry.roles(),
        entry.apps(),
        entry.issued(),
        end,
        state);
  }

  private String table(List<Row> rows) {
    TextTable table =
        tokens
            ? new TextTable("ID", "NAME", "ROLES", "ISSUED", "ENDS", "STATE", "APPS")
            : new TextTable("ID", "NAME", "KIND", "ISSUED", "STATE");
    for (Row row : rows) {
      if (tokens) {
        String ends = Objects.requireNonNullElse(row.ends(), "unknown");
        table.add(
            row.id(),
            row.name(),
            String.join(",", row.roles()),
            row.issued(),
            ends,
            row.state(),
            row.apps() == null ? "(all)" : String.join(",", row.apps()));
      } else {
        table.add(row.id(), row.name(), row.kind(), row.issued(), row.state());
      }
    }
    return table.toString();
  }
}
