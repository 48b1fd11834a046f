package io.fenceline.guard;

import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.LinkTimings;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A guard's one background thread. It runs when the agent signals its futex, and moves to a new
 * incarnation when the old one's table or slot is lost.
 */
final class GuardThread implements Runnable {
  private static final long RETRY_NANOS = 50_000_000;
  private static final long STACK_BYTES = 256 * 1024;

  private static final long CLOSE_MILLIS = 1_000;

  private final GuardOptions options;
  private final AtomicInteger waiters;
  private final Runnable onWake;
  private final Thread thread;
  private final List<Attachment> draining = new ArrayList<>();

  private volatile @Nullable Attachment current;
  private volatile String whyDetached = "";
  private volatile boolean closed;
  private long lookedAtNanos = System.nanoTime();

  private GuardThread(GuardOptions options, AtomicInteger waiters, Runnable onWake) {
    this.waiters = waiters;
    this.options = options;
    this.onWake = onWake;
    thread = new Thread(null, this, "fenceline-guard", STACK_BYTES);
    thread.setDaemon(true);
  }

  /** A table that is missing or damaged is waited for. Any other failure is the caller's. */
  static GuardThread start(GuardOptions options, AtomicInteger waiters, Runnable onWake)
      throws IOException {
    GuardThread guardThread = new GuardThread(options, waiters, onWake);
    guardThread.attach();
    guardThread.thread.start();
    return guardThread;
  }

  /** For a rehearsal, which wakes the core itself. */
  static GuardThread unstarted(GuardOptions options, Attachment attachment) {
    GuardThread guardThread = new GuardThread(options, new AtomicInteger(), () -> {});
    guardThread.current = attachment;
    return guardThread;
  }

  @Nullable Attachment current() {
    return current;
  }

  String whyDetached() {
    return whyDetached;
  }

  /** Has the thread look at everything now. */
  void wake() {
    if (current != null) {
      withCurrent(attachment -> attachment.futex.wake());
    }
  }

  private synchronized void withCurrent(Consumer<Attachment> action) {
    Attachment attachment = current;
    if (attachment != null) {
      action.accept(attachment);
    }
  }

  void abortUnlessSending() {
    withCurrent(attachment -> attachment.core.abortUnlessSending());
  }

  /**
   * The thread ends by itself, once no effect is open. If none is, the caller waits for that, so
   * that guards cannot be opened and closed faster than their threads and memory are given back.
   */
  void close() {
    closed = true;
    withCurrent(attachment -> attachment.core.retire("the guard is closed"));
    Attachment attachment = current;
    wake();
    if (attachment != null && attachment.core.isDrained()) {
      try {
        thread.join(CLOSE_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Override
  public void run() {
    while (!closed || current != null || !draining.isEmpty()) {
      try {
        step(current);
      } catch (OutOfMemoryError e) {
        // The component may recover, and without this thread it would never hold a lease again.
        LockSupport.parkNanos(RETRY_NANOS);
      }
    }
  }

  private void step(@Nullable Attachment attachment) {
    long sleepNanos = draining.isEmpty() ? LinkTimings.MAX_SLEEP_NANOS : drain();
    if (attachment == null && closed && draining.isEmpty()) {
      return;
    }
    if (attachment == null) {
      reattach(sleepNanos);
    } else if (attachment.core.isRetired()) {
      detach(attachment);
    } else {
      serve(attachment, sleepNanos);
    }
  }

  private void serve(Attachment attachment, long maxSleepNanos) {
    long wakeCount = attachment.futex.wakeCount();
    long sleepNanos = attachment.core.wake();
    onWake.run();
    attachment.sideLanes.growIfWanted();
    long now = System.nanoTime();
    if (now - lookedAtNanos >= LinkTimings.MAX_SLEEP_NANOS) {
      lookedAtNanos = now;
      if (!attachment.core.renewedWithin(LinkTimings.DISMISSAL_CHECK_NANOS)
          && attachment.isDismissed()) {
        attachment.core.retire("the agent has dismissed this incarnation");
      }
    }
    if (!attachment.core.renewedWithin(LinkTimings.AGENT_TIMEOUT_NANOS)) {
      attachment.sendFdStore();
      sleepNanos = Math.min(sleepNanos, LinkTimings.SUCCESSOR_POLL_NANOS);
    }
    if (!attachment.core.isRetired()) {
      attachment.futex.await(
          wakeCount, now + Math.min(sleepNanos, maxSleepNanos), waiters.get() > 0);
    }
  }

  private synchronized void detach(Attachment attachment) {
    draining.add(attachment);
    whyDetached = "this component is registering again";
    current = null;
  }

  private long drain() {
    long sleepNanos = RETRY_NANOS;
    for (Attachment old : List.copyOf(draining)) {
      sleepNanos = Math.min(sleepNanos, old.core.sweep());
      if (old.core.isDrained()) {
        draining.remove(old);
        old.close();
      }
    }
    return sleepNanos;
  }

  private void reattach(long maxSleepNanos) {
    LockSupport.parkNanos(Math.min(maxSleepNanos, RETRY_NANOS));
    try {
      attach();
    } catch (IOException e) {
      whyDetached = e.toString();
    }
  }

  private synchronized void attach() throws IOException {
    try {
      if (!closed) {
        current = Attachment.open(options);
      }
    } catch (NoSuchFileException | ConnectException e) {
      whyDetached = String.valueOf(e.getMessage());
    } catch (DamagedFileException e) {
      whyDetached = "the host's table is damaged or is being replaced";
    }
  }
}
