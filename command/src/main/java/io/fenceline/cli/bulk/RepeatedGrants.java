package io.fenceline.cli.bulk;

import com.google.common.hash.Hashing;
import io.fenceline.client.Grant;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The latest end of each grant that a file names on several rows, as for consecutive periods. Sent
 * as they stand, the earliest would win. A filter of 4 bytes a row finds the rows that may be
 * repeated, and only those are kept.
 */
final class RepeatedGrants {
  private final Map<Grant, Row> longest = new HashMap<>();

  RepeatedGrants(BulkFile file) throws IOException {
    if (!file.hasEnds()) {
      return;
    }
    int bits = (int) Math.min(file.rows() * 16, Integer.MAX_VALUE);
    BitSet once = new BitSet(bits);
    BitSet twice = new BitSet(bits);
    file.forEachBatch((_, rows) -> {
      for (Row row : rows) {
        int bit = bit(row, bits);
        (once.get(bit) ? twice : once).set(bit);
      }
    });
    file.forEachBatch((_, rows) ->
        rows.stream()
            .filter(row -> twice.get(bit(row, bits)))
            .forEach(row -> longest.merge(key(row), row, RepeatedGrants::later)));
  }

  /** What to ask for on behalf of this row. */
  Grant grant(Row row) {
    Row latest = longest.isEmpty() ? row : longest.getOrDefault(key(row), row);
    return new Grant(row.target(), row.epoch()).until(latest.ends());
  }

  private static Row later(Row one, Row other) {
    return EndDate.isBefore(one.ends(), other.ends()) ? other : one;
  }

  private static int bit(Row row, int bits) {
    long hash = Hashing.murmur3_128().hashUnencodedChars(key(row).toString()).asLong();
    return Math.floorMod(hash, bits);
  }

  private static Grant key(Row row) {
    return new Grant(row.canonicalTarget(), row.epoch());
  }
}
