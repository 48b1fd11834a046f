package io.fenceline.cli.cluster;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.Status;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "host",
    description = "Sets a slow host aside, or readmits it.",
    subcommands = {HostCommands.SetAside.class, HostCommands.Readmit.class})
public final class HostCommands {
  private HostCommands() {}

  private abstract static class OfHost extends ClientCommand {
    @SuppressWarnings("NullAway.Init")
    @Parameters(paramLabel = "NAME", description = "The host, as 'fenceline status' names it.")
    String host;
  }

  @Command(
      name = "set-aside",
      description = {
        "Has the log give a host no further lease, so that receipts soon cease to wait for it.",
        "Its components refuse all work until 'fenceline host readmit'. It keeps its credential."
      })
  static final class SetAside extends OfHost {
    @Override
    protected Exit run() throws IOException {
      await(client().setAside(host));
      print(
          Map.of("set_aside", host),
          () ->
              host
                  + " is set aside, and is fenced when its lease ends. Undo that with 'fenceline host readmit'.");
      return Exit.DONE;
    }
  }

  @Command(
      name = "readmit",
      description = "Has the log give leases again to a host that was set aside.")
  static final class Readmit extends OfHost {
    @Override
    protected Exit run() throws IOException {
      await(client().readmit(host));
      Status status = await(client().status());
      List<String> others =
          status.setAside() == null
              ? List.of()
              : status.setAside().stream().filter(each -> !each.equals(host)).toList();
      print(
          Map.of("readmitted", host, "still_set_aside", others),
          () ->
              host
                  + " is not set aside now."
                  + (others.isEmpty()
                      ? ""
                      : " These still are: " + String.join(", ", others) + "."));
      return Exit.DONE;
    }
  }
}
