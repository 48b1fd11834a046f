package io.fenceline.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fenceline.base.Addresses;
import io.fenceline.base.Clock;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.Identity;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to run a host's agent.
 *
 * @param directory where guards find the agent, such as {@code /run/fenceline}
 * @param logs the agent-link addresses of the log's nodes
 * @param threads an event loop shared with other agents, or null for one of its own
 * @param feeders the feeders that stand between it and the log, or none. It uses three of them
 * @param site where the host stands, as the log's nodes there name it, or empty
 * @param evidence where it keeps its table for a recovery, or null for nowhere. By default that is
 *     under the user's state directory, and the host directory then has a copy too
 */
public record AgentOptions(
    Path directory,
    List<InetSocketAddress> logs,
    Credential credential,
    Pace pace,
    Clock clock,
    @Nullable AgentThreads threads,
    List<InetSocketAddress> feeders,
    String site,
    @Nullable Path evidence) {
  /** A primary, a backup and a spare. */
  private static final int FEEDERS_IN_USE = 3;

  public AgentOptions {
    logs = List.copyOf(logs);
    feeders = List.copyOf(feeders);
    Identity.checkSite(site);
    if (logs.isEmpty()) {
      throw new IllegalArgumentException("an agent needs the address of at least one log node");
    }
    if (credential.role() != Credential.Role.HOST) {
      throw new IllegalArgumentException("an agent needs a host's credential, not " + credential);
    }
  }

  public static AgentOptions of(
      Path directory, List<InetSocketAddress> logs, Credential credential) {
    return new AgentOptions(
        directory,
        logs,
        credential,
        Pace.DEFAULT,
        Clock.system(),
        null,
        List.of(),
        "",
        EvidencePlaces.usual(directory, credential.name()));
  }

  public AgentOptions withPace(Pace value) {
    return new AgentOptions(
        directory, logs, credential, value, clock, threads, feeders, site, evidence);
  }

  public AgentOptions withClock(Clock value) {
    return new AgentOptions(
        directory, logs, credential, pace, value, threads, feeders, site, evidence);
  }

  public AgentOptions withThreads(AgentThreads value) {
    return new AgentOptions(
        directory, logs, credential, pace, clock, value, feeders, site, evidence);
  }

  public AgentOptions withFeeders(List<InetSocketAddress> value) {
    return new AgentOptions(
        directory, logs, credential, pace, clock, threads, value, site, evidence);
  }

  public AgentOptions withSite(String value) {
    return new AgentOptions(
        directory, logs, credential, pace, clock, threads, feeders, value, evidence);
  }

  public AgentOptions withEvidence(@Nullable Path value) {
    return new AgentOptions(
        directory, logs, credential, pace, clock, threads, feeders, site, value);
  }

  /** By rendezvous hashing, so that hosts spread evenly, and a change to the list moves few. */
  List<InetSocketAddress> ownFeeders() {
    Comparator<InetSocketAddress> byScore =
        Comparator.comparingLong(feeder ->
            Hashing.murmur3_128()
                .hashString(credential.name() + " " + Addresses.format(feeder), UTF_8)
                .asLong());
    return feeders.stream().distinct().sorted(byScore).limit(FEEDERS_IN_USE).toList();
  }
}
