package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Hold;
import io.fenceline.client.Problem;
import io.fenceline.fhir.Pause.Kind;
import io.fenceline.fhir.Pause.Stage;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the log's holds follow the {@link Pause}s on patients' records, for one run.
 *
 * <p>A pause takes the place of a revoke only while the log takes holds, and has not refused that
 * one. So a refused hold never drops a withdrawal.
 */
final class HoldKeeper {
  /**
   * What one step does about holds.
   *
   * @param doubts for its record
   * @param open the ids of the patient's holds by their keys, as listed after the record was read
   * @param places of the pauses to be named, by their keys
   * @param again whether the patient needs another plan once this one's revokes are made
   */
  record Work(
      Doubts doubts,
      Map<String, Long> open,
      List<Pause> toPlace,
      Map<String, String> places,
      boolean again) {
    static Work none(Doubts doubts) {
      return new Work(doubts, Map.of(), List.of(), Map.of(), false);
    }

    List<Long> toLift() {
      Map<String, Long> stale = new HashMap<>(open);
      doubts.pauses().stream().filter(Pause::stands).map(Pause::key).forEach(stale::remove);
      return List.copyOf(stale.values());
    }
  }

  private static final String NO_HOLDS_YET =
      "nothing is held before 'fenceline hold fleet-upgraded', so a grant STAYS LIVE though ";

  private final FencelineClient client;
  private final SourceFacts facts;
  private final Outcome outcome;
  private final Set<Target> refused = ConcurrentHashMap.newKeySet();

  /** By patient, the doubts for which the latest plan can place no hold. */
  private final Map<String, KeptDoubts.Kept> unheld = new ConcurrentHashMap<>();

  private volatile boolean holdsAreOff;

  HoldKeeper(FencelineClient client, SourceFacts facts, Outcome outcome) {
    this.client = client;
    this.facts = facts;
    this.outcome = outcome;
  }

  /**
   * For a plan of versions that are stored.
   *
   * @param denials the patient's refused ones, with their places
   * @param expectsHolds whether to look for holds even if nothing points to one
   */
  Work plan(Plan plan, Map<RefusedDenial, String> denials, boolean expectsHolds) {
    PatientRecord record = plan.change.after();
    Doubts doubts = record.doubts().withDenials(List.copyOf(denials.keySet()), plan.change);
    Map<String, String> refusedAt = new HashMap<>();
    denials.forEach((denial, place) -> refusedAt.put(denial.id(), place));
    Pauses pauses = new Pauses(plan, doubts, plan.facts.source(), refusedAt);
    unheld.remove(plan.change.patient());
    if (doubts.equals(Doubts.NONE)
        && pauses.all.isEmpty()
        && !expectsHolds
        && !plan.held.showsAHold()) {
      return Work.none(doubts);
    }
    Map<String, Long> open = list(plan.change.patient());
    if (open == null) {
      pauses.all.forEach((pause, place) -> place.ifPresent(at -> reportUnheld(plan, pause, at)));
      revokeUnheld(plan, grant -> true);
      noteUnheld(plan, pauses, doubts.denials(), grant -> true);
      return Work.none(record.doubts());
    }
    List<Pause> kept = new ArrayList<>();
    Map<String, String> places = new HashMap<>();
    pauses.all.forEach((asked, place) -> {
      if (!refused.contains(asked.grant()) || pauses.givenAnew.contains(asked.grant())) {
        Pause pause = advanced(asked, open.containsKey(asked.key()), place.isPresent());
        kept.add(pause);
        // No hold begins in silence, even if its Consent is not of this run.
        if (place.isPresent() || !doubts.pauses().contains(asked)) {
          places.put(pause.key(), place.orElse(plan.change.firstPlace()));
        }
        if (pause.kind() == Kind.WITHDRAWN) {
          plan.revokes.remove(pause.grant());
          // A request for the grant would turn the hold into a revoke.
          plan.grants.removeIf(one -> one.target().equals(pause.grant()) && pause.stands());
        }
      }
    });
    revokeUnheld(plan, refused::contains);
    noteUnheld(plan, pauses, Map.of(), refused::contains);
    for (Target grant : pauses.givenAnew) {
      plan.revokes.put(grant, plan.held.isLive(grant) ? 1 : 0);
    }
    List<Pause> toPlace =
        missing(kept, open).stream().filter(one -> !plan.ends(one.grant())).toList();
    return new Work(doubts.withPauses(kept), open, toPlace, places, !pauses.givenAnew.isEmpty());
  }

  /**
   * A withdrawal stops access even if it cannot be held. Only an export that lacks a page names its
   * grants and leaves them.
   */
  private void revokeUnheld(Plan plan, Predicate<Target> cannotHold) {
    if (facts.source() != SourceFacts.Source.LACKS_PAGES) {
      plan.putOff.stream().filter(cannotHold).forEach(grant -> plan.revokes.put(grant, 1));
    }
  }

  private void noteUnheld(
      Plan plan, Pauses pauses, Map<String, RefusedDenial> denials, Predicate<Target> cannotHold) {
    List<Pause> left = new ArrayList<>();
    pauses.all.forEach((pause, place) -> {
      if ((pause.kind().awaitsAPerson() || pause.kind() == Kind.LACKS_PAGE)
          && cannotHold.test(pause.grant())
          && !plan.ends(pause.grant())) {
        left.add(advanced(pause, false, place.isPresent()));
      }
    });
    if (!left.isEmpty() || !denials.isEmpty()) {
      unheld.put(plan.change.patient(), KeptDoubts.Kept.of(left, denials, plan.change.after()));
    }
  }

  /** Call before the plan's record is written, since a repeat may not see the same doubts. */
  void keepUnheld(Plan plan) {
    KeptDoubts.Kept doubts = unheld.get(plan.change.patient());
    if (doubts != null && !new KeptDoubts(client).keep(plan.change.patient(), doubts)) {
      String why = "the log has no room for more doubts, so load this again once it takes holds";
      plan.findings.unmet.add(
          new Outcome.Unmet(plan.change.firstPlace(), Outcome.Kind.DOUBTFUL, null, why));
    }
  }

  boolean leavesUnheld(String patient) {
    return unheld.containsKey(patient);
  }

  Set<String> patientsAwaitingAnExport() {
    Set<String> patients = new HashSet<>();
    for (Kind kind : takesHolds() ? List.of(Kind.WITHDRAWN, Kind.LACKS_PAGE) : List.<Kind>of()) {
      for (Long after = 0L; after != null; ) {
        Hold.Page page = await(client.holds(after, kind.caseReference()));
        page.holds().stream()
            .filter(hold -> hold.reason().startsWith(kind.why))
            .forEach(hold -> patients.add(hold.target().patient()));
        after = page.next();
      }
    }
    return patients;
  }

  boolean foundHoldsOff() {
    return holdsAreOff;
  }

  boolean takesHolds() {
    return list("(any patient)") != null;
  }

  /** A plan names the other doubts by itself. */
  private void reportUnheld(Plan plan, Pause pause, String place) {
    if ((pause.kind() == Kind.REFUSED || pause.kind() == Kind.RESTAMPED)
        && advanced(pause, false, true).stands()) {
      String why = NO_HOLDS_YET + pause.kind().why + "; revoke it, or declare that to hold it";
      plan.findings.unmet.add(new Outcome.Unmet(place, Outcome.Kind.DOUBTFUL, null, why));
    }
  }

  /**
   * For a write that has yet to commit. It lifts nothing, since it makes no revoke that may be
   * owed. A grant that the log will not hold is revoked after the commit like the others.
   *
   * @param asStored plans for the record without that write
   */
  Work plan(OpenWrite.Name name, Plan ifCommitted, Supplier<Plan> asStored) {
    Doubts before = ifCommitted.change.before().doubts();
    Map<String, Long> open = list(ifCommitted.change.patient());
    OpenWrite write = OpenWrite.of(name, ifCommitted);
    if (open == null || write == null) {
      return Work.none(before);
    }
    Doubts doubts = before.withWrite(name.id(), write);
    List<Pause> asked = List.copyOf(new Pauses(asStored.get(), doubts).all.keySet());
    List<Pause> kept = Stream.concat(before.pauses().stream(), asked.stream()).distinct().toList();
    List<Pause> toPlace =
        missing(asked, open).stream().filter(one -> !refused.contains(one.grant())).toList();
    return new Work(doubts.withPauses(kept), Map.of(), toPlace, Map.of(), false);
  }

  /**
   * Call once the record is written. Another run may have placed a hold that this one has dropped,
   * after the listing and before the write. That run then saw no change, and so leaves the lift to
   * this one.
   */
  Work afterWriting(Change change, Work work) {
    Set<String> known = new HashSet<>(work.open.keySet());
    work.doubts.pauses().stream().filter(Pause::stands).map(Pause::key).forEach(known::add);
    boolean unseen =
        change.before().doubts().pauses().stream()
            .anyMatch(old -> old.stands() && !known.contains(old.key()));
    Map<String, Long> open = unseen ? list(change.patient()) : null;
    return open == null ? work : new Work(work.doubts, open, work.toPlace, work.places, work.again);
  }

  private static List<Pause> missing(List<Pause> pauses, Map<String, Long> open) {
    return pauses.stream().filter(one -> one.stands() && !open.containsKey(one.key())).toList();
  }

  private Pause advanced(Pause pause, boolean isOpen, boolean ofThisRun) {
    if (!pause.kind().awaitsAPerson() || !pause.stands()) {
      return pause;
    }
    boolean overruled = pause.kind() == Kind.RESTAMPED && facts.overrules().test(pause.id());
    if ((ofThisRun && (overruled || facts.releases()))
        || (pause.stage() == Stage.PLACED && !isOpen)) {
      return pause.at(Stage.RELEASED);
    }
    return isOpen ? pause.at(Stage.PLACED) : pause;
  }

  /** Null if the log takes no holds. */
  private @Nullable Map<String, Long> list(String patient) {
    if (holdsAreOff) {
      return null;
    }
    Map<String, Long> open = new HashMap<>();
    try {
      await(client.holdsOf(patient))
          .forEach(hold ->
              Pause.keyOf(hold)
                  .ifPresent(key -> {
                    // Two tokens may each have placed it. The second then counts as one that
                    // nothing asks for.
                    open.put(open.containsKey(key) ? "copy " + hold.id() : key, hold.id());
                  }));
      return open;
    } catch (FencelineException failure) {
      if (!HoldsRequired.areOff(failure)) {
        throw failure;
      }
      holdsAreOff = true;
      return null;
    }
  }

  /** Returns the stage that each has reached, which is still the first if the log refused it. */
  Map<Pause, Stage> place(List<Pause> pauses) {
    Map<Pause, Stage> reached = new HashMap<>();
    for (List<Pause> batch : Batches.ofTargets(pauses)) {
      var calls = batch.stream().map(this::begin).toList().iterator();
      batch.forEach(pause -> reached.put(pause, outcomeOf(pause, calls.next())));
    }
    return reached;
  }

  /**
   * A request to grant turns a withdrawal's hold into a revoke, and a failed write's may come after
   * its lift. So neither may meet a newer grant.
   */
  private CompletableFuture<Long> begin(Pause one) {
    return one.kind() == Kind.WITHDRAWN || one.kind() == Kind.UNCOMMITTED
        ? client.beginHoldIn(one.grant(), one.epoch(), one.caseReference(), one.reason(), one.key())
        : client.beginHold(one.grant(), one.caseReference(), one.reason(), one.key());
  }

  private Stage outcomeOf(Pause pause, CompletableFuture<Long> call) {
    try {
      outcome.holdAccepted(await(call));
      return Stage.PLACED;
    } catch (FencelineException failure) {
      if (failure.problem().is(Problem.Kind.NOT_DONE)) {
        return Stage.RELEASED;
      }
      if (!failure.problem().is(Problem.Kind.INVALID)
          && !failure.problem().is(Problem.Kind.HOLDS_OFF)) {
        throw failure;
      }
      refused.add(pause.grant());
      return Stage.ASKED;
    }
  }

  void lift(List<Long> holds) {
    for (List<Long> batch : Batches.ofTargets(holds)) {
      for (var call :
          batch.stream().map(id -> client.beginLift(id, "the doubt is settled")).toList()) {
        try {
          await(call);
        } catch (FencelineException failure) {
          if (!failure.problem().is(Problem.Kind.NOT_DONE)) {
            throw failure;
          }
        }
      }
    }
  }

  /** Tells of the holds that stand, or would. */
  void report(Work work) {
    for (Pause pause : work.doubts.pauses()) {
      String place = work.places.get(pause.key());
      if (place != null && pause.stands() && !refused.contains(pause.grant())) {
        outcome.held(
            new Outcome.Held(
                place, pause.grant(), pause.kind().why, pause.kind() == Kind.WITHDRAWN));
      }
    }
  }

  /** Names the grants in doubt that the log would not hold. */
  void reportRefusals(Work work) {
    for (Pause pause : work.toPlace) {
      if (refused.contains(pause.grant()) && pause.kind().awaitsAPerson()) {
        String why = "the log refuses to hold a grant, which STAYS LIVE though " + pause.kind().why;
        outcome.unmet(
            new Outcome.Unmet(
                work.places.getOrDefault(pause.key(), Change.NO_PLACE),
                Outcome.Kind.DOUBTFUL,
                null,
                why));
      }
    }
  }
}
