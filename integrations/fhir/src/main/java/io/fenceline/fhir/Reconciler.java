package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;
import static io.fenceline.fhir.Batches.untilDone;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Hold;
import io.fenceline.client.Problem;
import io.fenceline.fhir.Outcome.Unmet;
import io.fenceline.fhir.RecordStore.Stored;
import io.fenceline.fhir.RecordStore.Update;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run that adds versions of Consents to the log's records, and makes the grants follow.
 *
 * <p>For each patient it reads the record, makes a {@link Plan}, writes the record if nobody else
 * has meanwhile, and only then revokes and grants. If the record has changed again by then, it
 * starts over. So runs may overlap, fail and be repeated in any order.
 *
 * <p>A grant that is in doubt is held: see {@link Pauses}. A hold is lifted only after every revoke
 * and every other hold that the same record asks for, so access never returns in between.
 */
final class Reconciler {
  enum Mode {
    /** Changes nothing. */
    DRY_RUN,
    /** For versions that may yet be rolled back: holds what they take away. */
    HOLD,
    APPLY
  }

  /**
   * One attempt for one patient.
   *
   * @param next the record as it is to be
   * @param update null if the record stays as it is
   */
  private record Step(
      Stored<PatientRecord> stored,
      Plan plan,
      HoldKeeper.Work holds,
      PatientRecord next,
      @Nullable Update update) {
    String patient() {
      return stored.name();
    }

    boolean acts() {
      return !plan.revokes.isEmpty()
          || !plan.grants.isEmpty()
          || !plan.earlierEnds.isEmpty()
          || !holds.toPlace().isEmpty();
    }

    boolean isTooLarge() {
      return update != null && !(update.fits() && (update.leavesRoom() || !onlyAddsPermits()));
    }

    /** New Consents that take nothing away, and settle no doubt, can wait for room. */
    private boolean onlyAddsPermits() {
      Change change = plan.change;
      List<Consent> news =
          change.given().stream()
              .map(Given::consent)
              .filter(one -> change.advances(one.id()))
              .toList();
      Set<String> known = change.before().versions().map(Consent::id).collect(Collectors.toSet());
      return !news.isEmpty()
          && plan.revokes.isEmpty()
          && plan.earlierEnds.isEmpty()
          && holds.doubts().equals(Doubts.NONE)
          && change.before().doubts().equals(Doubts.NONE)
          && news.stream()
              .allMatch(one ->
                  !known.contains(one.id())
                      && one.denials().isEmpty()
                      && one.withdrawn().isEmpty());
    }
  }

  private final FencelineClient client;
  private final Mode mode;
  private final SourceFacts facts;
  private final Outcome outcome;
  private final OpenWrite.@Nullable Name write;
  private final HoldKeeper keeper;
  private final UnrecordedHolds unrecorded;
  private final RestoreGap gap;
  private final RecordStore<IdRecord> ids;
  private final RecordStore<PatientRecord> patients;

  /** By patient, the ids that are {@linkplain PatientRecord#isUnfinished marked} until the end. */
  private final Map<String, Set<String>> unfinished = new ConcurrentHashMap<>();

  /** By patient, the doubts that it adds to records. */
  private final Map<String, KeptDoubts.Kept> keptDoubts = new HashMap<>();

  /** The ids of the open writes that it has seen on records. */
  final Set<String> openWrites = ConcurrentHashMap.newKeySet();

  /** By patient, with their places. */
  private final Map<String, Map<RefusedDenial, String>> refusedDenials = new HashMap<>();

  /** The patients whose holds it looks at, even if their records ask for none. */
  private final Set<String> mayHaveHolds = ConcurrentHashMap.newKeySet();

  /** The patients who got a grant during this run, which is thus no longer their newest word. */
  private final Set<String> overtaken = ConcurrentHashMap.newKeySet();

  private final Set<String> toVisit = new HashSet<>();

  /** The ids of open writes that are known to be rolled back. */
  private final Set<String> forgotten = new HashSet<>();

  Reconciler(FencelineClient client, Mode mode, SourceFacts facts, Outcome outcome) {
    this(client, mode, facts, outcome, null);
  }

  /** For the versions of one transaction, unless its name is null. */
  Reconciler(
      FencelineClient client,
      Mode mode,
      SourceFacts facts,
      Outcome outcome,
      OpenWrite.@Nullable Name write) {
    this.write = write;
    keeper = new HoldKeeper(client, facts, outcome);
    unrecorded = new UnrecordedHolds(client);
    this.client = client;
    this.mode = mode;
    this.facts = facts;
    this.outcome = outcome;
    gap = new RestoreGap(client);
    ids = IdRecord.store(client);
    patients = PatientRecord.store(client);
  }

  /** Has {@link #run} hold whatever this may deny. */
  void doubt(RefusedDenial denial, String place) {
    refusedDenials
        .computeIfAbsent(denial.patient(), none -> new LinkedHashMap<>())
        .put(denial, place);
  }

  /**
   * Has {@link #run} also settle the holds of patients of whom a whole export has no Consent left.
   */
  void settleEveryHold() {
    visit(keeper.patientsAwaitingAnExport());
  }

  /** Has {@link #run} plan for these patients too, even if it has no Consent of theirs. */
  void visit(Set<String> some) {
    toVisit.addAll(some);
  }

  /** Returns once the log has accepted every change. */
  void run(List<Given> versions, Executor threads) {
    Queue<Given> named = new ConcurrentLinkedQueue<>();
    Map<String, List<Given>> byId = group(versions, Consent::id);
    for (Given given : byId.getOrDefault("", List.of())) {
      given.consent().identified().forEach(part -> named.add(given.with(part)));
    }
    byId.remove("");
    untilDone(byId.keySet(), threads, some -> findPatients(some, byId, named));
    Map<String, List<Given>> byPatient = group(named, Consent::patient);
    refusedDenials.keySet().forEach(patient -> byPatient.putIfAbsent(patient, List.of()));
    toVisit.forEach(patient -> byPatient.putIfAbsent(patient, List.of()));
    untilDone(byPatient.keySet(), threads, some -> reconcile(some, byPatient));
    outcome.finished();
    untilDone(unfinished.keySet(), threads, this::markFinished);
  }

  /**
   * Takes writes that were rolled back off the records, and gives what those then give.
   *
   * @return false if one is {@linkplain Retraction#isHiddenIn hidden}, and so must be tried again
   */
  boolean retract(List<Retraction> oldestFirst) {
    Map<String, List<Retraction>> newestFirst = new LinkedHashMap<>();
    for (Retraction one : oldestFirst) {
      newestFirst.computeIfAbsent(one.patient(), none -> new ArrayList<>()).add(0, one);
    }
    Set<String> hidden = new HashSet<>();
    untilDone(newestFirst.keySet(), Runnable::run, some -> takeBack(some, newestFirst, hidden));
    untilDone(newestFirst.keySet(), Runnable::run, some -> reconcile(some, Map.of()));
    return hidden.isEmpty();
  }

  boolean foundHoldsOff() {
    return keeper.foundHoldsOff();
  }

  Set<OpenWrite.Name> openWritesOf(String patient) {
    Set<OpenWrite.Name> names = new HashSet<>();
    Doubts doubts = patients.read(List.of(patient)).get(0).value().doubts();
    doubts.writes().forEach((id, one) -> names.add(new OpenWrite.Name(id, one.database())));
    unrecorded
        .of(patient, any -> true)
        .forEach(hold -> UnrecordedHolds.writeOf(hold).ifPresent(names::add));
    return names;
  }

  /**
   * Takes open writes that can no longer commit off a record, and lifts the holds that it then
   * lacks.
   */
  void forget(String patient, Collection<String> rolledBack) {
    forgotten.addAll(rolledBack);
    mayHaveHolds.add(patient);
    untilDone(List.of(patient), Runnable::run, some -> reconcile(some, Map.of()));
    keeper.lift(
        unrecorded.of(patient, one -> rolledBack.contains(one.id())).stream()
            .map(Hold::id)
            .toList());
  }

  /** Puts kept doubts on a record, and returns whether the log holds all that still stand. */
  boolean hold(String patient, KeptDoubts.Kept kept) {
    keptDoubts.put(patient, kept);
    untilDone(List.of(patient), Runnable::run, some -> reconcile(some, Map.of()));
    return !keeper.leavesUnheld(patient);
  }

  private Set<String> takeBack(
      List<String> some, Map<String, List<Retraction>> newestFirst, Set<String> hidden) {
    return edit(
        some,
        (patient, present) -> {
          PatientRecord next = present;
          for (Retraction one : Objects.requireNonNull(newestFirst.get(patient))) {
            next = one.appliedTo(next);
            if (one.isHiddenIn(next)) {
              hidden.add(patient);
            }
          }
          return next;
        });
  }

  private Set<String> markFinished(List<String> some) {
    return edit(
        some,
        (patient, present) ->
            present.marking(Objects.requireNonNull(unfinished.get(patient)), false));
  }

  /** Returns the patients whose records someone else has changed meanwhile. */
  private Set<String> edit(
      List<String> some, BiFunction<String, PatientRecord, PatientRecord> change) {
    List<Update> updates = new ArrayList<>();
    for (Stored<PatientRecord> stored : patients.read(some)) {
      PatientRecord next = change.apply(stored.name(), stored.value());
      if (!next.equals(stored.value()) && !stored.restored()) {
        updates.add(RecordStore.update(stored, next));
      }
    }
    return patients.write(updates.stream().filter(Update::fits).toList());
  }

  /** Adds the versions to {@code named} under every patient that they bear on. */
  private Set<String> findPatients(
      List<String> some, Map<String, List<Given>> byId, Queue<Given> named) {
    List<Update> updates = new ArrayList<>();
    Map<String, List<Given>> found = new LinkedHashMap<>();
    for (Stored<IdRecord> stored : ids.read(some)) {
      List<Given> versions = new ArrayList<>();
      IdRecord next = stored.value();
      String place = "";
      List<Given> atHand = Objects.requireNonNull(byId.get(stored.name()));
      for (Given read : atHand) {
        boolean doubtful =
            facts.source() != SourceFacts.Source.WRITES
                && stored.value().mayBeRenumbered(read.consent(), atHand);
        Given given = doubtful ? renumbered(read) : read;
        place = given.place();
        if (stored.value().hasLaterThan(given.consent().version())) {
          String why = "Fenceline knows a later version under this Consent.id; use a new id";
          outcome.unmet(new Unmet(place, Outcome.Kind.SUPERSEDED, null, why));
        }
        if (next.mayBeRestamped(given.consent()) && !facts.overrules().test(stored.name())) {
          outcome.unmet(new Unmet(place, Outcome.Kind.REFUSED, null, Plan.RESTAMPED));
        } else if (next.hasRoomFor(given.consent())) {
          next = next.with(given.consent(), facts);
          versions.add(given);
        } else {
          String why = "Consent.id has been used for over " + IdRecord.MAX_PATIENTS + " patients";
          outcome.unmet(new Unmet(place, Outcome.Kind.REFUSED, null, why));
          versions.add(new Given(place, given.consent().asProvisional()));
        }
      }
      versions.removeIf(given -> given.consent().patient().isEmpty());
      for (Consent implied : next.forEachPatient(stored.name())) {
        boolean isRecalled =
            atHand.stream()
                .map(Given::consent)
                .filter(one -> !one.patient().equals(implied.patient()))
                .allMatch(one -> implied.version().follows(one.version()));
        Given.Origin origin = isRecalled ? recalled(next, implied) : Given.Origin.READ;
        versions.add(new Given(place, implied, List.of(), origin));
      }
      found.put(stored.name(), versions);
      if (mode == Mode.APPLY && !next.equals(stored.value())) {
        updates.add(RecordStore.update(stored, next));
      }
    }
    Set<String> again = ids.write(updates);
    found.keySet().removeAll(again);
    found.values().forEach(named::addAll);
    return again;
  }

  /** If the version has moved its Consent, the other patient's record knows where it came from. */
  private Given.Origin recalled(IdRecord record, Consent implied) {
    List<String> movedTo = record.namedBy(implied.version());
    boolean fromAPart =
        movedTo.isEmpty()
            ? record.namelessFromAPart()
            : patients.read(movedTo).stream()
                .anyMatch(one -> one.value().isFromAPart(implied.id()));
    return fromAPart ? Given.Origin.RECALLED_FROM_A_PART : Given.Origin.RECALLED;
  }

  /** Names a version that loses only by its number, or else has it count as written now. */
  private Given renumbered(Given given) {
    Consent version = given.consent();
    if (facts.overrules().test(version.id())) {
      return given.with(version.as(new Version(0, Instant.now(), version.version().dated())));
    }
    String why =
        "a version with a higher number is known, so this one ENDS NOTHING; if the server's numbers"
            + " have begun again, load it with --overrule";
    outcome.unmet(new Unmet(given.place(), Outcome.Kind.DOUBTFUL, null, why));
    return given;
  }

  /** Returns the patients who need another attempt. */
  private Set<String> reconcile(List<String> some, Map<String, List<Given>> byPatient) {
    List<Step> steps = plan(patients.read(some), byPatient);
    if (mode == Mode.DRY_RUN) {
      steps.forEach(this::preview);
      return Set.of();
    }
    if (mode == Mode.APPLY) {
      steps.forEach(step -> keeper.keepUnheld(step.plan));
    }
    Set<String> again =
        patients.write(
            steps.stream()
                .filter(step -> !step.isTooLarge())
                .map(Step::update)
                .filter(Objects::nonNull)
                .toList());
    steps.removeIf(step -> again.contains(step.stored.name()));
    steps.forEach(step -> step.plan.findings.unmet.forEach(outcome::unmet));
    Map<String, List<Long>> ofTheWrite = new HashMap<>();
    for (Step step : write == null ? List.<Step>of() : steps) {
      if (mode == Mode.APPLY) {
        ofTheWrite.put(
            step.patient(), unrecorded.settleIn(Objects.requireNonNull(write), step.plan));
      } else if (step.isTooLarge()
          && !unrecorded.placeFor(Objects.requireNonNull(write), step.plan)) {
        again.add(step.patient());
      }
    }
    // What is not on record must not be taken for a Consent's own revoke, and undone.
    again.addAll(revoke(steps.stream().filter(Step::isTooLarge).toList(), null));
    steps.removeIf(Step::isTooLarge);
    steps.replaceAll(step ->
        new Step(
            step.stored,
            step.plan,
            keeper.afterWriting(step.plan.change, step.holds),
            step.next,
            step.update));
    steps.stream()
        .filter(step -> !step.holds.toPlace().isEmpty())
        .map(Step::patient)
        .forEach(mayHaveHolds::add);
    Map<Pause, Pause.Stage> reached = keeper.place(toPlace(steps, true));
    again.addAll(revoke(steps, RevokeHistory.CASE));
    again.addAll(grant(steps, true));
    again.addAll(unplaced(reached));
    steps.stream().filter(step -> step.holds.again()).map(Step::patient).forEach(again::add);
    // Their holds were listed after their records were read, and may be a later record's.
    again.addAll(changedMeanwhile(steps, step -> !step.holds.toLift().isEmpty()));
    List<Step> sound = steps.stream().filter(step -> !again.contains(step.patient())).toList();
    keeper.lift(sound.stream().flatMap(step -> step.holds.toLift().stream()).toList());
    ofTheWrite.keySet().removeAll(again);
    ofTheWrite.values().forEach(keeper::lift);
    again.addAll(grant(sound, false));
    reached.putAll(keeper.place(toPlace(sound, false)));
    again.addAll(unplaced(reached));
    again.addAll(changedMeanwhile(steps, Step::acts));
    again.addAll(revokedMeanwhile(steps));
    noteStages(reached);
    steps.forEach(step -> keeper.reportRefusals(step.holds));
    sound.forEach(step -> keeper.report(step.holds));
    return again;
  }

  /** A hold would keep a grant from being made, so that of a new grant comes after it. */
  private static List<Pause> toPlace(List<Step> steps, boolean existing) {
    return steps.stream()
        .flatMap(step ->
            step.holds.toPlace().stream()
                .filter(pause -> step.plan.held.hasTickets(pause.grant()) == existing))
        .toList();
  }

  private static List<String> unplaced(Map<Pause, Pause.Stage> reached) {
    return reached.entrySet().stream()
        .filter(one -> one.getValue() != Pause.Stage.PLACED)
        .map(one -> one.getKey().grant().patient())
        .toList();
  }

  private void noteStages(Map<Pause, Pause.Stage> reached) {
    List<String> concerned =
        reached.entrySet().stream()
            .filter(one ->
                one.getKey().kind().awaitsAPerson() || one.getValue() == Pause.Stage.RELEASED)
            .map(one -> one.getKey().grant().patient())
            .distinct()
            .toList();
    BiFunction<String, PatientRecord, PatientRecord> noting =
        (patient, present) -> {
          Stream<Pause> pauses =
              present.doubts().pauses().stream()
                  .map(one -> one.at(reached.getOrDefault(one, one.stage())));
          return present.with(present.doubts().withPauses(pauses.toList()));
        };
    untilDone(concerned, Runnable::run, some -> edit(some, noting));
  }

  private List<Step> plan(List<Stored<PatientRecord>> records, Map<String, List<Given>> byPatient) {
    Instant now = Instant.now();
    Map<Stored<PatientRecord>, Change> changes = new LinkedHashMap<>();
    List<Target> targets = new ArrayList<>();
    for (Stored<PatientRecord> stored : records) {
      List<Given> given = byPatient.getOrDefault(stored.name(), List.of());
      PatientRecord before = stored.restored() ? stored.value().afterRestore(now) : stored.value();
      KeptDoubts.Kept kept = keptDoubts.get(stored.name());
      before = kept == null ? before : kept.addedTo(before);
      openWrites.addAll(before.doubts().writes().keySet());
      Change change =
          Change.of(stored.name(), settled(before), given, facts.about(stored.name()), now);
      boolean commits =
          mode == Mode.APPLY && write != null && before.doubts().writes().containsKey(write.id());
      changes.put(stored, commits ? change.asWeighed() : change);
      change.grants().forEach(targets::add);
    }
    Map<Target, GrantState> states = lookUp(targets);
    List<Step> steps = new ArrayList<>();
    Function<Change, Plan> planner =
        change ->
            new Plan(
                change,
                new Holdings(client, change, states),
                (overtaken.contains(change.patient()) ? facts.overrulingNothing() : facts)
                    .about(change.patient()),
                gap);
    changes.forEach((stored, change) ->
        steps.add(
            mode == Mode.HOLD
                ? holding(stored, change, planner)
                : applying(stored, change, planner)));
    return steps;
  }

  /** The record without the open writes whose outcome this run knows. */
  private PatientRecord settled(PatientRecord record) {
    for (String id : forgotten) {
      record = record.with(record.doubts().withWrite(id, null));
    }
    return mode == Mode.APPLY && write != null ? record.committing(write.id()) : record;
  }

  private Step holding(
      Stored<PatientRecord> stored, Change change, Function<Change, Plan> planner) {
    Plan plan = planner.apply(change);
    Change none = Change.of(change.patient(), change.before(), List.of(), facts, change.now());
    HoldKeeper.Work holds =
        keeper.plan(Objects.requireNonNull(write), plan, () -> planner.apply(none));
    plan.earlierEnds.clear();
    plan.grants.clear();
    PatientRecord next = change.before().with(holds.doubts());
    Step step =
        new Step(
            stored,
            plan,
            holds,
            next,
            next.equals(change.before()) ? null : RecordStore.update(stored, next));
    // Otherwise they become unrecorded holds.
    if (!step.isTooLarge()) {
      plan.revokes.clear();
    }
    return step;
  }

  /** A pause that cannot be recorded takes the place of no revoke. */
  private Step applying(
      Stored<PatientRecord> stored, Change change, Function<Change, Plan> planner) {
    Plan plan = planner.apply(change);
    Doubts known = change.after().doubts();
    HoldKeeper.Work holds =
        keeper.plan(
            plan,
            refusedDenials.getOrDefault(stored.name(), Map.of()),
            mayHaveHolds.contains(stored.name()));
    Step step = step(stored, plan, holds);
    return step.isTooLarge() && !step.holds.doubts().equals(known)
        ? step(stored, planner.apply(change), HoldKeeper.Work.none(known))
        : step;
  }

  private Step step(Stored<PatientRecord> stored, Plan plan, HoldKeeper.Work holds) {
    Change change = plan.change;
    PatientRecord kept = change.after();
    if (mode == Mode.APPLY) {
      Set<String> marked = new HashSet<>(plan.findings.onlyOnce);
      kept = plan.absences.notedIn(plan.age.notedIn(kept.marking(marked, true)));
      change.given().stream()
          .map(given -> given.consent().id())
          .filter(kept::isUnfinished)
          .forEach(marked::add);
      if (!marked.isEmpty()) {
        unfinished.computeIfAbsent(stored.name(), none -> new HashSet<>()).addAll(marked);
      }
    }
    PatientRecord next =
        new PatientRecord(
            kept.consents(),
            SavedEnds.settledIn(plan.settle(kept.provisional()), plan),
            List.copyOf(plan.held.claims.values()),
            kept.said(),
            holds.doubts());
    boolean same = next.equals(stored.value()) && !stored.restored();
    Step step = new Step(stored, plan, holds, next, same ? null : RecordStore.update(stored, next));
    if (step.isTooLarge()) {
      plan.grants.clear();
      String why = "the patient has more Consents than the log can record, so nothing is granted";
      Outcome.Kind kind = plan.revokes.isEmpty() ? Outcome.Kind.REFUSED : Outcome.Kind.DOUBTFUL;
      plan.findings.unmet.add(new Unmet(change.firstPlace(), kind, null, why));
    }
    return step;
  }

  private void preview(Step step) {
    step.plan.findings.unmet.forEach(outcome::unmet);
    step.plan.revokes.forEach(outcome::revoked);
    step.plan.earlierEnds.forEach(grant -> outcome.shortened(grant.target(), grant.ends()));
    step.plan.grants.forEach(grant -> outcome.granted());
    keeper.report(step.holds);
  }

  /** Returns the patients who have a newer grant than their plans knew. */
  private Set<String> revoke(List<Step> steps, @Nullable String caseReference) {
    List<Plan> plans = steps.stream().map(Step::plan).toList();
    Set<String> again = new HashSet<>();
    for (Revoker.Revoke refused : new Revoker(client, outcome, caseReference).send(plans)) {
      String patient = refused.plan().change.patient();
      refused.plan().revokes.remove(refused.target());
      again.add(patient);
      if (refused.isWide()) {
        Map<Target, Integer> unordered = refused.plan().held.slippedIn(refused.target());
        untilDone(
            List.of(patient),
            Runnable::run,
            some -> edit(some, (name, present) -> present.disputing(unordered)));
      }
    }
    overtaken.addAll(again);
    plans.forEach(plan -> plan.revokes.forEach(outcome::revoked));
    return again;
  }

  /** Returns the patients who had a grant revoked since their plan was made. */
  private Set<String> grant(List<Step> steps, boolean shortens) {
    record Request(Plan plan, Grant grant) {}
    List<Request> requests = new ArrayList<>();
    for (Step step : steps) {
      List<Grant> asked = shortens ? step.plan.earlierEnds : step.plan.grants;
      asked.forEach(grant -> requests.add(new Request(step.plan, grant)));
    }
    Set<String> again = new HashSet<>();
    for (List<Request> batch : Batches.ofTargets(requests)) {
      var answers = batch.stream().map(one -> client.grantState(one.grant)).toList().iterator();
      for (Request request : batch) {
        Target target = request.grant.target();
        try {
          if (!Objects.equals(await(answers.next()).ends(), request.grant.ends())) {
            again.add(target.patient());
          } else if (shortens) {
            outcome.shortened(target, request.grant.ends());
          } else {
            outcome.granted();
          }
        } catch (FencelineException failure) {
          if (failure.problem().is(Problem.Kind.EPOCH_MISMATCH)) {
            again.add(target.patient());
          } else if (failure.problem().is(Problem.Kind.INVALID)
              || failure.problem().is(Problem.Kind.HELD)
              || failure.problem().lacksRoom()) {
            String why = "the grant failed: " + failure.getMessage();
            Target awaited = failure.problem().is(Problem.Kind.HELD) ? target : null;
            outcome.unmet(
                new Unmet(request.plan.placeOf(target), Outcome.Kind.FAILED, awaited, why));
          } else {
            throw failure;
          }
        }
      }
    }
    return again;
  }

  /** Another run may have planned on the grants as they were before these steps changed them. */
  private List<String> changedMeanwhile(List<Step> steps, Predicate<Step> matters) {
    Map<String, Long> expected = new LinkedHashMap<>();
    for (Step step : steps) {
      if (matters.test(step)) {
        expected.put(step.stored.name(), step.stored.revision() + (step.update == null ? 0 : 1));
      }
    }
    return expected.isEmpty()
        ? List.of()
        : patients.read(List.copyOf(expected.keySet())).stream()
            .filter(now -> !Objects.equals(now.revision(), expected.get(now.name())))
            .map(Stored::name)
            .toList();
  }

  /**
   * Another run may have revoked a grant after these steps had found it live, and have finished
   * before they wrote the record that asks for it. A hold may likewise have met a newer ticket.
   */
  private List<String> revokedMeanwhile(List<Step> steps) {
    Map<Target, Integer> reliedOn = new HashMap<>();
    for (Step step : steps) {
      step.holds.toPlace().forEach(pause -> reliedOn.put(pause.grant(), pause.epoch()));
      if (step.update != null && mode == Mode.APPLY) {
        step.plan.wanted.keySet().stream()
            .filter(step.plan.held::isLive)
            .forEach(grant -> reliedOn.put(grant, step.plan.held.state(grant).epoch()));
      }
    }
    return lookUp(List.copyOf(reliedOn.keySet())).entrySet().stream()
        .filter(now -> !Objects.equals(now.getValue().epoch(), reliedOn.get(now.getKey())))
        .map(now -> now.getKey().patient())
        .toList();
  }

  private Map<Target, GrantState> lookUp(List<Target> grants) {
    Map<Target, GrantState> states = new HashMap<>();
    for (List<Target> batch : Batches.ofTargets(grants)) {
      var found = await(client.lookUpBatch(batch)).iterator();
      batch.forEach(grant -> states.put(grant, found.next()));
    }
    return states;
  }

  private static Map<String, List<Given>> group(
      Collection<Given> versions, Function<Consent, String> key) {
    Map<String, List<Given>> groups = new LinkedHashMap<>();
    for (Given given : versions) {
      groups.computeIfAbsent(key.apply(given.consent()), absent -> new ArrayList<>()).add(given);
    }
    groups.values().forEach(group -> group.sort(Given.OLDEST_FIRST));
    return groups;
  }
}
