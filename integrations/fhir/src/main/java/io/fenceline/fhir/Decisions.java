package io.fenceline.fhir;

import io.fenceline.fhir.Consent.Permit;
import io.fenceline.fhir.Plan.Wanted;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What one patient's Consents allow at one moment, whatever the log has granted. A load, a server's
 * write and a recovery all ask here, so that they agree on denials, exceptions and apps' names.
 */
final class Decisions {
  final List<Consent> inEffect;

  private final List<Permit> twiceNamed;

  /** As they are stored, since a draft takes a Consent's permits away and leaves its exceptions. */
  private final List<Consent> optOuts;

  private final PatientRecord record;
  private final Instant now;

  Decisions(PatientRecord record, Instant now) {
    this(record, now, AppNames.of(record));
  }

  private Decisions(PatientRecord record, Instant now, List<Permit> twiceNamed) {
    this.record = record;
    this.now = now;
    this.twiceNamed = twiceNamed;
    inEffect = record.inEffect(now, twiceNamed);
    optOuts = record.versions().filter(Consent::hasExceptions).toList();
  }

  /** The same Consents in the same order, if names that they no longer pair still meant one app. */
  Optional<Decisions> withCorrectedNames() {
    List<Permit> all = AppNames.ever(record);
    return all.equals(twiceNamed) ? Optional.empty() : Optional.of(new Decisions(record, now, all));
  }

  Stream<Denial> denialsNotOlderThan(Span decided) {
    return inEffect.stream()
        .filter(other -> !decided.first().isAfter(other.decided().last()))
        .flatMap(other -> other.denials().stream());
  }

  /** Whether a denial wins over that Consent's permit of the grant. */
  boolean isDenied(Consent consent, Target grant) {
    return denialsNotOlderThan(consent.decided()).anyMatch(denial -> denial.touches(grant));
  }

  /** The permit, which lasts no longer than the exceptions that spare it from later opt-outs. */
  Permit limited(Consent consent, Permit permit) {
    return shortest(
            exceptionsFor(permit.target())
                .filter(one -> !consent.decided().first().isAfter(one.consent().decided().last())))
        .filter(exception -> exception.endsBefore(permit.ends()))
        .map(exception -> new Permit(permit.target(), exception.ends(), permit.alias()))
        .orElse(permit);
  }

  /** Each opt-out that will deny the grant, and the exception at whose end it begins to. */
  Stream<Wanted> exceptionsFor(Target grant) {
    return optOuts.stream()
        .flatMap(one -> one.exceptionFor(grant).stream().map(permit -> new Wanted(one, permit)));
  }

  /** Whether a later opt-out spares the grant too, and so says for how long. */
  boolean isExceptedAnew(Consent optOut, Target grant) {
    return inEffect.stream()
        .filter(later -> later.decided().first().isAfter(optOut.decided().last()))
        .filter(later -> !later.provisional() && !later.denies(grant))
        .flatMap(later -> later.denials().stream())
        .anyMatch(denial -> new Denial(denial.app(), denial.type(), List.of()).touches(grant));
  }

  static Optional<Permit> shortest(Stream<Wanted> permits) {
    return permits.map(Wanted::permit).reduce((a, b) -> b.endsBefore(a.ends()) ? b : a);
  }

  boolean withdrawsByAnyName(Consent consent, Target grant) {
    return consent.withdrawn().contains(grant)
        || underEachName(grant).anyMatch(consent.withdrawn()::contains);
  }

  /**
   * Whether the grant was withdrawn only under another name, which a permit that is dated no later
   * gives all the same.
   */
  boolean isReplacedUnderOtherName(Target grant, Map<Target, List<Wanted>> givers) {
    return inEffect.stream()
            .noneMatch(one -> one.withdrawn().contains(grant) || one.permit(grant).isPresent())
        && underEachName(grant)
            .flatMap(named -> givers.getOrDefault(named, List.of()).stream())
            .anyMatch(this::isAReplacement);
  }

  private boolean isAReplacement(Wanted giver) {
    return inEffect.stream()
        .filter(one -> one.withdrawn().contains(giver.permit().target()))
        .anyMatch(one -> !giver.consent().decided().first().isAfter(one.version().changedAt()));
  }

  /** The grant itself, and the same under each other name that the Consents give its app. */
  Stream<Target> underEachName(Target grant) {
    String app = References.versionless(grant.app());
    return Stream.concat(
            Stream.of(app),
            twiceNamed.stream()
                .map(permit -> List.of(permit.target().app(), permit.alias()))
                .filter(names -> names.contains(app))
                .flatMap(List::stream))
        .distinct()
        .map(name -> new Target(grant.patient(), name, grant.scope()));
  }
}
