package io.fenceline.guard.internal.watchdog;

import io.fenceline.base.Clock;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.LocalSocket;
import io.fenceline.guard.internal.linux.TimerFd;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a TCP socket that the host's watchdog holds, with a timer. If the timer runs out, the
 * watchdog resets the socket. The kill timer cannot always do that: a killed process keeps its
 * sockets for as long as one of its threads is stuck in the kernel, or cgroup v1 has frozen it. The
 * same timer sets off a {@link KernelReset}, in case the watchdog has failed too.
 */
public final class WatchedSocket implements AutoCloseable {
  /** How long before the effects' deadline the timer runs out. */
  public static final long LEAD_NANOS = 300_000_000;

  /** The timer of a socket that has no guarded byte in it. */
  private static final long IDLE_NANOS = Duration.ofDays(1_000).toNanos();

  /** The timer of a socket that the watchdog should let go of. */
  private static final long ENDED_NANOS = 10 * IDLE_NANOS;

  private final WatchdogLink link;
  private final Descriptor socket;
  private final LongSupplier leftNanos;
  private final TimerFd timer;
  private final KernelReset ownReset;
  private volatile boolean ended;
  private long dueNanos = Long.MAX_VALUE;
  private boolean ranOut;

  /** The connection that the watchdog got it on. Only the holder of its link's lock sets it. */
  volatile @Nullable Object registeredOn;

  /** Keeps the descriptors open during a hand-over, for which {@link #arm} must not wait. */
  private final Object sending = new Object();

  /**
   * The watchdog gets nothing until {@link #register}.
   *
   * @param socket must stay open until this is closed, and no longer {@linkplain #needsSocket needs
   *     it}
   * @param leftNanos the time to the earliest deadline of the socket's bytes, or {@code
   *     Long.MAX_VALUE} if there is none. Another thread asks too, so it must not wait for a caller
   *     of this class.
   */
  public WatchedSocket(Path hostDirectory, int socket, LongSupplier leftNanos) throws IOException {
    this.socket = new Descriptor(socket);
    this.leftNanos = leftNanos;
    link = WatchdogLink.of(hostDirectory);
    timer = TimerFd.create();
    timer.setTo(Clock.system().bootNanos() + IDLE_NANOS);
    ownReset = KernelReset.of(timer, this.socket);
  }

  /** Has the host's watchdog started in the background, so that the first socket need not wait. */
  public static void prepare(Path hostDirectory) {
    WatchdogLink.of(hostDirectory).prepare();
  }

  /** Whether a timer with this much left is counting to a deadline. */
  public static boolean isArmed(long leftNanos) {
    return leftNanos < IDLE_NANOS / 2;
  }

  public static boolean isEnded(long leftNanos) {
    return leftNanos > ENDED_NANOS / 2;
  }

  /** Throws if there is no point in waiting on. */
  public interface AbortCheck {
    void check() throws Refused;
  }

  /** Hands the copy over, if need be. That may wait for the watchdog to start. */
  public void register(AbortCheck abortCheck) throws Refused {
    link.register(this, abortCheck);
  }

  /** Sets the timer. Call it between opening a permit and writing under it. */
  public synchronized void arm() {
    if (!ended) {
      // In this order, so that a pause between the two makes the timer early.
      long now = Clock.system().bootNanos();
      long nextNanos = now + Math.min(leftNanos.getAsLong() - LEAD_NANOS, IDLE_NANOS);
      timer.setTo(nextNanos);
      ranOut = hasRunOut();
      dueNanos = nextNanos;
    }
  }

  /** Whether the timer may ever have run out, so that the watchdog has reset the socket. */
  public synchronized boolean hasRunOut() {
    return ranOut || Clock.system().bootNanos() >= dueNanos;
  }

  /** After {@link #close}: whether the kernel may yet reset whatever has the socket's number. */
  public boolean needsSocket() {
    return hasRunOut() && !ownReset.isOver();
  }

  boolean isClosed() {
    return ended;
  }

  boolean sendTo(LocalSocket watchdog) {
    synchronized (sending) {
      return ended || watchdog.send(List.of(socket, timer.descriptor()));
    }
  }

  /** The socket holds no guarded byte any more. */
  @Override
  public void close() {
    link.forget(this);
    synchronized (sending) {
      end();
    }
  }

  private synchronized void end() {
    if (!ended) {
      ended = true;
      timer.setTo(Clock.system().bootNanos() + ENDED_NANOS);
      ownReset.cancel();
      timer.close();
    }
  }
}
