package io.fenceline.client;

import io.fenceline.receipt.Time;
import java.time.Instant;

/**
 * A time by which a receipt had been accepted, although a wrong clock has put its late edge ahead.
 */
public record AcceptedBy(long receipt, @Time Instant time) {}
