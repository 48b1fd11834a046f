package io.fenceline.log;

import io.fenceline.log.core.Core;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SyncRequest;
import java.util.concurrent.TimeUnit;

/**
 * Knows whether this node has applied all that was committed before it found its leader. A node
 * hears from the leader long before it has replayed the log, and until then it would let in tokens
 * that were withdrawn long ago.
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

  private volatile boolean done;
  private long ledNanos;
  private boolean asking;
  private long readIndex = UNKNOWN;

  /** Any thread may call. */
  boolean isDone() {
    return done;
  }

  /** The core's thread calls this after each step. */
  void step(Core core, Ledger ledger, boolean hasLeader, long nowNanos) {
    if (nowNanos - ledNanos > CUT_OFF_NANOS) {
      done = false;
      readIndex = UNKNOWN;
    }
    if (!hasLeader) {
      return;
    }
    ledNanos = nowNanos;
    if (core.leads() || ledger.holds(readIndex)) {
      done = true;
    } else if (!done && !asking && readIndex == UNKNOWN) {
      asking = true;
      core.call(SYNC, this::answered);
    }
  }

  private void answered(Reply reply) {
    asking = false;
    readIndex = reply.hasAnswer() ? reply.getAnswer().getIndex() : UNKNOWN;
  }
}
