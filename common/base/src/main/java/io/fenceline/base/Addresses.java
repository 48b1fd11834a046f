package io.fenceline.base;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Addresses as text: {@code host:port}, or {@code [v6]:port}. */
public final class Addresses {
  private static final Pattern ADDRESS =
      Pattern.compile("(?:([A-Za-z0-9._-]{1,253})|\\[([0-9A-Fa-f:.]{2,45})]):([0-9]{1,5})");

  private Addresses() {}

  /**
   * Reads an address without looking its host up, so that each connection does so afresh.
   *
   * @throws IllegalArgumentException if the text is not an address
   */
  public static InetSocketAddress parse(String text) {
    Matcher parts = ADDRESS.matcher(text);
    if (!parts.matches() || Integer.parseInt(parts.group(3)) > 65_535) {
      throw new IllegalArgumentException(
          "'" + text + "' is not an address: expected host:port, with a port up to 65535");
    }
    String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(parts.group(3)));
  }

  /**
   * Reads an address and looks its host up, which may block.
   *
   * @throws IllegalArgumentException if the text is not an address, or its host is unknown
   */
  public static InetSocketAddress resolve(String text) {
    InetSocketAddress parsed = parse(text);
    InetSocketAddress address = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("the host in '" + text + "' is not known");
    }
    return address;
  }

  public static String format(InetSocketAddress address) {
    String host = address.getHostString();
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + address.getPort();
  }
}
