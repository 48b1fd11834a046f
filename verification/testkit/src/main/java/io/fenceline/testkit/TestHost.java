package io.fenceline.testkit;

import static java.util.Objects.requireNonNull;

import io.fenceline.agent.AgentStatus;
import io.fenceline.base.Clock;
import io.fenceline.base.KeyRingFile;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A host's agent, which reaches the log through wires that can be cut, and its guards. */
public final class TestHost {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final List<Guard> guards = new ArrayList<>();
  private final Path directory;
  private final @Nullable Path keyRing;
  private final Clock clock;
  private final @Nullable EmbeddedAgent agent;
  private final Runnable cutOff;
  private final Runnable heal;

  TestHost(Path directory, Path keyRing, Clock clock, EmbeddedAgent agent) throws IOException {
    link(directory, keyRing);
    this.directory = directory;
    this.keyRing = keyRing;
    this.clock = clock;
    this.agent = agent;
    cutOff = agent::cutOff;
    heal = agent::heal;
  }

  TestHost(Path directory, String name, ForkedCluster cluster) {
    this.directory = directory;
    clock = Clock.system();
    agent = null;
    keyRing = null;
    cutOff = () -> cluster.tell("cut", name);
    heal = () -> cluster.tell("heal", name);
    cluster.tell("add", name);
  }

  /** The host directory, for guards in other processes. */
  public Path directory() {
    return directory;
  }

  /** Opens a guard in this JVM and waits for its lease. It is closed with the cluster. */
  public Guard guard(String name) throws IOException, InterruptedException {
    Guard guard = Guard.open(GuardOptions.of(directory(), name, "test", "tests").withClock(clock));
    guards.add(guard);
    if (!guard.awaitLease(PATIENCE)) {
      throw new IOException(name + " got no lease");
    }
    return guard;
  }

  /** What its agent knows to be wrong, or empty. */
  public String trouble() {
    return status().trouble();
  }

  public AgentStatus status() {
    return embedded().status();
  }

  /** Holds all traffic between this host and the log. */
  public void cutOff() {
    cutOff.run();
  }

  /** Holds all traffic but that with one log node, counted from 0. */
  public void reachOnly(int node) {
    embedded().reachOnly(node);
  }

  public void heal() {
    heal.run();
  }

  void boot() throws IOException, InterruptedException {
    embedded().boot();
    link(directory, requireNonNull(keyRing));
  }

  void powerOff() throws IOException {
    closeGuards();
    embedded().powerOff();
  }

  void close() throws IOException {
    closeGuards();
    if (agent != null) {
      agent.close();
    }
  }

  private static void link(Path directory, Path keyRing) throws IOException {
    try (Permit.Scope own = Gate.exempt()) {
      KeyRingFile.link(directory, keyRing);
    }
  }

  private void closeGuards() {
    guards.forEach(Guard::close);
    guards.clear();
  }

  private EmbeddedAgent embedded() {
    return requireNonNull(agent, ForkedCluster.UNSUPPORTED);
  }
}
