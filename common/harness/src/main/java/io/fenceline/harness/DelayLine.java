package io.fenceline.harness;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Carries messages along a path. It delivers in order and loses nothing, as TCP would: a delay
 * makes deliveries late, and a split holds them until it heals. Only its loop's thread may call,
 * and the sender limits what is held.
 */
public final class DelayLine {
  private static final long RECHECK_NANOS = 5_000_000;

  private record Delivery(long dueNanos, Runnable action) {}

  private final EventLoop loop;
  private final NetworkPath path;
  private final Queue<Delivery> held = new ArrayDeque<>();
  private long busyUntilNanos = Long.MIN_VALUE;

  public DelayLine(EventLoop loop, NetworkPath path) {
    this.loop = loop;
    this.path = path;
  }

  /** Whether something sent now would arrive at once. */
  public boolean isClear() {
    return held.isEmpty() && !path.isCut() && path.delayNanos() == 0;
  }

  public boolean isCut() {
    return path.isCut();
  }

  public void send(Runnable delivery) {
    send(0, delivery);
  }

  /** The same for bytes, which also wait for the path's rate. */
  void send(int bytes, Runnable delivery) {
    long nowNanos = System.nanoTime();
    busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + bytes * path.nanosPerByte();
    long delayNanos = busyUntilNanos - nowNanos + path.delayNanos();
    if (held.isEmpty() && !path.isCut() && delayNanos == 0) {
      delivery.run();
      return;
    }
    held.add(new Delivery(nowNanos + delayNanos, delivery));
    if (held.size() == 1) {
      deliverDue();
    }
  }

  private void deliverDue() {
    for (Delivery first = held.peek(); first != null; first = held.peek()) {
      long waitNanos = path.isCut() ? RECHECK_NANOS : first.dueNanos() - System.nanoTime();
      if (waitNanos > 0) {
        var unused = loop.schedule(this::deliverDue, waitNanos, NANOSECONDS);
        return;
      }
      // It stays at the head meanwhile, so that what the delivery itself sends queues behind.
      first.action().run();
      held.remove();
    }
  }
}
