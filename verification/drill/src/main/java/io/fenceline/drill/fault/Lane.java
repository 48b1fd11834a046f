package io.fenceline.drill.fault;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One direction of a path. It delivers in order and loses nothing, as TCP would: a delay makes
 * deliveries late, and a split holds them until it heals. Only its loop's thread may call, and the
 * sender limits what is held.
 */
public final class Lane {
  private static final long RECHECK_NANOS = 5_000_000;

  private record Parcel(long dueNanos, Runnable delivery) {}

  private final EventLoop loop;
  private final Network network;
  private final Place from;
  private final Place to;
  private final Queue<Parcel> held = new ArrayDeque<>();

  public Lane(EventLoop loop, Network network, Place from, Place to) {
    this.loop = loop;
    this.network = network;
    this.from = from;
    this.to = to;
  }

  /** Whether something sent now would arrive at once. */
  public boolean isClear() {
    return held.isEmpty() && !network.isCut(from, to) && network.delayNanos(from, to) == 0;
  }

  public boolean isCut() {
    return network.isCut(from, to);
  }

  public void send(Runnable delivery) {
    if (isClear()) {
      delivery.run();
      return;
    }
    held.add(new Parcel(System.nanoTime() + network.delayNanos(from, to), delivery));
    if (held.size() == 1) {
      deliverDue();
    }
  }

  private void deliverDue() {
    for (Parcel first = held.peek(); first != null; first = held.peek()) {
      long waitNanos =
          network.isCut(from, to) ? RECHECK_NANOS : first.dueNanos() - System.nanoTime();
      if (waitNanos > 0) {
        var unused = loop.schedule(this::deliverDue, waitNanos, NANOSECONDS);
        return;
      }
      // It stays at the head meanwhile, so that what the delivery itself sends queues behind.
      first.delivery().run();
      held.remove();
    }
  }
}
