package io.fenceline.client;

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
    if (!text.matches("(\\[[0-9a-fA-F:.]+]|[\\w.-]+):\\d{1,5}")) {
      throw new IllegalArgumentException("'" + text + "' is not an address: expected host:port");
    }
    int colon = text.lastIndexOf(':');
    return new Address(
        text.substring(0, colon).replaceAll("[\\[\\]]", ""),
        Integer.parseInt(text.substring(colon + 1)));
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
