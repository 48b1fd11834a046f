package io.fenceline.client;

import io.fenceline.receipt.Absent;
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
    @Nullable Absent absent) {

  /** A log node, with its peer address. */
  public record Node(String name, String address, boolean reachable, @Nullable String trouble) {}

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
      int moreLaggards) {}

  /**
   * A component that is behind its host.
   *
   * @param cause why it is stopped all the same, or null if it is pending
   * @param held the receipts that it holds open with an effect, up to 16
   */
  public record Laggard(
      int component, long acknowledgedThrough, @Nullable String cause, List<Long> held) {}

  /** How many components are in the registry. */
  public int countComponents() {
    return hosts.stream().mapToInt(Host::components).sum();
  }
}
