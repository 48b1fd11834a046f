package io.fenceline.client;

import static io.fenceline.client.Problem.Kind.OVERLOADED;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Puts single revokes into groups, each of which is one call.
 *
 * <p>A call costs both ends as much as dozens of the revokes in it, and this thread is faster than
 * most callers, so left alone it would send a burst a few at a time. Instead, once revokes come
 * close together, it rests for a millisecond after each group that was not full. A lone revoke
 * waits for nothing.
 */
final class RevokeGatherer {
  private static final long CLOSE_TOGETHER_NANOS = 300_000;
  private static final long REST_MILLIS = 1;

  /** Revokes that come one by one in an outage would otherwise use up the lane's capacity. */
  private static final long BACKED_UP_REST_MILLIS = 100;

  /**
   * So many times its capacity may wait for receipts. A lost host delays those for seconds, which
   * must not keep further revokes from being accepted.
   */
  private static final int AWAITED_PER_CAPACITY = 10;

  /**
   * With so many open, receipts are late, and will come all at once with lists of fenced
   * components. Each group's cost about the same whatever its size, so it pays to fill the groups.
   */
  private static final int LATE_RECEIPTS = 5_000;

  private static final long FILLING_REST_MILLIS = 20;

  private final Lane lane;
  private final Scheduler loop;
  private final int capacity;
  private final Queue<SingleRevoke> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final AtomicInteger unaccepted = new AtomicInteger();
  private final AtomicInteger open = new AtomicInteger();
  private long sentNanos;

  RevokeGatherer(Lane lane, Scheduler loop, int capacity) {
    this.lane = lane;
    this.loop = loop;
    this.capacity = capacity;
    sentNanos = loop.nanoTime() - CLOSE_TOGETHER_NANOS;
  }

  /** Any thread may call. */
  void submit(SingleRevoke revoke) {
    String full = whyFull();
    if (full != null) {
      revoke.revocation().fail(OVERLOADED.retryAfter(100, "this revoke was not sent: " + full));
      return;
    }
    unaccepted.incrementAndGet();
    open.incrementAndGet();
    var unused =
        revoke.revocation().complete().whenComplete((receipt, failure) -> open.decrementAndGet());
    var unusedToo =
        revoke
            .revocation()
            .accepted()
            .whenComplete((accepted, failure) -> unaccepted.decrementAndGet());
    waiting.add(revoke);
    if (lane.isClosed()) {
      close();
    } else {
      schedule();
    }
  }

  private @Nullable String whyFull() {
    if (unaccepted.get() >= capacity) {
      return "the log is behind or out of reach, and has yet to accept %d of this client's revokes"
          .formatted(unaccepted.get());
    }
    return open.get() >= AWAITED_PER_CAPACITY * capacity
        ? "receipts are late, as when hosts are slow, and this client has %d revokes open"
            .formatted(open.get())
        : null;
  }

  /** Fails what has not reached the lane, which must be closed. */
  void close() {
    for (SingleRevoke revoke = waiting.poll(); revoke != null; revoke = waiting.poll()) {
      lane.submit(revoke.alone(), Route.HEALTHY);
    }
  }

  private void schedule() {
    if (scheduled.compareAndSet(false, true)) {
      loop.execute(this::sendGroup);
    }
  }

  /** One group a task, so that the first is on its way while the next is written. */
  private void sendGroup() {
    List<SingleRevoke> group = new ArrayList<>();
    int bytes = 0;
    while (!isFull(group, bytes)) {
      SingleRevoke next = waiting.poll();
      if (next == null) {
        break;
      }
      group.add(next);
      bytes += next.usualBytes();
    }
    boolean inBurst = false;
    if (!group.isEmpty()) {
      long nowNanos = loop.nanoTime();
      inBurst = group.size() > 1 || nowNanos - sentNanos < CLOSE_TOGETHER_NANOS;
      sentNanos = nowNanos;
      RevokeGroupCall.submit(lane, group);
    }
    boolean backedUp = !group.isEmpty() && lane.isBackedUp();
    long usualRestMillis =
        open.get() - unaccepted.get() > LATE_RECEIPTS ? FILLING_REST_MILLIS : REST_MILLIS;
    if ((inBurst || backedUp) && !isFull(group, bytes)) {
      loop.schedule(backedUp ? BACKED_UP_REST_MILLIS : usualRestMillis, this::sendGroup);
      return;
    }
    scheduled.set(false);
    if (!waiting.isEmpty()) {
      schedule();
    }
  }

  private static boolean isFull(List<SingleRevoke> group, int bytes) {
    return group.size() == ApiProtocol.MAX_GROUP
        || bytes >= ApiProtocol.MAX_SMALL_BODY_BYTES * 7 / 8;
  }
}
