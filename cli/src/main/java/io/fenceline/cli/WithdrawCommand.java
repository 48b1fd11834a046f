package io.fenceline.cli;

import io.fenceline.client.FencelineClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "withdraw", description = "Withdraws one for good, on every log node.")
final class WithdrawCommand extends ClientAction {
  @Parameters(paramLabel = "ID", description = "The id that 'issue' printed.")
  String id = "";

  @Override
  Exit run() throws IOException {
    try (FencelineClient client = connect()) {
      FencelineClient.await(client.withdraw(id));
      print(Map.of("withdrawn", id), () -> "Withdrew " + id);
      return Exit.DONE;
    }
  }
}
