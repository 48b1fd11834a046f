package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;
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
import io.fenceline.receipt.Target;
import java.time.Instant;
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
 * denial claims the live grants that it names once, when it is first seen, so that reading it again
 * cannot end a grant that someone has made since.
 */
final class Plan {
  /**
   * A patient's record before and after some versions are added.
   *
   * @param given those versions, oldest first
   */
  record Change(String patient, PatientRecord before, PatientRecord after, List<Given> given) {}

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
  private final Instant now;
  private final List<Consent> inEffect;
  private final Map<Target, GrantState> states = new HashMap<>();
  private final Map<String, Given> newestGiven = new HashMap<>();
  private final Set<Restriction> seen = new HashSet<>();
  private final Map<Target, Wanted> wanted = new LinkedHashMap<>();
  private @Nullable List<ListedGrant> listed;

  /** Takes the state of every grant that the record has a claim for. */
  Plan(
      FencelineClient client,
      Change change,
      Map<Target, GrantState> lookedUp,
      Reconciler.MayExtend mayExtend,
      Instant now) {
    this.client = client;
    this.history = new RevokeHistory(client);
    this.change = change;
    this.now = now;
    inEffect = change.after.inEffect(now);
    claims = change.after.claimsByTarget();
    claims.keySet().forEach(target -> states.put(target, lookedUp.get(target)));
    change.given.forEach(given -> newestGiven.put(given.consent().id(), given));
    for (Consent known : change.before.inEffect(now)) {
      known.withdrawn().forEach(target -> seen.add(withdrawal(known, target)));
      known.denials().forEach(denial -> seen.add(denial(known, denial)));
    }
    inEffect.forEach(consent -> consent.permits().forEach(permit -> weigh(consent, permit)));
    wanted.values().forEach(one -> planGrant(one, mayExtend.test(one.consent.id())));
    for (Consent consent : inEffect) {
      consent.withdrawn().forEach(target -> planWithdrawal(consent, target));
      consent.denials().forEach(denial -> planDenial(consent, denial));
    }
    claims.values().forEach(this::revokeUnlessWanted);
    change.given.forEach(this::explain);
  }

  /** The place of a version that names this grant, or else of any. */
  String placeOf(Target grant) {
    Wanted by = wanted.get(grant);
    Given first = change.given.get(0);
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
    } else if (!isLive(target) || claim(target).epoch() == state(target).epoch()) {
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

  private void planGrant(Wanted one, boolean mayExtend) {
    Target target = one.permit.target();
    GrantState state = state(target);
    Instant ends = state.ends();
    Grant grant = new Grant(target, state.epoch()).until(one.permit.ends());
    claimNow(target);
    doubtLookalikes(one.consent, target);
    if (!isLive(target)) {
      grants.add(grant);
    } else if (one.permit.endsBefore(ends)) {
      earlierEnds.add(grant);
    } else if (ends != null && !ends.equals(grant.ends())) {
      if (mayExtend || claim(target).ends().contains(ends)) {
        grants.add(grant.extending(ends));
      } else {
        report(one.consent, REFUSED, target, "the grant keeps its earlier end, " + ends);
      }
    }
  }

  private void planWithdrawal(Consent consent, Target target) {
    if (!seen.add(withdrawal(consent, target)) || wanted.containsKey(target)) {
      return;
    }
    if (isLive(target)) {
      claimUnlessNewer(consent, target);
    } else if (target.app().contains("/")) {
      // Release 0.2.0 took a reference to a version for an app's name.
      liveGrants().stream()
          .filter(live -> References.versionless(live.app()).equals(target.app()))
          .filter(live -> live.scope().equals(target.scope()))
          .forEach(live -> claimUnlessNewer(consent, live));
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
      if (isNew && denial.covers(live)) {
        claimUnlessNewer(consent, live);
      }
      if (!denial.covers(live) && (isNew || !isClaimed(live))) {
        String why =
            "Consent.provision.class is denied, but a live grant gives more than that type";
        String then = isClaimed(live) ? ", and ends whole" : "; deny the app, or revoke that grant";
        report(consent, REFUSED, null, why + then);
      } else if (!isClaimed(live)) {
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
    Target whole = new Target(change.patient, denial.app(), "");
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
    Target other = new Target("Patient/" + change.patient, "", "");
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
    Consent kept = change.after.consents().get(version.id());
    if (kept == null || kept.version().follows(version.version())) {
      return;
    }
    Consent known = change.before.consents().get(version.id());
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

  private boolean revives(Consent version, Consent known, Target grant) {
    Instant withdrawn = known.version().updated();
    return known.withdrawn().contains(grant)
        && !isLive(grant)
        && withdrawn != null
        && !version.decided().first().isAfter(withdrawn);
  }

  /** A grant that has been revoked since this version was written, and is live, is the newer. */
  private void claimUnlessNewer(Consent consent, Target live) {
    Instant written = consent.version().updated();
    if (written == null || state(live).epoch() == 0 || !history.wasRevokedSince(live, written)) {
      claimNow(live);
    }
  }

  private void claimNow(Target grant) {
    claims.put(grant, claim(grant).in(state(grant).epoch()));
  }

  private boolean isClaimed(Target grant) {
    return claim(grant).epoch() == state(grant).epoch();
  }

  private Claim claim(Target grant) {
    return claims.getOrDefault(grant, Claim.none(grant));
  }

  private boolean isRevoked(Target target) {
    return revokes.containsKey(new Target(change.patient, "", ""))
        || revokes.containsKey(new Target(change.patient, target.app(), ""));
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
      listed = await(client.grantsOf(new Target(change.patient, "", "")));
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
