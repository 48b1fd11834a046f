package io.fenceline.raft;

import static com.google.common.base.Verify.verify;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.Task;
import io.fenceline.raft.jraft.Appender;
import io.fenceline.raft.jraft.JRaftNode;
import io.fenceline.raft.service.Lap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Hands entries to the Raft library, and sees that each proposal comes back exactly once. */
final class Proposals {
  /** Roughly what an entry costs in memory besides its bytes. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /**
   * With more than this open, entries are queued for the library's thread. Large ones take long to
   * copy. And a few hundred cannot fill the library's queue of commits, which would hold a lock
   * until the proposer had applied them.
   */
  private static final int DIRECT_BYTES = 64 << 10;

  private static final ScopedValue<List<Open>> TOGETHER = ScopedValue.newInstance();

  private final NodeImpl node;
  private final Replica replica;
  private final AtomicLong openBytes = new AtomicLong();
  private final AtomicLong committedCount = new AtomicLong();
  private final Lap sample = new Lap();

  Proposals(NodeImpl node, Replica replica) {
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
    } else if (TOGETHER.isBound()) {
      TOGETHER.get().add(open);
    } else {
      submit(List.of(open));
    }
  }

  /** See {@link ReplicatedLog#together}. */
  void together(Runnable proposing) {
    List<Open> batch = new ArrayList<>();
    ScopedValue.where(TOGETHER, batch).run(proposing);
    if (!batch.isEmpty()) {
      submit(batch);
    }
  }

  private void submit(List<Open> batch) {
    if (openBytes.get() > DIRECT_BYTES
        || !Appender.tryAppend(node, batch.stream().map(Open::task).toList())) {
      batch.forEach(Open::queue);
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

    private Task task() {
      return new Task(ByteBuffer.wrap(entry), this, term);
    }

    private void queue() {
      try {
        node.apply(task());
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
