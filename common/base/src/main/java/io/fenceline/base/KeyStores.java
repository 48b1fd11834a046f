package io.fenceline.base;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The stores that hold a key ring's values. Each is a file in the directory {@code RING.stores},
 * which has the store's last census, or is empty until it has been counted.
 */
public final class KeyStores {
  private static final String FIRST_LINE = "fenceline-census 2";
  private static final Pattern CENSUS =
      Pattern.compile(FIRST_LINE + "\nretired((?: [0-9a-f]{16})*)\n((?:[0-9a-f]{16} \\d+\n)*)end");
  private static final Pattern NAME = Pattern.compile("\\w[\\w.-]{0,248}");

  private KeyStores() {}

  /** Lists a store, unless it is listed already, and returns the file for its census. */
  public static Path add(Path ring, String name) throws IOException {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "a store's name has letters, digits, '_', '.' and '-', unlike '" + name + "'");
    }
    Path census = Files.createDirectories(directoryOf(ring)).resolve(name);
    return Files.writeString(census, "", CREATE, APPEND);
  }

  /**
   * A census's text.
   *
   * @param retired the keys under which nothing could be written any more when the count began
   * @param needed for each key, how many values have it
   */
  public static String census(List<Long> retired, Map<Long, Long> needed) {
    HexFormat hex = HexFormat.of();
    var text = new StringBuilder(FIRST_LINE + "\nretired");
    retired.forEach(key -> text.append(" " + hex.toHexDigits(key)));
    text.append("\n");
    needed.forEach((key, values) -> text.append(hex.toHexDigits(key) + " " + values + "\n"));
    return text.append("end\n").toString();
  }

  /** Throws unless every store was counted after the key's last write, and does not need it. */
  static void requireUnneeded(Path ring, String key) throws IOException {
    List<Path> stores = List.of();
    if (Files.exists(directoryOf(ring))) {
      try (Stream<Path> listed = Files.list(directoryOf(ring))) {
        stores = listed.sorted().toList();
      }
    }
    List<String> reasons = new ArrayList<>();
    if (stores.isEmpty()) {
      reasons.add("no store is listed, so name each with 'fenceline keyring store'");
    }
    for (Path store : stores) {
      Matcher census = CENSUS.matcher(Files.readString(store, ISO_8859_1).strip());
      if (!census.matches()) {
        reasons.add(store.getFileName() + " has not been counted, or its census is damaged");
      } else if (!census.group(1).contains(key)) {
        reasons.add(store.getFileName() + " has not been counted since 'fenceline keyring retire'");
      } else {
        census
            .group(2)
            .lines()
            .filter(line -> line.startsWith(key))
            .forEach(line ->
                reasons.add(
                    store.getFileName()
                        + " has values that need it:"
                        + line.substring(key.length())));
      }
    }
    if (!reasons.isEmpty()) {
      throw new IllegalArgumentException(
          "the key " + key + " is kept: " + String.join("; ", reasons));
    }
  }

  private static Path directoryOf(Path ring) throws IOException {
    return Path.of(ring.toRealPath() + ".stores");
  }
}
