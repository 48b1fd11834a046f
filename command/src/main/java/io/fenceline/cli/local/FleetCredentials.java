package io.fenceline.cli.local;

import io.fenceline.api.ClusterFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Issues a whole fleet's credentials again, after the cluster's authority has been replaced. */
public final class FleetCredentials {
  private FleetCredentials() {}

  /**
   * Each feeder and host keeps its configuration, and a host that had none here gets the usual one.
   *
   * @param replaced where their former directories are
   * @param registered further hosts, such as those that enrolled with a join token
   * @return the hosts' names
   */
  public static List<String> issueAgain(ClusterFiles files, Path replaced, List<String> registered)
      throws IOException {
    ClusterFiles former = new ClusterFiles(replaced);
    for (String feeder : namesIn(former.feedersDirectory())) {
      files.issueFeeder(feeder);
      copyIfPresent(FeederConfig.fileOf(former, feeder), FeederConfig.fileOf(files, feeder));
    }
    Set<String> hosts = new TreeSet<>(registered);
    hosts.addAll(namesIn(former.hostsDirectory()));
    for (String host : hosts) {
      files.issueHost(host);
      Path config = AgentConfig.fileOf(files, host);
      if (!copyIfPresent(AgentConfig.fileOf(former, host), config)) {
        AgentConfig.of(files, host, Path.of(AgentConfig.USUAL_DIRECTORY)).write(config);
      }
    }
    return List.copyOf(hosts);
  }

  private static boolean copyIfPresent(Path from, Path to) throws IOException {
    boolean present = Files.exists(from);
    if (present) {
      Files.copy(from, to);
    }
    return present;
  }

  private static List<String> namesIn(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> all = Files.list(directory)) {
      return all.filter(Files::isDirectory)
          .map(each -> String.valueOf(each.getFileName()))
          .toList();
    }
  }
}
