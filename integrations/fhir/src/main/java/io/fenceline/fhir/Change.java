package io.fenceline.fhir;

import io.fenceline.fhir.Consent.Permit;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A patient's record before and after some versions are added.
 *
 * <p>A record merges versions, and so has times that belong to other versions than the one that
 * took a grant away. The methods here find that one among those at hand.
 *
 * @param arrivals those versions
 * @param restamped those of them that were {@linkplain PatientRecord#restamped left out}
 * @param wereWeighed whether they have met the live grants already, as an {@link OpenWrite}
 */
record Change(
    String patient,
    PatientRecord before,
    PatientRecord after,
    Arrivals arrivals,
    Set<Consent> restamped,
    boolean wereWeighed,
    Instant now) {

  static final String NO_PLACE = "(an earlier Consent)";

  static Change of(
      String patient, PatientRecord stored, List<Given> given, SourceFacts facts, Instant now) {
    PatientRecord before = stored.at(now);
    Arrivals arrivals = new Arrivals(before, given, facts, now);
    List<Consent> versions = new ArrayList<>(arrivals.given.stream().map(Given::consent).toList());
    Set<Consent> restamped = before.restamped(versions, facts);
    versions.removeAll(restamped);
    PatientRecord after =
        AppNames.noting(
            before.with(versions, facts, now).puttingOffLifts(arrivals.liftsPutOff),
            given.stream());
    Set<String> ofAPart =
        given.stream()
            .filter(one -> one.isFromAPart(facts))
            .map(Given::consent)
            .filter(one -> advances(one, before, after))
            .map(Consent::id)
            .collect(Collectors.toSet());
    return new Change(
        patient, before, after.fromAPart(ofAPart, true), arrivals, restamped, false, now);
  }

  Change asWeighed() {
    return new Change(patient, before, after, arrivals, restamped, true, now);
  }

  /** Oldest first. There are none after a {@link Retraction}. */
  List<Given> given() {
    return arrivals.given;
  }

  String firstPlace() {
    return given().isEmpty() ? NO_PLACE : given().get(0).place();
  }

  /** Those that have a claim, and those that are withdrawn under the patient's other spelling. */
  Stream<Target> grants() {
    return Stream.concat(
        after.claims().stream().map(PatientRecord.Claim::target),
        after.inEffect(now).stream()
            .flatMap(consent -> consent.withdrawn().stream())
            .distinct()
            .map(References::withType));
  }

  /**
   * The version that took a grant away, and when that was decided.
   *
   * @param hadRunOut whether it only closes a permit that was over
   */
  record Withdrawal(Version by, Instant decided, boolean hadRunOut) {}

  /**
   * It is by the first version that no longer gave the grant, or by a later one that decided so
   * anew. Only its {@code dateTime} makes that one new, so it counts from then and not from its
   * writing.
   */
  Withdrawal withdrawal(Consent consent, Target grant) {
    Predicate<Consent> gives = version -> version.gives(grant, now);
    boolean gave = knownAndGiven(consent).anyMatch(gives);
    List<Consent> since =
        notGainsaid(consent, gives)
            .filter(version -> gave || version.withdrawn().contains(grant))
            .toList();
    Version first = since.isEmpty() ? consent.version() : since.get(0).version();
    Instant decided = first.changedAt();
    Consent known = known(consent).filter(one -> one.withdrawn().contains(grant)).orElse(null);
    if (!gave && known != null && first.dated().first().isAfter(known.decided().last())) {
      decided = first.decidedAt();
    }
    for (Consent version : since) {
      if (version.withdrawn().contains(grant)
          && version.decided().first().isAfter(first.dated().last())) {
        first = version.version();
        decided = first.decidedAt().isAfter(decided) ? first.decidedAt() : decided;
      }
    }
    Instant ranOut = gave ? null : lastEnd(consent, grant);
    return new Withdrawal(
        first, ranOut != null && ranOut.isBefore(decided) ? ranOut : decided, ranOut != null);
  }

  /**
   * Closing a Consent that has run out decides nothing about a grant that was made after its end.
   */
  private @Nullable Instant lastEnd(Consent consent, Target grant) {
    return knownAndGiven(consent)
        .flatMap(version -> version.permit(grant).stream())
        .flatMap(permit -> Stream.ofNullable(permit.ends()))
        .max(Comparator.naturalOrder())
        .orElse(null);
  }

  /** Whether the run itself has read a newest version of the Consent that is not of some kind. */
  boolean hasRead(Consent consent, Predicate<Consent> outdated) {
    List<Consent> read = read().toList();
    return notGainsaid(consent, outdated)
        .anyMatch(one -> read.contains(one) && !consent.version().follows(one.version()));
  }

  boolean hasReadAny(String id, Predicate<Consent> kind) {
    return read().filter(version -> version.id().equals(id)).anyMatch(kind);
  }

  private Stream<Consent> read() {
    return given().stream().filter(one -> one.origin() == Given.Origin.READ).map(Given::consent);
  }

  /** Whether the run brings a version of that Consent which is news, and is not an older one. */
  boolean advances(String id) {
    return given().stream()
        .filter(one -> one.origin() != Given.Origin.RECALLED)
        .map(Given::consent)
        .anyMatch(one -> one.id().equals(id) && advances(one, before, after));
  }

  private static boolean advances(Consent version, PatientRecord before, PatientRecord after) {
    String id = version.id();
    return !after.agreesOn(id, before)
        && Stream.of(after.consents().get(id), after.provisional().get(id))
            .noneMatch(known -> known != null && known.version().follows(version.version()));
  }

  /** The first version that had the end that the permit has now. */
  Version ending(Consent consent, Permit permit) {
    return notGainsaid(consent, version -> !endsAs(version, permit))
        .findFirst()
        .orElse(consent)
        .version();
  }

  /** The newest version with denials. Of several, it is one without times, if there is any. */
  Version denial(Consent consent) {
    return versionsOf(consent)
        .filter(version -> !version.denials().isEmpty())
        .filter(version -> !consent.version().follows(version.version()))
        .findFirst()
        .orElse(consent)
        .version();
  }

  /** Whether a new version gave the grant again, or withdraws it under a later {@code dateTime}. */
  boolean withdrawsAnew(Consent consent, Target grant) {
    Consent known = before.consents().get(consent.id());
    return known != null
        && versionsOf(consent)
            .filter(version -> version.version().follows(known.version()))
            .anyMatch(version ->
                version.gives(grant, now)
                    || (version.withdrawn().contains(grant)
                        && version.decided().first().isAfter(known.decided().last())));
  }

  /** Whether only its date puts the permit after a version of its own that took the grant away. */
  boolean undoesByDateAlone(Consent permit, Target grant) {
    return knownAndGiven(permit)
        .filter(version -> permit.version().followsOnlyByDate(version.version()))
        .anyMatch(version -> version.withdrawn().contains(grant) || version.denies(grant));
  }

  /** Whether the permit's end is new, or no run that brought it has finished. */
  boolean endsAnew(Consent consent, Permit permit) {
    return isUnfinished(consent) || known(consent).filter(old -> endsAs(old, permit)).isEmpty();
  }

  /** Whether that Consent says what it said, under the same date and with no version in between. */
  boolean decidesNothing(String id) {
    Consent known = before.consents().get(id);
    Consent next = after.consents().get(id);
    return known != null
        && next != null
        && !before.provisional().containsKey(id)
        && known.version().dated().equals(next.version().dated())
        && Set.copyOf(known.permits()).equals(Set.copyOf(next.permits()))
        && Set.copyOf(known.denials()).equals(Set.copyOf(next.denials()));
  }

  boolean isUnfinished(Consent consent) {
    return before.isUnfinished(consent.id());
  }

  /** Whether the grant was disputed, and the Consent has gained no time that it lacked then. */
  boolean keepsDispute(Consent consent, Target grant) {
    Consent known = before.consents().get(consent.id());
    return known != null
        && (known.version().updated() != null || known.version().equals(consent.version()))
        && before.claims().stream()
            .anyMatch(claim ->
                claim.target().equals(grant) && claim.hold() == PatientRecord.Hold.DISPUTED);
  }

  private static boolean endsAs(Consent version, Permit permit) {
    return version.permit(permit.target()).filter(permit::endsAs).isPresent();
  }

  /** The versions at hand that are not of some kind, and that none of that kind follows. */
  private Stream<Consent> notGainsaid(Consent consent, Predicate<Consent> gainsays) {
    List<Version> others = knownAndGiven(consent).filter(gainsays).map(Consent::version).toList();
    return versionsOf(consent)
        .filter(gainsays.negate())
        .filter(version -> others.stream().noneMatch(other -> other.follows(version.version())));
  }

  private Optional<Consent> known(Consent consent) {
    return Optional.ofNullable(before.consents().get(consent.id()));
  }

  private Stream<Consent> knownAndGiven(Consent consent) {
    return Stream.concat(known(consent).stream(), versionsOf(consent));
  }

  private Stream<Consent> versionsOf(Consent consent) {
    return given().stream()
        .map(Given::consent)
        .filter(version -> version.id().equals(consent.id()) && !restamped.contains(version));
  }
}
