package io.fenceline.agent;

import io.fenceline.base.Clock;
import io.fenceline.protocol.Credential;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to run a host's agent.
 *
 * @param directory where guards find the agent, such as {@code /run/fenceline}
 * @param logs the agent-link addresses of the log's nodes
 * @param threads an event loop shared with other agents, or null for one of its own
 * @param relay where agents nearby share what they missed, or null to get it all from the log
 */
public record AgentOptions(
    Path directory,
    List<InetSocketAddress> logs,
    Credential credential,
    Pace pace,
    Clock clock,
    @Nullable AgentThreads threads,
    @Nullable InetSocketAddress relay) {
  public AgentOptions {
    logs = List.copyOf(logs);
    if (logs.isEmpty()) {
      throw new IllegalArgumentException("an agent needs the address of at least one log node");
    }
    if (credential.role() != Credential.Role.HOST) {
      throw new IllegalArgumentException("an agent needs a host's credential, not " + credential);
    }
  }

  public static AgentOptions of(
      Path directory, List<InetSocketAddress> logs, Credential credential) {
    return new AgentOptions(directory, logs, credential, Pace.DEFAULT, Clock.system(), null, null);
  }

  public AgentOptions withPace(Pace value) {
    return new AgentOptions(directory, logs, credential, value, clock, threads, relay);
  }

  public AgentOptions withClock(Clock value) {
    return new AgentOptions(directory, logs, credential, pace, value, threads, relay);
  }

  public AgentOptions withThreads(AgentThreads value) {
    return new AgentOptions(directory, logs, credential, pace, clock, value, relay);
  }

  public AgentOptions withRelay(@Nullable InetSocketAddress value) {
    return new AgentOptions(directory, logs, credential, pace, clock, threads, value);
  }
}
