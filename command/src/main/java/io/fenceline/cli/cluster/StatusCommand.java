package io.fenceline.cli.cluster;

import io.fenceline.cli.common.Ages;
import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.TextTable;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Status;
import io.fenceline.receipt.WeakGuards;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(
    name = "status",
    description = {
      "Shows the log nodes, the hosts and their leases.",
      "Exits with 1 if the cluster has no leader."
    })
public final class StatusCommand extends ClientCommand {
  @Override
  protected Exit run() throws IOException {
    FencelineClient client = client();
    Status status = FencelineClient.await(client.status());
    print(
        status,
        () ->
            heading(status)
                + lostSites(status)
                + time(status)
                + setAside(status.setAside())
                + holds(status)
                + recovery(client, status)
                + weakGuards(client, status)
                + "\n"
                + nodes(status)
                + "\n"
                + hosts(status)
                + credentials(status.credentials()));
    return status.leader() == null ? Exit.REFUSED : Exit.DONE;
  }

  private static String heading(Status status) {
    if (status.leaseMillis() == 0) {
      return "CANNOT CONFIRM: %s has not read its log yet, so it gives no counts.\n"
          .formatted(status.node());
    }
    String state =
        status.leader() == null
            ? "CANNOT CONFIRM: no leader answers, and this is what " + status.node() + " last knew"
            : "led by " + status.leader() + " in term " + status.term();
    return """
    Cluster %s, %s.
    Grants %,d; revokes %,d; receipts still open %,d; components %,d.
    A revoke stops all guarded work within %d ms, as leases last %d ms.%s
    """
        .formatted(
            status.cluster(),
            state,
            status.grants(),
            status.revokes(),
            status.openReceipts(),
            status.countComponents(),
            status.boundMillis(),
            status.leaseMillis(),
            status.absent() == null
                ? ""
                : "\nDeclared components that are ABSENT: %s. 'fenceline declare' names them."
                    .formatted(status.absent().inWords()));
  }

  private static String lostSites(Status status) {
    Set<String> lost = new TreeSet<>();
    status.nodes().stream().map(Status.Node::site).filter(Objects::nonNull).forEach(lost::add);
    lost.removeIf(site ->
        status.nodes().stream().anyMatch(node -> node.reachable() && site.equals(node.site())));
    return lost.isEmpty() ? "" : "No log node answers at " + String.join(" or ", lost) + ".\n";
  }

  private static String time(Status status) {
    Status.TimeInDoubt doubt = status.timeInDoubt();
    return doubt == null
        ? ""
        : TimeCommands.describe(status, doubt)
            + " Check the clocks, send any extensions that a recovery lost again, and run 'fenceline time confirm'.\n";
  }

  private static String setAside(@Nullable List<String> hosts) {
    return hosts == null
        ? ""
        : "Hosts that are SET ASIDE: %s. 'fenceline host readmit' undoes that.\n"
            .formatted(String.join(", ", hosts));
  }

  private static String at(@Nullable String site) {
    return site == null ? "" : " at " + site;
  }

  private static String recovery(FencelineClient client, Status status) {
    if (status.leader() == null) {
      return "";
    }
    // A node of release 0.4.0 has no such call, and no recovery.
    return FencelineClient.await(client.recovery().exceptionally(_ -> Optional.empty()))
        .filter(state -> !state.open() || state.unconfirmed() > 0)
        .map(state ->
            "A RECOVERY is unfinished, and holds %,d grants. See 'fenceline recover status'.\n"
                .formatted(state.unconfirmed()))
        .orElse("");
  }

  private static String holds(Status status) {
    Status.Holds holds = status.holds();
    if (holds == null || status.leaseMillis() == 0) {
      return "";
    }
    if (holds.stage().equals("off") && holds.open() == 0) {
      return "The log takes no holds until 'fenceline hold fleet-upgraded' is run.\n";
    }
    return holds.open() == 0
        ? ""
        : "Holds and bars that are OPEN: %,d%s. 'fenceline hold list' names them.\n"
            .formatted(
                holds.open(),
                holds.oldest() == null ? "" : ", the oldest for " + Ages.of(holds.oldest()));
  }

  /** The status stands without the registry, which some roles may not read. */
  private static String weakGuards(FencelineClient client, Status status) {
    if (status.leader() == null || status.countComponents() == 0) {
      return "";
    }
    try {
      WeakGuards weak =
          WeakGuards.among(FencelineClient.await(client.registry()).components().stream());
      return weak.isEmpty()
          ? ""
          : "Components that are NOT FULLY GUARDED: %,d. They are %s.\n"
              .formatted(weak.members().size(), weak.names());
    } catch (FencelineException e) {
      return "It is not known whether every component is fully guarded: " + e.getMessage() + "\n";
    }
  }

  private static TextTable nodes(Status status) {
    TextTable table = new TextTable("LOG NODE", "PEER ADDRESS", "STATE");
    for (Status.Node node : status.nodes()) {
      String role = node.name().equals(status.leader()) ? "leader" : "follower";
      String state = node.reachable() ? role : "unreachable";
      state += at(node.site());
      table.add(node.name(), node.address(), with(state, node.trouble()));
    }
    return table;
  }

  private static TextTable hosts(Status status) {
    TextTable table = new TextTable("HOST", "COMPONENTS", "RENEWED", "REPORTED THROUGH", "STATE");
    for (Status.Host host : status.hosts()) {
      table.add(
          host.host(),
          host.components(),
          host.millisSinceRenewal() + " ms ago",
          host.reportedThrough(),
          with(state(host) + at(host.site()), host.trouble()));
    }
    return table;
  }

  private static String credentials(Status.@Nullable Credentials credentials) {
    if (credentials == null || credentials.listed().isEmpty()) {
      return "";
    }
    TextTable table = new TextTable("CREDENTIAL", "KIND", "NAME", "ENDS");
    for (Status.Credential each : credentials.listed()) {
      String ends = each.ends() == null ? "never" : each.ends();
      table.add(each.id(), each.kind(), each.name(), with(ends, each.trouble()));
    }
    return "\nOf the credentials in use, %,d have no end and %,d are in trouble.\n%s"
        .formatted(credentials.endless(), credentials.inTrouble(), table);
  }

  private static String state(Status.Host host) {
    List<String> parts = new ArrayList<>(List.of(host.leaseExpired() ? "lease expired" : "leased"));
    if (!host.laggards().isEmpty()) {
      parts.add((host.laggards().size() + host.moreLaggards()) + " behind");
    }
    long held = host.laggards().stream().flatMap(each -> each.held().stream()).distinct().count();
    if (held > 0) {
      parts.add("holds " + held + " open");
    }
    return String.join(", ", parts);
  }

  private static String with(String state, @Nullable String trouble) {
    return trouble == null ? state : state + ": " + trouble;
  }
}
