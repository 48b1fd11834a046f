package io.fenceline.guard;

/**
 * A look at a guard's lease, on the guard's own clock. It permits nothing.
 *
 * @param endNanos no later than {@code nowNanos} if there is no lease
 */
public record Lease(long nowNanos, long endNanos) {}
