package io.fenceline.fhir;

import static io.fenceline.fhir.Outcome.Kind.DOUBTFUL;
import static io.fenceline.fhir.Outcome.Kind.REFUSED;
import static io.fenceline.fhir.Outcome.Kind.REVIVED;

import io.fenceline.fhir.Consent.Permit;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/**
 * Compares what a plan leaves with what each Consent of the run says, and changes nothing. A live
 * grant that a Consent takes away must be ended, be disputed, be known to be the newer, or be named
 * here. So must a permit that does not get its grant.
 */
final class Review {
  private static final String OTHER_SPELLING =
      "a grant that it %s is live under the patient's id with Patient/ before it; revoke that";

  private static final String ALIKE =
      "a grant that spells its app or its scope in another way STAYS LIVE; if it is withdrawn too, revoke it";

  private final Plan plan;
  private final Change change;
  private final Holdings held;
  private final Findings findings;

  Review(Plan plan) {
    this.plan = plan;
    change = plan.change;
    held = plan.held;
    findings = plan.findings;
  }

  void run() {
    plan.wanted.forEach((grant, by) -> doubtLookalikes(by.consent(), grant));
    for (Consent consent : plan.inEffect) {
      if (findings.isOfThisRun(consent)) {
        consent.withdrawn().forEach(grant -> checkWithdrawal(consent, grant));
        consent.denials().forEach(denial -> checkDenial(consent, denial));
      }
    }
    change.given().forEach(this::explain);
  }

  private void checkWithdrawal(Consent consent, Target grant) {
    if (plan.wanted.containsKey(grant)) {
      return;
    }
    if (held.isLiveUnderOtherSpelling(grant)) {
      findings.report(consent, DOUBTFUL, null, OTHER_SPELLING.formatted("withdraws"));
    }
    Instant withdrawn = change.withdrawal(consent, grant).decided();
    for (Target live : held.liveGrants()) {
      if (!mayMean(grant, live)) {
        continue;
      }
      if (held.isDatedBefore(live, withdrawn)) {
        findings.report(consent, DOUBTFUL, null, ALIKE);
      } else if (plan.isNew(consent, grant) || change.isUnfinished(consent)) {
        findings.doubtOnce(consent, ALIKE);
      }
    }
    if ((change.arrivals().afterAGap.contains(consent.id()) || change.isUnfinished(consent))
        && held.isLive(grant)
        && !held.isClaimed(grant)
        && !held.isOpen(grant)
        && !held.isMadeAgainSince(grant, consent.version().updated())) {
      findings.doubtOnce(
          consent,
          "its grant was made by other means since an earlier withdrawal, and STAYS LIVE; if a"
              + " version that was never loaded gave it again, revoke the grant");
    }
  }

  /**
   * Whether a grant that the plan leaves alone spells the withdrawn one's app or scope otherwise.
   */
  private boolean mayMean(Target withdrawn, Target live) {
    return !live.equals(withdrawn)
        && !plan.wanted.containsKey(live)
        && !held.isClaimed(live)
        && !held.isOpen(live)
        && SmartScopes.isWithin(live.scope(), List.of(withdrawn.scope()))
        && plan.decisions.underEachName(withdrawn).anyMatch(named -> isAlike(live, named.app()));
  }

  private void checkDenial(Consent consent, Denial denial) {
    if (held.liveUnderOtherSpelling().stream().anyMatch(denial::touches)) {
      findings.report(consent, DOUBTFUL, null, OTHER_SPELLING.formatted("denies"));
    }
    boolean unfinished = change.isUnfinished(consent);
    doubtAppName(consent, denial, plan.isNew(consent, denial) || unfinished);
    Instant written = Objects.requireNonNullElse(change.denial(consent).updated(), change.now());
    if ((change.arrivals().mayDenyAnew.contains(consent.id()) || unfinished)
        && plan.wanted.values().stream()
            .filter(by -> denial.touches(by.permit().target()))
            .anyMatch(by -> !by.consent().decided().first().isAfter(written))) {
      findings.doubtOnce(
          consent,
          "it may have been written after another Consent's permit, but its Consent.dateTime is not later, so"
              + " THAT GRANT STAYS LIVE; if the denial is the newer decision, date it so");
    }
  }

  /** A denial under another name than the grant's would end nothing, and seem to have worked. */
  private void doubtAppName(Consent consent, Denial denial, boolean isNew) {
    List<Denial> all = consent.denials();
    if (denial.app().isEmpty()
        || held.listed().stream()
            .map(grant -> References.versionless(grant.target().app()))
            .anyMatch(app -> all.stream().anyMatch(one -> one.app().equals(app)))) {
      return;
    }
    String why =
        "it denies an app that this patient never granted, so it ends nothing; check whether a"
            + " live grant names that app otherwise";
    if (held.liveGrants().stream().anyMatch(live -> isAlike(live, denial.app()))) {
      findings.report(consent, DOUBTFUL, null, why);
    } else if (isNew && !plan.wanted.keySet().containsAll(held.liveGrants())) {
      findings.doubtOnce(consent, why);
    }
  }

  /** The same doubt, for a permit that is loaded after the denial. */
  private void doubtLookalikes(Consent consent, Target grant) {
    if (plan.decisions
        .denialsNotOlderThan(consent.decided())
        .anyMatch(denial -> isAlike(grant, denial.app()) && !denial.app().equals(grant.app()))) {
      findings.report(
          consent,
          DOUBTFUL,
          grant,
          "it is granted, but a Consent that is not older denies an app of a like name");
    }
  }

  private static boolean isAlike(Target grant, String app) {
    return lastPart(References.versionless(grant.app())).equalsIgnoreCase(lastPart(app));
  }

  private static String lastPart(String name) {
    return name.substring(name.lastIndexOf('/') + 1);
  }

  /** Says why a version that is not out of date does not get what it permits. */
  private void explain(Given given) {
    Consent version = given.consent();
    Consent kept = change.after().consents().get(version.id());
    if (kept == null || kept.version().follows(version.version())) {
      return;
    }
    if (change.restamped().contains(version)) {
      if (wouldMatter(version)) {
        findings.report(given, REFUSED, null, Plan.RESTAMPED);
      }
      return;
    }
    for (Permit permit : version.permits()) {
      Target target = permit.target();
      Permit granted = kept.permit(target).orElse(null);
      if (!permit.isInForce(change.now())) {
        boolean first = !change.before().consents().containsKey(version.id());
        if ((first || change.isUnfinished(version))
            && held.isLive(target)
            && !held.isClaimed(target)) {
          String why = "it has run out, but the grant is live from another source, and stays so";
          findings.onlyOnce.add(version.id());
          findings.report(given, DOUBTFUL, target, why);
        }
      } else if (granted == null || granted.endsBefore(permit.ends())) {
        String what = granted == null ? "it is not granted" : "the grant keeps its earlier end";
        String why =
            ", since another version says so, and neither meta.versionId, meta.lastUpdated nor"
                + " dateTime shows that this one is newer";
        findings.report(given, REFUSED, target, what + why);
      } else if (revives(version, permit)) {
        String why = "Consent.dateTime must be after the withdrawal, to give the grant again";
        findings.report(given, REVIVED, target, why);
      }
    }
  }

  /** Whether a copy that was left out differs from what counts, or takes away what stays. */
  private boolean wouldMatter(Consent copy) {
    Consent counts =
        plan.inEffect.stream().filter(one -> one.id().equals(copy.id())).findFirst().orElseThrow();
    return !counts.permits().equals(copy.permits())
        || copy.permits().stream().anyMatch(one -> !plan.decisions.limited(counts, one).endsAs(one))
        || plan.wanted.values().stream()
            .map(Plan.Wanted::permit)
            .anyMatch(one ->
                copy.exceptionFor(one.target())
                    .filter(end -> end.endsBefore(one.ends()))
                    .isPresent())
        || !counts.denials().containsAll(copy.denials())
        || (copy.denials().isEmpty() && !counts.denials().isEmpty())
        || copy.withdrawn().stream()
            .anyMatch(
                one -> held.isLive(one) && !held.isClaimed(one) && !plan.wanted.containsKey(one))
        || copy.denials().stream()
            .anyMatch(one -> plan.wanted.keySet().stream().anyMatch(one::touches));
  }

  /**
   * Whether the permit is not dated after some withdrawal of its grant, under whatever id. That
   * matters even while another Consent gives the grant, since this one may outlast it.
   */
  private boolean revives(Consent version, Permit permit) {
    Target grant = permit.target();
    PatientRecord before = change.before();
    Instant decided = version.decided().first();
    Consent own = before.consents().get(version.id());
    if (held.isLive(grant) && own != null && own.gives(grant, change.now())) {
      return false;
    }
    if (own != null && own.withdrawn().contains(grant)) {
      Instant withdrawn = own.version().updated();
      if (withdrawn != null && !decided.isAfter(withdrawn)) {
        return true;
      }
    }
    if (held.isLive(grant)) {
      return outlastsAShorterSuccessor(version, permit);
    }
    // An old record that was imported as withdrawn has ended nothing.
    return held.state(grant).epoch() > 0
        && before.inEffect(change.now()).stream()
            .filter(other -> !other.id().equals(version.id()) && other.withdrawn().contains(grant))
            .map(other -> before.provisional().getOrDefault(other.id(), other).version())
            .anyMatch(withdrawal -> !decided.isAfter(withdrawal.changedAt()));
  }

  /** A withdrawal that is only provisional, or of this run, may be this very replacement's. */
  private boolean outlastsAShorterSuccessor(Consent version, Permit permit) {
    Target grant = permit.target();
    Instant ends = held.state(grant).ends();
    return ends != null
        && (permit.ends() == null || permit.ends().isAfter(ends))
        && change.before().consents().values().stream()
            .filter(other -> !findings.isOfThisRun(other) && other.withdrawn().contains(grant))
            .map(Consent::version)
            .filter(withdrawal -> withdrawal.number() > 1 || held.state(grant).epoch() > 0)
            .anyMatch(withdrawal -> !version.decided().first().isAfter(withdrawal.changedAt()));
  }
}
