package io.fenceline.fhir;

import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a run's files are new enough to show that a withdrawn Consent has no replacement.
 *
 * <p>Files that are no whole export may bring a withdrawal and leave its replacement out. An export
 * from before that withdrawal lacks the replacement too, however whole it is. So while the record
 * knows a Consent {@linkplain PatientRecord#isFromAPart only from such files}, a whole export ends
 * a grant that this Consent takes away only if it is provably no older. Otherwise it revokes at
 * once, since the record then has all that came before.
 */
final class ExportAge {
  private final Plan plan;
  private final SourceFacts facts;
  private final Set<String> outlived = new HashSet<>();

  ExportAge(Plan plan, SourceFacts facts) {
    this.plan = plan;
    this.facts = facts;
  }

  /** Whether a grant that nothing gives must stay held, since this run may lack its replacement. */
  boolean mayLackReplacementOf(Target grant) {
    boolean waits = isWaiting(grant);
    return switch (facts.source()) {
      case WHOLE -> isTooOldFor(grant);
      case PERHAPS_A_PART ->
          waits
              && (takers(grant).noneMatch(one -> hasNewest(one, grant))
                  || takers(grant)
                      .map(Consent::id)
                      .anyMatch(id -> isOpen(id, grant) && !isNoOlderThan(id, grant)));
      case LACKS_PAGES -> waits;
      case WRITES -> waits && atHandAbout(grant).findAny().isEmpty();
    };
  }

  /** Whether the grant is held for a Consent that earlier files may have lacked. */
  boolean isWaiting(Target grant) {
    return waitingSince(grant).isPresent();
  }

  /** Whether this is a whole export that may be from before a withdrawal of the grant. */
  boolean isTooOldFor(Target grant) {
    if (facts.source() != SourceFacts.Source.WHOLE
        || plan.inEffect.stream().anyMatch(plan::overrules)) {
      return false;
    }
    List<String> open = takers(grant).map(Consent::id).filter(id -> isOpen(id, grant)).toList();
    List<String> passed = open.stream().filter(id -> isNoOlderThan(id, grant)).toList();
    // Of two versions that nothing orders, each is the newest for the grants that only the other
    // gave.
    passed.stream()
        .filter(id -> !plan.change.hasReadAny(id, version -> true))
        .forEach(outlived::add);
    return !passed.equals(open)
        && plan.inEffect.stream().noneMatch(one -> endsItsTicket(one, grant));
  }

  /**
   * Whether the export shows a denial that came after the grant was made, and no later permit. The
   * grant was then over when the export began, whatever has been written since.
   */
  private boolean endsItsTicket(Consent denial, Target grant) {
    if (!denial.denies(grant) || !hasNewest(denial, grant)) {
      return false;
    }
    Instant denied = plan.denialTime(denial);
    return (plan.held.isDatedBefore(grant, denied) || !plan.held.wasMadeAfter(grant, denied))
        && plan.change.given().stream()
            .map(Given::consent)
            .noneMatch(one -> gives(one, names(grant)) && one.decided().first().isAfter(denied));
  }

  /** Release 0.5.0 marked no Consent, so its holds stand for the marks. */
  private boolean isOpen(String id, Target grant) {
    return plan.change.after().isFromAPart(id)
        || isHeldByAnEarlierRelease(grant)
        || pauses(Pause.Kind.WITHDRAWN, grant).anyMatch(one -> one.id().equals(id));
  }

  private boolean isHeldByAnEarlierRelease(Target grant) {
    return waitingSince(grant).filter(Instant.EPOCH::equals).isPresent();
  }

  /** The record with the marks that this plan leaves. */
  PatientRecord notedIn(PatientRecord record) {
    Set<String> open = new HashSet<>();
    for (Target grant : plan.putOff) {
      if (!grant.scope().isEmpty()) {
        // A whole export counts as a part if a Consent in it, or beside it, cannot be taken yet.
        boolean isWholeForIt = isTooOldFor(grant);
        takers(grant)
            .map(Consent::id)
            .filter(id ->
                isHeldByAnEarlierRelease(grant) || (plan.change.advances(id) && !isWholeForIt))
            .forEach(open::add);
      }
    }
    return record.fromAPart(settled(), false).fromAPart(open, true);
  }

  /** The ids of the Consents whose replacements, if there are any, are on record after this run. */
  private Set<String> settled() {
    Set<String> ids = new HashSet<>(outlived);
    if (facts.source() == SourceFacts.Source.WHOLE) {
      plan.inEffect.stream()
          .map(Consent::id)
          .filter(id -> plan.change.after().isFromAPart(id) && !provesNothingOf(id))
          .filter(id ->
              (beganAfterWritingOf(id) && !plan.change.hasReadAny(id, version -> true))
                  || entries(id).allMatch(one -> hasNewest(one, one.withdrawn())))
          .forEach(ids::add);
    }
    return ids;
  }

  /** Whether this run has changed what the record says of a Consent that takes the grant away. */
  boolean learnsOfAWithdrawal(Target grant) {
    return takers(grant).anyMatch(one -> plan.change.advances(one.id()));
  }

  private boolean isNoOlderThan(String id, Target grant) {
    if (provesNothingOf(id)) {
      return false;
    }
    if (entries(id).allMatch(one -> hasNewest(one, grant))) {
      return true;
    }
    if (plan.change.hasReadAny(id, version -> gives(version, names(grant)))) {
      return false;
    }
    Instant written = writtenAt(id);
    return beganAfterWritingOf(id)
        || (written == null
            && !plan.change.advances(id)
            && heldSince(id, grant).filter(facts.export()::beganAfterLoad).isPresent())
        || (written != null
            && atHandAbout(grant)
                .flatMap(one -> Stream.ofNullable(one.version().updated()))
                .anyMatch(later -> later.isAfter(written) && !later.isAfter(plan.change.now())));
  }

  private boolean beganAfterWritingOf(String id) {
    Instant written = writtenAt(id);
    return written != null && facts.export().beganAfterStamp(written);
  }

  /**
   * An export that has nothing of the patient may be another tenant's, unless her Consent is known
   * to be deleted.
   */
  private boolean provesNothingOf(String id) {
    return entries(id).map(Consent::version).anyMatch(facts.export()::mayLackRestOf)
        || (plan.change.given().isEmpty() && !entries(id).allMatch(this::isDeleted));
  }

  private boolean isDeleted(Consent consent) {
    return consent.version().dated().equals(Span.ALWAYS)
        && !consent.provisional()
        && consent.denials().isEmpty();
  }

  /**
   * When the last load that took the grant away ran. An undated deletion's hold bears that time.
   */
  private Optional<Instant> heldSince(String id, Target grant) {
    boolean undated = entries(id).allMatch(one -> one.version().changedAt().equals(Instant.EPOCH));
    return waitingSince(grant)
        .or(() ->
            pauses(Pause.Kind.WITHDRAWN, grant)
                .filter(one -> undated && one.id().equals(id))
                .map(Pause::dated)
                .findAny())
        .filter(Instant.EPOCH::isBefore);
  }

  /** Null unless its newest version says when it was written. */
  private @Nullable Instant writtenAt(String id) {
    Version newest = entries(id).map(Consent::version).reduce(Version::latest).orElseThrow();
    return newest.isOnlyStored() || entries(id).anyMatch(one -> one.version().updated() == null)
        ? null
        : newest.updated();
  }

  /** When a load last brought a withdrawal of a grant that is held for a missing page. */
  private Optional<Instant> waitingSince(Target grant) {
    return pauses(Pause.Kind.LACKS_PAGE, grant).map(Pause::dated).max(Instant::compareTo);
  }

  private Stream<Pause> pauses(Pause.Kind kind, Target grant) {
    return plan.change.after().doubts().pauses().stream()
        .filter(one -> one.kind() == kind && one.stands() && one.grant().equals(grant))
        .filter(one -> one.epoch() == plan.held.state(grant).epoch());
  }

  private Stream<Consent> entries(String id) {
    return plan.inEffect.stream().filter(one -> one.id().equals(id));
  }

  private Stream<Consent> takers(Target grant) {
    return plan.inEffect.stream().filter(one -> takes(one, grant));
  }

  private boolean takes(Consent consent, Target grant) {
    return plan.decisions.withdrawsByAnyName(consent, grant) || consent.denies(grant);
  }

  private Stream<Consent> atHandAbout(Target grant) {
    return plan.inEffect.stream()
        .filter(one -> takes(one, grant) || one.permit(grant).isPresent())
        .filter(one -> hasNewest(one, grant));
  }

  private boolean hasNewest(Consent consent, Target grant) {
    return hasNewest(consent, names(grant).stream().filter(consent.withdrawn()::contains).toList());
  }

  /** One that still gives what is withdrawn is not the newest, even if nothing else orders them. */
  private boolean hasNewest(Consent consent, List<Target> withdrawn) {
    return plan.change.hasRead(consent, version -> gives(version, withdrawn));
  }

  private boolean gives(Consent version, List<Target> grants) {
    return grants.stream().anyMatch(grant -> version.gives(grant, plan.change.now()));
  }

  private List<Target> names(Target grant) {
    return Stream.concat(Stream.of(grant), plan.decisions.underEachName(grant)).toList();
  }
}
