package io.fenceline.raft.jraft;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.util.Utils;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * The pool in which the Raft library runs its callbacks. For each new entry it would wake one
 * thread for each follower, only to pass that entry to a connection's thread. The thread that
 * appended the entry does that itself here. It then takes a replicator's lock inside the node's, as
 * the library does for every read.
 */
final class LibraryPool extends ThreadPoolExecutor {
  private static final String APPENDING_THREAD = "JRaft-NodeImpl-Disruptor-";

  /** Bound while another thread does that thread's work. */
  static final ScopedValue<Boolean> APPENDING = ScopedValue.newInstance();

  /** A replicator that asks to be called again must first have returned. */
  private static final ScopedValue<Boolean> SENDING = ScopedValue.newInstance();

  LibraryPool() {
    super(
        1,
        Utils.MAX_CLOSURE_EXECUTOR_POOL_SIZE,
        60,
        SECONDS,
        new SynchronousQueue<>(),
        Thread.ofPlatform().name("raft-callback-", 1).daemon().factory());
  }

  @Override
  public Future<?> submit(Runnable task) {
    if (task.getClass().getNestHost() != LogManagerImpl.class
        || !(APPENDING.isBound() || Thread.currentThread().getName().startsWith(APPENDING_THREAD))
        || SENDING.isBound()) {
      return super.submit(task);
    }
    AppendWindow.turnToAnother();
    FutureTask<Boolean> now = new FutureTask<>(task, true);
    ScopedValue.where(SENDING, true).run(now);
    return now;
  }
}
