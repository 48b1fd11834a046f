package io.fenceline.testkit;

import io.fenceline.agent.Agent;
import io.fenceline.agent.AgentOptions;
import io.fenceline.agent.AgentStatus;
import io.fenceline.base.Clock;
import io.fenceline.harness.Directories;
import io.fenceline.harness.FaultProxy;
import io.fenceline.protocol.Credential;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A host's agent in this JVM, which reaches the log through proxies that can be cut. */
final class EmbeddedAgent {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final List<FaultProxy> proxies = new ArrayList<>();
  private final AgentOptions options;
  private Agent agent;

  EmbeddedAgent(
      Path directory,
      Credential credential,
      List<Integer> logPorts,
      List<InetSocketAddress> feeders,
      Clock clock)
      throws IOException, InterruptedException {
    List<InetSocketAddress> logs = new ArrayList<>();
    for (int port : logPorts) {
      proxies.add(new FaultProxy(port));
      logs.add(
          new InetSocketAddress(
              InetAddress.getLoopbackAddress(), proxies.get(proxies.size() - 1).port()));
    }
    options = AgentOptions.of(directory, logs, credential).withFeeders(feeders).withClock(clock);
    agent = start(options);
  }

  AgentStatus status() {
    return agent.status();
  }

  void cutOff() {
    proxies.forEach(FaultProxy::hold);
  }

  void reachOnly(int node) {
    cutOff();
    proxies.get(node).heal();
  }

  void heal() {
    proxies.forEach(FaultProxy::heal);
  }

  void boot() throws IOException, InterruptedException {
    agent = start(options);
  }

  void powerOff() throws IOException {
    agent.close();
    Directories.delete(options.directory());
  }

  void close() throws IOException {
    powerOff();
    for (FaultProxy proxy : proxies) {
      proxy.close();
    }
  }

  private static Agent start(AgentOptions options) throws IOException, InterruptedException {
    Agent agent = Agent.start(options);
    if (!agent.awaitServing(PATIENCE)) {
      agent.close();
      throw new IOException("the agent got no lease: " + agent.status());
    }
    return agent;
  }
}
