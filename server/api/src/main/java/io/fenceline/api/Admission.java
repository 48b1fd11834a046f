package io.fenceline.api;

import static io.fenceline.client.Problem.Kind.OVERLOADED;
import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * Counts each kind's open requests and each token's bytes over all event loops, and turns the
 * excess away at once.
 */
final class Admission {
  private final Map<Traffic, Semaphore> places = new EnumMap<>(Traffic.class);
  final ByteBudget calls;

  /** Apart from the rest, so that a flood of batches leaves room for single revokes. */
  final ByteBudget batches;

  Admission(ApiLimits limits) {
    calls = new ByteBudget(limits.callBytes());
    batches = new ByteBudget(limits.batchBytes());
    for (Traffic traffic : Traffic.values()) {
      places.put(traffic, new Semaphore(traffic.maxOpen));
    }
  }

  /** Takes so many places, or throws a refusal with a retry hint. */
  void enter(Traffic traffic, int count) {
    if (traffic.yieldsToRevokes && revokesAreQueuing()) {
      throw OVERLOADED.retryAfter(traffic.retryMillis, "revokes are queuing, and they go first");
    }
    if (!tryEnter(traffic, count)) {
      throw OVERLOADED.retryAfter(
          traffic.retryMillis,
          "this node has %d %s requests open, which is its limit"
              .formatted(traffic.maxOpen, traffic.label()));
    }
  }

  boolean tryEnter(Traffic traffic, int count) {
    return placesOf(traffic).tryAcquire(count);
  }

  void leave(Traffic traffic, int count) {
    placesOf(traffic).release(count);
  }

  int open(Traffic traffic) {
    return traffic.maxOpen - placesOf(traffic).availablePermits();
  }

  private boolean revokesAreQueuing() {
    return open(Traffic.REVOKE) > Traffic.REVOKE.maxOpen / 16
        || open(Traffic.REVOKE_BATCH) > Traffic.REVOKE_BATCH.maxOpen / 2;
  }

  private Semaphore placesOf(Traffic traffic) {
    return requireNonNull(places.get(traffic));
  }
}
