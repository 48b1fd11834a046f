package io.fenceline.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fenceline.client.Grant;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The latest end of each grant that a file names on several rows, as for consecutive periods. Sent
 * as they stand, the earliest would win. Hashes of 8 bytes a row find the rows that may be
 * repeated, and only those are kept.
 */
final class RepeatedGrants {
  private final Map<Grant, Row> longest = new HashMap<>();

  RepeatedGrants(BulkFile file) throws IOException {
    if (!file.hasEnds()) {
      return;
    }
    long[] hashes = new long[Math.toIntExact(file.rows())];
    LongBuffer next = LongBuffer.wrap(hashes);
    file.forEachBatch((_, rows) -> rows.forEach(row -> next.put(hash(row))));
    Arrays.sort(hashes);
    long[] twice =
        IntStream.range(1, hashes.length)
            .filter(i -> hashes[i] == hashes[i - 1])
            .mapToLong(i -> hashes[i])
            .toArray();
    if (twice.length == 0) {
      return;
    }
    file.forEachBatch((_, rows) ->
        rows.stream()
            .filter(row -> Arrays.binarySearch(twice, hash(row)) >= 0)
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

  private static long hash(Row row) {
    Target target = row.canonicalTarget();
    String name = target.patient() + '\n' + target.app() + '\n' + target.scope();
    return Hashing.farmHashFingerprint64().hashBytes(name.getBytes(UTF_8)).asLong();
  }

  private static Grant key(Row row) {
    return new Grant(row.canonicalTarget(), row.epoch());
  }
}
