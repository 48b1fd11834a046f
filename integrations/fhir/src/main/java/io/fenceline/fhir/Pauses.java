package io.fenceline.fhir;

import io.fenceline.fhir.PatientRecord.Claim;
import io.fenceline.fhir.PatientRecord.Hold;
import io.fenceline.fhir.Pause.Kind;
import io.fenceline.fhir.Pause.Stage;
import io.fenceline.fhir.Plan.Wanted;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The grants of one patient that a {@link Plan} leaves in doubt, and that are therefore to be held.
 * Making this changes nothing.
 *
 * <p>It is worked out anew from the record in every run, so a hold lasts exactly as long as its
 * cause. A cause that only some runs can see lasts while its pause is on record.
 */
final class Pauses {
  /** Each pause, and the place of its Consent if that is of this run. */
  final Map<Pause, Optional<String>> all = new LinkedHashMap<>();

  /** Withdrawn grants that a newer consent gives. It must not bring their old tickets back. */
  final Set<Target> givenAnew = new LinkedHashSet<>();

  private final Plan plan;
  private final Holdings held;
  private final Doubts doubts;

  /** Only those of the open writes. */
  Pauses(Plan plan, Doubts doubts) {
    this.plan = plan;
    this.doubts = doubts;
    held = plan.held;
    doubts.writes().forEach(this::ofOpenWrite);
  }

  /** Takes the places of the refused denials that are of this run, by id. */
  Pauses(Plan plan, Doubts doubts, SourceFacts.Source source, Map<String, String> refusedAt) {
    this(plan, doubts);
    plan.revokes.keySet().forEach(target -> ofWithdrawal(target, source));
    plan.putOff.forEach(this::ofMissingPage);
    List.copyOf(held.claims.keySet()).forEach(this::ofDispute);
    ofWiderGrants();
    doubts.denials().forEach((id, one) -> ofRefusal(one, Optional.ofNullable(refusedAt.get(id))));
    plan.givers.forEach(this::ofRestampedPermit);
    plan.givers.forEach(this::ofSuccessor);
    plan.givers.forEach(this::ofOlderPermits);
    plan.givers.forEach(this::ofMissedPermits);
    ofFormerNames();
    doubts.pauses().stream()
        .filter(this::awaitsItsPermit)
        .forEach(known -> all.putIfAbsent(known, Optional.empty()));
  }

  /**
   * After a recovery, a permit in doubt gives nothing until it is read again, and its grant lives
   * on.
   */
  private boolean awaitsItsPermit(Pause known) {
    return (known.kind() == Kind.RESTAMPED
            || (known.kind() == Kind.REFUSED && doubts.denials().containsKey(known.id())))
        && plan.change
            .after()
            .notReadAgain()
            .anyMatch(old -> old.gives(known.grant(), plan.change.now()))
        && held.isLiveIn(known.grant(), known.epoch())
        && staysUnwanted(known.grant());
  }

  /** Two writes may each take one of a grant's two permits away, and neither sees the other's. */
  private void ofOpenWrite(String id, OpenWrite write) {
    for (Claim take : write.takes()) {
      if (held.isLiveIn(take.target(), take.epoch()) && !outlives(take.target(), write)) {
        ask(Kind.UNCOMMITTED, take.target(), id, Instant.EPOCH, Optional.empty());
      }
    }
    plan.givers.forEach((grant, givers) -> {
      Instant ends = Objects.requireNonNull(plan.wanted.get(grant)).permit().ends();
      List<Wanted> longest = givers.stream().filter(one -> !one.permit().endsBefore(ends)).toList();
      if (longest.stream().anyMatch(one -> write.weakens(one.consent(), one.permit()))
          && longest.stream().allMatch(this::isWeakened)) {
        ask(Kind.UNCOMMITTED, grant, id, Instant.EPOCH, Optional.empty());
      }
    });
  }

  /** Whether another, later Consent gives all of the grant, whatever becomes of the write. */
  private boolean outlives(Target grant, OpenWrite write) {
    return plan.givers.getOrDefault(grant, List.of()).stream()
        .filter(giver -> !isWeakened(giver) && !giver.permit().endsBefore(held.state(grant).ends()))
        .anyMatch(giver -> write.precedes(giver.consent()));
  }

  private boolean isWeakened(Wanted giver) {
    return doubts.writes().values().stream()
        .anyMatch(write -> write.weakens(giver.consent(), giver.permit()));
  }

  /** A denial has no replacement, since only a later permit wins over it. */
  private void ofWithdrawal(Target grant, SourceFacts.Source source) {
    if (grant.scope().isEmpty() || (plan.isDeniedAnew(grant) && !plan.age.isTooOldFor(grant))) {
      return;
    }
    Optional<Consent> by =
        plan.inEffect.stream()
            .filter(one ->
                plan.decisions.withdrawsByAnyName(one, grant) && plan.findings.isOfThisRun(one))
            .max(Comparator.comparing(one -> plan.change.withdrawal(one, grant).decided()));
    Optional<Pause> known = onRecord(Kind.WITHDRAWN, grant).findAny();
    if (known.isPresent()) {
      boolean isSettled = source == SourceFacts.Source.WHOLE && !plan.age.isTooOldFor(grant);
      if (known.get().stands() && !isSettled) {
        all.put(bridged(known.get()), Optional.empty());
      }
    } else if (by.isPresent()
        && source == SourceFacts.Source.PERHAPS_A_PART
        && held.isLive(grant)) {
      Instant decided = plan.change.withdrawal(by.get(), grant).decided();
      // Of a deletion that states no time, it is known only that it came before this load.
      Instant latest = decided.equals(Instant.EPOCH) ? plan.change.now() : decided;
      ask(
          Kind.WITHDRAWN,
          grant,
          by.get(),
          Bridges.endOf(plan, grant, latest, one -> !one.id().equals(by.get().id())));
    }
  }

  /**
   * A permit that is dated after a held withdrawal is a new consent, unless the files show that the
   * withdrawn Consent had a replacement, or lack a page that may.
   */
  private void ofSuccessor(Target grant, List<Wanted> givers) {
    onRecord(Kind.WITHDRAWN, grant)
        .filter(withdrawal -> givers.stream().noneMatch(one -> replaces(one.consent(), withdrawal)))
        .filter(withdrawal -> bridged(withdrawal).equals(withdrawal))
        .forEach(withdrawal -> {
          all.put(withdrawal, Optional.empty());
          if (plan.facts.source() != SourceFacts.Source.LACKS_PAGES) {
            givenAnew.add(grant);
          }
        });
  }

  /**
   * It counts only what this run learns, since a later version may stamp an old withdrawal anew.
   */
  private Pause bridged(Pause withdrawal) {
    Target grant = withdrawal.grant();
    Instant withdrawn = timeOf(withdrawal);
    Instant end =
        Bridges.endOf(
            plan,
            grant,
            withdrawn,
            one -> !one.id().equals(withdrawal.id()) && plan.isNew(one, grant));
    return end.equals(withdrawn) ? withdrawal : withdrawal.dated(end);
  }

  /**
   * Holds a withdrawn Consent's grant if it rests only on older permits, whose own withdrawals may
   * be on a missing page, or may have been written after they were read. A later export tells.
   */
  private void ofOlderPermits(Target grant, List<Wanted> givers) {
    Export export = plan.facts.export();
    boolean isRead = givers.stream().map(Wanted::consent).anyMatch(plan.findings::isOfThisRun);
    for (Consent taker : plan.inEffect) {
      if (!taker.withdrawn().contains(grant)
          || !held.isLive(grant)
          || !givers.stream()
              .allMatch(
                  one -> one.consent().version().written().isBefore(taker.decided().first()))) {
        continue;
      }
      boolean overlaps = export.mayOverlap(taker.version());
      boolean isSettled =
          isRead
              && (!plan.isOfFiles()
                  || plan.facts.releases()
                  || (!overlaps && !export.asOf().isBefore(taker.version().written())));
      Optional<Pause> known =
          onRecord(Kind.LACKS_PAGE, grant).filter(one -> one.id().equals(taker.id())).findAny();
      boolean mayLack =
          (isRead && overlaps) || plan.facts.source() == SourceFacts.Source.LACKS_PAGES;
      if (known.isPresent() && !isSettled) {
        all.put(known.get(), placeOf(taker));
      } else if (!isSettled && mayLack && plan.change.advances(taker.id())) {
        ask(Kind.LACKS_PAGE, grant, taker, plan.change.now());
      }
    }
  }

  /** A permit that ends sooner is not enough, since the grant would outlast it. */
  private void ofMissedPermits(Target grant, List<Wanted> any) {
    Instant ends = Objects.requireNonNull(plan.wanted.get(grant)).permit().ends();
    List<Wanted> givers = any.stream().filter(one -> !one.permit().endsBefore(ends)).toList();
    if (givers.stream().allMatch(one -> plan.absences.isMissed(one.consent(), grant))) {
      for (Wanted giver : givers) {
        Pause pause =
            pause(Kind.DISPUTED, grant, giver.consent().id(), giver.consent().version().written());
        all.put(pause, plan.change.given().stream().findFirst().map(Given::place));
        if (pause.stands() && !plan.facts.releases()) {
          plan.change.given().stream()
              .limit(1)
              .forEach(
                  one -> plan.findings.report(one, Outcome.Kind.REFUSED, null, Absences.MISSED));
        }
      }
    }
  }

  /**
   * Holds what a withdrawal or a denial covers only if a corrected pair of names was right after
   * all.
   */
  private void ofFormerNames() {
    Decisions wider = plan.decisions.withCorrectedNames().orElse(null);
    if (wider == null) {
      return;
    }
    for (Target grant : held.liveGrants()) {
      List<Wanted> givers = plan.givers.getOrDefault(grant, List.of());
      for (int i = 0; i < wider.inEffect.size(); i++) {
        Consent consent = plan.inEffect.get(i);
        boolean denies =
            wider.inEffect.get(i).denies(grant)
                && !consent.denies(grant)
                && givers.stream().allMatch(one -> wider.isDenied(one.consent(), grant));
        boolean withdraws =
            wider.withdrawsByAnyName(consent, grant)
                && !plan.decisions.withdrawsByAnyName(consent, grant)
                && wider.underEachName(grant).noneMatch(plan.wanted::containsKey);
        if ((denies || withdraws)
            && !plan.ends(grant)
            && (plan.change.advances(consent.id())
                || onRecord(Kind.DISPUTED, grant).anyMatch(one -> one.id().equals(consent.id())))) {
          ask(Kind.DISPUTED, grant, consent, consent.version().dated().first());
        }
      }
    }
  }

  private boolean replaces(Consent permit, Pause withdrawal) {
    return !permit.id().equals(withdrawal.id())
        && !permit.decided().first().isAfter(timeOf(withdrawal));
  }

  /** An earlier release left the hold of a deletion undated, and placed it as it loaded that. */
  private Instant timeOf(Pause withdrawal) {
    return withdrawal.dated().equals(Instant.EPOCH) ? held.placed(withdrawal) : withdrawal.dated();
  }

  /**
   * A grant has one such pause. If that was lifted by hand, only a new withdrawal holds it again.
   */
  private void ofMissingPage(Target revoke) {
    Instant now = plan.change.now();
    for (Target grant : held.liveGrants()) {
      if (RevokeHistory.covers(revoke, grant)) {
        boolean anew = plan.age.learnsOfAWithdrawal(grant);
        Pause pause =
            onRecord(Kind.LACKS_PAGE, grant)
                .filter(known -> known.stands() || !anew)
                .max(Comparator.comparing(Pause::stands))
                .map(
                    known -> anew || known.dated().equals(Instant.EPOCH) ? known.dated(now) : known)
                .orElseGet(() -> fresh(Kind.LACKS_PAGE, grant, "", now, Stage.ASKED));
        all.keySet().removeIf(one -> one.kind() == Kind.LACKS_PAGE && one.grant().equals(grant));
        all.put(pause, Optional.of(plan.change.firstPlace()));
      }
    }
  }

  /**
   * A disputed end holds nothing until it has passed, and nor does closing a permit that was over.
   */
  private void ofDispute(Target grant) {
    if (!held.isOpen(grant) || held.claim(grant).hold() != Hold.DISPUTED || !staysUnwanted(grant)) {
      return;
    }
    plan.decisions.underEachName(grant).forEach(named -> ofDispute(grant, named));
  }

  private void ofDispute(Target grant, Target named) {
    boolean isOwnName = named.app().equals(References.versionless(grant.app()));
    for (Consent consent : plan.inEffect) {
      boolean takesAway =
          isOwnName
              ? consent.withdrawn().contains(named)
                  || consent.denies(grant)
                  || consent
                      .permit(named)
                      .filter(one -> !one.isInForce(plan.change.now()))
                      .isPresent()
              : consent.withdrawn().contains(named) && !plan.isWantedByAnyName(grant);
      if (takesAway) {
        Pause pause = pause(Kind.DISPUTED, grant, consent.id(), consent.version().dated().first());
        boolean onlyCloses =
            consent.withdrawn().contains(named)
                && !consent.denies(grant)
                && !doubts.pauses().contains(pause)
                && plan.change.withdrawal(consent, named).hadRunOut();
        all.put(onlyCloses ? pause.at(Stage.RELEASED) : pause, placeOf(consent));
      }
    }
  }

  private void ofWiderGrants() {
    for (Consent consent : plan.inEffect) {
      Stream<Target> known =
          doubts.pauses().stream()
              .filter(one -> one.kind() == Kind.TOO_WIDE && one.id().equals(consent.id()))
              .filter(one -> held.isLiveIn(one.grant(), one.epoch()))
              .map(Pause::grant);
      Stream.concat(known, plan.tooWide.getOrDefault(consent.id(), List.of()).stream())
          .filter(grant -> consent.denies(grant) && staysUnwanted(grant))
          .forEach(grant -> ask(Kind.TOO_WIDE, grant, consent, consent.version().dated().first()));
    }
  }

  private void ofRefusal(RefusedDenial denial, Optional<String> place) {
    if (!denial.until().isAfter(plan.change.now())) {
      return;
    }
    Stream<Target> unwanted =
        held.liveGrants().stream()
            .filter(this::staysUnwanted)
            .filter(grant ->
                !denial.onlyWithdraws()
                    || !held.isMadeAgainSince(grant, denial.version().updated()))
            .filter(grant ->
                held.isDatedInDoubt(grant)
                    || held.isDatedBefore(
                        grant, denial.loaded().plusSeconds(ConsentReader.CLOCK_SLACK_SECONDS)));
    Stream<Target> permittedEarlier =
        plan.givers.entrySet().stream()
            .filter(one ->
                one.getValue().stream()
                    .noneMatch(by -> by.consent().decided().first().isAfter(denial.decided())))
            .map(Map.Entry::getKey);
    Stream.concat(unwanted, permittedEarlier)
        .filter(grant -> plan.decisions.underEachName(grant).anyMatch(denial::touches))
        .forEach(grant -> ask(Kind.REFUSED, grant, denial.id(), denial.loaded(), place));
  }

  /**
   * Only a date that an export may have stamped puts these permits after a denial or a withdrawal.
   */
  private void ofRestampedPermit(Target grant, List<Wanted> givers) {
    Change change = plan.change;
    if (!held.isClaimed(grant)
        || !givers.stream().allMatch(one -> change.after().isDatedOnly(one.consent()))) {
      return;
    }
    for (Wanted giver : givers) {
      Consent permit = giver.consent();
      plan.inEffect.stream()
          .filter(one -> one.denies(grant))
          .forEach(denial -> ask(Kind.RESTAMPED, grant, permit, denial.version().dated().first()));
    }
    List<Consent> undoing =
        givers.stream()
            .map(Wanted::consent)
            .filter(permit ->
                change.undoesByDateAlone(permit, grant)
                    || find(Kind.RESTAMPED, grant, permit.id(), Instant.MIN).isPresent())
            .toList();
    if (undoing.size() == givers.size()) {
      undoing.forEach(permit -> ask(Kind.RESTAMPED, grant, permit, Instant.MIN));
    }
  }

  private boolean staysUnwanted(Target grant) {
    return held.isLive(grant) && !plan.wanted.containsKey(grant) && !plan.ends(grant);
  }

  private Optional<String> placeOf(Consent consent) {
    return plan.findings.isOfThisRun(consent)
        ? Optional.of(plan.findings.placeOf(consent, ""))
        : Optional.empty();
  }

  private void ask(Kind kind, Target grant, Consent by, Instant dated) {
    ask(kind, grant, by.id(), dated, placeOf(by));
  }

  private void ask(Kind kind, Target grant, String id, Instant dated, Optional<String> place) {
    all.put(pause(kind, grant, id, dated), place);
  }

  /** The one that is on record for this doubt, or else a new one. */
  private Pause pause(Kind kind, Target grant, String id, Instant dated) {
    int epoch = held.state(grant).epoch();
    Optional<Pause> known = find(kind, grant, id, dated);
    Stage stage = known.filter(one -> !one.stands()).map(Pause::stage).orElse(Stage.ASKED);
    return known
        .filter(one -> one.epoch() == epoch)
        .orElseGet(() -> fresh(kind, grant, id, dated, stage));
  }

  private Pause fresh(Kind kind, Target grant, String id, Instant dated, Stage stage) {
    int epoch = held.state(grant).epoch();
    return new Pause(kind, grant, epoch, id, dated, UUID.randomUUID().toString(), stage);
  }

  /** A doubt about a permit outlasts the ticket, since the permit would give the next one too. */
  private Optional<Pause> find(Kind kind, Target grant, String id, Instant dated) {
    return Stream.concat(all.keySet().stream(), doubts.pauses().stream())
        .filter(one -> one.kind() == kind && one.grant().equals(grant))
        .filter(one -> one.id().equals(id))
        .filter(
            one -> kind == Kind.RESTAMPED ? one.dated().equals(dated) : !dated.isAfter(one.dated()))
        .filter(one -> kind == Kind.RESTAMPED || one.epoch() == held.state(grant).epoch())
        .findFirst();
  }

  private Stream<Pause> onRecord(Kind kind, Target grant) {
    return doubts.pauses().stream()
        .filter(one -> one.kind() == kind && one.grant().equals(grant))
        .filter(one -> one.epoch() == held.state(grant).epoch());
  }
}
