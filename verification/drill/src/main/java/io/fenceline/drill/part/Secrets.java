package io.fenceline.drill.part;

import io.fenceline.api.ClusterFiles;
import io.fenceline.base.LeaseTerms;
import io.fenceline.client.Address;
import io.fenceline.client.FencelineClient;
import io.fenceline.drill.workload.Names;
import io.fenceline.drill.workload.Workload;
import io.fenceline.protocol.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** The keys of a drill's cluster. They are tied to no address, so they serve on any machines. */
public record Secrets(ClusterFiles files) {
  public static Secrets create(Path directory, Workload workload, LeaseTerms lease)
      throws IOException {
    List<ClusterFiles.Node> nodes =
        IntStream.range(0, workload.logNodes()).mapToObj(Secrets::placeholder).toList();
    ClusterFiles files = ClusterFiles.create(directory, nodes, lease);
    for (int host = 0; host < workload.fleet().hosts(); host++) {
      files.issueHost(Names.host(host));
    }
    for (int feeder = 0; feeder < workload.fleet().feeders(); feeder++) {
      files.issueFeeder(Names.feeder(feeder));
    }
    return new Secrets(files);
  }

  public static Secrets open(Path directory) throws IOException {
    return new Secrets(ClusterFiles.open(directory));
  }

  public Path hostKeys(int host) {
    return files.hostDirectory(Names.host(host));
  }

  public Path feederKeys(int feeder) {
    return files.feederDirectory(Names.feeder(feeder));
  }

  /** What the driver shows to its parts. */
  public Credential driverCredential() throws IOException {
    return Credential.load(files.config(Names.logNode(0)).keys());
  }

  /** What a part shows to the driver. */
  public Credential partCredential() throws IOException {
    return Credential.load(hostKeys(0));
  }

  public FencelineClient client(List<Address> nodes, Duration patience) throws IOException {
    return FencelineClient.open(
        files
            .profile()
            .withNodes(nodes.stream().map(Address::toString).toList())
            .withPatience(patience));
  }

  /** Each log part writes its node's real addresses into a configuration of its own. */
  private static ClusterFiles.Node placeholder(int node) {
    String host = "127.0.0." + (node + 1);
    return new ClusterFiles.Node(
        Names.logNode(node), host + ":7401", host + ":7402", host + ":7403");
  }
}
