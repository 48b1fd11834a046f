package io.fenceline.log;

import io.fenceline.log.core.Core;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SyncRequest;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Knows whether this node has applied all that was committed before it found its leader. A node
 * hears from the leader long before it has replayed the log, and until then it would let in tokens
 * that were withdrawn long ago.
 *
 * <p>The log goes on meanwhile, so a long replay ends seconds behind it, and callers would wait
 * that long for every answer. So it asks again, until it is near or gains no more.
 */
final class CatchUp {
  /** Its answer names the last entry that the leader had applied after the call came. */
  static final Call SYNC =
      Call.newBuilder()
          .setRequest(Request.newBuilder().setSync(SyncRequest.getDefaultInstance()))
          .build();

  private static final long UNKNOWN = Long.MAX_VALUE;

  /** An ordinary election is over sooner, and should not cost callers another round trip. */
  private static final long CUT_OFF_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A node that applies a read index so soon after it came is no further behind than that. */
  private static final long NEAR_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** What it needs of the core and the ledger. */
  interface Node {
    boolean leads();

    boolean holds(long index);

    void call(Call call, Consumer<Reply> reply);
  }

  private volatile boolean done;
  private long ledNanos;
  private boolean asking;
  private long readIndex = UNKNOWN;

  /** When the read index came, and how long the one before it took to reach. */
  private long answeredNanos;

  private long lastLapNanos = Long.MAX_VALUE;

  /** Any thread may call. */
  boolean isDone() {
    return done;
  }

  /** The core's thread calls this after each step. */
  void step(Core core, Ledger ledger, boolean hasLeader, long nowNanos) {
    step(new OnCore(core, ledger), hasLeader, nowNanos);
  }

  void step(Node node, boolean hasLeader, long nowNanos) {
    if (nowNanos - ledNanos > CUT_OFF_NANOS) {
      done = false;
      readIndex = UNKNOWN;
      lastLapNanos = Long.MAX_VALUE;
    }
    if (!hasLeader) {
      return;
    }
    ledNanos = nowNanos;
    if (node.leads()) {
      done = true;
    } else if (!done && node.holds(readIndex)) {
      long lapNanos = nowNanos - answeredNanos;
      // One that gains no more would never be ready, and its ReadBarrier says if it lags too far.
      done = lapNanos <= NEAR_NANOS || lapNanos >= lastLapNanos;
      lastLapNanos = lapNanos;
      readIndex = UNKNOWN;
    }
    if (!done && !asking && readIndex == UNKNOWN) {
      asking = true;
      node.call(SYNC, this::answered);
    }
  }

  private void answered(Reply reply) {
    asking = false;
    answeredNanos = ledNanos;
    readIndex = reply.hasAnswer() ? reply.getAnswer().getIndex() : UNKNOWN;
  }

  private record OnCore(Core core, Ledger ledger) implements Node {
    @Override
    public boolean leads() {
      return core.leads();
    }

    @Override
    public boolean holds(long index) {
      return ledger.holds(index);
    }

    @Override
    public void call(Call call, Consumer<Reply> reply) {
      core.call(call, reply);
    }
  }
}
