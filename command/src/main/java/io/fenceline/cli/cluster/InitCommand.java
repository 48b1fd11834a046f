package io.fenceline.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceline.api.ClusterFiles;
import io.fenceline.base.LeaseTerms;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.Exit;
import io.fenceline.protocol.Identity;
import io.fenceline.raft.group.Sites;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  @Option(
      names = "--site",
      split = ",",
      paramLabel = "NAME=SITE",
      description = "A node's region or zone. Give every node one, or none.")
  Map<String, String> sites = new LinkedHashMap<>();

  @Option(
      names = "--leading-site",
      paramLabel = "SITE",
      description = "The site that leads while it can.")
  String leadingSite = "";

  @Mixin final DirectoryOption directory = new DirectoryOption();

  @Override
  protected Exit run() throws IOException {
    if (nodes.size() != 3 && nodes.size() != 5) {
      throw new IllegalArgumentException("give five log nodes, or three, not " + nodes.size());
    }
    checkSites();
    ClusterFiles files = ClusterFiles.create(directory.path, nodes, new LeaseTerms(leaseMillis));
    for (Map.Entry<String, String> site : sites.entrySet()) {
      files
          .config(site.getKey())
          .withSites(site.getValue(), leadingSite)
          .write(files.configFile(site.getKey()));
    }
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

  private void checkSites() {
    List<String> names = nodes.stream().map(ClusterFiles.Node::name).toList();
    checkArgument(
        sites.isEmpty() || sites.keySet().equals(Set.copyOf(names)),
        "--site must name each of %s, and no other node",
        names);
    checkArgument(
        leadingSite.isEmpty() || sites.containsValue(leadingSite),
        "no node is at the leading site, %s",
        leadingSite);
    List<String> all = List.copyOf(sites.values());
    all.forEach(site -> Sites.checkPlacement(Identity.checkName(site), all));
  }
}
