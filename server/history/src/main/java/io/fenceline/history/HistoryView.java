package io.fenceline.history;

import io.fenceline.receipt.Merkle;
import io.fenceline.receipt.Roster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * One thread's view of the history at one head. It tries memory first, and then the store and the
 * archive.
 */
final class HistoryView implements AutoCloseable {
  /** A bundle's proof can touch a tile for each of its leaves. */
  private static final int TILES_KEPT = 256;

  final Head head;
  final RecordCache recent;
  final RecordLookup records;
  private final HistoryStore store;
  private int versionsRead;

  /** Takes over a use of the store. */
  HistoryView(HistoryStore store, Archives archives) {
    this.store = store;
    this.head = store.head();
    this.recent = store.recent();
    this.records = new RecordLookup(store, archives, head.lost());
  }

  /** The chunk that holds a position. */
  Optional<Chunk> chunk(long position) {
    if (position < 1 || position > head.position()) {
      return Optional.empty();
    }
    Predicate<Chunk> holds = chunk -> chunk.first() <= position;
    return recent
        .chunks
        .ceiling(position)
        .filter(holds)
        .or(() -> recent.rereadChunks.ceiling(position).filter(holds))
        .or(() -> Optional.of(reread(position)).filter(holds));
  }

  private Chunk reread(long position) {
    Chunk chunk = chunkFrom(position);
    recent.rereadChunks.put(chunk.last(), chunk);
    return chunk;
  }

  /** The first stored chunk that reaches a position, which must be within the head. */
  Chunk chunkFrom(long position) {
    Era era = head.eraOfPosition(position);
    Cursor.Entry entry = storedChunk(era, position);
    return Chunk.unpack(entry.number, entry.unpacker(), era.founding());
  }

  /** The same, with the apps that its revokes touched. */
  Chunk chunkWithAppsFrom(long position) {
    Era era = head.eraOfPosition(position);
    Cursor.Entry entry = storedChunk(era, position);
    Key wide = Key.of(era.number(), Key.Kind.WIDE, entry.number);
    return Chunk.unpackWithApps(entry.number, entry.unpacker(), era.founding())
        .or(() -> Chunk.unpackWithApps(entry.number, records.get(wide).unpacker(), era.founding()))
        .orElseThrow(() -> RecordLookup.lacks(wide));
  }

  private Cursor.Entry storedChunk(Era era, long position) {
    Key key = Key.of(era.number(), Key.Kind.REVOKES, position);
    return records.ceiling(key).orElseThrow(() -> RecordLookup.lacks(key));
  }

  /** The seal of a revoke that exists, unless it is still open. */
  Optional<StoredSeal> seal(long position) {
    if (head.open().contains(position)) {
      return Optional.empty();
    }
    return Optional.of(
        recent
            .seals
            .ceiling(position)
            .filter(seal -> seal.first() <= position)
            .orElseGet(() -> readSeal(position)));
  }

  /** A version that exists. */
  RegistryVersion registry(long version) {
    return remembered(version).orElseGet(() -> readRegistry(version));
  }

  Merkle.Subtrees subtrees() {
    Map<Tree.Tile, byte[]> tiles = new HashMap<>();
    return head.tree()
        .subtrees(tile -> {
          if (tiles.size() > TILES_KEPT) {
            tiles.clear();
          }
          return tiles.computeIfAbsent(tile, this::tile);
        });
  }

  /** The hashes of a full tile. */
  byte[] tile(Tree.Tile tile) {
    return records.tile(head.eraOfLeaf(tile.lastLeaf()), tile);
  }

  Key keyOf(Tree.Tile tile) {
    return tile.key(head.eraOfLeaf(tile.lastLeaf()).number());
  }

  boolean isLost(Tree.Tile tile) {
    Key key = keyOf(tile);
    return head.lost().meets(KeyRanges.run(key, key.number()))
        && records.remaining(key).filter(entry -> entry.number == key.number()).isEmpty();
  }

  /**
   * The record of an event of a moment ago, which is in the newest era, or seldom the one before.
   */
  Unpacker justLogged(Key.Kind kind, long event) {
    int newest = head.eras().size();
    for (int era = newest; era >= Math.max(1, newest - 1); era--) {
      Optional<Cursor.Entry> found = records.ceiling(Key.of(era, kind, event));
      if (found.isPresent() && found.get().number == event) {
        return found.get().unpacker();
      }
    }
    throw RecordLookup.lacks(Key.of(newest, kind, event));
  }

  /** How many steps so far have cost milliseconds. */
  int slowSteps() {
    return versionsRead + records.segmentsOpened();
  }

  @Override
  public void close() {
    records.close();
    store.release();
  }

  /** A seal is in the era in which it was made: its revoke's, or seldom a later one. */
  private StoredSeal readSeal(long position) {
    int revokeEra = head.eraOfPosition(position).number();
    for (int era = revokeEra; era <= head.eras().size(); era++) {
      Key sets = Key.of(era, Key.Kind.EXCEPTIONS, 0);
      Optional<Cursor.Entry> found =
          records
              .ceiling(Key.of(era, Key.Kind.SEAL, position))
              .filter(entry -> StoredSeal.firstOf(entry.number, entry.value) <= position);
      if (found.isPresent()) {
        return StoredSeal.unpack(
            found.get().number, found.get().unpacker(), leaf -> readExceptions(sets.at(leaf)));
      }
    }
    throw RecordLookup.lacks(Key.of(revokeEra, Key.Kind.SEAL, position));
  }

  /** Walks back to a whole set. The steps commute, so they are gathered on the way. */
  private ExceptionSet readExceptions(Key key) {
    ExceptionSet set = ExceptionSet.EMPTY;
    Cursor.Entry link = records.get(key);
    while (true) {
      Unpacker in = link.unpacker();
      boolean whole = in.flag();
      set = set.difference(ExceptionSet.unpack(in));
      if (whole) {
        return set;
      }
      link = records.floor(key.at(link.number - 1)).orElseThrow(() -> RecordLookup.lacks(key));
    }
  }

  /** Walks back to a whole version, or to one that is still in memory. */
  private RegistryVersion readRegistry(long version) {
    versionsRead++;
    Key key = Key.of(head.eraOfVersion(version).number(), Key.Kind.REGISTRY, version);
    List<RegistryVersion.Link> links = new ArrayList<>();
    Optional<Roster> base = Optional.empty();
    for (long at = version; base.isEmpty(); at--) {
      links.add(RegistryVersion.Link.unpack(records.get(key.at(at)).unpacker()));
      base =
          links.getLast().whole()
              ? Optional.of(Roster.EMPTY)
              : remembered(at - 1).map(RegistryVersion::roster);
    }
    RegistryVersion found = RegistryVersion.of(version, base.get(), links.reversed());
    recent.reread.put(version, found);
    return found;
  }

  private Optional<RegistryVersion> remembered(long version) {
    return recent
        .versions
        .ceiling(version)
        .filter(found -> found.version() == version)
        .or(() -> Optional.ofNullable(recent.reread.getIfPresent(version)))
        // An era that began after this view may have given the version a new leaf.
        .filter(found -> found.leaf() < Math.max(1, head.tree().size()));
  }
}
