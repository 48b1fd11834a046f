package io.fenceline.client;

import io.fenceline.receipt.Absent;
import io.fenceline.receipt.Time;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as its leader sees it.
 *
 * @param node the node that answered
 * @param leader null if no leader answered; the rest is then that node's own, possibly old, view
 * @param position the id of the latest receipt. A restore makes it jump.
 * @param revokes how many revokes there have been
 * @param grants how many grants are live
 * @param absent the declared components that are not registered, if there are any
 * @param credentials null from a node of 0.1.0
 * @param holds null from a node before 0.5.0
 * @param timeInDoubt null unless the log doubts the time
 * @param setAside the hosts that an operator has stopped the leases of, or null if there are none
 */
public record Status(
    String cluster,
    String node,
    @Nullable String leader,
    long term,
    int leaseMillis,
    int boundMillis,
    long position,
    long revokes,
    long openReceipts,
    long grants,
    long registryVersion,
    List<Node> nodes,
    List<Host> hosts,
    @Nullable Absent absent,
    @Nullable Credentials credentials,
    @Nullable Holds holds,
    @Nullable TimeInDoubt timeInDoubt,
    @Nullable List<String> setAside) {

  /**
   * What the log knew of the time at most 10 s ago. A grant is held once its end has come by the
   * latest of these, and revoked once it has come by the earliest.
   *
   * @param clocks what most log nodes' wall clocks read
   * @param least the time that has surely passed, by what the nodes have measured
   * @param most the same, if each outage was as long as it may have been
   * @param heldEnds confirming the time revokes no more grants than this
   */
  public record TimeInDoubt(
      @Time Instant clocks, @Time Instant least, @Time Instant most, long heldEnds) {}

  /**
   * The open holds, with the bars.
   *
   * @param stage {@code off} until the fleet is declared upgraded, then {@code waiting} while old
   *     leases run out, and then {@code on}
   * @param oldest when the oldest was placed
   */
  public record Holds(String stage, long open, @Time @Nullable Instant oldest) {}

  /** A log node, with its peer address. */
  public record Node(
      String name,
      String address,
      boolean reachable,
      @Nullable String trouble,
      @Nullable String site) {}

  /**
   * One generation of a host's table. A rebooted host has two until the old one is evicted.
   *
   * @param reportedThrough its latest report covers the revokes up to here
   * @param moreLaggards those that are not listed, to keep the status small
   */
  public record Host(
      String host,
      int table,
      int components,
      long millisSinceRenewal,
      boolean leaseExpired,
      long reportedThrough,
      @Nullable String trouble,
      List<Laggard> laggards,
      int moreLaggards,
      @Nullable String site) {}

  /**
   * A component that is behind its host.
   *
   * @param cause why it is stopped all the same, or null if it is pending
   * @param held the receipts that it holds open with an effect, up to 16
   */
  public record Laggard(
      int component, long acknowledgedThrough, @Nullable String cause, List<Long> held) {}

  /**
   * The tokens and certificates that have been seen in use, and have no end or are in trouble.
   *
   * @param listed up to 200 of them, with those in trouble first
   */
  public record Credentials(int endless, int inTrouble, List<Credential> listed) {}

  /**
   * A token or a certificate.
   *
   * @param kind {@code token}, {@code host} or {@code node}
   * @param ends an RFC 3339 time, or null if it has no end
   */
  public record Credential(
      String id, String kind, String name, @Nullable String ends, @Nullable String trouble) {}

  /** How many components are in the registry. */
  public int countComponents() {
    return hosts.stream().mapToInt(Host::components).sum();
  }
}
