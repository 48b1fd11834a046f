package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;
import static io.fenceline.fhir.Outcome.Kind.DISPUTED;
import static io.fenceline.fhir.Outcome.Kind.DOUBTFUL;
import static io.fenceline.fhir.Outcome.Kind.REFUSED;
import static io.fenceline.fhir.Outcome.Kind.REVIVED;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.ListedGrant;
import io.fenceline.fhir.Consent.Permit;
import io.fenceline.fhir.Outcome.Unmet;
import io.fenceline.fhir.PatientRecord.Claim;
import io.fenceline.fhir.PatientRecord.Hold;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The revokes and grants that bring one patient in line with the newest version of each of their
 * Consents. Making one changes nothing.
 *
 * <p>A grant is <i>wanted</i> if a permit in force gives it, and that permit was decided after
 * every denial of it and after every revoke that did not come from a Consent. A grant that is
 * {@link Claim claimed} in its present epoch is revoked unless it is wanted. A withdrawal or a
 * denial meets the live grants that it names when it is first seen, so that reading it again cannot
 * end a grant that someone has made since. It claims those that are older than itself, and disputes
 * the others on every run until one of the two gives way.
 */
final class Plan {
  static final String RESTAMPED =
      "it repeats an earlier version under a new Consent.dateTime, so it may be an old copy, and"
          + " changes nothing; if it is a new decision, give it meta.lastUpdated or use --overrule";

  private record Wanted(Consent consent, Permit permit) {}

  /** A withdrawn grant or a denial, as one Consent has it. */
  private record Restriction(String id, Object what, Instant decided) {}

  final Map<Target, Claim> claims;

  /** Each target, and how many live grants it covers. */
  final Map<Target, Integer> revokes = new LinkedHashMap<>();

  final List<Grant> earlierEnds = new ArrayList<>();
  final List<Grant> grants = new ArrayList<>();
  final Set<Unmet> unmet = new LinkedHashSet<>();

  private final FencelineClient client;
  private final RevokeHistory history;
  private final Change change;
  private final Standing standing;
  private final Instant now;
  private final List<Consent> inEffect;
  private final Map<Target, GrantState> states = new HashMap<>();
  private final Map<String, Given> newestGiven = new HashMap<>();
  private final Set<Restriction> seen = new HashSet<>();
  private final Map<Target, Wanted> wanted = new LinkedHashMap<>();
  private final Map<Target, List<Consent>> disputes = new LinkedHashMap<>();
  private @Nullable List<ListedGrant> listed;

  /** Takes the state of every grant that the record has a claim for. */
  Plan(
      FencelineClient client,
      Change change,
      Map<Target, GrantState> lookedUp,
      Standing standing,
      Instant now) {
    this.client = client;
    this.history = new RevokeHistory(client);
    this.change = change;
    this.standing = standing;
    this.now = now;
    inEffect = change.after().inEffect(now);
    claims = change.after().claimsByTarget();
    claims.keySet().forEach(target -> states.put(target, lookedUp.get(target)));
    change.given().forEach(given -> newestGiven.put(given.consent().id(), given));
    for (Consent known : change.before().inEffect(now)) {
      known.withdrawn().forEach(target -> seen.add(withdrawal(known, target)));
      known.denials().forEach(denial -> seen.add(denial(known, denial)));
    }
    inEffect.forEach(consent -> consent.permits().forEach(permit -> weigh(consent, permit)));
    wanted.values().forEach(this::planGrant);
    for (Consent consent : inEffect) {
      consent.withdrawn().forEach(target -> planWithdrawal(consent, target));
      consent.denials().forEach(denial -> planDenial(consent, denial));
    }
    claims.values().forEach(this::revokeUnlessWanted);
    disputes.forEach((target, by) -> by.forEach(consent -> reportDispute(consent, target)));
    if (standing.lacksPages()) {
      putOffRevokes();
    }
    change.given().forEach(this::explain);
  }

  /** The place of a version that names this grant, or else of any. */
  String placeOf(Target grant) {
    Wanted by = wanted.get(grant);
    Given first = change.given().get(0);
    return (by == null ? first : newestGiven.getOrDefault(by.consent.id(), first)).place();
  }

  private void weigh(Consent consent, Permit permit) {
    Target target = permit.target();
    if (!permit.isInForce(now)) {
      return;
    }
    if (denialsNotOlderThan(consent.decided()).anyMatch(denial -> denial.touches(target))) {
      report(consent, REFUSED, target, "another Consent that is not older denies it");
    } else if (state(target).epoch() == 0
        || !history.wasRevokedByOthersSince(claim(target), consent.decided().first())) {
      wanted.merge(
          target,
          new Wanted(consent, permit),
          (a, b) -> a.permit.endsBefore(b.permit.ends()) ? b : a);
    } else if (!isLive(target) || isClaimed(target)) {
      report(
          consent,
          REFUSED,
          target,
          "Consent.dateTime must be after the grant's last revoke to give it again, in a new"
              + " Consent or in a version that its meta shows to be new");
    }
  }

  private Stream<Denial> denialsNotOlderThan(Span decided) {
    return inEffect.stream()
        .filter(other -> !decided.first().isAfter(other.decided().last()))
        .flatMap(other -> other.denials().stream());
  }

  private void planGrant(Wanted one) {
    Target target = one.permit.target();
    GrantState state = state(target);
    Instant ends = state.ends();
    Grant grant = new Grant(target, state.epoch()).until(one.permit.ends());
    hold(target, !isLive(target) || isClaimed(target) ? Hold.OWN : Hold.SHARED);
    doubtLookalikes(one.consent, target);
    if (!isLive(target)) {
      grants.add(grant);
    } else if (one.permit.endsBefore(ends)) {
      List<Consent> ending =
          inEffect.stream()
              .filter(any ->
                  any.permit(target)
                      .filter(permit -> permit.isInForce(now) && permit.endsBefore(ends))
                      .isPresent())
              .toList();
      if (isClaimed(target)
          || ending.stream().anyMatch(by -> prevails(by, by.version().changedAt(), target))) {
        hold(target, Hold.OWN);
        earlierEnds.add(grant);
      } else {
        disputes.put(target, new ArrayList<>(ending));
      }
    } else if (ends != null && !ends.equals(grant.ends())) {
      if (standing.mayExtend().test(one.consent.id()) || claim(target).ends().contains(ends)) {
        grants.add(grant.extending(ends));
      } else {
        report(one.consent, REFUSED, target, "the grant keeps its earlier end, " + ends);
      }
    }
  }

  private void planWithdrawal(Consent consent, Target target) {
    if (wanted.containsKey(target)) {
      return;
    }
    boolean isNew = seen.add(withdrawal(consent, target)) || change.withdrawsAnew(consent, target);
    if (isLive(target)) {
      contest(consent, change.withdrawnAt(consent, target), target, isNew);
    } else if (target.app().contains("/") && (isNew || hasOpenClaims())) {
      // Release 0.2.0 took a reference to a version for an app's name.
      liveGrants().stream()
          .filter(live -> References.versionless(live.app()).equals(target.app()))
          .filter(live -> live.scope().equals(target.scope()))
          .forEach(live -> contest(consent, change.withdrawnAt(consent, target), live, isNew));
    }
  }

  private void planDenial(Consent consent, Denial denial) {
    boolean isNew = seen.add(denial(consent, denial));
    if (!isNew && !newestGiven.containsKey(consent.id())) {
      return;
    }
    for (Target live : liveGrants()) {
      if (!denial.touches(live) || wanted.containsKey(live)) {
        continue;
      }
      if (denial.covers(live)) {
        contest(consent, consent.version().decidedAt(), live, isNew);
      }
      if (!denial.covers(live) && (isNew || !isClaimed(live))) {
        String why =
            "Consent.provision.class is denied, but a live grant gives more than that type";
        String then = isClaimed(live) ? ", and ends whole" : "; deny the app, or revoke that grant";
        report(consent, REFUSED, null, why + then);
      } else if (!isClaimed(live) && !isOpen(live)) {
        report(consent, DOUBTFUL, null, "a grant that it denies was made later, and stays live");
      }
    }
    if (isNew) {
      revokeWhole(denial);
    }
    doubtNames(consent, denial, isNew);
  }

  /** One revoke of the app or the patient also stops a grant request that is still on its way. */
  private void revokeWhole(Denial denial) {
    Target whole = new Target(change.patient(), denial.app(), "");
    List<Target> ended =
        liveGrants().stream().filter(live -> RevokeHistory.covers(whole, live)).toList();
    if (denial.type().isEmpty()
        && denial.except().isEmpty()
        && ended.stream().allMatch(this::isClaimed)
        && wanted.keySet().stream().noneMatch(kept -> RevokeHistory.covers(whole, kept))
        && !isRevoked(whole)) {
      revokes.keySet().removeIf(narrower -> RevokeHistory.covers(whole, narrower));
      revokes.put(whole, ended.size());
    }
  }

  /** A denial under another name than the grant's would end nothing, and seem to have worked. */
  private void doubtNames(Consent consent, Denial denial, boolean isNew) {
    Target other = new Target("Patient/" + change.patient(), "", "");
    if (await(client.grantsOf(other)).stream()
        .anyMatch(grant -> grant.live() && denial.touches(grant.target()))) {
      String why = "a grant that it denies is live under the patient's id with Patient/ before it";
      report(consent, DOUBTFUL, null, why + "; revoke that");
    }
    List<Denial> all = consent.denials();
    boolean matches =
        listed().stream()
            .map(grant -> References.versionless(grant.target().app()))
            .anyMatch(app -> all.stream().anyMatch(one -> one.app().equals(app)));
    boolean suspect =
        liveGrants().stream()
            .anyMatch(live -> isAlike(live, denial) || (isNew && !wanted.containsKey(live)));
    if (!denial.app().isEmpty() && !matches && suspect) {
      String why = "it denies an app that this patient never granted, so it ends nothing";
      report(
          consent, DOUBTFUL, null, why + "; check whether a live grant names that app otherwise");
    }
  }

  /** The same doubt, for a permit that is loaded after the denial. */
  private void doubtLookalikes(Consent consent, Target grant) {
    if (denialsNotOlderThan(consent.decided())
        .anyMatch(denial -> isAlike(grant, denial) && !denial.app().equals(grant.app()))) {
      report(
          consent,
          DOUBTFUL,
          grant,
          "it is granted, but a Consent that is not older denies an app of a like name");
    }
  }

  private static boolean isAlike(Target grant, Denial denial) {
    return lastPart(References.versionless(grant.app())).equalsIgnoreCase(lastPart(denial.app()));
  }

  private static String lastPart(String name) {
    return name.substring(name.lastIndexOf('/') + 1);
  }

  /** One that is not live is revoked too, since a run that wanted it may be about to grant it. */
  private void revokeUnlessWanted(Claim claim) {
    Target target = claim.target();
    if (isClaimed(target) && !wanted.containsKey(target) && !isRevoked(target)) {
      revokes.put(target, isLive(target) ? 1 : 0);
    }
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
        unmet.add(new Unmet(given.place(), REFUSED, null, RESTAMPED));
      }
      return;
    }
    Consent known = change.before().consents().get(version.id());
    for (Permit permit : version.permits()) {
      Target target = permit.target();
      Permit granted = kept.permit(target).orElse(null);
      if (!permit.isInForce(now)) {
        if (known == null && isLive(target) && !isClaimed(target)) {
          String why = "it has run out, but the grant is live from another source, and stays so";
          unmet.add(new Unmet(given.place(), DOUBTFUL, target, why));
        }
      } else if (granted == null || granted.endsBefore(permit.ends())) {
        String what = granted == null ? "it is not granted" : "the grant keeps its earlier end";
        String why =
            ", since another version says so, and neither meta.versionId, meta.lastUpdated nor"
                + " dateTime shows that this one is newer";
        unmet.add(new Unmet(given.place(), REFUSED, target, what + why));
      } else if (known != null && revives(version, known, target)) {
        String why = "Consent.dateTime must be after the withdrawal, to give the grant again";
        unmet.add(new Unmet(given.place(), REVIVED, target, why));
      }
    }
  }

  /** Whether a copy that was left out differs from what counts, or takes away what stays. */
  private boolean wouldMatter(Consent copy) {
    Consent counts =
        inEffect.stream().filter(one -> one.id().equals(copy.id())).findFirst().orElseThrow();
    return !counts.permits().equals(copy.permits())
        || !counts.denials().containsAll(copy.denials())
        || (copy.denials().isEmpty() && !counts.denials().isEmpty())
        || copy.withdrawn().stream()
            .anyMatch(one -> isLive(one) && !isClaimed(one) && !wanted.containsKey(one))
        || copy.denials().stream().anyMatch(one -> wanted.keySet().stream().anyMatch(one::touches));
  }

  private boolean revives(Consent version, Consent known, Target grant) {
    Instant withdrawn = known.version().updated();
    return known.withdrawn().contains(grant)
        && !isLive(grant)
        && withdrawn != null
        && !version.decided().first().isAfter(withdrawn);
  }

  /** A grant that has been revoked since this version was written, and is live, is the newer. */
  private void contest(Consent consent, Instant decided, Target live, boolean isNew) {
    if (isClaimed(live) || (!isNew && !isOpen(live))) {
      return;
    }
    Instant written = consent.version().updated();
    if (written != null && state(live).epoch() > 0 && history.wasRevokedSince(live, written)) {
      return;
    }
    // The earlier versions that dated it may not be at hand again.
    boolean timedBefore = !isNew && change.keepsDispute(consent, live);
    if (prevails(consent, timedBefore ? Instant.EPOCH : decided, live)) {
      hold(live, Hold.OWN);
    } else {
      hold(live, Hold.DISPUTED);
      disputes.computeIfAbsent(live, none -> new ArrayList<>()).add(consent);
    }
  }

  /**
   * Whether a decision is known to be newer than a grant that was made by other means. One that was
   * made later may still rest on an older consent, so the opposite is never known from the times.
   */
  private boolean prevails(Consent consent, Instant decided, Target live) {
    if (standing.overrules().test(consent.id())) {
      return true;
    }
    // FHIR's times often leave out the fraction of a second.
    boolean whole = decided.equals(decided.truncatedTo(ChronoUnit.SECONDS));
    Instant until = decided.plusMillis(whole ? 1_000 : 1);
    boolean shared = isOpen(live) && claim(live).hold() == Hold.SHARED;
    return listed().stream()
        .filter(one -> one.target().equals(live) && one.live())
        .anyMatch(one ->
            one.granted() != null
                ? one.granted().isBefore(until)
                // Release 0.2.0 granted from Consents too, and kept no record of it.
                : shared || (one.grantedBefore() != null && one.grantedBefore().isBefore(until)));
  }

  private void reportDispute(Consent consent, Target grant) {
    if (!isClaimed(grant)) {
      String why =
          "it would end or shorten a grant that was made by other means, and neither"
              + " Consent.dateTime nor meta.lastUpdated shows that it is the newer, so THAT GRANT"
              + " STAYS LIVE; if the Consent stands, revoke the grant, or load it with --overrule";
      report(consent, DISPUTED, null, why);
    }
  }

  /** Their claims are recorded, so the next run for this patient makes those that still stand. */
  private void putOffRevokes() {
    if (revokes.values().removeIf(ended -> ended > 0)) {
      String why =
          "the export's last page is missing, and may give this patient's grants again, so THEY"
              + " STAY LIVE; load all pages in one command, or use --overrule";
      change.given().forEach(given -> unmet.add(new Unmet(given.place(), REFUSED, null, why)));
    }
  }

  private void hold(Target grant, Hold how) {
    claims.put(grant, claim(grant).in(state(grant).epoch(), how));
  }

  private boolean isClaimed(Target grant) {
    return claim(grant).epoch() == state(grant).epoch() && claim(grant).hold() == Hold.OWN;
  }

  /** Whether the Consents have met the grant, and it is not theirs. */
  private boolean isOpen(Target grant) {
    return claim(grant).epoch() == state(grant).epoch() && claim(grant).hold() != Hold.OWN;
  }

  private boolean hasOpenClaims() {
    return claims.keySet().stream().anyMatch(this::isOpen);
  }

  private Claim claim(Target grant) {
    return claims.getOrDefault(grant, Claim.none(grant));
  }

  private boolean isRevoked(Target target) {
    return revokes.containsKey(new Target(change.patient(), "", ""))
        || revokes.containsKey(new Target(change.patient(), target.app(), ""));
  }

  private boolean isLive(Target grant) {
    return state(grant).ticket() != null;
  }

  private GrantState state(Target grant) {
    return Objects.requireNonNull(states.get(grant));
  }

  private List<Target> liveGrants() {
    return listed().stream().filter(ListedGrant::live).map(ListedGrant::target).toList();
  }

  private List<ListedGrant> listed() {
    if (listed == null) {
      listed = await(client.grantsOf(new Target(change.patient(), "", "")));
      for (ListedGrant one : listed) {
        states.putIfAbsent(one.target(), new GrantState(one.epoch(), one.live() ? "" : null));
      }
    }
    return listed;
  }

  /** Only the Consents of this run are reported on. */
  private void report(Consent consent, Outcome.Kind kind, @Nullable Target grant, String why) {
    Given given = newestGiven.get(consent.id());
    if (given != null) {
      unmet.add(new Unmet(given.place(), kind, grant, why));
    }
  }

  private static Restriction withdrawal(Consent consent, Target grant) {
    return new Restriction(consent.id(), grant, Instant.EPOCH);
  }

  private static Restriction denial(Consent consent, Denial denial) {
    return new Restriction(consent.id(), denial, consent.decided().last());
  }
}
