package io.fenceline.acceptance;

import io.fenceline.agent.Feeder;
import io.fenceline.api.ServerConfig;
import io.fenceline.base.Addresses;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.FreePorts;
import io.fenceline.protocol.Credential;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/** A feeder in this JVM, with a proxy on each of its links. It keeps its address when restarted. */
final class TestFeeder implements AutoCloseable {
  final Credential credential;
  private final int port = FreePorts.one();
  private final FaultProxy toHosts = new FaultProxy(port);
  private final List<FaultProxy> toLog;
  private Feeder feeder;

  TestFeeder(Credential credential, List<ServerConfig> nodes) throws IOException {
    this.credential = credential;
    toLog =
        nodes.stream()
            .map(n -> new FaultProxy(Addresses.parse(n.agentListen()).getPort()))
            .toList();
    start();
  }

  static InetSocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  InetSocketAddress address() {
    return loopback(toHosts.port());
  }

  Feeder.Counts counts() {
    return feeder.counts();
  }

  void start() throws IOException {
    feeder =
        new Feeder(
            loopback(port), toLog.stream().map(p -> loopback(p.port())).toList(), credential);
  }

  void stop() {
    feeder.close();
  }

  /** To the log and to its hosts, this is a process that has been paused. */
  void stall() {
    toHosts.hold();
    cutOff();
  }

  /** Its hosts still reach it. */
  void cutOff() {
    toLog.forEach(FaultProxy::hold);
  }

  void heal() {
    toHosts.heal();
    toLog.forEach(FaultProxy::heal);
  }

  @Override
  public void close() {
    stop();
    toHosts.close();
    toLog.forEach(FaultProxy::close);
  }
}
