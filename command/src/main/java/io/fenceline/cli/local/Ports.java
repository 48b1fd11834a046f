package io.fenceline.cli.local;

import com.google.common.net.HostAndPort;
import io.fenceline.api.ClusterFiles;
import io.fenceline.base.Addresses;
import io.fenceline.harness.FreePorts;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A log node takes three ports in a row, and nodes on one machine are ten apart. With local sites,
 * the ports between them are for relays.
 */
public final class Ports {
  public static final int USUAL = 7401;

  private static final int PER_NODE = 3;
  private static final int STRIDE = 10;

  private Ports() {}

  public static ClusterFiles.Node node(String name, String host, int first) {
    return new ClusterFiles.Node(
        name, address(host, first), address(host, first + 1), address(host, first + 2));
  }

  /** Nodes n1, n2 and so on. A first port of 0 picks free ones. */
  static List<ClusterFiles.Node> onLoopback(int nodes, int firstPort) throws IOException {
    int first = firstPort == 0 ? FreePorts.inARow(nodes * STRIDE) : firstPort;
    if (!areFree(nodes, first)) {
      throw new IOException(
          "some port from %d to %d is in use; choose others with --port, or --port 0 for any"
              .formatted(first, first + (nodes - 1) * STRIDE + PER_NODE - 1));
    }
    return IntStream.range(0, nodes)
        .mapToObj(i -> node("n" + (i + 1), "127.0.0.1", first + i * STRIDE))
        .toList();
  }

  /** The port of the first or the second relay to one of a node's addresses. */
  static int relayOf(String address, int which) {
    return Addresses.parse(address).getPort() + which * PER_NODE;
  }

  private static boolean areFree(int nodes, int first) {
    return IntStream.range(0, nodes * PER_NODE)
        .allMatch(i -> FreePorts.isFree(first + i / PER_NODE * STRIDE + i % PER_NODE));
  }

  private static String address(String host, int port) {
    return HostAndPort.fromParts(host, port).toString();
  }
}
