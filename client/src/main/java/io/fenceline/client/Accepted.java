package io.fenceline.client;

/**
 * A revoke request that is on a majority's disks. Target i has the receipt {@code first + i}.
 *
 * @param repeated its idempotency key had been seen, so this request revoked nothing more. That is
 *     also so when the client itself has sent the request twice while failing over.
 */
public record Accepted(long first, long last, boolean repeated) {}
