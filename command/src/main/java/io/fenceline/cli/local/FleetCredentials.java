package io.fenceline.cli.local;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.fenceline.api.ClusterFiles;
import io.fenceline.api.Recover;
import io.fenceline.log.CredentialRecord;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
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
   * @param registered further hosts, which the lost log's registry had
   * @param records what that log knew of hosts' credentials, such as those that enrolled
   * @param withdrawn the ids of credentials whose owners get no new one
   */
  public static Issued issueAgain(
      ClusterFiles files,
      List<String> registered,
      List<CredentialRecord> records,
      Set<String> withdrawn)
      throws IOException {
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
    Map<String, Dated> newest = newestOfHosts(files, records);
    Set<String> names = new TreeSet<>(hosts.keySet());
    names.addAll(registered);
    records.forEach(record -> names.add(record.name()));
    for (String host : names) {
      if (newest.containsKey(host) && withdrawn.contains(newest.get(host).id())) {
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

  private record Dated(String id, Instant since) {}

  /** A host may have had several credentials, and is judged by the one that it got last. */
  private static Map<String, Dated> newestOfHosts(
      ClusterFiles files, List<CredentialRecord> records) throws IOException {
    Map<String, Instant> issuedHere = new HashMap<>();
    Map<String, Dated> newest = new HashMap<>();
    BinaryOperator<Dated> later = BinaryOperator.maxBy(Comparator.comparing(Dated::since));
    // The latest of these are from interrupted runs, whose credentials no host has.
    for (ClusterFiles former : files.replaced().reversed()) {
      former
          .issued()
          .all()
          .forEach(each -> issuedHere.put(each.id(), Instant.parse(each.issued())));
      for (String host : namesIn(former.hostsDirectory())) {
        Recover.idIn(former.hostDirectory(host))
            .map(id -> new Dated(id, issuedHere.getOrDefault(id, Instant.EPOCH)))
            .ifPresent(held -> newest.putIfAbsent(host, held));
      }
    }
    for (CredentialRecord record : records) {
      // One that enrolled is dated by its last renewal.
      Instant since =
          issuedHere.getOrDefault(record.id(), record.ends().minus(Authority.HOST_LIFETIME));
      newest.merge(record.name(), new Dated(record.id(), since), later);
    }
    return newest;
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
