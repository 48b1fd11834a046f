package io.fenceline.fhir;

import io.fenceline.fhir.Consent.Permit;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads each version that arrives for a patient against the one before it. A version's {@code
 * meta.lastUpdated} is the time of whatever it changes, and of nothing that it only repeats.
 */
final class Arrivals {
  /** Oldest first. */
  final List<Given> given = new ArrayList<>();

  /** The ids whose new version may come after others that were never loaded. */
  final Set<String> afterAGap = new HashSet<>();

  /** The ids whose denials may have been decided when they were written, and do not count so. */
  final Set<String> mayDenyAnew = new HashSet<>();

  /** The ids whose denials stay only because a page is missing. */
  final Set<String> liftsPutOff = new HashSet<>();

  private final Map<String, Consent> previous;
  private final Set<String> storedAtHand = new HashSet<>();

  Arrivals(PatientRecord before, List<Given> versions, SourceFacts facts, Instant now) {
    previous = new HashMap<>(before.consents());
    for (Given one : versions) {
      String id = one.consent().id();
      Consent earlier = previous.get(id);
      Consent pending = before.provisional().get(id);
      Consent version = one.consent().at(now).merelyRunOut(notCutShort(one, earlier, pending));
      if (version.version().isOnlyStored()) {
        storedAtHand.add(id);
      }
      if (earlier == null || !earlier.version().follows(version.version())) {
        version = asSequel(version, earlier, pending, facts.overrules().test(id));
        if (!version.provisional()
            && facts.source() == SourceFacts.Source.LACKS_PAGES
            && liftsADenial(version, earlier, before)) {
          version = version.asProvisional();
          liftsPutOff.add(version.id());
        }
        if (!version.provisional()) {
          previous.put(id, version);
        }
      }
      given.add(new Given(one.place(), version, List.of(), one.origin()));
    }
  }

  /**
   * A permit that was written after its end was cut short only if that end is earlier than before.
   */
  private static List<Permit> notCutShort(
      Given given, @Nullable Consent earlier, @Nullable Consent pending) {
    return given.pastTheirEnds().stream()
        .filter(permit ->
            Stream.concat(Stream.ofNullable(earlier), Stream.ofNullable(pending))
                .flatMap(version -> version.permit(permit.target()).stream())
                .anyMatch(known -> !permit.endsBefore(known.ends())))
        .toList();
  }

  /** The denial that replaces it may be on the page that is missing. */
  private static boolean liftsADenial(
      Consent version, @Nullable Consent earlier, PatientRecord before) {
    return before.doubts().denials().containsKey(version.id())
        || (earlier != null
            && !earlier.denials().isEmpty()
            && (!earlier.denials().stream().allMatch(version::implies)
                || version.decided().last().isBefore(earlier.decided().last())));
  }

  private Consent asSequel(
      Consent version, @Nullable Consent earlier, @Nullable Consent pending, boolean overrules) {
    Version own = version.version();
    // A server's write that was committed, and that is sent again because its grants failed.
    if (pending != null && pending.version().isNumberedAs(own) && version.deniesOnlyAs(pending)) {
      return version.denyingAsOf(later(version, pending));
    }
    if (earlier == null) {
      return asFirstSeen(version, pending);
    }
    Version last =
        pending != null && pending.version().follows(earlier.version())
            ? pending.version()
            : earlier.version();
    boolean gap =
        own.follows(last) && !own.isNextAfter(last) && !storedAtHand.contains(version.id());
    if (gap) {
      afterAGap.add(version.id());
    }
    Version theirs = earlier.version();
    if (!version.deniesOnlyAs(earlier) || theirs.updated() == null || theirs.isOnlyStored()) {
      if (!version.denials().stream().allMatch(earlier::implies)) {
        mayDenyAnew.add(version.id());
      }
      return version;
    }
    if (overrules) {
      return version.denyingAsOf(later(version, earlier));
    }
    if (gap && version.decided().last().isAfter(earlier.decided().last())) {
      mayDenyAnew.add(version.id());
    }
    return version.denyingAsOf(earlier.decided().last());
  }

  /** After a restore, the record has the version before it only as a provisional one. */
  private Consent asFirstSeen(Consent version, @Nullable Consent pending) {
    if (pending != null && version.deniesOnlyAs(pending)) {
      return version.denyingAsOf(pending.decided().last());
    }
    Version own = version.version();
    if (!version.denials().isEmpty()
        && (own.number() > 1 || (own.updated() != null && !own.isOnlyStored()))) {
      mayDenyAnew.add(version.id());
    }
    return version;
  }

  private static Instant later(Consent one, Consent other) {
    return one.decided().hull(other.decided()).last();
  }
}
