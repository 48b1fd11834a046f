package io.fenceline.log.ledger;

import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import io.fenceline.base.Texts;
import io.fenceline.log.Limits;
import io.fenceline.protocol.pb.CallRow;
import io.fenceline.protocol.pb.EpochRecord;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.GrantState.Refusal;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.HeldItems;
import io.fenceline.protocol.pb.HoldStub;
import io.fenceline.protocol.pb.HoldsStage;
import io.fenceline.protocol.pb.ListedGrant;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Granting, and saying what is granted. */
final class Grants {
  static final String TOO_LARGE_TO_REPEAT =
      "this request has taken effect, and its patients now have too many grants for one answer;"
          + " look its grants up in parts";

  /** From here on, a withdrawal refuses a grant, and a key keeps what holds have refused. */
  private static final int FIRST_VERSION_OF_REFUSALS = 6;

  /** From here on, a minority of wrong clocks moves no grant's date. */
  private static final int FIRST_VERSION_OF_SURE_DATES = 9;

  private final Rows rows;
  private final Epochs epochs;
  private final GrantNumbers numbers;
  private final HeadRow.Builder head;
  private final Apps apps;
  private final RequestCosts costs;
  private final EndDates ends;
  private final OpenHolds holds;
  private final Recoveries recoveries;
  private long grantedAgain;

  Grants(
      Rows rows,
      Epochs epochs,
      GrantNumbers numbers,
      RequestCosts costs,
      EndDates ends,
      OpenHolds holds,
      Recoveries recoveries) {
    this.recoveries = recoveries;
    this.holds = holds;
    this.ends = ends;
    this.rows = rows;
    this.numbers = numbers;
    this.epochs = epochs;
    this.head = epochs.head();
    this.apps = epochs.apps();
    this.costs = costs;
  }

  /** Rises whenever a grant that had ended is granted again. It is not stored. */
  long grantedAgain() {
    return grantedAgain;
  }

  /** The first request under which grants get a time comes after all those that have none. */
  void noteRequest(Moment ordered) {
    if (head.getUndatedBeforeMillis() == 0 && isRecording()) {
      head.setUndatedBeforeMillis(Math.ceilDiv(ordered.getLatestMicros(), 1_000));
    }
    if (RowsVersion.entries(head) >= FIRST_VERSION_OF_SURE_DATES) {
      // Every request's stamp is a bound, and the first may have been far ahead in a doubt.
      long bound = head.getLooselyDatedBeforeMillis();
      long millis = head.getGrantCount() == 0 ? 1 : RequestTime.stampMicros(ordered) / 1_000;
      head.setLooselyDatedBeforeMillis(Math.max(1, bound == 0 ? millis : Math.min(bound, millis)));
    }
  }

  /** A time before which a live grant was made, or 0 if its own date is sure. */
  private long grantedBeforeMillis(GrantRow grant) {
    long millis = grant.getGrantedMillis();
    if (millis == 0) {
      return head.getUndatedBeforeMillis();
    } else if (grant.getGrantedInDoubt()) {
      return millis;
    }
    // A connector holds a grant that it cannot order, and without holds would leave it live.
    long bound = head.getLooselyDatedBeforeMillis();
    return millis < bound && holds.stage() == HoldsStage.HOLDS_STAGE_ON ? bound : 0;
  }

  List<GrantState> lookup(List<Target> targets, ReadAhead ahead) {
    Patients patients = new Patients(rows, targets, ahead, Patient::read);
    return IntStream.range(0, targets.size())
        .mapToObj(i -> state(patients.of(i), targets.get(i)))
        .toList();
  }

  /** Whether {@link #list} would call a grant live that hosts already refuse. */
  boolean isEnding(Target target) {
    if (!ends.hasAnnounced()) {
      return false;
    }
    Patient patient = new Patients(rows, List.of(target)).of(0);
    return epochs.find(patient, target).stream()
        .map(patient::get)
        .anyMatch(grant -> epochs.isLive(grant) && ends.isAnnounced(grant));
  }

  /** Whether a lookup or a list would show no hold on a grant that hosts refuse as held. */
  boolean awaitHolds(Request read) {
    if (!ends.announcedHolds().exist()) {
      return false;
    }
    List<Target> targets =
        read.hasList() ? List.of(read.getList()) : read.getLookup().getTargetsList();
    Patients patients = new Patients(rows, targets);
    return IntStream.range(0, targets.size())
        .anyMatch(i ->
            epochs.find(patients.of(i), targets.get(i)).stream()
                .anyMatch(place -> awaitsHold(patients.of(i), patients.of(i).get(place))));
  }

  private boolean awaitsHold(Patient patient, GrantRow grant) {
    return epochs.isLive(grant)
        && ends.announcedHolds().include(grant)
        && holdOver(patient, recoveries.targetOf(patient, grant)).getId() == 0;
  }

  /** Whatever has been granted of a patient's records, to every app or to one. */
  List<ListedGrant> list(Target target) {
    Patient patient = new Patients(rows, List.of(target)).of(0);
    List<ListedGrant> listed = new ArrayList<>();
    for (int place : epochs.find(patient, target)) {
      GrantRow grant = patient.get(place);
      if (grant.hasGrantedIn()) {
        Target named =
            target.toBuilder()
                .setApp(Texts.canonical(apps.get(grant.getApp()).name))
                .setScope(grant.getScope())
                .build();
        List<Integer> spellings = epochs.find(patient, named);
        HoldStub hold = holdOver(patient, named);
        listed.add(
            ListedGrant.newBuilder()
                .setApp(named.getApp())
                .setScope(named.getScope())
                .setEpoch(epochs.of(patient, named, spellings))
                .setRecord(epochRecord(grant, named, spellings.size()))
                .setLive(epochs.isLive(grant))
                .setEndsMicros(epochs.isLive(grant) ? grant.getEndsMicros() : 0)
                .setGrantedMillis(epochs.isLive(grant) ? grant.getGrantedMillis() : 0)
                .setHold(hold.getId())
                .setHoldCase(hold.getCaseReference())
                .setUnconfirmed(epochs.isLive(grant) && recoveries.isUnconfirmed(grant))
                .setGrantedBeforeMillis(epochs.isLive(grant) ? grantedBeforeMillis(grant) : 0)
                .build());
      }
    }
    return listed;
  }

  private EpochRecord.Builder epochRecord(GrantRow grant, Target named, int spellings) {
    App app = apps.get(grant.getApp());
    return GrantedEpochs.of(grant)
        .setCurrent(epochs.of(grant))
        .setGrantedMillis(grant.getGrantedMillis())
        .setMisdatedHoldsFrom(MisdatedHolds.firstFor(head, grant.getGrantedMillis()))
        // It had no row in the epochs before this one.
        .setUnrecordedFrom(grant.getBase() + app.base)
        .setRespelled(
            spellings > 1
                || !Normalizer.isNormalized(
                    named.getPatient() + named.getApp(), Normalizer.Form.NFD))
        .setAppRevoked(apps.wholeRevokes(app) > 0);
  }

  /** Why {@link #grant} would refuse it whole, unless only for a moment. It changes nothing. */
  Optional<Rejection> tryOut(Request request, ReadAhead ahead) {
    List<Target> targets = Requests.targets(request);
    Patients patients = new Patients(rows, targets, ahead, Patient::read);
    long micros = head.getLastOrderedMicros();
    Moment last = Moment.newBuilder().setEarliestMicros(micros).setLatestMicros(micros).build();
    try {
      checkRoom(patients, targets, request.getGrant().getConfined());
      if (request.getCallKey().isEmpty()) {
        requireNoMoveUndone(patients, request.getGrant().getItemsList(), last);
      }
      return Optional.empty();
    } catch (Rejected e) {
      return Optional.of(e.rejection());
    }
  }

  /** Returns each item's state if {@code answered}, and otherwise nothing. */
  List<GrantState> grant(
      Request request, ReadAhead ahead, Moment ordered, CallRow.Builder outcome, boolean answered)
      throws Rejected {
    List<GrantItem> items = request.getGrant().getItemsList();
    List<Target> targets = items.stream().map(GrantItem::getTarget).toList();
    Patients patients = new Patients(rows, targets, ahead, Patient::read);
    checkRoom(patients, targets, request.getGrant().getConfined());
    ends.admit(
        IntStream.range(0, items.size())
            .boxed()
            .flatMapToLong(i -> endsOf(patients.of(i), items.get(i))));
    if (request.getCallKey().isEmpty()) {
      requireNoMoveUndone(patients, items, ordered);
    }
    List<GrantState> states = new ArrayList<>();
    Map<Long, HeldItems.Builder> held = new HashMap<>();
    for (int i = 0; i < items.size(); i++) {
      Refusal refusal = grant(patients.of(i), items.get(i), ordered);
      if (refusal == null && !answered) {
        continue;
      }
      GrantState state = state(patients.of(i), targets.get(i));
      if (items.get(i).getEpoch() > state.getEpoch()) {
        outcome.addEarly(i);
      } else if (refusal == Refusal.REFUSAL_HELD && keepsRefusals()) {
        held.computeIfAbsent(
                state.getHold(),
                id -> outcome.addHeldBuilder().setHold(id).setHoldCase(state.getHoldCase()))
            .addPlaces(i);
      }
      if (answered) {
        states.add(refusal == null ? state : refused(state, refusal).build());
      }
    }
    patients.distinct().stream().filter(Patient::hasGrown).forEach(costs::record);
    patients.write();
    return states;
  }

  /**
   * Answers items that have been applied before, from the state as it is now. One that was refused
   * stays refused, even if its epoch has come or its hold has been lifted since.
   */
  List<GrantState> again(List<GrantItem> items, CallRow first, Moment ordered) {
    long nowMicros = ends.surelyMicros(ordered);
    Set<Integer> early = Set.copyOf(first.getEarlyList());
    List<GrantState> states =
        new ArrayList<>(lookup(Lists.transform(items, GrantItem::getTarget), ReadAhead.NONE));
    for (int i = 0; i < items.size(); i++) {
      GrantItem item = items.get(i);
      GrantState state = states.get(i);
      if (early.contains(i) || state.getEpoch() != item.getEpoch()) {
        states.set(
            i, refused(state, Refusal.REFUSAL_OTHER_EPOCH).setEarly(early.contains(i)).build());
      } else if (isUsedUp(state.getEpoch())) {
        states.set(i, refused(state, Refusal.REFUSAL_USED_UP).build());
      } else if (EndDates.hasPassed(state.getEndsMicros(), nowMicros)
          || EndDates.hasPassed(item.getEndsMicros(), nowMicros)) {
        states.set(i, refused(state, Refusal.REFUSAL_END_PASSED).build());
      }
    }
    for (HeldItems held : first.getHeldList()) {
      for (int i : held.getPlacesList()) {
        if (states.get(i).getRefusal() != Refusal.REFUSAL_OTHER_EPOCH) {
          states.set(
              i,
              refused(states.get(i), Refusal.REFUSAL_HELD)
                  .setHold(held.getHold())
                  .setHoldCase(held.getHoldCase())
                  .build());
        }
      }
    }
    return states;
  }

  private static GrantState.Builder refused(GrantState state, Refusal why) {
    boolean notLive = why == Refusal.REFUSAL_END_PASSED && state.getTicket().isEmpty();
    return state.toBuilder().clearTicket().clearEndsMicros().setRefusal(why).setNotLive(notLive);
  }

  private void requireNoMoveUndone(Patients patients, List<GrantItem> items, Moment ordered)
      throws Rejected {
    for (int i = 0; i < items.size(); i++) {
      GrantItem item = items.get(i);
      if (item.getEndsMicros() == 0 && item.getExtendsMicros() == 0) {
        continue;
      }
      Patient patient = patients.of(i);
      List<Integer> places = epochs.find(patient, item.getTarget());
      Integer place = live(patient, places);
      if (place != null
          && epochs.of(patient, item.getTarget(), places) == item.getEpoch()
          && ends.mayUndoAMove(patient.get(place), item, ordered)) {
        throw new Rejected(
            Rejection.Kind.KIND_ENDS_ANOTHER,
            "nothing was done, since item "
                + (i + 1)
                + " would move an end that has been extended, and may be a late copy;"
                + " send the request with an Idempotency-Key");
      }
    }
  }

  private boolean isUsedUp(int epoch) {
    return epoch - head.getEpochFloor() >= TicketMaker.MOST_REVOKES;
  }

  private boolean keepsRefusals() {
    return RowsVersion.entries(head) >= FIRST_VERSION_OF_REFUSALS;
  }

  /**
   * Returns why the item is refused, or null. A refusal changes nothing, except that an end which
   * has passed ends a live grant. A grant that a hold covers does not become live.
   */
  private @Nullable Refusal grant(Patient patient, GrantItem item, Moment ordered) {
    Target target = item.getTarget();
    int expectedEpoch = item.getEpoch();
    List<Integer> places = epochs.find(patient, target);
    if (epochs.of(patient, target, places) != expectedEpoch) {
      return Refusal.REFUSAL_OTHER_EPOCH;
    }
    if (isUsedUp(expectedEpoch)) {
      return Refusal.REFUSAL_USED_UP;
    }
    if (keepsRefusals() && HoldIndex.isWithdrawal(holds.over(patient, target))) {
      return Refusal.REFUSAL_HELD;
    }
    Integer place = live(patient, places);
    long nowMicros = place != null ? ends.surelyMicros(ordered) : RequestTime.wallMicros(ordered);
    boolean inTime = !EndDates.hasPassed(item.getEndsMicros(), nowMicros);
    if (place != null) {
      ends.set(patient, place, item, false, ordered);
    } else if (inTime && holds.over(patient, target) != null) {
      return Refusal.REFUSAL_HELD;
    } else if (inTime && recoveries.over(patient, target) != null) {
      return Refusal.REFUSAL_HELD;
    } else if (inTime) {
      grantedAgain += places.isEmpty() ? 0 : 1;
      places.removeIf(other -> epochs.of(patient.get(other)) != expectedEpoch);
      place = places.isEmpty() ? add(patient, target) : places.getFirst();
      makeLive(patient, place, expectedEpoch, ordered);
      ends.set(patient, place, item, true, ordered);
    }
    return inTime ? null : Refusal.REFUSAL_END_PASSED;
  }

  /** The end that an item asks for, and the one that its grant has or last had. */
  private LongStream endsOf(Patient patient, GrantItem item) {
    return LongStream.concat(
        LongStream.of(item.getEndsMicros()),
        epochs.find(patient, item.getTarget()).stream()
            .mapToLong(place -> patient.get(place).getEndsMicros()));
  }

  private int add(Patient patient, Target target) {
    App app = epochs.app(target.getApp());
    if (app == null) {
      app = apps.add(target.getApp(), epochs.revokesOfApp(target.getApp()));
    }
    return patient.add(
        app.number, target.getScope(), Epochs.NO_NUMBER, epochs.base(patient, target));
  }

  private void makeLive(Patient patient, int place, int epoch, Moment ordered) {
    if (numbers.needsNumber(patient.get(place))) {
      patient.replace(place, numbers.numbered(patient.get(place)));
    }
    if (isRecording()) {
      long millis = RequestTime.stampMicros(ordered) / 1_000;
      patient.grantAndRecordIn(place, epoch, millis);
      patient.doubtDate(place, RequestTime.isStampInDoubt(ordered));
      MisdatedHolds.noteGrant(head, millis);
    } else {
      patient.grantIn(place, epoch);
    }
    App app = apps.get(patient.get(place).getApp());
    apps.markGranted(app);
    apps.addLiveGrants(app, 1);
  }

  private boolean isRecording() {
    return RowsVersion.entries(head) >= GrantedEpochs.FIRST_ENTRY_VERSION;
  }

  private GrantState state(Patient patient, Target target) {
    List<Integer> places = epochs.find(patient, target);
    GrantState.Builder state = GrantState.newBuilder().setEpoch(epochs.of(patient, target, places));
    Integer place = live(patient, places);
    if (place != null && !ends.isAnnounced(patient.get(place))) {
      GrantRow grant = patient.get(place);
      state.setEndsMicros(grant.getEndsMicros()).setTicket(epochs.ticket(grant));
    }
    HoldStub hold = holdOver(patient, target);
    return state.setHold(hold.getId()).setHoldCase(hold.getCaseReference()).build();
  }

  private HoldStub holdOver(Patient patient, Target grant) {
    HoldStub hold = holds.over(patient, grant);
    return hold != null
        ? hold
        : Objects.requireNonNullElse(
            recoveries.over(patient, grant), HoldStub.getDefaultInstance());
  }

  private @Nullable Integer live(Patient patient, List<Integer> places) {
    for (int place : places) {
      if (epochs.isLive(patient.get(place))) {
        return place;
      }
    }
    return null;
  }

  /** Counts what the whole request would add, so that it passes no limit by any amount. */
  private void checkRoom(Patients patients, List<Target> targets, boolean confined)
      throws Rejected {
    if (confined) {
      AppShares.requireRoom(epochs, patients, targets);
    }
    record Growth(Set<List<String>> grants, int scopeBytes) {}
    Map<Patient, Growth> growths = new HashMap<>();
    Set<String> newApps = new HashSet<>();
    int newGrants = 0;
    for (int i = 0; i < targets.size(); i++) {
      Target target = targets.get(i);
      Patient patient = patients.of(i);
      List<Integer> places = epochs.find(patient, target);
      boolean numbered =
          !places.isEmpty() && places.stream().map(patient::get).noneMatch(numbers::needsNumber);
      if (!numbered && ++newGrants > numbers.left()) {
        String remedy = numbers.pinned() > 0 ? "; see 'fenceline recover forget-gap'" : "";
        throw full(
            i,
            "a cluster can have %d grants that are live or have ended lately%s"
                .formatted(Limits.GRANTS, remedy));
      }
      if (!places.isEmpty()) {
        continue;
      }
      Growth before = growths.computeIfAbsent(patient, _ -> new Growth(new HashSet<>(4), 0));
      if (!before.grants().add(List.of(target.getApp(), target.getScope()))) {
        continue;
      }
      Growth after =
          new Growth(before.grants(), before.scopeBytes() + Utf8.encodedLength(target.getScope()));
      growths.put(patient, after);
      if (patient.size() + after.grants().size() > Limits.GRANTS_PER_PATIENT) {
        throw full(i, "a patient can have " + Limits.GRANTS_PER_PATIENT + " distinct grants");
      }
      if (patient.scopeBytes() + after.scopeBytes() > Limits.SCOPE_BYTES_PER_PATIENT) {
        throw full(i, "a patient's scopes can take " + Limits.SCOPE_BYTES_PER_PATIENT + " bytes");
      }
      if (apps.named(target.getApp()).isEmpty()
          && newApps.add(target.getApp())
          && (apps.granted() + newApps.size() > Limits.APPS
              || apps.count() + newApps.size() > Limits.APP_NUMBERS)) {
        throw full(i, "a cluster can have " + Limits.APPS + " apps");
      }
    }
  }

  static Rejected full(int item, String limit) {
    return new Rejected(
        Rejection.Kind.KIND_INVALID, "item " + (item + 1) + " is past a limit: " + limit);
  }
}
