package io.fenceline.fhir;

import static io.fenceline.client.Hold.IN_DOUBT;
import static io.fenceline.client.Hold.UNCONFIRMED;
import static io.fenceline.client.Hold.WITHDRAWN;
import static io.fenceline.fhir.Outcome.Kind.DISPUTED;
import static io.fenceline.fhir.Outcome.Kind.DOUBTFUL;
import static io.fenceline.fhir.Outcome.Kind.REFUSED;

import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.HeldBy;
import io.fenceline.fhir.Consent.Permit;
import io.fenceline.fhir.PatientRecord.Claim;
import io.fenceline.fhir.PatientRecord.Hold;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The revokes and grants that bring one patient in line with the newest version of each of their
 * Consents. Making one changes nothing.
 *
 * <p>A grant is <i>wanted</i> if a permit in force gives it, and that permit was decided after
 * every denial of it and after every revoke that did not come from a Consent. A grant that is
 * {@link Claim claimed} in its present epoch is revoked unless it is wanted. A withdrawal, a denial
 * or an end meets the live grants that it names when it is first seen, so that reading it again
 * cannot end a grant that someone has made since. It claims those that are older than itself, and
 * disputes the others on every run until one of the two gives way. {@link Review} then names
 * whatever the plan leaves live against a Consent's word.
 */
final class Plan {
  static final String RESTAMPED =
      "it repeats an earlier version under a new Consent.dateTime, so it may be an old copy, and"
          + " changes nothing; if it is a new decision, give it meta.lastUpdated or use --overrule";

  static final String PART_DENIED =
      "Consent.provision.class is denied, but a live grant gives more than that type";

  private static final String MAY_BE_OLDER =
      "these files may be older than a withdrawal whose replacement they would lack, so ITS GRANT"
          + " STAYS HELD; load all pages of that withdrawal's export in one command, or export again"
          + " and give --whole and --exported";

  private static final String NOT_ASKED_FOR =
      "it was another patient's, whose other Consents this search lacks, so THAT PATIENT'S GRANTS"
          + " ARE HELD; load that patient's Consents, or a whole export";

  /** The cases of the holds that a request for a grant closes. */
  private static final Set<String> GIVE_WAY = Set.of(IN_DOUBT, UNCONFIRMED, WITHDRAWN);

  /** A permit, and the Consent that has it. */
  record Wanted(Consent consent, Permit permit) {
    static Wanted longer(Wanted a, Wanted b) {
      return a.permit.endsBefore(b.permit.ends()) ? b : a;
    }
  }

  final Change change;
  final Holdings held;
  final Findings findings;
  final Decisions decisions;
  final SourceFacts facts;
  final ExportAge age;
  final Absences absences;
  final List<Consent> inEffect;
  final Map<Target, Wanted> wanted = new LinkedHashMap<>();

  /** Every permit that gives each wanted grant. */
  final Map<Target, List<Wanted>> givers = new LinkedHashMap<>();

  /** By id, the grants from other sources of which a Consent denies only a part. */
  final Map<String, List<Target>> tooWide = new HashMap<>();

  /** The revokes that wait for a Consent that this run lacks, or cannot take yet. */
  final List<Target> putOff = new ArrayList<>();

  /** Each target, and how many live grants it covers. */
  final Map<Target, Integer> revokes = new LinkedHashMap<>();

  final List<Grant> earlierEnds = new ArrayList<>();
  final List<Grant> grants = new ArrayList<>();

  private final RestoreGap gap;
  private final UnreadPermits unread;
  private final SparedGrants spared;
  private final Instant now;

  /** By id, what counted before this run. */
  private final Map<String, List<Consent>> seen;

  /** Permits that a revoke or a denial has overtaken, for grants that others have made since. */
  private final Map<Target, List<Wanted>> overtaken = new LinkedHashMap<>();

  private final Map<Target, List<Consent>> disputes = new LinkedHashMap<>();

  Plan(Change change, Holdings held, SourceFacts facts, RestoreGap gap) {
    this.change = change;
    this.held = held;
    this.facts = facts;
    this.gap = gap;
    now = change.now();
    findings = new Findings(change);
    decisions = new Decisions(change.after(), now);
    inEffect = decisions.inEffect;
    seen = change.before().inEffect(now).stream().collect(Collectors.groupingBy(Consent::id));
    unread = new UnreadPermits(change, decisions, facts.source(), gap);
    age = new ExportAge(this, facts);
    absences = new Absences(this);
    spared = new SparedGrants(this);
    inEffect.forEach(consent -> consent.permits().forEach(permit -> weigh(consent, permit)));
    wanted.values().forEach(this::planGrant);
    for (Consent consent : inEffect) {
      consent.withdrawn().forEach(target -> planWithdrawal(consent, target));
      consent.denials().forEach(denial -> planDenial(consent, denial));
    }
    overtaken.forEach(this::planEndOfOthersGrant);
    spared.planEnds();
    held.claims.values().forEach(this::revokeUnlessWanted);
    disputes.forEach(this::reportDispute);
    if (facts.source() == SourceFacts.Source.LACKS_PAGES) {
      putOffRevokes();
    }
    new Review(this).run();
  }

  /** The place of a version that names this grant, or else of any. */
  String placeOf(Target grant) {
    Wanted by = wanted.get(grant);
    String first = change.firstPlace();
    return by == null ? first : findings.placeOf(by.consent, first);
  }

  boolean ends(Target grant) {
    return revokes.containsKey(grant) || isRevoked(grant);
  }

  /** Whether it revokes or shortens the grant. */
  boolean takesFrom(Target grant) {
    return ends(grant) || earlierEnds.stream().anyMatch(one -> one.target().equals(grant));
  }

  boolean isNew(Consent consent, Denial denial) {
    return seen(consent)
        .noneMatch(known ->
            known.decided().last().equals(consent.decided().last()) && known.implies(denial));
  }

  /** A live grant has outlasted every other denial of it. */
  boolean isDeniedAnew(Target grant) {
    return inEffect.stream().anyMatch(one -> deniesAnew(one, grant));
  }

  boolean deniesAnew(Consent consent, Target grant) {
    return consent.denials().stream().anyMatch(one -> one.touches(grant) && isNew(consent, one));
  }

  /** The provisional versions as this plan leaves them. */
  Map<String, Consent> settle(Map<String, Consent> provisional) {
    return spared.savedIn(unread.settledIn(provisional, wanted.keySet()));
  }

  private Stream<Consent> seen(Consent consent) {
    return seen.getOrDefault(consent.id(), List.of()).stream();
  }

  boolean isNew(Consent consent, Target withdrawn) {
    return seen(consent).noneMatch(known -> known.withdrawn().contains(withdrawn))
        || change.withdrawsAnew(consent, withdrawn);
  }

  private void weigh(Consent consent, Permit permit) {
    Target target = permit.target();
    if (!permit.isInForce(now)) {
      return;
    }
    if (absences.isGone(consent, target)) {
      findings.report(consent, REFUSED, target, Absences.GONE);
      return;
    }
    boolean denied = decisions.isDenied(consent, target);
    String bar = denied ? "another Consent that is not older denies it" : bar(target, consent);
    if (bar == null) {
      Wanted giver = new Wanted(consent, decisions.limited(consent, permit));
      held.noteEnd(target, giver.permit);
      wanted.merge(target, giver, Wanted::longer);
      givers.computeIfAbsent(target, none -> new ArrayList<>()).add(giver);
      return;
    }
    if (bar.equals(RestoreGap.NOT_ACCEPTED)) {
      unread.add(decisions.limited(consent, permit));
    }
    boolean ofOthers = held.isLive(target) && !held.isClaimed(target);
    if (ofOthers) {
      overtaken.computeIfAbsent(target, none -> new ArrayList<>()).add(new Wanted(consent, permit));
    }
    if (denied || !ofOthers) {
      findings.report(consent, REFUSED, target, bar);
    }
  }

  /** Why the Consent's permit does not give a grant that has ended before, if it does not. */
  private @Nullable String bar(Target grant, Consent consent) {
    Instant decided = consent.decided().first();
    if (held.state(grant).epoch() == 0) {
      return null;
    }
    if (held.history.wasRevokedByOthersSince(held.claim(grant), decided)
        || (!held.isLive(grant) && wouldHaveEnded(consent, grant))) {
      return "Consent.dateTime must be after the grant's last revoke to give it again, in a new"
          + " Consent or in a version that its meta shows to be new";
    }
    if (gap.bars(decided, held.isLive(grant))) {
      return RestoreGap.NOT_ACCEPTED;
    }
    return mayBeRestamped(consent)
            && !held.isLive(grant)
            && held.history.wasEverRevokedByOthers(held.claim(grant))
        ? "the grant has been revoked, and a Consent.dateTime alone may be an export's stamp on an old"
            + " permit; if it is a new decision, give it meta.lastUpdated or use --overrule"
        : null;
  }

  private boolean wouldHaveEnded(Consent consent, Target grant) {
    return consent
        .permit(grant)
        .filter(permit -> !SavedEnds.limit(change.after(), held, consent, permit).isInForce(now))
        .isPresent();
  }

  private boolean mayBeRestamped(Consent consent) {
    return change.after().isDatedOnly(consent) && !overrules(consent);
  }

  boolean isOfFiles() {
    return facts.source() != SourceFacts.Source.WRITES;
  }

  boolean overrules(Consent consent) {
    return findings.isOfThisRun(consent) && facts.overrules().test(consent.id());
  }

  private void planGrant(Wanted one) {
    Target target = one.permit.target();
    GrantState state = held.state(target);
    Instant ends = state.ends();
    Grant grant = new Grant(target, state.epoch()).until(one.permit.ends());
    held.hold(target, !held.isLive(target) || held.isClaimed(target) ? Hold.OWN : Hold.SHARED);
    Permit limited = SavedEnds.limit(change.after(), held, one.consent, one.permit);
    HeldBy hold = state.hold();
    if (!held.isLive(target)
        && facts.source() == SourceFacts.Source.WRITES
        && hold != null
        && !GIVE_WAY.contains(hold.caseReference())) {
      String why = "it cannot be granted while " + hold.describe() + " is open";
      givers
          .getOrDefault(target, List.of())
          .forEach(by -> findings.report(by.consent, Outcome.Kind.FAILED, target, why));
    } else if (!held.isLive(target)) {
      grants.add(
          limited.endsAs(one.permit) || mayExtend(one) ? grant : grant.until(limited.ends()));
    } else if (one.permit.endsBefore(ends)) {
      Permit longest =
          unread
              .of(target)
              .filter(old -> !unread.areMissed && one.permit.endsBefore(old.ends()))
              .orElse(one.permit);
      if (!longest.endsAs(one.permit)) {
        findings.report(
            one.consent,
            DOUBTFUL,
            target,
            "a Consent from before the recovery may still give the grant for longer, so it STAYS LIVE past this end; accept the gap, and load a whole export");
      }
      if (longest.endsBefore(ends)) {
        planEarlierEnd(grant.until(longest.ends()), ends);
      }
    } else if (ends != null && !ends.equals(grant.ends())) {
      if (mayExtend(one)) {
        grants.add(grant.extending(ends));
      } else if (held.claim(target).ends().contains(ends) && !ends.equals(limited.ends())) {
        grants.add(grant.until(limited.ends()).extending(ends));
      } else {
        findings.report(one.consent, REFUSED, target, "the grant keeps its earlier end, " + ends);
      }
    } else if (held.isHeldAs(target, UNCONFIRMED)) {
      grants.add(grant);
    }
  }

  private boolean mayExtend(Wanted one) {
    return facts.mayExtend().test(one.consent.id(), one.permit.target());
  }

  /** It comes from the permits' own ends, or from the withdrawal of one that lasted longer. */
  private void planEarlierEnd(Grant grant, @Nullable Instant present) {
    Target target = grant.target();
    List<Consent> causes = new ArrayList<>();
    boolean prevails = held.isClaimed(target);
    for (Consent consent : inEffect) {
      Permit permit = consent.permit(target).filter(one -> one.isInForce(now)).orElse(null);
      if (permit != null && permit.endsBefore(present)) {
        causes.add(consent);
        prevails = prevails || endPrevails(new Wanted(consent, permit));
      } else if (consent.withdrawn().contains(target)) {
        causes.add(consent);
        Instant withdrawn =
            isNew(consent, target) ? change.withdrawal(consent, target).decided() : Instant.EPOCH;
        prevails = prevails || prevails(consent, withdrawn, target);
      }
    }
    for (Wanted exception : decisions.exceptionsFor(target).toList()) {
      if (Objects.equals(exception.permit.ends(), grant.ends())
          && !causes.contains(exception.consent)) {
        causes.add(exception.consent);
        prevails = prevails || endPrevails(exception, target);
      }
    }
    if (prevails) {
      held.hold(target, Hold.OWN);
      earlierEnds.add(grant);
    } else {
      causes.forEach(consent -> dispute(consent, target));
    }
  }

  /** Such a permit gives nothing, but its end is the patient's word all the same. */
  private void planEndOfOthersGrant(Target target, List<Wanted> permits) {
    if (wanted.containsKey(target) || held.isClaimed(target)) {
      return;
    }
    GrantState state = held.state(target);
    List<Wanted> earlier =
        permits.stream()
            .filter(one -> one.permit.endsBefore(state.ends()))
            .filter(one -> change.endsAnew(one.consent, one.permit) || wasDisputed(target))
            .filter(one ->
                !held.isMadeAgainSince(target, change.ending(one.consent, one.permit).updated()))
            .toList();
    Wanted newer = earlier.stream().filter(this::endPrevails).reduce(Wanted::longer).orElse(null);
    if (newer == null) {
      earlier.forEach(one -> dispute(one.consent, target));
    } else {
      earlierEnds.add(new Grant(target, state.epoch()).until(newer.permit.ends()));
      findings.onlyOnce.add(newer.consent.id());
    }
  }

  /**
   * Whether an opt-out's exception limits a grant that was made by other means. If that is in
   * doubt, it disputes the grant.
   *
   * @param limitedBefore whether an exception has already set the end of this very grant
   */
  boolean exceptionPrevails(Wanted exception, Target live, boolean limitedBefore) {
    Consent optOut = exception.consent;
    if (limitedBefore || held.isDatedBefore(live, denialTime(optOut))) {
      return true;
    }
    boolean anew =
        findings.isOfThisRun(optOut)
            && (change.endsAnew(optOut, exception.permit)
                || optOut.denyingAliases(List.of()).denials().stream()
                    .anyMatch(denial -> isNew(optOut, denial)));
    if ((!anew && !held.isOpen(live)) || held.isMadeAgainSince(live, optOut.version().updated())) {
      return false;
    }
    if (overrules(optOut)
        || (change.endsAnew(optOut, exception.permit) && endPrevails(exception, live))) {
      return true;
    }
    dispute(optOut, live);
    return false;
  }

  Instant denialTime(Consent consent) {
    Instant dated = change.denial(consent).decidedAt();
    Instant latest = consent.decided().last();
    return dated.isAfter(latest) ? latest : dated;
  }

  private boolean endPrevails(Wanted one) {
    return endPrevails(one, one.permit.target());
  }

  private boolean endPrevails(Wanted one, Target target) {
    boolean timedBefore =
        !change.endsAnew(one.consent, one.permit) && change.keepsDispute(one.consent, target);
    Instant decided = change.ending(one.consent, one.permit).changedAt();
    return prevails(one.consent, timedBefore ? Instant.EPOCH : decided, target);
  }

  private void planWithdrawal(Consent consent, Target target) {
    if (wanted.containsKey(target)) {
      return;
    }
    boolean isNew = isNew(consent, target);
    List<Target> live = List.of();
    if (held.isLive(target)) {
      live = List.of(target);
    } else if (target.app().contains("/") && (isNew || held.hasOpenClaims())) {
      // Release 0.2.0 took a reference to a version for an app's name.
      live =
          held.liveGrants().stream()
              .filter(one -> References.versionless(one.app()).equals(target.app()))
              .filter(one -> one.scope().equals(target.scope()))
              .toList();
    }
    for (Target grant : live) {
      Change.Withdrawal withdrawal = change.withdrawal(consent, target);
      contest(consent, withdrawal.by(), withdrawal.decided(), grant, isNew);
    }
    if (isNew || held.hasOpenClaims()) {
      decisions
          .underEachName(target)
          .filter(other ->
              !other.equals(target)
                  && !isWantedByAnyName(other)
                  && held.liveGrants().contains(other))
          .forEach(other -> contestOtherName(consent, target, other, isNew));
    }
  }

  boolean isWantedByAnyName(Target grant) {
    return decisions.underEachName(grant).anyMatch(wanted::containsKey);
  }

  private void contestOtherName(Consent consent, Target named, Target live, boolean isNew) {
    Change.Withdrawal withdrawal = change.withdrawal(consent, named);
    contest(consent, withdrawal.by(), withdrawal.decided(), live, isNew);
  }

  private void planDenial(Consent consent, Denial denial) {
    boolean isNew = isNew(consent, denial);
    if (!isNew && !findings.isOfThisRun(consent)) {
      return;
    }
    Version by = change.denial(consent);
    Instant decided = denialTime(consent);
    for (Target live : held.liveGrants()) {
      if (!denial.touches(live) || wanted.containsKey(live)) {
        continue;
      }
      if (denial.covers(live)) {
        contest(consent, by, decided, live, isNew);
      }
      boolean claimed = held.isClaimed(live);
      if (!denial.covers(live) && (isNew || !claimed)) {

        String then = claimed ? ", and ends whole" : "; deny the app, or revoke that grant";
        findings.report(consent, REFUSED, null, PART_DENIED + then);
        if (!claimed && (isNew || held.isDatedBefore(live, decided))) {
          tooWide.computeIfAbsent(consent.id(), none -> new ArrayList<>()).add(live);
        }
      } else if (!claimed && !disputes.containsKey(live)) {
        findings.report(
            consent, DOUBTFUL, null, "a grant that it denies was made later, and stays live");
      }
    }
    if (isNew) {
      revokeWhole(denial);
    }
  }

  /** One revoke of the app or the patient also stops a grant request that is still on its way. */
  private void revokeWhole(Denial denial) {
    Target whole = new Target(change.patient(), denial.app(), "");
    List<Target> ended =
        held.liveGrants().stream().filter(live -> RevokeHistory.covers(whole, live)).toList();
    if (denial.type().isEmpty()
        && denial.except().isEmpty()
        && ended.stream().allMatch(held::isClaimed)
        && wanted.keySet().stream().noneMatch(kept -> RevokeHistory.covers(whole, kept))
        && held.claims.keySet().stream()
            .filter(grant -> RevokeHistory.covers(whole, grant) && held.hasTickets(grant))
            .noneMatch(age::isTooOldFor)
        && !isRevoked(whole)) {
      revokes.keySet().removeIf(narrower -> RevokeHistory.covers(whole, narrower));
      revokes.put(whole, ended.size());
    }
  }

  /** One that is not live is revoked too, since a run that wanted it may be about to grant it. */
  private void revokeUnlessWanted(Claim claim) {
    Target target = claim.target();
    if (!held.isClaimed(target) || wanted.containsKey(target) || isRevoked(target)) {
      return;
    }
    if (decisions.isReplacedUnderOtherName(target, givers)
        && inEffect.stream()
            .filter(one -> one.denies(target))
            .allMatch(one -> held.wasMadeAfter(target, denialTime(one)))) {
      held.disclaim(target);
      return;
    }
    if (held.isLive(target) && awaitsAnotherConsent(target)) {
      return;
    }
    Permit replaced = permitBeingReplaced(target).orElse(null);
    if (replaced == null) {
      revokes.put(target, held.isLive(target) ? 1 : 0);
    } else if (replaced.endsBefore(held.state(target).ends())) {
      earlierEnds.add(new Grant(target, claim.epoch()).until(replaced.ends()));
    }
  }

  /**
   * Whether a live grant that nothing gives must not end for good yet, since a Consent that this
   * run cannot count may give it. If one has taken it away, it is held meanwhile.
   */
  private boolean awaitsAnotherConsent(Target grant) {
    List<Consent> atHand = inEffect.stream().filter(findings::isOfThisRun).toList();
    boolean waits = age.mayLackReplacementOf(grant);
    if (waits && isOfFiles() && facts.source() != SourceFacts.Source.LACKS_PAGES) {
      atHand.stream().limit(1).forEach(one -> findings.report(one, REFUSED, null, MAY_BE_OLDER));
    }
    if (unread.of(grant).isPresent()) {
      if (!waits
          && !age.isWaiting(grant)
          && atHand.stream()
              .noneMatch(one ->
                  one.withdrawn().contains(grant) && (isNew(one, grant) || unread.areMissed))) {
        return true;
      }
      waits |= !unread.areMissed;
    } else if (isGivenOnceItsTimeHasCome(grant)
        || (isGivenOnceDenialsAreLifted(grant) && atHand.stream().noneMatch(this::overrules))) {
      waits = true;
    }
    if (waits) {
      putOff.add(grant);
    }
    return waits;
  }

  /** A denial that stays only for a missing page keeps a grant from being made, and ends none. */
  private boolean isGivenOnceDenialsAreLifted(Target grant) {
    PatientRecord record = change.after();
    List<Consent> denying = inEffect.stream().filter(one -> one.denies(grant)).toList();
    return Stream.concat(
            inEffect.stream()
                .filter(one -> one.gives(grant, now) && decisions.isDenied(one, grant)),
            record.provisional().values().stream()
                .filter(one -> one.gives(grant, now) && record.isLiftPutOff(one.id())))
        .anyMatch(permit ->
            denying.stream()
                .allMatch(one ->
                    record.isLiftPutOff(one.id())
                        || permit.decided().first().isAfter(one.decided().last())));
  }

  /** A file's permit that is provisional was refused only for a stamp that is ahead. */
  private boolean isGivenOnceItsTimeHasCome(Target grant) {
    return !isDeniedAnew(grant)
        && change.given().stream()
            .map(Given::consent)
            .anyMatch(one ->
                one.provisional()
                    && decisions.underEachName(grant).anyMatch(named -> one.gives(named, now))
                    && !overrules(one)
                    && !change.after().consents().containsKey(one.id()));
  }

  /**
   * While a server commits the replacement of a Consent, the record has the old one's withdrawal
   * and the new one as provisional. Whichever way that ends, an active Consent gives the grant. A
   * server that is killed leaves both there for good, so the old permit must hold by itself.
   */
  private Optional<Permit> permitBeingReplaced(Target grant) {
    if (!held.isLive(grant)) {
      return Optional.empty();
    }
    return change.after().consents().values().stream()
        .filter(firm -> firm.gives(grant, now) && !hasProvisionalVersionAtHand(firm))
        .filter(firm ->
            change.after().writtenWithSuccessorOf(firm).stream()
                .anyMatch(next -> next.gives(grant, now) && !decisions.isDenied(next, grant)))
        .filter(firm -> !decisions.isDenied(firm, grant) && bar(grant, firm) == null)
        .flatMap(firm -> firm.permit(grant).stream().map(permit -> new Wanted(firm, permit)))
        .reduce(Wanted::longer)
        .map(Wanted::permit);
  }

  private boolean hasProvisionalVersionAtHand(Consent consent) {
    return change.given().stream()
        .map(Given::consent)
        .anyMatch(version -> version.provisional() && version.id().equals(consent.id()));
  }

  /**
   * Claims a grant that was made by other means, disputes it, or finds it to be the newer.
   *
   * @param by the version that takes it away
   */
  private void contest(Consent consent, Version by, Instant decided, Target live, boolean isNew) {
    if (held.isClaimed(live) || ((!isNew || change.wereWeighed()) && !held.isOpen(live))) {
      return;
    }
    // An open dispute is not settled by some older version that happens to be at hand.
    boolean older = !isNew && consent.version().follows(by);
    // A server's write is weighed before it commits, so its clock may be slow but the write is not
    // old.
    boolean isOfNow =
        !isOfFiles()
            && isNew
            && (overrules(consent)
                || (by.dated().first().isAfter(by.written())
                    && held.isDatedBefore(live, by.dated().first())));
    if (isOfNow) {
      held.hold(live, Hold.OWN);
      return;
    }
    if (held.isMadeAgainSince(live, (older ? consent.version() : by).updated())) {
      return;
    }
    // The earlier versions that dated it may not be at hand again.
    boolean timedBefore = !isNew && change.keepsDispute(consent, live);
    if (prevails(consent, timedBefore ? Instant.EPOCH : decided, live)) {
      held.hold(live, Hold.OWN);
    } else {
      dispute(consent, live);
    }
  }

  private boolean prevails(Consent consent, Instant decided, Target live) {
    // A server would refuse the Consent of a dispute, where a load holds the grant.
    return overrules(consent)
        || (isOfFiles() ? held.isOlderThan(live, decided) : held.isDatedBefore(live, decided));
  }

  private void dispute(Consent consent, Target live) {
    held.hold(live, Hold.DISPUTED);
    disputes.computeIfAbsent(live, none -> new ArrayList<>()).add(consent);
  }

  boolean disputesAnew(Target live) {
    return disputes.containsKey(live) && !wasDisputed(live);
  }

  private boolean wasDisputed(Target live) {
    Claim claim = change.before().claimsByTarget().getOrDefault(live, Claim.none(live));
    return claim.hold() == Hold.DISPUTED && claim.epoch() == held.state(live).epoch();
  }

  /** No dispute begins in silence, even if the Consents that it is about are not of this run. */
  private void reportDispute(Target grant, List<Consent> by) {
    if (held.isClaimed(grant) || change.given().isEmpty()) {
      return;
    }
    String why =
        "it would end or shorten a grant that was made by other means, and neither"
            + " Consent.dateTime nor meta.lastUpdated shows that it is the newer, so THAT GRANT"
            + " STAYS LIVE unless it is held; if the Consent stands, revoke the grant, or load it"
            + " with --overrule";
    by.forEach(consent -> findings.report(consent, DISPUTED, null, why));
    Consent last = change.given().get(change.given().size() - 1).consent();
    if (by.stream().noneMatch(findings::isOfThisRun)
        && (!wasDisputed(grant) || change.isUnfinished(last))) {
      findings.doubtOnce(
          last,
          "another Consent of this patient would now end or shorten a grant that was made by other"
              + " means, and THAT GRANT STAYS LIVE; load all of the patient's Consents to see which");
    }
  }

  /**
   * Their claims are recorded, so the next run with their Consents makes those that still stand.
   */
  private void putOffRevokes() {
    revokes.forEach((target, ended) -> {
      if (ended > 0) {
        putOff.add(target);
      }
    });
    putOff.forEach(revokes::remove);
    if (!putOff.isEmpty()) {
      String why =
          !facts.export().covers().test(change.patient())
              ? NOT_ASKED_FOR
              : "a page of the export is missing, and may give this patient's grants again, so THEY"
                  + " STAY LIVE unless they are held; load all pages in one command, or use --overrule";
      change.given().forEach(given -> findings.report(given, REFUSED, null, why));
    }
  }

  private boolean isRevoked(Target target) {
    return revokes.containsKey(new Target(change.patient(), "", ""))
        || revokes.containsKey(new Target(change.patient(), target.app(), ""));
  }
}
