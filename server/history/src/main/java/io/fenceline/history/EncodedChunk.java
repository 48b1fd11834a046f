package io.fenceline.history;

import com.google.common.collect.Lists;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.receipt.Leaves;
import io.fenceline.receipt.Revoke;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** A chunk with all that can be worked out from it alone, which is most of what it costs. */
final class EncodedChunk {
  final Chunk chunk;
  final List<byte[]> leaves;
  final byte[] packed;
  final int[] terms;

  private EncodedChunk(Chunk chunk, ClusterIdentity founding) {
    LongFunction<byte[]> salts = founding.salts();
    this.chunk = chunk;
    leaves = chunk.revokes().stream().map(r -> Leaves.revoke(r, salts.apply(r.id()))).toList();
    packed = chunk.pack();
    terms = Postings.termsOf(chunk);
  }

  /**
   * Splits one request's revokes into chunks. Only a batch's are encoded on several threads: a
   * burst's have until their seal commits, and the processors are needed meanwhile.
   */
  static List<EncodedChunk> chunks(
      List<Revoke> revokes, List<RevokedItem> items, long firstLeaf, ClusterIdentity founding) {
    List<List<Revoke>> parts = Lists.partition(revokes, Chunk.MAX_REVOKES);
    List<List<RevokedItem>> itemsOfParts = Lists.partition(items, Chunk.MAX_REVOKES);
    IntStream indexes = IntStream.range(0, parts.size());
    return (revokes.size() > RecordCache.ENTRY_REVOKES ? indexes.parallel() : indexes)
        .mapToObj(i ->
            new Chunk(
                firstLeaf + (long) i * Chunk.MAX_REVOKES,
                List.copyOf(parts.get(i)),
                appsOf(itemsOfParts.get(i))))
        .map(chunk -> new EncodedChunk(chunk, founding))
        .toList();
  }

  private static List<List<String>> appsOf(List<RevokedItem> items) {
    for (RevokedItem item : items) {
      if (item.getAppsCount() > 0) {
        return items.stream().map(each -> List.copyOf(each.getAppsList())).toList();
      }
    }
    return List.of();
  }
}
