package io.fenceline.client;

import io.fenceline.receipt.Time;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What one restore dropped: a revoke that was accepted between these times may be missing.
 *
 * @param from a time before the backup was taken, or null if none is known
 * @param until a time after the cluster was founded again
 */
public record HistoryGap(@Time @Nullable Instant from, @Time Instant until) {}
