package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.List;

/**
 * What a bundle's receipts come to.
 *
 * @param ended the live grants that they ended
 * @param endedNothing the revokes that ended none
 * @param uncounted the revokes from before grants were counted, which {@code ended} leaves out
 * @param restored the revokes that were closed after a restore
 * @param withoutRollCall the revokes whose components were not asked, and that have no roll call
 * @param components the starts of components that any of the receipts lists
 * @param notHeardFrom in order of number. They stopped like the others.
 * @param absent in the order in which they were first found lacking
 */
@Json
public record BundleSummary(
    int revokes,
    long ended,
    int endedNothing,
    int uncounted,
    int restored,
    int withoutRollCall,
    @Time Instant firstAccepted,
    @Time Instant lastAccepted,
    @Time Instant lastStale,
    int components,
    List<Unheard> notHeardFrom,
    List<Unmet> absent) {
  /**
   * A component that did not itself confirm so many of the revokes, and why not the last of them.
   */
  @Json
  public record Unheard(Member component, Cause cause, int revokes) {}

  /** A declaration that was not met for so many revokes, and the fewest components that matched. */
  @Json
  public record Unmet(Declaration declared, int registered, int revokes) {}

  public BundleSummary {
    requireNonNull(firstAccepted, "first_accepted is missing");
    requireNonNull(lastAccepted, "last_accepted is missing");
    requireNonNull(lastStale, "last_stale is missing");
    notHeardFrom = List.copyOf(requireNonNull(notHeardFrom, "not_heard_from is missing"));
    absent = List.copyOf(requireNonNull(absent, "absent is missing"));
  }
}
