package io.fenceline.history;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds a record wherever its era is: in the store, or in an intact copy of its segment. */
final class RecordLookup implements AutoCloseable {
  private final HistoryStore store;
  private final Archives archives;
  private final KeyRanges lost;
  private final Map<Integer, List<Archives.Copy>> segments = new HashMap<>();
  private @Nullable Cursor hot;

  /** Takes what was lost as of a moment before it reads anything. */
  RecordLookup(HistoryStore store, Archives archives, KeyRanges lost) {
    this.store = store;
    this.archives = archives;
    this.lost = lost;
  }

  /** Throws if a lost record may have been the answer. */
  Optional<Cursor.Entry> ceiling(Key key) {
    Optional<Cursor.Entry> found = remaining(key);
    if (!lost.isEmpty() && found.filter(entry -> firstOf(key, entry) <= key.number()).isEmpty()) {
      requireNotLost(key, found.map(entry -> entry.number - 1).orElse(Long.MAX_VALUE));
    }
    return found;
  }

  Optional<Cursor.Entry> floor(Key key) {
    Optional<Cursor.Entry> found = read(key.era(), cursor -> cursor.floor(key));
    if (!lost.isEmpty()) {
      requireNotLost(key.at(found.map(entry -> entry.number + 1).orElse(0L)), key.number());
    }
    return found;
  }

  /** As {@link #ceiling}, among the records that were not lost. */
  Optional<Cursor.Entry> remaining(Key key) {
    return read(key.era(), cursor -> cursor.ceiling(key));
  }

  /** The first record at or after the key, which may be of a later era or beyond the head. */
  Optional<Map.Entry<ByteString, ByteString>> first(byte[] from) {
    return read(Key.eraOf(from), cursor -> cursor.first(from));
  }

  /** A record that must exist. */
  Cursor.Entry get(Key key) {
    return ceiling(key).filter(entry -> entry.number == key.number()).orElseThrow(() -> lacks(key));
  }

  /** A full tile. An archived era's {@link Remnant} has a few. */
  byte[] tile(Era era, Tree.Tile tile) {
    Key key = tile.key(era.number());
    Optional<Cursor.Entry> kept =
        era.archived() && Remnant.sharedTileKeys(era).contains(key)
            ? hot().exactly(key)
            : Optional.empty();
    return kept.orElseGet(() -> get(key)).value;
  }

  /** Whether the era is known, without reading the archive, to have no revoke of the case. */
  boolean lacksCase(Era era, @Nullable String reference) {
    return reference != null && era.archived() && Remnant.lacksCase(hot(), era, reference);
  }

  /** The same for the terms of a search, if it has any. */
  boolean lacksAll(Era era, int[] terms) {
    return terms.length > 0 && era.archived() && Remnant.lacksAll(hot(), era, terms);
  }

  static HistoryException lacks(Key key) {
    return new HistoryException("the history is damaged: it lacks " + key);
  }

  int segmentsOpened() {
    return segments.size();
  }

  @Override
  public void close() {
    segments.values().forEach(copies -> copies.forEach(Archives.Copy::close));
    if (hot != null) {
      hot.close();
    }
  }

  /** The lowest number that a record answers for. No lost one can lie between that and its own. */
  private long firstOf(Key key, Cursor.Entry entry) {
    return switch (key.kind()) {
      case REVOKES ->
          Chunk.unpack(entry.number, entry.unpacker(), store.head().era(key.era()).founding())
              .first();
      case DECIDED -> entry.unpacker().number();
      case SEAL -> StoredSeal.firstOf(entry.number, entry.value);
      case ROLL_CALL -> StoredRollCall.unpack(entry.number, entry.unpacker()).statement().first();
      case ZONE -> PositionSpan.unpack(entry.unpacker()).first();
      case HEADER, WIDE, MANIFEST, ERASURES, EXCEPTIONS, REGISTRY, TILE, INDEX, CASES, TERMS ->
          entry.number;
    };
  }

  private void requireNotLost(Key from, long through) {
    if (lost.meets(KeyRanges.run(from, through))) {
      throw new HistoryException(
          HistoryException.Kind.LOST,
          "a damaged disk has lost this part of the history, and no other node has supplied it; 'fenceline status' names the receipts");
    }
  }

  private <T> T read(int number, Function<Cursor, T> read) {
    // The cursor comes first: if the era is not archived after that, the cursor has all of it.
    Cursor stored = hot();
    Era era = store.head().era(number);
    return era.archived() ? readArchive(era, read) : read.apply(stored);
  }

  private Cursor hot() {
    if (hot == null) {
      hot = store.cursor();
    }
    return hot;
  }

  private <T> T readArchive(Era era, Function<Cursor, T> read) {
    List<Archives.Copy> copies =
        segments.computeIfAbsent(
            era.number(),
            _ -> archives.sources().stream().map(at -> archives.new Copy(at, era)).toList());
    List<String> causes = new ArrayList<>();
    HistoryException.Kind kind = HistoryException.Kind.LASTING;
    for (Archives.Copy copy : copies) {
      try {
        return copy.read(read);
      } catch (HistoryException e) {
        causes.add(String.valueOf(e.getMessage()));
        kind = e.kind() == HistoryException.Kind.PASSING ? e.kind() : kind;
      }
    }
    throw new HistoryException(
        kind,
        "this part of the history is in "
            + era.segmentName()
            + ", with receipts "
            + era.revokes().first()
            + " to "
            + era.revokes().last()
            + ", but "
            + (copies.isEmpty() ? "no archive directory is set" : String.join("; ", causes)));
  }
}
