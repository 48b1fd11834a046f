package io.fenceline.api.http;

import static io.fenceline.client.Problem.Kind.OVERLOADED;

import com.google.common.collect.MapMaker;
import java.util.Map;
import java.util.concurrent.atomic.AtomicIntegerArray;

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

  private final Permits all = new Permits();
  private final Map<String, Permits> byCaller = new MapMaker().weakValues().makeMap();

  /** How many permits of each kind someone holds. */
  static final class Permits {
    private final AtomicIntegerArray held = new AtomicIntegerArray(RequestKind.values().length);

    @SuppressWarnings("EnumOrdinal") // It is never stored.
    private int add(RequestKind kind, int count) {
      return held.addAndGet(kind.ordinal(), count);
    }
  }

  final ByteBudget calls;

  /** Apart from the rest, so that a flood of batches leaves room for single revokes. */
  final ByteBudget batches;

  public Admission(ApiLimits limits) {
    calls = new ByteBudget(limits.callBytes());
    batches = new ByteBudget(limits.batchBytes());
  }

  Permits of(String caller) {
    return byCaller.computeIfAbsent(caller, _ -> new Permits());
  }

  /** Takes so many permits, or throws a refusal with a retry hint. */
  void enter(Permits caller, RequestKind kind, int count) {
    if (kind.yieldsToRevokes && mustYield(caller, kind)) {
      throw OVERLOADED.retryAfter(kind.retryMillis, "revokes are queuing, and they go first");
    }
    if (!tryEnter(caller, kind, count)) {
      throw OVERLOADED.retryAfter(
          kind.retryMillis,
          "this node has %d %s requests open, which is its limit"
              .formatted(kind.maxOpen, kind.label()));
    }
  }

  /**
   * Beyond a kind's limit there is a quarter as much again, for tokens that hold at most a
   * sixteenth of it. So no one token can use the kind up.
   */
  boolean tryEnter(Permits caller, RequestKind kind, int count) {
    long open = all.add(kind, count);
    boolean modest = caller.add(kind, count) <= Math.ceilDiv(kind.maxOpen, 16);
    if (count > 0 && open > kind.maxOpen + (modest ? Math.ceilDiv(kind.maxOpen, 4L) : 0)) {
      leave(caller, kind, count);
      return false;
    }
    return true;
  }

  void leave(Permits caller, RequestKind kind, int count) {
    all.add(kind, -count);
    caller.add(kind, -count);
  }

  int open(RequestKind kind) {
    return all.add(kind, 0);
  }

  /**
   * A bulk revoke may go on for minutes, and nobody waits for any one part of it. So it leaves room
   * for small requests, and for one batch of each token.
   */
  private boolean mustYield(Permits caller, RequestKind kind) {
    boolean bulkRevoke = open(RequestKind.REVOKE_BATCH) > RequestKind.REVOKE_BATCH.maxOpen / 2;
    return open(RequestKind.REVOKE) > QUEUING_REVOKES
        || (bulkRevoke && kind.isBatch() && caller.add(kind, 0) > 0);
  }
}
