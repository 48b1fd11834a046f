package io.fenceline.client;

import static io.fenceline.client.Problem.Kind.OVERLOADED;

import io.vertx.core.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Puts single revokes into groups, each of which is one call. It never waits for more to come: a
 * group is whatever was asked for while the lane's thread was busy.
 */
final class RevokeGatherer {
  private final Lane lane;
  private final Context loop;
  private final int capacity;
  private final Queue<SingleRevoke> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final AtomicInteger open = new AtomicInteger();

  RevokeGatherer(Lane lane, Context loop, int capacity) {
    this.lane = lane;
    this.loop = loop;
    this.capacity = capacity;
  }

  /** Any thread may call. */
  void submit(SingleRevoke revoke) {
    if (open.get() >= capacity) {
      revoke
          .revocation()
          .fail(OVERLOADED.retryAfter(100, "this client has " + capacity + " revokes open"));
      return;
    }
    open.incrementAndGet();
    var unused =
        revoke.revocation().complete().whenComplete((receipt, failure) -> open.decrementAndGet());
    waiting.add(revoke);
    if (lane.isClosed()) {
      close();
    } else {
      schedule();
    }
  }

  /** Fails what has not reached the lane, which must be closed. */
  void close() {
    for (SingleRevoke revoke = waiting.poll(); revoke != null; revoke = waiting.poll()) {
      lane.submit(revoke.alone(), Route.HEALTHY);
    }
  }

  private void schedule() {
    if (scheduled.compareAndSet(false, true)) {
      loop.runOnContext(nothing -> sendGroup());
    }
  }

  /** One group a task, so that the first is on its way while the next is written. */
  private void sendGroup() {
    List<SingleRevoke> group = new ArrayList<>();
    int bytes = 0;
    while (group.size() < ApiProtocol.MAX_GROUP
        && bytes < ApiProtocol.MAX_SMALL_BODY_BYTES * 7 / 8) {
      SingleRevoke next = waiting.poll();
      if (next == null) {
        break;
      }
      group.add(next);
      bytes += next.usualBytes();
    }
    RevokeGroupCall.submit(lane, group);
    scheduled.set(false);
    if (!waiting.isEmpty()) {
      schedule();
    }
  }
}
