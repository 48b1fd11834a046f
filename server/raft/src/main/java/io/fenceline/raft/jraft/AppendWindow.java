package io.fenceline.raft.jraft;

import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Limits the appends that are out to one follower by their size, where the library only counts
 * them. A distant follower needs dozens of small ones in each round trip. A lagging one must get
 * only a few large ones, since they are read from the disk under a lock that heartbeats need.
 *
 * <p>The library asks for its limit before each append, and does not say for which follower. That
 * is the one to which the same thread has just sent, or whose answer it has just brought.
 */
final class AppendWindow {
  private static final int NARROW = 8;
  private static final int WIDE = 128;

  /** A burst of 100,000 revokes a second has about this much out to a follower 100 ms away. */
  private static final long WIDE_BELOW_BYTES = 1 << 20;

  /** Reading an entry costs about as much as sending so many bytes. */
  private static final long ENTRY_BYTES = 256;

  private static final ThreadLocal<AppendWindow> IN_HAND =
      ThreadLocal.withInitial(AppendWindow::new);

  /** The library's settings, with this limit. */
  static final class Options extends RaftOptions {
    @Override
    public int getMaxReplicatorInflightMsgs() {
      return IN_HAND.get().bytesOut.get() < WIDE_BELOW_BYTES ? WIDE : NARROW;
    }
  }

  private final AtomicLong bytesOut = new AtomicLong();

  /** This thread turns to a follower that had caught up. */
  static void turnToAnother() {
    IN_HAND.remove();
  }

  /** Counts an append until the result is given its answer. */
  InvokeCallback sending(AppendEntriesRequest append, InvokeCallback callback) {
    long bytes = append.getData().size() + ENTRY_BYTES * append.getEntriesCount();
    count(bytes);
    return new InvokeCallback() {
      @Override
      public void complete(@Nullable Object answer, @Nullable Throwable failure) {
        count(-bytes);
        callback.complete(answer, failure);
      }

      @Override
      public Executor executor() {
        return callback.executor();
      }
    };
  }

  private void count(long bytes) {
    bytesOut.addAndGet(bytes);
    IN_HAND.set(this);
  }
}
