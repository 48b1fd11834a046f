package io.fenceline.guard.internal.gate;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Destinations whose writes need no permit. */
public final class Declarations {
  /** Those that the component has declared as carrying no patient data. */
  public static final Declarations COMPONENTS = new Declarations();

  /** Those that an integration guards by itself. */
  public static final Declarations INTEGRATIONS = new Declarations();

  private static final int MAX_PORT = 65_535;

  /** The key of a library's cache. */
  private static final Object CACHE = new Object();

  private interface Declaration {
    boolean covers(Object key, String writer);
  }

  private final Map<String, Declaration> byText = new LinkedHashMap<>();
  private volatile List<Declaration> all = List.of();

  private Declarations() {}

  public synchronized void add(List<String> texts) {
    Map<String, Declaration> parsed = new LinkedHashMap<>();
    texts.forEach(text -> parsed.put(text, parse(text)));
    byText.putAll(parsed);
    all = new ArrayList<>(byText.values());
  }

  /** Grows with each new declaration, so that an answer of {@link #cover} can be kept till then. */
  static int version() {
    return COMPONENTS.all.size() + INTEGRATIONS.all.size();
  }

  boolean cover(Object key, String writer) {
    return all.stream().anyMatch(declaration -> declaration.covers(key, writer));
  }

  /** Whether that class may fill a library's cache under a ticket. */
  public boolean coverCachesOf(String filler) {
    return cover(CACHE, filler);
  }

  private static Declaration parse(String text) {
    String[] parts = text.strip().split(":", 2);
    String value = parts.length == 2 ? parts[1] : "";
    return switch (value.isEmpty() ? "" : parts[0]) {
      case "file" -> file(value);
      case "address" -> address(value, text);
      case "listener" -> exactly(port(value, text));
      case "program" -> exactly(value);
      case "code" -> (key, writer) -> writer.startsWith(value);
      case "cache" -> (key, writer) -> key.equals(CACHE) && writer.startsWith(value);
      default -> throw malformed(text);
    };
  }

  private static Declaration exactly(Object declared) {
    return (key, writer) -> key.equals(declared);
  }

  private static Declaration file(String name) {
    String pattern =
        Arrays.stream(Destination.File.at(Path.of(name)).path().toString().split("\\*", -1))
            .map(Pattern::quote)
            .collect(Collectors.joining("[^/]*"));
    Pattern tree = Pattern.compile(pattern + "((/|(?<=/)).*)?", Pattern.DOTALL);
    return (key, writer) -> key instanceof Path path && tree.matcher(path.toString()).matches();
  }

  private static Declaration address(String value, String text) {
    int colon = value.lastIndexOf(':');
    if (colon < 1) {
      throw malformed(text);
    }
    String host = value.substring(0, colon);
    int port = port(value.substring(colon + 1), text);
    return (key, writer) ->
        key instanceof InetSocketAddress peer && peer.getPort() == port && isHost(host, peer);
  }

  private static boolean isHost(String host, InetSocketAddress peer) {
    try {
      return host.equalsIgnoreCase(peer.getHostString())
          || List.of(InetAddress.getAllByName(host)).contains(peer.getAddress());
    } catch (UnknownHostException e) {
      return false;
    }
  }

  private static int port(String digits, String text) {
    int port = digits.matches("[0-9]{1,5}") ? Integer.parseInt(digits) : 0;
    if (port < 1 || port > MAX_PORT) {
      throw malformed(text);
    }
    return port;
  }

  private static IllegalArgumentException malformed(String text) {
    return new IllegalArgumentException(
        "\"%s\" is no destination; write file:PATH, address:HOST:PORT, listener:PORT, program:NAME, cache:PREFIX or code:PREFIX"
            .formatted(text));
  }
}
