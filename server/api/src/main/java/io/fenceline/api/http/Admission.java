package io.fenceline.api.http;

import static io.fenceline.client.Problem.Kind.OVERLOADED;
import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * Counts each kind's open requests and each token's bytes over all event loops, and turns the
 * excess away at once.
 */
public final class Admission {
  /**
   * More than an ordinary burst, which is gone in tens of milliseconds, and less than the 2,048
   * that one Java client has open when the log cannot keep up.
   */
  private static final int QUEUING_REVOKES = 1_500;

  private final Map<RequestKind, Semaphore> permits = new EnumMap<>(RequestKind.class);
  final ByteBudget calls;

  /** Apart from the rest, so that a flood of batches leaves room for single revokes. */
  final ByteBudget batches;

  public Admission(ApiLimits limits) {
    calls = new ByteBudget(limits.callBytes());
    batches = new ByteBudget(limits.batchBytes());
    for (RequestKind kind : RequestKind.values()) {
      permits.put(kind, new Semaphore(kind.maxOpen));
    }
  }

  /** Takes so many permits, or throws a refusal with a retry hint. */
  void enter(RequestKind kind, int count) {
    if (kind.yieldsToRevokes && revokesAreQueuing()) {
      throw OVERLOADED.retryAfter(kind.retryMillis, "revokes are queuing, and they go first");
    }
    if (!tryEnter(kind, count)) {
      throw OVERLOADED.retryAfter(
          kind.retryMillis,
          "this node has %d %s requests open, which is its limit"
              .formatted(kind.maxOpen, kind.label()));
    }
  }

  boolean tryEnter(RequestKind kind, int count) {
    return permitsOf(kind).tryAcquire(count);
  }

  void leave(RequestKind kind, int count) {
    permitsOf(kind).release(count);
  }

  int open(RequestKind kind) {
    return kind.maxOpen - permitsOf(kind).availablePermits();
  }

  private boolean revokesAreQueuing() {
    return open(RequestKind.REVOKE) > QUEUING_REVOKES
        || open(RequestKind.REVOKE_BATCH) > RequestKind.REVOKE_BATCH.maxOpen / 2;
  }

  private Semaphore permitsOf(RequestKind kind) {
    return requireNonNull(permits.get(kind));
  }
}
