package io.fenceline.drill.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** One JSON object, read strictly: a field that nobody asked for is an error. */
final class Fields {
  private final JsonNode node;
  private final String prefix;
  private final Set<String> asked = new HashSet<>();
  private final List<String> missing = new ArrayList<>();

  private Fields(JsonNode node, String prefix) {
    this.node = node;
    this.prefix = prefix;
  }

  /** Reports an unknown field before a missing one, since a misspelling causes both. */
  static <T> T read(JsonNode node, String path, Function<Fields, T> reader) {
    if (!node.isObject()) {
      throw new IllegalArgumentException(
          (path.isEmpty() ? "the workload" : path) + " must be a JSON object");
    }
    Fields fields = new Fields(node, path.isEmpty() ? "" : path + ".");
    T value = reader.apply(fields);
    for (String name : (Iterable<String>) node::fieldNames) {
      if (!fields.asked.contains(name)) {
        throw new IllegalArgumentException("unknown field " + fields.prefix + name);
      }
    }
    if (!fields.missing.isEmpty()) {
      throw new IllegalArgumentException("missing field " + String.join(", ", fields.missing));
    }
    return value;
  }

  boolean has(String name) {
    asked.add(name);
    return node.has(name);
  }

  /** Notes a missing field, for {@link #read} to report. */
  private boolean needs(String name) {
    if (!has(name)) {
      missing.add(prefix + name);
    }
    return has(name);
  }

  double number(String name, double min, double max) {
    return needs(name) ? number(name, min, max, min) : min;
  }

  double number(String name, double min, double max, double absent) {
    if (!has(name)) {
      return absent;
    }
    JsonNode value = node.get(name);
    require(
        value.isNumber() && value.doubleValue() >= min && value.doubleValue() <= max,
        name,
        "must be a number from %s to %s".formatted(plain(min), plain(max)));
    return value.doubleValue();
  }

  int count(String name, int min, int max) {
    return needs(name) ? count(name, min, max, min) : min;
  }

  int count(String name, int min, int max, int absent) {
    double value = number(name, min, max, absent);
    require(value == Math.rint(value), name, "must be a whole number");
    return (int) value;
  }

  long anyLong(String name) {
    require(
        !needs(name)
            || (node.get(name).canConvertToExactIntegral() && node.get(name).canConvertToLong()),
        name,
        "must be a whole number");
    return node.path(name).longValue();
  }

  String text(String name, String absent) {
    require(!has(name) || node.get(name).isTextual(), name, "must be text");
    return node.path(name).asText(absent);
  }

  <E extends Enum<E>> E choice(String name, List<E> values) {
    if (!needs(name)) {
      return values.getFirst();
    }
    List<String> names = values.stream().map(Names::of).toList();
    int index = names.indexOf(text(name, ""));
    require(index >= 0, name, "must be one of " + String.join(", ", names));
    return values.get(index);
  }

  /** An absent object is read as an empty one, so its own needs are reported. */
  <T> T object(String name, Function<Fields, T> reader) {
    return read(
        has(name) ? node.get(name) : JsonNodeFactory.instance.objectNode(), prefix + name, reader);
  }

  <T> List<T> list(String name, Function<Fields, T> reader) {
    require(!has(name) || node.get(name).isArray(), name, "must be a list");
    List<T> values = new ArrayList<>();
    for (JsonNode item : node.path(name)) {
      values.add(read(item, prefix + name + "[" + values.size() + "]", reader));
    }
    return List.copyOf(values);
  }

  /** Checks a rule, unless a missing field has left nothing sound to check. */
  void require(boolean holds, String name, String rule) {
    if (!holds && (missing.isEmpty() || node.has(name))) {
      throw new IllegalArgumentException(
          prefix + name + " " + rule + (node.has(name) ? ", but is " + node.get(name) : ""));
    }
  }

  private static String plain(double value) {
    return value == Math.rint(value) ? Long.toString((long) value) : Double.toString(value);
  }
}
