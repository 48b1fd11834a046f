package io.fenceline.log.time;

/**
 * The time as end dates see it, in microseconds since 1970.
 *
 * @param passedMicros ends up to here have surely come, and are revoked
 * @param likelyMicros no earlier than that. Withholding a lease can be undone, so it goes by this.
 */
public record EndTime(long passedMicros, long likelyMicros) {}
