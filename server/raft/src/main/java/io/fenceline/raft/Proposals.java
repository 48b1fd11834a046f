package io.fenceline.raft;

import static com.google.common.base.Verify.verify;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import io.fenceline.raft.jraft.JRaftNode;
import io.fenceline.raft.service.Lap;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Hands entries to the Raft library, and sees that each proposal comes back exactly once. */
final class Proposals {
  /** Roughly what an entry costs in memory besides its bytes. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private final Node node;
  private final Replica replica;
  private final AtomicLong openBytes = new AtomicLong();
  private final AtomicLong committedCount = new AtomicLong();
  private final Lap sample = new Lap();

  Proposals(Node node, Replica replica) {
    this.node = node;
    this.replica = replica;
  }

  void propose(long term, byte[] entry, Object proposal) {
    if (entry.length == 0) {
      throw new IllegalArgumentException("an entry cannot be empty");
    }
    if (entry.length > RaftLog.MAX_BYTES) {
      throw new IllegalArgumentException(
          "an entry of %d bytes is over the limit of %d"
              .formatted(entry.length, RaftLog.MAX_BYTES));
    }
    Open open = new Open(term, entry, proposal);
    // The library would read a term of -1 as "any".
    if (openBytes.addAndGet(open.bytes) > JRaftNode.MAX_UNAPPLIED_BYTES || term <= 0) {
      open.abandon();
    } else {
      open.submit();
    }
  }

  /** Whether any proposal has yet to come back. */
  boolean isBusy() {
    return openBytes.get() > 0;
  }

  long openBytes() {
    return openBytes.get();
  }

  /** How long proposals have lately taken to come back. */
  long waitMillis() {
    return sample.millis();
  }

  long committedCount() {
    return committedCount.get();
  }

  /** A proposal on its way. The library runs it only if it will not come back with its entry. */
  final class Open implements Closure {
    private final long term;
    private final byte[] entry;
    private final Object proposal;
    private final int bytes;
    private final AtomicBoolean ended = new AtomicBoolean();
    private final boolean sampled = sample.start();

    private Open(long term, byte[] entry, Object proposal) {
      this.term = term;
      this.entry = entry;
      this.proposal = proposal;
      this.bytes = entry.length + ENTRY_OVERHEAD_BYTES;
    }

    private void submit() {
      try {
        node.apply(new Task(ByteBuffer.wrap(entry), this, term));
      } catch (RuntimeException e) {
        // The library is shutting down, or has: what it throws depends on how far it has got.
        abandon();
      }
    }

    Object committed() {
      committedCount.incrementAndGet();
      end();
      return proposal;
    }

    @Override
    public void run(Status failure) {
      abandon();
    }

    private void abandon() {
      if (end()) {
        replica.abandoned(proposal);
      }
    }

    private boolean end() {
      boolean first = !ended.getAndSet(true);
      if (first) {
        long left = openBytes.addAndGet(-bytes);
        verify(left >= 0, "each proposal ends once");
        if (sampled) {
          sample.stop();
        }
      }
      return first;
    }
  }
}
