package io.fenceline.history;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.rocksdb.RocksDBException;

/**
 * The records that a node keeps of an archived era, so that the loss of its file takes nothing but
 * its own receipts: the tiles that earlier eras' proofs need, and which cases it has. A filter of
 * its patients and apps, at about 1.5 bytes for each, lets a search open only the files that may
 * concern it.
 *
 * <p>They can be made again from the era, and are in no segment. Whoever finds one missing reads
 * the archive, so a record that is lost costs no right answer.
 *
 * @param digest of the era's own records
 */
record Remnant(ByteString digest, Map<Key, byte[]> records) {
  private static final double FALSE_FINDS = 0.003;

  /** Reads all of a closed era, from the store or from a segment. */
  static Remnant of(Era era, Cursor source) throws RocksDBException {
    IntStream.Builder[] buckets = new IntStream.Builder[Postings.BUCKETS];
    Arrays.setAll(buckets, _ -> IntStream.builder());
    IntStream.Builder[] allTerms = new IntStream.Builder[Postings.BUCKETS];
    Arrays.setAll(allTerms, _ -> IntStream.builder());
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
                for (int term : Postings.termsOf(chunk)) {
                  allTerms[bucketOf(term)].accept(term);
                }
              }
            });
    Map<Key, byte[]> records = new HashMap<>();
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      List<Integer> terms = buckets[bucket].build().sorted().distinct().boxed().toList();
      Packer out = new Packer();
      records.put(casesKey(era, bucket), out.list(terms, term -> out.number(term)).finish());
      records.put(termsKey(era, bucket), filterOf(allTerms[bucket].build().distinct().toArray()));
    }
    for (Key key : sharedTileKeys(era)) {
      source.exactly(key).ifPresent(tile -> records.put(key, tile.value));
    }
    return new Remnant(digest, records);
  }

  /** False for an era that an earlier release dropped, until its file has been read again. */
  static boolean isIn(Cursor store, Era era) {
    return store.exactly(casesKey(era, 0)).isPresent()
        && store.exactly(termsKey(era, 0)).isPresent();
  }

  /** Whether a remnant of the era may have a record under this key. */
  static boolean has(Era era, byte[] key) {
    return Key.inSameRun(key, casesKey(era, 0).bytes())
        || Key.inSameRun(key, termsKey(era, 0).bytes())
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

  /** Whether the store shows that an archived era has no revoke under any of these terms. */
  static boolean lacksAll(Cursor store, Era era, int[] terms) {
    for (var bucket :
        IntStream.of(terms).boxed().collect(groupingBy(Remnant::bucketOf)).entrySet()) {
      var filter = store.exactly(termsKey(era, bucket.getKey())).map(Remnant::filterIn);
      if (filter.isEmpty() || bucket.getValue().stream().anyMatch(filter.get()::mightContain)) {
        return false;
      }
    }
    return true;
  }

  private static byte[] filterOf(int[] terms) {
    BloomFilter<Integer> filter =
        BloomFilter.create(Funnels.integerFunnel(), terms.length, FALSE_FINDS);
    IntStream.of(terms).forEach(filter::put);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      filter.writeTo(bytes);
    } catch (IOException e) {
      throw new AssertionError("memory cannot fail a write", e);
    }
    return bytes.toByteArray();
  }

  private static BloomFilter<Integer> filterIn(Cursor.Entry record) {
    try {
      return BloomFilter.readFrom(new ByteArrayInputStream(record.value), Funnels.integerFunnel());
    } catch (IOException e) {
      throw new HistoryException("the history is damaged: a filter of terms cannot be read", e);
    }
  }

  private static Key termsKey(Era era, int bucket) {
    return Key.of(era.number(), Key.Kind.TERMS, bucket);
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
