package io.fenceline.client;

import java.util.concurrent.CompletableFuture;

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
}
