package io.fenceline.fhir;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * What tells two versions of one Consent apart in time. Of two versions, neither may be the later.
 *
 * @param number its {@code meta.versionId} if that is a number, or else 0
 * @param updated its {@code meta.lastUpdated}
 * @param dated its {@code dateTime}, which counts only if {@code meta} says nothing
 */
record Version(long number, @Nullable Instant updated, Span dated) {

  /** A total order in which a version comes after those that it follows, where that can be. */
  static final Comparator<Version> ORDER =
      Comparator.comparingLong(Version::number)
          .thenComparing(Version::updated, Comparator.nullsFirst(Comparator.naturalOrder()))
          .thenComparing(version -> version.dated.first());

  /** A server may stamp a write when its transaction begins, and so before an earlier version. */
  static final Duration STAMP_SLACK = Duration.ofMinutes(1);

  /** The time of a version that a server has only shown as the one that a write replaces. */
  static final Instant ONLY_STORED = Instant.EPOCH;

  boolean isOnlyStored() {
    return ONLY_STORED.equals(updated);
  }

  boolean isNumberedAs(Version other) {
    return number > 0 && number == other.number;
  }

  boolean isNextAfter(Version other) {
    return other.number > 0 && number == other.number + 1;
  }

  /** Whether only its number makes it the later, which a server may have begun to count again. */
  boolean followsOnlyByNumber(Version other) {
    return updated != null
        && followsByMeta(other)
        && (other.updated == null || other.updated.isAfter(updated));
  }

  boolean follows(Version other) {
    return isComparableByMeta(other)
        ? followsByMeta(other)
        : dated.first().isAfter(other.dated.last());
  }

  /** A higher number with a much earlier time shows that the numbers have started again. */
  boolean followsByMeta(Version other) {
    if (updated == null || other.updated == null) {
      return other.number > 0 && number > other.number;
    }
    return (number > 0 && other.number > 0)
        ? number > other.number && updated.plus(STAMP_SLACK).isAfter(other.updated)
        : updated.isAfter(other.updated);
  }

  /** Whether nothing but its {@code dateTime}, which an export may stamp anew, makes it later. */
  boolean followsOnlyByDate(Version other) {
    return updated == null && !isComparableByMeta(other) && follows(other);
  }

  /** The best that is known of when it was written. */
  Instant written() {
    return updated == null ? dated.first() : updated;
  }

  /** The start of its {@code dateTime}, unless that leaves room for the time of writing. */
  Instant decidedAt() {
    return updated != null && !dated.last().isBefore(updated) ? updated : dated.first();
  }

  /**
   * When it replaced the version before it. A withdrawal commonly keeps the {@code dateTime} of the
   * permit. A first version replaced nothing, and may have been imported long after it was decided.
   */
  Instant changedAt() {
    return updated != null && number != 1 ? updated : decidedAt();
  }

  /** The later of the two, or else one that only what follows both will follow. */
  Version latest(Version other) {
    if (follows(other) || other.follows(this)) {
      return follows(other) ? this : other;
    }
    boolean mine = other.updated == null || (updated != null && updated.isAfter(other.updated));
    return new Version(
        Math.max(number, other.number), mine ? updated : other.updated, dated.hull(other.dated));
  }

  private boolean isComparableByMeta(Version other) {
    return (number > 0 && other.number > 0) || (updated != null && other.updated != null);
  }
}
