package io.fenceline.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * A JSON configuration file of format version 1, in which comments and trailing commas are allowed.
 * Every fault is an {@link IllegalArgumentException} that names the file and the key.
 */
public final class ConfigFile {
  private static final int VERSION = 1;
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(JsonParser.Feature.ALLOW_COMMENTS, JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(JsonReadFeature.ALLOW_TRAILING_COMMA)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private final JsonNode root;
  private final Path directory;

  private ConfigFile(JsonNode root, Path directory) {
    this.root = root;
    this.directory = directory;
  }

  /** Reads a file that may hold only {@code keys} and {@code version}. */
  public static <T> T read(Path file, List<String> keys, Function<ConfigFile, T> reader)
      throws IOException {
    try {
      ConfigFile config = new ConfigFile(JSON.readTree(Files.readAllBytes(file)), folderOf(file));
      config.check(keys);
      return reader.apply(config);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          "%s, line %d: %s".formatted(file, e.getLocation().getLineNr(), e.getOriginalMessage()),
          e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** Writes values, with paths inside the file's directory made relative so that it can move. */
  public static void write(Path file, Map<String, Object> values) throws IOException {
    Map<String, Object> plain = new LinkedHashMap<>(Map.of("version", VERSION));
    values.forEach((key, value) ->
        plain.put(key, value instanceof Path path ? shortest(path, folderOf(file)) : value));
    UsersFiles.write(file, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(plain) + "\n");
  }

  public boolean has(String key) {
    return root.has(key);
  }

  public String text(String key) {
    return value(key, "text", JsonNode::isTextual).textValue();
  }

  public int number(String key) {
    return value(key, "a whole number", JsonNode::isInt).intValue();
  }

  public boolean flag(String key) {
    return value(key, "true or false", JsonNode::isBoolean).booleanValue();
  }

  /** A relative path starts from the file's directory. */
  public Path path(String key) {
    return directory.resolve(text(key)).normalize();
  }

  public List<String> texts(String key) {
    return values(value(key, "a list of texts", node -> node.isArray() && allText(node)))
        .map(JsonNode::textValue)
        .toList();
  }

  public Map<String, String> textMap(String key) {
    Map<String, String> map = new LinkedHashMap<>();
    value(key, "an object with text values", node -> node.isObject() && allText(node))
        .properties()
        .forEach(entry -> map.put(entry.getKey(), entry.getValue().textValue()));
    return map;
  }

  /** A list of objects, each of which may hold only {@code keys}. */
  public <T> List<T> objects(String key, List<String> keys, Function<ConfigFile, T> reader) {
    List<T> all = new ArrayList<>();
    for (JsonNode item :
        value(
            key,
            "a list of objects",
            node -> node.isArray() && values(node).allMatch(JsonNode::isObject))) {
      try {
        ConfigFile object = new ConfigFile(item, directory);
        object.checkKeys(keys);
        all.add(reader.apply(object));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "item " + (all.size() + 1) + " of '" + key + "': " + e.getMessage(), e);
      }
    }
    return all;
  }

  private void check(List<String> keys) {
    if (!root.isObject()) {
      throw new IllegalArgumentException(
          root.isMissingNode() ? "it is empty" : "it must hold one JSON object");
    }
    if (number("version") != VERSION) {
      throw new IllegalArgumentException(
          "it has format version " + number("version") + ", and this build reads only " + VERSION);
    }
    checkKeys(keys);
  }

  private void checkKeys(List<String> keys) {
    root.fieldNames()
        .forEachRemaining(key -> {
          if (!key.equals("version") && !keys.contains(key)) {
            throw new IllegalArgumentException(
                "unknown key '" + key + "'; the keys are " + String.join(", ", keys));
          }
        });
  }

  private JsonNode value(String key, String kind, Predicate<JsonNode> isKind) {
    if (!has(key)) {
      throw new IllegalArgumentException("the key '" + key + "' is missing");
    }
    if (!isKind.test(root.get(key))) {
      throw new IllegalArgumentException("'" + key + "' must be " + kind);
    }
    return root.get(key);
  }

  private static boolean allText(JsonNode container) {
    return values(container).allMatch(JsonNode::isTextual);
  }

  /** An application may bring Jackson 2.17, as HAPI FHIR does, which has no such method. */
  private static Stream<JsonNode> values(JsonNode container) {
    return StreamSupport.stream(container.spliterator(), false);
  }

  private static Path folderOf(Path file) {
    return file.toAbsolutePath().resolveSibling(".").normalize();
  }

  private static String shortest(Path path, Path folder) {
    Path whole = path.toAbsolutePath().normalize();
    return (whole.startsWith(folder) ? folder.relativize(whole) : whole).toString();
  }
}
