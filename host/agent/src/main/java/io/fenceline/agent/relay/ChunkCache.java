package io.fenceline.agent.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.Chunk;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.LruCache;
import io.fenceline.protocol.pb.FromRelay;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A relay's chunks, and the agents that wait for those that it lacks. One of them at a time is sent
 * to fetch each. Any thread may call it.
 */
public final class ChunkCache {
  private static final long KEPT_BYTES = 64 << 20;

  /** An agent gives its relay up after a second, so two more agents can try before then. */
  private static final long FETCH_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

  private static final int MOST_LACKING = 10_000;

  /** An agent's connection. No method blocks or calls back. */
  public interface Requester {
    void send(byte[] frame);
  }

  private static final class Queue {
    final Deque<Requester> notSent = new ArrayDeque<>();
    long sentNanos;
  }

  private final Map<ByteString, byte[]> frames =
      LruCache.weighing(KEPT_BYTES, frame -> frame.length);
  private final Map<ByteString, Queue> lacking = new HashMap<>();

  public void want(Requester requester, ByteString name, long nowNanos) {
    byte[] answer = answer(requester, name, nowNanos);
    if (answer != null) {
      requester.send(answer);
    }
  }

  /** Returns null if the requester has to wait. */
  private synchronized byte @Nullable [] answer(
      Requester requester, ByteString name, long nowNanos) {
    byte[] frame = frames.get(name);
    if (frame != null) {
      return frame;
    }
    Queue queue = lacking.get(name);
    if (queue != null && queue.notSent.size() < Relay.MAX_CONNECTIONS) {
      queue.notSent.addLast(requester);
      return null;
    }
    if (queue == null && lacking.size() < MOST_LACKING) {
      queue = new Queue();
      queue.sentNanos = nowNanos;
      lacking.put(name, queue);
    }
    return lacks(name);
  }

  public void add(Chunk chunk) {
    byte[] frame = Framing.frame(FromRelay.newBuilder().setChunk(chunk.content()).build());
    keep(chunk.name(), frame).forEach(requester -> requester.send(frame));
  }

  /** Returns those who were waiting for it. */
  private synchronized List<Requester> keep(ByteString name, byte[] frame) {
    frames.put(name, frame);
    Queue queue = lacking.remove(name);
    return queue == null ? List.of() : List.copyOf(queue.notSent);
  }

  /** Sends the next in line for each chunk that is overdue. */
  public synchronized void tend(long nowNanos) {
    for (var entries = lacking.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      Queue queue = entry.getValue();
      if (nowNanos - queue.sentNanos < FETCH_TIMEOUT_NANOS) {
        continue;
      }
      queue.sentNanos = nowNanos;
      if (queue.notSent.isEmpty()) {
        entries.remove();
      } else {
        queue.notSent.removeFirst().send(lacks(entry.getKey()));
      }
    }
  }

  private static byte[] lacks(ByteString name) {
    return Framing.frame(FromRelay.newBuilder().setLacks(name).build());
  }
}
