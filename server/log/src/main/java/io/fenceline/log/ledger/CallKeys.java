package io.fenceline.log.ledger;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.pb.CallRow;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.Request;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a late copy of a call from undoing a later call. A caller that fails over leaves its first
 * try running, and that may arrive long after the second has been answered. These keys are counted
 * apart from those of revokes, so that they do not age them.
 */
final class CallKeys {
  /** Many more than keys are in flight. A key that shares one with another is only read again. */
  private static final int BUCKETS = 1 << 15;

  /** For each bucket of keys, the count of keyed calls when it last got one. */
  private final long[] lastUsed = new long[BUCKETS];

  private final KeyGenerations generations;
  private final HeadRow.Builder head;

  CallKeys(KeyGenerations generations, HeadRow.Builder head) {
    this.generations = generations;
    this.head = head;
    Arrays.fill(lastUsed, head.getKeyedCalls());
  }

  /** What came of the call's first copy, if there was one. */
  @Nullable CallRow earlier(Request request) {
    byte[] row =
        request.getCallKey().isEmpty()
            ? null
            : generations.get(request.getCallKey().toByteArray(), head.getKeyedCalls());
    return row == null ? null : Rows.parse(CallRow.parser(), row);
  }

  /** Whether the call has a key that was not among the first so many. Any thread may call. */
  boolean wasUnused(Request request, long keyedCalls) {
    return !request.getCallKey().isEmpty()
        && generations.get(request.getCallKey().toByteArray(), keyedCalls) == null;
  }

  /** Whether a key that was unused after so many keyed calls is certainly unused still. */
  boolean isStillUnused(Request request, long keyedCalls) {
    return lastUsed[bucket(request.getCallKey())] <= keyedCalls;
  }

  void remember(Request request, CallRow.Builder outcome) {
    ByteString key = request.getCallKey();
    if (!key.isEmpty()) {
      head.setKeyedCalls(generations.put(key.toByteArray(), outcome.build(), head.getKeyedCalls()));
      lastUsed[bucket(key)] = head.getKeyedCalls();
    }
  }

  private static int bucket(ByteString key) {
    return KeyGenerations.significant(key).hashCode() & (BUCKETS - 1);
  }
}
