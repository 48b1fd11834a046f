package io.fenceline.cli.security;

import io.fenceline.api.ClusterFiles;
import io.fenceline.api.IssueRecord;
import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Problem;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "withdraw", description = "Withdraws one for good, on every log node.")
final class WithdrawCommand extends ClientCommand {
  @Parameters(paramLabel = "ID", description = "The id that 'issue' or 'list' printed.")
  String id = "";

  @Override
  protected Exit run() throws IOException {
    ClusterFiles files =
        profileFile == null ? directory.layout() : new ClusterFiles(profileFile.resolveSibling(""));
    IssueRecord record = files.issued();
    FencelineClient client = client();
    boolean knownToCluster = withdraw(client);
    Optional<String> entry =
        record.find(id).map(e -> e.kind() + " " + e.name()).or(() -> enrolled(client));
    boolean known = knownToCluster || entry.isPresent();
    print(
        Map.of("withdrawn", id, "known", known),
        () ->
            known
                ? "Withdrew " + id + entry.map(" (%s)"::formatted).orElse("")
                : "No token or credential is known by the id " + id);
    if (!known) {
      note(
          ("The cluster and %s have no record of that id. If it is mistyped, the one that you meant"
                  + " still works: compare it with 'list'. It is barred all the same, in case an"
                  + " earlier release issued it.")
              .formatted(record.directory()));
    }
    return known ? Exit.DONE : Exit.LOOK_AGAIN;
  }

  /** Returns whether the cluster knows the id. */
  private boolean withdraw(FencelineClient client) {
    try {
      FencelineClient.await(client.withdraw(id));
      return true;
    } catch (FencelineException e) {
      if (e.problem().is(Problem.Kind.NOT_FOUND)) {
        return false;
      }
      throw e;
    }
  }

  /** A host that joined is on record in the log alone. */
  private Optional<String> enrolled(FencelineClient client) {
    try {
      return FencelineClient.await(client.knownHosts()).stream()
          .filter(host -> host.id().equals(id))
          .map(host -> IssueRecord.HOST + " " + host.name())
          .findAny();
    } catch (FencelineException e) {
      note("The cluster did not say which hosts it knows: " + e.getMessage());
      return Optional.empty();
    }
  }
}
