package io.fenceline.guard.internal.watchdog;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.IoRing;
import io.fenceline.guard.internal.linux.TimerFd;
import io.fenceline.guard.spi.Daemons;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the kernel itself reset a socket when its timer runs out. That needs neither this JVM's code
 * nor the watchdog, so it holds when one stands still and the other is dead. Where there is no
 * {@link IoRing}, it does nothing. See journal/kernel-resets.md.
 *
 * <p>The kernel finds the socket by its number. So once the timer may have run out, that descriptor
 * must stay open until this {@linkplain #isOver is over}, or another connection could be reset.
 */
final class KernelReset {
  private static final long REAP_NANOS = 100_000_000;
  private static final AtomicLong IDS = new AtomicLong();
  private static final Queue<Consumer<IoRing>> STEPS = new ConcurrentLinkedQueue<>();

  /** Those that the kernel has, by their ids. Only the ring's thread uses it. */
  private static final Map<Long, KernelReset> SUBMITTED = new HashMap<>();

  private static final @Nullable IoRing RING = IoRing.open();
  private static volatile @Nullable Thread thread;

  private final long id = IDS.incrementAndGet();
  private boolean isCancelled;
  private volatile boolean isSubmitted;

  /** It returns at once. Both descriptors must stay open until {@link #cancel} has returned. */
  static KernelReset of(TimerFd timer, Descriptor socket) {
    var reset = new KernelReset();
    if (RING != null) {
      Thread serving = thread;
      serving = serving != null ? serving : start(RING);
      STEPS.add(ring -> reset.submit(ring, timer, socket));
      LockSupport.unpark(serving);
    }
    return reset;
  }

  private static synchronized Thread start(IoRing ring) {
    Thread serving = thread;
    if (serving == null) {
      try (Permit.Scope own = Permit.outside()) {
        serving = Daemons.named("fenceline-resets").newThread(() -> serve(ring));
        serving.start();
      }
      thread = serving;
    }
    return serving;
  }

  private static void serve(IoRing ring) {
    while (true) {
      Consumer<IoRing> step = STEPS.poll();
      if (step != null) {
        step.accept(ring);
      } else {
        Thread.interrupted();
        LockSupport.parkNanos(SUBMITTED.isEmpty() ? Long.MAX_VALUE : REAP_NANOS);
      }
      ring.reap(KernelReset::ended);
    }
  }

  private static void ended(long id) {
    KernelReset reset = SUBMITTED.remove(id);
    if (reset != null) {
      reset.isSubmitted = false;
    }
  }

  private synchronized void submit(IoRing ring, TimerFd timer, Descriptor socket) {
    if (!isCancelled) {
      isSubmitted = true;
      SUBMITTED.put(id, this);
      ring.resetAfter(timer, socket, id);
    }
  }

  synchronized void cancel() {
    isCancelled = true;
    if (isSubmitted) {
      STEPS.add(ring -> ring.cancel(id));
    }
  }

  /** After {@link #cancel}: whether the kernel has let go of the request. */
  boolean isOver() {
    return !isSubmitted;
  }
}
