package io.fenceline.agent.relay;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.protocol.Chunk;
import io.fenceline.protocol.pb.ToAgent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Completes the messages from one node that name a chunk. What comes out is what the node would
 * have sent to an agent without a relay, and the cells come in the same order: a table's last part
 * says that all before it have been written.
 */
public final class ChunkAssembler {
  private static final long MILLIS = 1_000_000;
  private static final long MAX_ALLOWANCE_NANOS = 1_000 * MILLIS;

  /** Each chunk buys this much more time, so a relay that sends them slowly times out too. */
  private static final long ALLOWANCE_PER_CHUNK_NANOS = 10 * MILLIS;

  /** More than this between two calls of {@link #isOverdue} was this process's own pause. */
  private static final long MOST_COUNTED_NANOS = 100 * MILLIS;

  /** Where things go. No method calls back into the assembler. */
  public interface Port {
    void wantFromRelay(ByteString name);

    void deliver(ToAgent message);
  }

  private final Port port;
  private final Deque<ToAgent> held = new ArrayDeque<>();
  private final Deque<ByteString> unasked = new ArrayDeque<>();
  private final Set<ByteString> wanted = new HashSet<>();
  private final Set<ByteString> fetching = new HashSet<>();
  private final Map<ByteString, ByteString> arrived = new HashMap<>();
  private long allowanceNanos = MAX_ALLOWANCE_NANOS;
  private long checkedNanos;

  public ChunkAssembler(Port port) {
    this.port = port;
  }

  public void add(ToAgent message) throws InvalidProtocolBufferException {
    boolean named = !message.getRest().isEmpty();
    boolean hasCells = message.hasFeed() || message.hasTablePart();
    if (!named && (held.isEmpty() || !hasCells)) {
      port.deliver(message);
      return;
    }
    held.addLast(message);
    if (named) {
      unasked.addLast(message.getRest());
      release();
    }
  }

  /** A chunk that is not wanted is ignored, as one that has been changed is. */
  public void add(Chunk chunk) throws InvalidProtocolBufferException {
    if (wanted.remove(chunk.name())) {
      fetching.remove(chunk.name());
      arrived.put(chunk.name(), chunk.content());
      allowanceNanos = Math.min(allowanceNanos + ALLOWANCE_PER_CHUNK_NANOS, MAX_ALLOWANCE_NANOS);
      release();
    }
  }

  /** Whether to fetch a chunk that the relay lacks from this node, which is done once at most. */
  public boolean startsFetching(ByteString name) {
    return wanted.contains(name) && fetching.add(name);
  }

  public boolean isFetching() {
    return !fetching.isEmpty();
  }

  private void release() throws InvalidProtocolBufferException {
    while (!held.isEmpty() && isComplete(held.getFirst())) {
      ToAgent message = held.removeFirst();
      ByteString rest = arrived.remove(message.getRest());
      port.deliver(
          rest == null ? message : message.toBuilder().clearRest().mergeFrom(rest).build());
    }
    // A name that comes twice is asked for again once its first message has gone.
    while (!unasked.isEmpty()
        && wanted.size() + arrived.size() < Chunk.MOST_WANTED
        && !arrived.containsKey(unasked.getFirst())
        && wanted.add(unasked.getFirst())) {
      port.wantFromRelay(unasked.removeFirst());
    }
  }

  private boolean isComplete(ToAgent message) {
    return message.getRest().isEmpty() || arrived.containsKey(message.getRest());
  }

  public boolean isWaiting() {
    return !held.isEmpty();
  }

  /** Call it every few tens of milliseconds. */
  public boolean isOverdue(long nowNanos) {
    long waitedNanos = Math.clamp(nowNanos - checkedNanos, 0, MOST_COUNTED_NANOS);
    checkedNanos = nowNanos;
    allowanceNanos = isWaiting() ? allowanceNanos - waitedNanos : MAX_ALLOWANCE_NANOS;
    return allowanceNanos < 0;
  }
}
