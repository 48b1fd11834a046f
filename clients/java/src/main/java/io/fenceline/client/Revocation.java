package io.fenceline.client;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A revoke on its way.
 *
 * @param idempotencyKey if {@code accepted} fails with an unknown outcome, revoke again with this
 * @param accepted completes when the revoke is durable, and so its deadline runs
 * @param complete completes when no component is unaccounted for
 * @param <T> what completion yields
 */
public record Revocation<T>(
    String idempotencyKey, CompletableFuture<Accepted> accepted, CompletableFuture<T> complete) {
  /**
   * Blocks until it is complete.
   *
   * @throws FencelineException if it was refused, or the profile's patience ran out
   */
  public T await() {
    return FencelineClient.await(complete);
  }

  static <T> Revocation<T> open(String idempotencyKey) {
    if (!ApiProtocol.isIdempotencyKey(idempotencyKey)) {
      throw new IllegalArgumentException(ApiProtocol.IDEMPOTENCY_KEY_RULE);
    }
    return new Revocation<>(idempotencyKey, new CompletableFuture<>(), new CompletableFuture<>());
  }

  /** Null until it is accepted. */
  @Nullable Accepted acceptance() {
    return accepted.isCompletedExceptionally() ? null : accepted.getNow(null);
  }

  boolean isSettled() {
    return accepted.isDone() && complete.isDone();
  }

  void fail(RuntimeException cause) {
    accepted.completeExceptionally(cause);
    complete.completeExceptionally(cause);
  }

  /** Fails it with what the caller needs to resume. */
  void giveUp(String why) {
    Accepted known = acceptance();
    String next =
        known == null
            ? "the revoke may or may not have been accepted, so send it again with idempotency key "
                + idempotencyKey
            : "the revoke was accepted as receipt " + known.first() + ", and its deadline holds";
    fail(Problem.Kind.UNAVAILABLE.because(why + "; " + next));
  }
}
