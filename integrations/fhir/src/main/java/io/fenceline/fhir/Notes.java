package io.fenceline.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.client.FencelineClient;
import io.fenceline.fhir.RecordStore.Stored;
import io.fenceline.fhir.RecordStore.Update;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Work that any process may have to finish, kept in the log. The log cannot list its records, so
 * the notes are spread over as many as one call can read. A note's topic chooses its record.
 */
final class Notes<T> {
  record Page(Map<String, JsonNode> notes) {}

  private final RecordStore<Page> pages;
  private final Class<T> type;

  Notes(FencelineClient client, String prefix, Class<T> type) {
    pages = new RecordStore<>(client, prefix, Page.class, new Page(Map.of()));
    this.type = type;
  }

  Map<String, T> all() {
    return on(IntStream.range(0, RecordStore.AT_ONCE).mapToObj(String::valueOf).toList());
  }

  /** Those of a topic, and perhaps others. */
  Map<String, T> near(String topic) {
    return on(List.of(pageOf(topic)));
  }

  void remove(String topic, String key) {
    var unused = change(topic, key, old -> null);
  }

  /** Null stands for no note. Returns false if there is no room, and nothing has changed. */
  boolean change(String topic, String key, Function<@Nullable T, @Nullable T> change) {
    while (true) {
      Stored<Page> stored = pages.read(List.of(pageOf(topic))).get(0);
      Map<String, JsonNode> notes = new TreeMap<>(stored.value().notes());
      JsonNode json = notes.remove(key);
      T old = json == null ? null : RecordStore.convert(json, type);
      T next = change.apply(old);
      if (Objects.equals(old, next)) {
        return true;
      }
      if (next != null) {
        notes.put(key, RecordStore.convert(next, JsonNode.class));
      }
      Update update = RecordStore.update(stored, new Page(notes));
      if (!update.fits() || pages.write(List.of(update)).isEmpty()) {
        return update.fits();
      }
    }
  }

  private Map<String, T> on(List<String> names) {
    Map<String, T> found = new TreeMap<>();
    for (Stored<Page> page : pages.read(names)) {
      page.value().notes().forEach((key, json) -> found.put(key, RecordStore.convert(json, type)));
    }
    return found;
  }

  private static String pageOf(String topic) {
    return String.valueOf(Math.floorMod(topic.hashCode(), RecordStore.AT_ONCE));
  }
}
