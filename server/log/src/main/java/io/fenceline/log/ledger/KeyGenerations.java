package io.fenceline.log.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Rows under hashed keys, kept in two generations. They age by the count of later keys: a wall
 * clock that jumped ahead would forget them all at once.
 */
record KeyGenerations(Rows rows, byte family, long keysPerGeneration) {
  private static final int HASH_BYTES = 16;

  /** The key's row, if it was among the first so many. Any thread may call. */
  byte @Nullable [] get(byte[] hash, long count) {
    int generation = generation(count);
    byte[] row = rows.get(rowKey(generation, hash));
    return row != null || generation == 0 ? row : rows.get(rowKey(generation - 1, hash));
  }

  /** Stores the key that follows so many others, and returns the new count. */
  long put(byte[] hash, MessageLite row, long count) {
    rows.put(rowKey(generation(count), hash), row);
    int next = generation(count + 1);
    if ((count + 1) % keysPerGeneration == 0 && next >= 2) {
      rows.deleteRange(Rows.key(family, next - 2), Rows.key(family, next - 1));
    }
    return count + 1;
  }

  /** The part of a hash by which it is told from others. */
  static ByteString significant(ByteString hash) {
    return hash.substring(0, Math.min(hash.size(), HASH_BYTES));
  }

  private int generation(long count) {
    return (int) (count / keysPerGeneration);
  }

  private byte[] rowKey(int generation, byte[] hash) {
    return ByteBuffer.allocate(1 + Integer.BYTES + HASH_BYTES)
        .put(family)
        .putInt(generation)
        .put(hash, 0, Math.min(hash.length, HASH_BYTES))
        .array();
  }
}
