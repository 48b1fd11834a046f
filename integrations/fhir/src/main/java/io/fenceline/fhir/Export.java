package io.fenceline.fhir;

import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a run's files show of when they were exported, and for whom.
 *
 * @param began when the export began, if its pages or the operator say so
 * @param isSworn whether the operator has given a time
 * @param newest the latest time that any Consent in them bears, which is by the server's own clock
 * @param isPaged whether they were read in several requests, between which the server took writes
 * @param showsDeletions whether they list deletions, as a history does
 * @param covers whether they were asked for all of that patient's Consents
 * @param unseenSince the earliest date of a permit that was rewritten while it ran, and that no
 *     load had shown before. That may have been any patient's when the export began.
 * @param vanished the ids of the permits that the {@link Roster} has and it lacks
 */
record Export(
    @Nullable Instant began,
    boolean isSworn,
    Instant newest,
    boolean isPaged,
    boolean showsDeletions,
    Predicate<String> covers,
    Instant unseenSince,
    Set<String> vanished) {
  static final Export NONE =
      new Export(null, false, Instant.EPOCH, false, false, patient -> true, Instant.MAX, Set.of());

  /** As far as a clock is ahead if it takes its local time for UTC. */
  private static final Duration CLOCK_DOUBT = Duration.ofHours(14);

  /** It has every Consent that stood from this time until it ended. */
  Instant asOf() {
    return began == null ? newest : began;
  }

  /**
   * What a record keeps of it: when it began as the time of writing, and its newest as the date.
   */
  Version age() {
    return new Version(0, began, new Span(newest, newest));
  }

  /** Whether it seems older than an export of that {@link #age}, by the times that both have. */
  boolean predates(Version other) {
    Instant theirs = other.written();
    if (began == null && other.dated().first().isBefore(theirs)) {
      theirs = other.dated().first();
    }
    return asOf().isBefore(theirs) && newest.isBefore(theirs);
  }

  /**
   * Files that are no whole export may be of any ages, so only a version's own time says how old it
   * is.
   */
  Export asOld(Version version) {
    return new Export(
        began, isSworn, version.written(), isPaged, showsDeletions, covers, unseenSince, vanished);
  }

  /** With what the log's records add to the files. */
  Export with(Instant unseen, Set<String> lacking) {
    return new Export(began, isSworn, newest, isPaged, showsDeletions, covers, unseen, lacking);
  }

  /** Whether a write during the export may have hidden what was written with this version. */
  boolean mayLackRestOf(Version version) {
    return mayOverlap(version) || !version.written().isBefore(unseenSince);
  }

  /**
   * Whether the version may have been written while the export ran. Whatever was written with it
   * may then belong to a part that had been read already.
   */
  boolean mayOverlap(Version version) {
    return began != null
        && version.updated() != null
        && version.updated().isAfter(isPaged ? began.minus(Version.STAMP_SLACK) : began);
  }

  /**
   * Whether it surely began after a server's stamp. Its time may be from another clock, so a later
   * stamp must bear that out, unless no clock is so wrong.
   */
  boolean beganAfterStamp(Instant written) {
    Instant committed = written.plus(Version.STAMP_SLACK);
    return began != null
        && began.isAfter(newest.isAfter(committed) ? committed : committed.plus(CLOCK_DOUBT));
  }

  /** The same for a time of the machine that ran an earlier load. */
  boolean beganAfterLoad(Instant loaded) {
    return began != null && began.isAfter(isSworn ? loaded : loaded.plus(CLOCK_DOUBT));
  }
}
