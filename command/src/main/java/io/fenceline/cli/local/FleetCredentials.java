package io.fenceline.cli.local;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import io.fenceline.api.ClusterFiles;
import io.fenceline.api.Recover;
import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/** Issues a whole fleet's credentials again, after the cluster's authority has been replaced. */
public final class FleetCredentials {
  private FleetCredentials() {}

  /**
   * The outcome.
   *
   * @param hosts those that have a new credential
   * @param unconfigured those of them whose {@code agent.json} is only on their own machines
   * @param withdrawn the hosts and feeders that were left out
   */
  public record Issued(List<String> hosts, List<String> unconfigured, List<String> withdrawn) {}

  /**
   * Each feeder and host keeps its configuration, also from before a run that was interrupted.
   *
   * @param registered further hosts, such as those that enrolled with a join token
   * @param withdrawn the ids of credentials whose owners get no new one
   */
  public static Issued issueAgain(
      ClusterFiles files, List<String> registered, Set<String> withdrawn) throws IOException {
    ListMultimap<String, ClusterFiles> feeders =
        MultimapBuilder.treeKeys().arrayListValues().build();
    ListMultimap<String, ClusterFiles> hosts = MultimapBuilder.treeKeys().arrayListValues().build();
    for (ClusterFiles former : files.replaced()) {
      namesIn(former.feedersDirectory()).forEach(name -> feeders.put(name, former));
      namesIn(former.hostsDirectory()).forEach(name -> hosts.put(name, former));
    }
    Issued issued = new Issued(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (String feeder : feeders.keySet()) {
      if (isAmong(withdrawn, feeders.get(feeder), former -> former.feederDirectory(feeder))) {
        issued.withdrawn.add(feeder);
      } else {
        files.issueFeeder(feeder);
        copyFirst(feeders.get(feeder), files, each -> FeederConfig.fileOf(each, feeder));
      }
    }
    for (String host : new TreeSet<>(Sets.union(hosts.keySet(), Set.copyOf(registered)))) {
      if (isAmong(withdrawn, hosts.get(host), former -> former.hostDirectory(host))) {
        issued.withdrawn.add(host);
        continue;
      }
      files.issueHost(host);
      issued.hosts.add(host);
      if (!copyFirst(hosts.get(host), files, each -> AgentConfig.fileOf(each, host))) {
        issued.unconfigured.add(host);
      }
    }
    return issued;
  }

  private static boolean isAmong(
      Set<String> ids, List<ClusterFiles> formers, Function<ClusterFiles, Path> home) {
    return formers.stream().map(home).anyMatch(directory -> Recover.holdsOneOf(directory, ids));
  }

  private static boolean copyFirst(
      List<ClusterFiles> formers, ClusterFiles files, Function<ClusterFiles, Path> file)
      throws IOException {
    Optional<Path> found = formers.stream().map(file).filter(Files::exists).findFirst();
    if (found.isPresent()) {
      DurableFiles.replace(file.apply(files), Files.readAllBytes(found.get()));
    }
    return found.isPresent();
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
