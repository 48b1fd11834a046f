package io.fenceline.fhir;

import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What the log remembers of one patient's Consents.
 *
 * @param consents the newest version of each, by id
 * @param provisional for some, a still newer version that can only take away
 * @param claims one for each grant that any version has named or denied
 */
record PatientRecord(
    Map<String, Consent> consents, Map<String, Consent> provisional, List<Claim> claims) {
  static final PatientRecord EMPTY = new PatientRecord(Map.of(), Map.of(), List.of());

  /**
   * The Consents' hold on a grant. It is stored before the grant or revoke that it leads to, so
   * that the next run finishes whatever was interrupted.
   *
   * @param epoch in this epoch the grant is to be revoked unless a Consent gives it. A later one
   *     was begun by someone else's decision, and is left alone.
   * @param ends every end that a Consent has named for it, to tell them from ends set by others
   */
  record Claim(Target target, int epoch, SortedSet<Instant> ends) {
    static Claim none(Target target) {
      return new Claim(target, -1, new TreeSet<>());
    }

    Claim in(int claimed) {
      return new Claim(target, claimed, ends);
    }

    Claim with(Consent.Permit permit) {
      SortedSet<Instant> all = new TreeSet<>(ends);
      if (permit.ends() != null) {
        all.add(permit.ends());
      }
      return new Claim(target, epoch, all);
    }
  }

  /** The record once it has seen these versions, each of which has an id. */
  PatientRecord with(List<Consent> versions, Reconciler.MayExtend mayExtend, Instant now) {
    Map<Target, Claim> claimed = claimsByTarget();
    for (Consent version : versions) {
      version.withdrawn().forEach(target -> claimed.computeIfAbsent(target, Claim::none));
      for (Consent.Permit permit : version.permits()) {
        Target target = permit.target();
        claimed.put(target, claimed.getOrDefault(target, Claim.none(target)).with(permit));
      }
    }
    Map<String, Consent> firm = merged(consents, newest(versions, false, now), mayExtend, now);
    Map<String, Consent> limits = merged(provisional, newest(versions, true, now), mayExtend, now);
    for (Consent consent : firm.values()) {
      limits.computeIfPresent(
          consent.id(), (id, limit) -> limit.version().follows(consent.version()) ? limit : null);
    }
    return new PatientRecord(firm, limits, List.copyOf(claimed.values()));
  }

  /** A backup may lack a withdrawal, so nothing in it gives access until it is read again. */
  PatientRecord afterRestore(Instant now) {
    List<Consent> all = consents.values().stream().map(Consent::asProvisional).toList();
    return new PatientRecord(Map.of(), provisional, claims).with(all, id -> false, now);
  }

  /** What counts now. A Consent with a provisional version appears twice. */
  List<Consent> inEffect(Instant now) {
    List<Consent> all = new ArrayList<>();
    for (Consent consent : consents.values()) {
      Consent limit = provisional.get(consent.id());
      all.add(limit == null ? consent : consent.limitedBy(limit, now));
    }
    provisional.values().forEach(limit -> all.add(limit.withoutPermits()));
    List<Consent.Permit> twiceNamed =
        consents.values().stream()
            .flatMap(consent -> consent.permits().stream())
            .filter(permit -> !permit.alias().isEmpty())
            .toList();
    return all.stream().map(consent -> consent.denyingAliases(twiceNamed)).toList();
  }

  Map<Target, Claim> claimsByTarget() {
    Map<Target, Claim> byTarget = new LinkedHashMap<>();
    claims.forEach(claim -> byTarget.put(claim.target, claim));
    return byTarget;
  }

  private static Map<String, Consent> newest(
      List<Consent> versions, boolean provisional, Instant now) {
    Map<String, Consent> byId = new TreeMap<>();
    versions.stream()
        .filter(version -> version.provisional() == provisional)
        .forEach(version -> byId.merge(version.id(), version, (a, b) -> a.merge(b, false, now)));
    return byId;
  }

  private static Map<String, Consent> merged(
      Map<String, Consent> known,
      Map<String, Consent> given,
      Reconciler.MayExtend mayExtend,
      Instant now) {
    Map<String, Consent> all = new TreeMap<>(known);
    given.forEach((id, version) ->
        all.merge(
            id,
            version,
            (old, next) -> old.merge(next.unlessRestamped(old), mayExtend.test(id), now)));
    return all;
  }
}
