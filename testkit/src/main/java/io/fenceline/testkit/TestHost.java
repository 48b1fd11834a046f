package io.fenceline.testkit;

import io.fenceline.agent.Agent;
import io.fenceline.agent.AgentOptions;
import io.fenceline.base.Clock;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.protocol.Credential;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A host's agent, which reaches the log through wires that can be cut. */
public final class TestHost {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final List<Wire> wires = new ArrayList<>();
  private final List<Guard> guards = new ArrayList<>();
  private final AgentOptions options;
  private Agent agent;

  TestHost(
      Path directory,
      Credential credential,
      List<Integer> logPorts,
      @Nullable InetSocketAddress relay,
      Clock clock)
      throws IOException, InterruptedException {
    List<InetSocketAddress> logs = new ArrayList<>();
    for (int port : logPorts) {
      wires.add(new Wire(port));
      logs.add(new InetSocketAddress(InetAddress.getLoopbackAddress(), wires.getLast().port()));
    }
    options = AgentOptions.of(directory, logs, credential).withRelay(relay).withClock(clock);
    agent = start(options);
  }

  /** The host directory, for guards in other processes. */
  public Path directory() {
    return options.directory();
  }

  /** Opens a guard in this JVM and waits for its lease. It is closed with the cluster. */
  public Guard guard(String name) throws IOException, InterruptedException {
    Guard guard =
        Guard.open(GuardOptions.of(directory(), name, "test", "tests").withClock(options.clock()));
    guards.add(guard);
    if (!guard.awaitLease(PATIENCE)) {
      throw new IOException(name + " got no lease");
    }
    return guard;
  }

  /** What its agent knows to be wrong, or empty. */
  public String trouble() {
    return agent.status().trouble();
  }

  /** Holds all traffic between this host and the log. */
  public void cutOff() {
    wires.forEach(Wire::hold);
  }

  /** Holds all traffic but that with one log node, counted from 0. */
  public void reachOnly(int node) {
    cutOff();
    wires.get(node).heal();
  }

  public void heal() {
    wires.forEach(Wire::heal);
  }

  void boot() throws IOException, InterruptedException {
    agent = start(options);
  }

  void powerOff() throws IOException {
    guards.forEach(Guard::close);
    guards.clear();
    agent.close();
    Directories.delete(directory());
  }

  void close() throws IOException {
    powerOff();
    for (Wire wire : wires) {
      wire.close();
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
