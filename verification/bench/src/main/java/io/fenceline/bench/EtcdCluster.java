package io.fenceline.bench;

import com.google.common.net.HostAndPort;
import io.fenceline.harness.FreePorts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** An etcd cluster on loopback. */
final class EtcdCluster implements AutoCloseable {
  private final List<Program> members = new ArrayList<>();
  private final List<String> endpoints = new ArrayList<>();

  EtcdCluster(EtcdProgram program, int size) throws IOException {
    List<HostAndPort> peers = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      peers.add(HostAndPort.fromParts("127.0.0.1", FreePorts.one()));
    }
    for (int i = 0; i < size; i++) {
      HostAndPort clients = HostAndPort.fromParts("127.0.0.1", FreePorts.one());
      members.add(program.start(i, peers, clients));
      endpoints.add(clients.toString());
    }
  }

  List<String> endpoints() {
    return endpoints;
  }

  long cpuNanos() {
    return members.stream().mapToLong(Program::cpuNanos).sum();
  }

  @Override
  public void close() throws IOException {
    for (Program member : members) {
      member.close();
    }
  }
}
