package io.fenceline.client;

import io.fenceline.base.Addresses;
import java.net.InetSocketAddress;

/** A host and a TCP port, written {@code host:port} or {@code [::1]:port}. */
public record Address(String host, int port) {
  public Address {
    if (host.isBlank() || port < 1 || port > 65_535) {
      throw new IllegalArgumentException(
          "'" + host + ":" + port + "' needs a host, and a port from 1 to 65535");
    }
  }

  /**
   * Reads an address.
   *
   * @throws IllegalArgumentException if the text is not {@code host:port}
   */
  public static Address parse(String text) {
    InetSocketAddress parsed = Addresses.parse(text);
    return new Address(parsed.getHostString(), parsed.getPort());
  }

  @Override
  public String toString() {
    return Addresses.format(InetSocketAddress.createUnresolved(host, port));
  }
}
