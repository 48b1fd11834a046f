package io.fenceline.api.http;

import static io.fenceline.client.Problem.Kind.OVERLOADED;
import static java.util.Objects.requireNonNull;

import io.fenceline.log.share.Shares;
import java.util.EnumMap;
import java.util.Map;

/**
 * Gives each token its {@link Shares share} of each kind's open requests and of the node's memory,
 * over all event loops, and turns the excess away at once.
 */
public final class Admission {
  /**
   * More than an ordinary burst, which is gone in tens of milliseconds, and less than the 2,048
   * that one Java client has open when the log cannot keep up.
   */
  private static final int QUEUING_REVOKES = 1_500;

  /** While revokes queue, a token keeps one part in so many of the kinds that yield to them. */
  private static final int PARTS = 16;

  private final Map<RequestKind, Shares> open = new EnumMap<>(RequestKind.class);

  /** In bytes. */
  final Shares calls;

  /** Apart from the rest, so that a flood of batches leaves room for single revokes. */
  final Shares batches;

  /** So is this, so that slow readers of the stream leave room for revokes. */
  final Shares readers;

  public Admission(ApiLimits limits) {
    calls = new Shares(limits.callBytes());
    batches = new Shares(limits.batchBytes());
    readers = new Shares(limits.callBytes() / 4);
    for (RequestKind kind : RequestKind.values()) {
      open.put(kind, Shares.givingOne(kind.maxOpen));
    }
  }

  /** The caller's open requests of that kind. */
  Shares.Account of(String caller, RequestKind kind) {
    return requireNonNull(open.get(kind)).of(caller);
  }

  /** Takes so many permits, or throws a refusal with a retry hint. */
  void enter(Shares.Account permits, RequestKind kind, int count) {
    if (kind.yieldsToRevokes
        && permits.held() >= Math.ceilDiv(kind.maxOpen, PARTS)
        && areRevokesQueuingAgainst(kind)) {
      throw OVERLOADED.retryAfter(kind.retryMillis, "revokes are queuing, and they go first");
    }
    if (count > 0 && !permits.tryTake(count)) {
      throw OVERLOADED.retryAfter(
          kind.retryMillis,
          "this token has %d %s requests open at this node, which is its share"
              .formatted(permits.held(), kind.label()));
    }
  }

  long open(RequestKind kind) {
    return requireNonNull(open.get(kind)).used();
  }

  /**
   * A bulk revoke may go on for minutes, and nobody waits for any one part of it. So only batches
   * yield to it.
   */
  private boolean areRevokesQueuingAgainst(RequestKind kind) {
    return open(RequestKind.REVOKE) > QUEUING_REVOKES
        || (kind.isBatch()
            && open(RequestKind.REVOKE_BATCH) > RequestKind.REVOKE_BATCH.maxOpen / 2);
  }
}
