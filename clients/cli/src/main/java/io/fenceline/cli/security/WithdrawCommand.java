package io.fenceline.cli.security;

import io.fenceline.api.ClusterFiles;
import io.fenceline.api.IssueRecord;
import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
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
    FencelineClient.await(client.withdraw(id));
    Optional<String> entry =
        record.find(id).map(e -> e.kind() + " " + e.name()).or(() -> enrolled(client));
    print(
        Map.of("withdrawn", id, "known", entry.isPresent()),
        () -> "Withdrew " + id + entry.map(" (%s)"::formatted).orElse(""));
    if (entry.isEmpty()) {
      note(
          ("Warning: %s has no record of that id. If it is mistyped, the one that you meant still"
                  + " works: compare it with 'list'. It may also be from release 0.1.0, or from"
                  + " another directory.")
              .formatted(record.directory()));
    }
    return entry.isPresent() ? Exit.DONE : Exit.LOOK_AGAIN;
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
