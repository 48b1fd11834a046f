package io.fenceline.cli;

import io.fenceline.api.ClusterFiles;
import io.fenceline.api.IssueRecord;
import io.fenceline.client.FencelineClient;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "withdraw", description = "Withdraws one for good, on every log node.")
final class WithdrawCommand extends ClientAction {
  @Parameters(paramLabel = "ID", description = "The id that 'issue' or 'list' printed.")
  String id = "";

  @Override
  Exit run() throws IOException {
    try (FencelineClient client = connect()) {
      FencelineClient.await(client.withdraw(id));
    }
    ClusterFiles files =
        profileFile == null ? directory.layout() : new ClusterFiles(profileFile.resolveSibling(""));
    IssueRecord record = files.issued();
    Optional<IssueRecord.Entry> entry = record.find(id);
    print(
        Map.of("withdrawn", id, "known", entry.isPresent()),
        () ->
            "Withdrew " + id + entry.map(e -> " (%s %s)".formatted(e.kind(), e.name())).orElse(""));
    if (entry.isEmpty()) {
      note(
          ("Warning: %s has no record of that id. If it is mistyped, the one that you meant still"
                  + " works: compare it with 'list'. It may also be from release 0.1.0, or from"
                  + " another directory.")
              .formatted(record.directory()));
    }
    return entry.isPresent() ? Exit.DONE : Exit.LOOK_AGAIN;
  }
}
