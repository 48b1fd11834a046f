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
  private final Map<RequestKind, Shares> open = new EnumMap<>(RequestKind.class);

  /** In bytes. */
  final Shares calls;

  /** Apart from the rest, so that a flood of batches leaves room for single revokes. */
  final Shares batches;

  /** So is this, so that slow readers of the stream leave room for revokes. */
  final Shares readers;

  /** And this, since callers with no token can have any number of addresses. */
  private final Shares strangers;

  public Admission(ApiLimits limits) {
    calls = new Shares(limits.callBytes());
    batches = new Shares(limits.batchBytes());
    readers = new Shares(limits.callBytes() / 4);
    strangers = new Shares(limits.callBytes() / 4);
    for (RequestKind kind : RequestKind.values()) {
      open.put(kind, Shares.givingOne(kind.maxOpen));
    }
  }

  Shares memoryFor(RequestKind kind, boolean hasToken) {
    if (!hasToken) {
      return strangers;
    }
    return kind == RequestKind.WATCH ? readers : calls;
  }

  /** The caller's open requests of that kind. */
  Shares.Account of(String caller, RequestKind kind) {
    return requireNonNull(open.get(kind)).of(caller);
  }

  /** Takes so many permits, or throws a refusal with a retry hint. */
  void enter(Shares.Account permits, RequestKind kind, int count) {
    boolean heavy = kind == RequestKind.GRANT_BATCH || kind == RequestKind.LIST;
    if (heavy && permits.held() > 0 && areBatchesOfRevokesQueuing()) {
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

  /** Those need the node's memory and its other threads, as the heavy kinds do, and come first. */
  private boolean areBatchesOfRevokesQueuing() {
    return open(RequestKind.REVOKE_BATCH) > RequestKind.REVOKE_BATCH.maxOpen / 2;
  }
}
