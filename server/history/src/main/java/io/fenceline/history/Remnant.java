package io.fenceline.history;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.rocksdb.RocksDBException;

/**
 * The records that a node keeps of an archived era, so that the loss of its file takes nothing but
 * its own receipts: the tiles that earlier eras' proofs need, and which cases it has.
 *
 * <p>They can be made again from the era, and are in no segment. Whoever finds one missing reads
 * the archive, so a record that is lost costs no right answer.
 *
 * @param digest of the era's own records
 */
record Remnant(ByteString digest, Map<Key, byte[]> records) {
  /** Reads all of a closed era, from the store or from a segment. */
  static Remnant of(Era era, Cursor source) throws RocksDBException {
    IntStream.Builder[] buckets = new IntStream.Builder[Postings.BUCKETS];
    Arrays.setAll(buckets, _ -> IntStream.builder());
    byte[] chunks = Key.of(era.number(), Key.Kind.REVOKES, 0).bytes();
    ByteString digest =
        source.scan(
            era.number(),
            (key, value) -> {
              if (Key.inSameRun(key, chunks)) {
                Chunk chunk = Chunk.unpack(Key.numberOf(key), new Unpacker(value), era.founding());
                Optional.ofNullable(chunk.revokes().getFirst().caseReference())
                    .map(Postings::ofCase)
                    .ifPresent(term -> buckets[bucketOf(term)].accept(term));
              }
            });
    Map<Key, byte[]> records = new HashMap<>();
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      List<Integer> terms = buckets[bucket].build().sorted().distinct().boxed().toList();
      Packer out = new Packer();
      records.put(casesKey(era, bucket), out.list(terms, term -> out.number(term)).finish());
    }
    for (Key key : sharedTileKeys(era)) {
      source.exactly(key).ifPresent(tile -> records.put(key, tile.value));
    }
    return new Remnant(digest, records);
  }

  /** False for an era that release 0.4.0 dropped, until its file has been read again. */
  static boolean isIn(Cursor store, Era era) {
    return store.exactly(casesKey(era, 0)).isPresent();
  }

  /** Whether a remnant of the era may have a record under this key. */
  static boolean has(Era era, byte[] key) {
    return Key.inSameRun(key, casesKey(era, 0).bytes())
        || sharedTileKeys(era).stream().anyMatch(kept -> Arrays.equals(kept.bytes(), key));
  }

  /** Whether the store shows that an archived era has no revoke of the case. */
  static boolean lacksCase(Cursor store, Era era, String reference) {
    int term = Postings.ofCase(reference);
    return store
        .exactly(casesKey(era, bucketOf(term)))
        .map(Cursor.Entry::unpacker)
        .filter(in -> !in.list(in::integer).contains(term))
        .isPresent();
  }

  /** Where the era has the tiles that began before it, if it filled them. */
  static List<Key> sharedTileKeys(Era era) {
    return Tree.tilesOf(era.firstLeaf()).stream().map(tile -> tile.key(era.number())).toList();
  }

  private static Key casesKey(Era era, int bucket) {
    return Key.of(era.number(), Key.Kind.CASES, bucket);
  }

  private static int bucketOf(int term) {
    return Math.floorMod(term, Postings.BUCKETS);
  }
}
