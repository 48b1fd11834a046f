package io.fenceline.cli.cluster;

import io.fenceline.api.ClusterFiles;
import io.fenceline.base.LeaseTerms;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.Exit;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Makes the keys and files of a cluster on several machines.")
public final class InitCommand extends BaseCommand {
  @Option(
      names = "--node",
      required = true,
      paramLabel = NodeAddressConverter.LABEL,
      converter = NodeAddressConverter.class,
      description = {NodeAddressConverter.HELP, "Give five, or three."})
  List<ClusterFiles.Node> nodes = List.of();

  @Option(
      names = "--lease-ms",
      paramLabel = "N",
      description = "The length of a lease. Default: ${DEFAULT-VALUE}.")
  int leaseMillis = LeaseTerms.DEFAULT.leaseMillis();

  @Mixin final DirectoryOption directory = new DirectoryOption();

  @Override
  protected Exit run() throws IOException {
    if (nodes.size() != 3 && nodes.size() != 5) {
      throw new IllegalArgumentException("give five log nodes, or three, not " + nodes.size());
    }
    ClusterFiles.create(directory.path, nodes, new LeaseTerms(leaseMillis));
    print(
        Map.of("directory", directory.path.toString(), "nodes", nodes),
        () ->
            """
            Made the cluster's files in %1$s. Keep that directory private, and back it up.
            1. Copy each %1$s/nodes/NAME to its machine, and there: fenceline log --config NAME/node.json
            2. For each host of components: fenceline credential issue HOST --dir %1$s
            3. For each caller of the API: fenceline token issue NAME --role ROLE --dir %1$s
            4. Give auditors %1$s/receipt.pub
            """
                .formatted(directory.path));
    return Exit.DONE;
  }
}
