package io.fenceline.guard.internal.gate;

import java.io.IOException;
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

/** The destinations that the component has declared as carrying no patient data. */
public final class Declarations {
  private static final int MAX_PORT = 65_535;

  private interface Declaration {
    boolean covers(Destination destination, String writer);
  }

  private static final Map<String, Declaration> BY_TEXT = new LinkedHashMap<>();
  private static volatile List<Declaration> all = List.of();

  private Declarations() {}

  public static synchronized void add(List<String> texts) {
    Map<String, Declaration> parsed = new LinkedHashMap<>();
    texts.forEach(text -> parsed.put(text, parse(text)));
    BY_TEXT.putAll(parsed);
    all = new ArrayList<>(BY_TEXT.values());
  }

  /** Grows with each new declaration, so that an answer of {@link #cover} can be kept till then. */
  static int version() {
    return all.size();
  }

  static boolean cover(Destination destination, String writer) {
    return all.stream().anyMatch(declaration -> declaration.covers(destination, writer));
  }

  private static Declaration parse(String text) {
    String[] parts = text.strip().split(":", 2);
    String value = parts.length == 2 ? parts[1] : "";
    return switch (value.isEmpty() ? "" : parts[0]) {
      case "file" -> file(value);
      case "address" -> address(value, text);
      case "listener" -> exactly(new Destination.Listener(port(value, text)));
      case "program" -> exactly(new Destination.Program(value));
      case "code" -> (destination, writer) -> writer.startsWith(value);
      default -> throw malformed(text);
    };
  }

  private static Declaration exactly(Destination declared) {
    return (destination, writer) -> destination.equals(declared);
  }

  private static Declaration file(String name) {
    String pattern =
        Arrays.stream(real(Path.of(name)).toString().split("\\*", -1))
            .map(Pattern::quote)
            .collect(Collectors.joining("[^/]*"));
    Pattern tree = Pattern.compile(pattern + "((/|(?<=/)).*)?", Pattern.DOTALL);
    return (destination, writer) ->
        destination instanceof Destination.File file
            && tree.matcher(file.path().toString()).matches();
  }

  /** The path as the kernel gives it, with the links resolved in as much of it as exists. */
  static Path real(Path path) {
    Path whole = path.toAbsolutePath();
    try {
      return whole.toRealPath();
    } catch (IOException missing) {
      Path parent = whole.getParent();
      return parent == null ? whole : real(parent).resolve(whole.getFileName()).normalize();
    }
  }

  private static Declaration address(String value, String text) {
    int colon = value.lastIndexOf(':');
    if (colon < 1) {
      throw malformed(text);
    }
    String host = value.substring(0, colon);
    int port = port(value.substring(colon + 1), text);
    return (destination, writer) ->
        destination instanceof Destination.Address address
            && address.peer().getPort() == port
            && isHost(host, address.peer());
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
        "\"%s\" is no destination; write file:PATH, address:HOST:PORT, listener:PORT, program:NAME or code:PREFIX"
            .formatted(text));
  }
}
