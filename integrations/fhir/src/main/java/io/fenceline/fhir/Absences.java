package io.fenceline.fhir;

import io.fenceline.fhir.Consent.Permit;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The permits on a patient's record that a newer whole export lacks. Neither a search nor a bulk
 * export shows a deletion, so such a permit would otherwise give its grant for good.
 *
 * <p>An export can also skip a Consent that stands, as when a write shifts its pages. So the permit
 * is at first only <i>missed</i>, and a grant that rests on missed permits alone is held. It is
 * <i>gone</i>, and gives nothing, once a second export, which states its time, lacks it and has a
 * later withdrawal of the grant, or once the grant has ended anyway. An export that is no older and
 * has it undoes both.
 *
 * <p>The record keeps the age of the last export that took anything away, as it keeps {@link
 * SavedEnds}. A permit that first arrives in older files was missing from that export too.
 */
final class Absences {
  static final String MISSED =
      "a whole export lacks the Consent that gave one of this patient's grants, so THAT GRANT IS"
          + " HELD; if the Consent was deleted, load its deletion or use --overrule";
  static final String GONE =
      "a newer whole export lacked it, so it may have been deleted, and gives nothing; if it stands,"
          + " export again and give --whole and --exported";

  private static final String ID = "(export)";

  private final Plan plan;
  private final Change change;
  private final SourceFacts facts;
  private final Export export;
  private final Version known;
  private final Set<Integer> marks;

  Absences(Plan plan) {
    this.plan = plan;
    change = plan.change;
    facts = plan.facts;
    export = facts.export();
    marks = new TreeSet<>(change.after().said());
    Consent noted = change.after().provisional().get(ID);
    known = noted == null ? Export.NONE.age() : noted.version();
    for (Consent consent : plan.inEffect) {
      for (Permit permit : consent.permits()) {
        if (permit.isInForce(change.now())) {
          weigh(consent, permit.target());
        }
      }
    }
  }

  boolean isMissed(Consent consent, Target grant) {
    return marks.contains(missed(consent, grant));
  }

  boolean isGone(Consent consent, Target grant) {
    return marks.contains(gone(consent, grant));
  }

  /** The record with the marks that this plan leaves, and with the age of its export. */
  PatientRecord notedIn(PatientRecord record) {
    Set<Integer> before = change.after().said();
    TreeSet<Integer> said = new TreeSet<>(record.said());
    before.stream().filter(mark -> !marks.contains(mark)).forEach(said::remove);
    marks.stream().filter(mark -> !before.contains(mark)).forEach(said::add);
    Map<String, Consent> provisional = new TreeMap<>(record.provisional());
    if (isNewestWholeExport() && takesAway()) {
      provisional.put(ID, Consent.empty(ID, change.patient(), export.age(), true));
    }
    return new PatientRecord(
        record.consents(), provisional, record.claims(), said, record.inDoubt());
  }

  private boolean takesAway() {
    return !plan.revokes.isEmpty()
        || !change.after().said().containsAll(marks)
        || plan.inEffect.stream()
            .anyMatch(one -> !one.withdrawn().isEmpty() && change.advances(one.id()));
  }

  private void weigh(Consent consent, Target grant) {
    if (plan.findings.isOfThisRun(consent)) {
      weighPresent(consent, grant);
    } else if (isLacking(consent, grant)) {
      boolean confirmed = isMissed(consent, grant) && confirms(consent, grant);
      marks.add(confirmed ? gone(consent, grant) : missed(consent, grant));
    }
    if (isMissed(consent, grant) && (!hasTheTicketItGave(grant) || overrulesAbsenceOf(consent))) {
      marks.add(gone(consent, grant));
    }
  }

  private boolean overrulesAbsenceOf(Consent consent) {
    return !change.given().isEmpty()
        && !plan.findings.isOfThisRun(consent)
        && facts.overrules().test(consent.id());
  }

  private void weighPresent(Consent consent, Target grant) {
    if (!plan.isOfFiles() || plan.overrules(consent) || !isOlder(consent, grant)) {
      if (change.hasReadAny(consent.id(), read -> !consent.version().follows(read.version()))) {
        marks.remove(missed(consent, grant));
        marks.remove(gone(consent, grant));
      }
    } else if (change.advances(consent.id())
        && change.before().inEffect(change.now()).stream()
            .noneMatch(old -> old.id().equals(consent.id()) && old.gives(grant, change.now()))
        && withdrawals(grant).findAny().isPresent()) {
      marks.add(missed(consent, grant));
    }
  }

  /**
   * An export that has a later withdrawal of the grant is newer than the permit, whatever time it
   * states. One that states none and lists deletions is taken to have shown them all.
   */
  private boolean isLacking(Consent consent, Target grant) {
    if (facts.source() != SourceFacts.Source.WHOLE
        || (change.given().isEmpty() && !export.vanished().contains(consent.id()))
        || (export.began() == null && export.showsDeletions())) {
      return false;
    }
    return hasLaterWithdrawal(consent, grant)
        || (isNewestWholeExport()
            && export.asOf().isAfter(committed(consent))
            && (export.began() != null || withdrawals(grant).anyMatch(this::isAtHand)));
  }

  private boolean hasLaterWithdrawal(Consent consent, Target grant) {
    return withdrawals(grant)
        .filter(this::isAtHand)
        .anyMatch(one -> one.version().changedAt().isAfter(committed(consent)));
  }

  /** Whether the files are from before the export that took the grant away. */
  private boolean isOlder(Consent consent, Target grant) {
    Export files =
        facts.source() == SourceFacts.Source.WHOLE ? export : export.asOld(consent.version());
    return files.predates(known)
        || (isMissed(consent, grant)
            && withdrawals(grant)
                .map(one -> one.version().written())
                .anyMatch(
                    written -> written.isAfter(files.newest()) && !files.beganAfterStamp(written)));
  }

  private boolean confirms(Consent consent, Target grant) {
    return export.began() != null
        && export.asOf().isAfter(known.written().plus(Version.STAMP_SLACK))
        && hasLaterWithdrawal(consent, grant)
        && change.after().doubts().pauses().stream()
            .anyMatch(one ->
                one.grant().equals(grant)
                    && one.id().equals(consent.id())
                    && one.stands()
                    && one.kind() == Pause.Kind.DISPUTED);
  }

  private boolean isAtHand(Consent consent) {
    return change.hasRead(consent, version -> false);
  }

  private boolean isNewestWholeExport() {
    return facts.source() == SourceFacts.Source.WHOLE && !export.predates(known);
  }

  private boolean hasTheTicketItGave(Target grant) {
    return plan.held.hasTickets(grant) && (plan.held.isClaimed(grant) || plan.held.isOpen(grant));
  }

  private Stream<Consent> withdrawals(Target grant) {
    return plan.inEffect.stream().filter(one -> plan.decisions.withdrawsByAnyName(one, grant));
  }

  private static Instant committed(Consent consent) {
    return consent.version().written().plus(Version.STAMP_SLACK);
  }

  private static int missed(Consent consent, Target grant) {
    return RecordStore.digest(List.of("missed", consent.id(), consent.version(), grant));
  }

  private static int gone(Consent consent, Target grant) {
    return RecordStore.digest(List.of("gone", consent.id(), consent.version(), grant));
  }
}
