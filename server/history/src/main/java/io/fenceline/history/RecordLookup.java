package io.fenceline.history;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds a record wherever its era is: in the store, or in an intact copy of its segment. */
final class RecordLookup implements AutoCloseable {
  private final HistoryStore store;
  private final List<Path> archives;
  private final Map<Path, Cursor> segments = new HashMap<>();
  private final Map<Path, HistoryException> unusable = new HashMap<>();
  private @Nullable Cursor hot;

  RecordLookup(HistoryStore store, List<Path> archives) {
    this.store = store;
    this.archives = archives;
  }

  Optional<Cursor.Entry> ceiling(Key key) {
    return read(key.era(), cursor -> cursor.ceiling(key));
  }

  Optional<Cursor.Entry> floor(Key key) {
    return read(key.era(), cursor -> cursor.floor(key));
  }

  /** A record that must exist. */
  Cursor.Entry get(Key key) {
    return ceiling(key).filter(entry -> entry.number == key.number()).orElseThrow(() -> lacks(key));
  }

  static HistoryException lacks(Key key) {
    return new HistoryException("the history is damaged: it lacks " + key);
  }

  int segmentsOpened() {
    return segments.size();
  }

  @Override
  public void close() {
    segments.values().forEach(Cursor::close);
    if (hot != null) {
      hot.close();
    }
  }

  private <T> T read(int number, Function<Cursor, T> read) {
    // The cursor comes first: if the era is not archived after that, the cursor has all of it.
    if (hot == null) {
      hot = store.cursor();
    }
    Era era = store.head().era(number);
    return era.archived() ? readArchive(era, read) : read.apply(hot);
  }

  private <T> T readArchive(Era era, Function<Cursor, T> read) {
    List<Path> copies =
        archives.stream().map(archive -> archive.resolve(era.segmentName())).toList();
    for (Path copy : copies) {
      try {
        if (!unusable.containsKey(copy)) {
          return read.apply(segments.computeIfAbsent(copy, file -> Segment.open(file, era)));
        }
      } catch (HistoryException e) {
        unusable.put(copy, e);
      }
    }
    String causes =
        copies.stream()
            .map(copy -> requireNonNull(unusable.get(copy)).getMessage())
            .collect(Collectors.joining("; "));
    throw new HistoryException(
        "this part of the history is in "
            + era.segmentName()
            + ", but "
            + (copies.isEmpty() ? "no archive directory is set" : causes));
  }
}
