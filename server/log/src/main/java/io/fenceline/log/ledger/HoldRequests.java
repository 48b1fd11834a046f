package io.fenceline.log.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.fenceline.base.CellValues;
import io.fenceline.base.Texts;
import io.fenceline.log.Limits;
import io.fenceline.log.ledger.IdempotencyKeys.HashedKey;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.ClosedHold;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.Hold;
import io.fenceline.protocol.pb.HoldQuery;
import io.fenceline.protocol.pb.HoldRequest;
import io.fenceline.protocol.pb.HoldsStage;
import io.fenceline.protocol.pb.KeyRow;
import io.fenceline.protocol.pb.LiftRequest;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Revoked;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.protocol.pb.Target;
import io.fenceline.receipt.HoldStep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Applies requests to hold and to lift. A hold's id is its position, which is never used again, and
 * a lift names ids. So a lift that is late or repeated cannot touch a newer hold.
 */
record HoldRequests(
    Rows rows,
    OpenHolds holds,
    HeldCells cells,
    RevokeRequests revokes,
    EndDates ends,
    RequestCosts costs) {

  private static final int FIRST_VERSION_OF_PLACES_APART = 9;
  private static final int FIRST_VERSION_OF_WHOLE_PLACES = 8;
  private static final int FIRST_VERSION_OF_KEPT_PLACES = 7;

  boolean isRepeat(HoldRequest request) {
    HashedKey key = HashedKey.of(request);
    return key != null && revokes.keys().earlier(key) != null;
  }

  void hold(HoldRequest request, ReadAhead ahead, Moment accepted, Answer.Builder answer)
      throws Rejected {
    hold(request, ahead, accepted, answer, _ -> {});
  }

  /** Tells the last argument of each item that is about to take its position. */
  void hold(
      HoldRequest request,
      ReadAhead ahead,
      Moment accepted,
      Answer.Builder answer,
      IntConsumer beforeItem)
      throws Rejected {
    HashedKey key = HashedKey.of(request);
    KeyRow earlier = key == null ? null : revokes.keys().earlier(key);
    if (key != null && earlier != null) {
      repeat(key.requireOwn(earlier), request.getTargetsCount(), answer);
      return;
    }
    requireHoldsOn();
    List<Target> targets = request.getTargetsList();
    Patients patients = new Patients(rows, targets, ahead, Patient::read);
    requireEpoch(request, patients);

    Revoked.Builder event = revokes.next(request.getRequester(), request.getRequested(), accepted);
    event.setAction(Revoked.Action.ACTION_HOLD);
    event.setCaseReference(request.getCaseReference()).setReason(request.getReason());
    if (request.getUnlessOpen()
        && holds.answersWithTwin(
            opened(event, 0, targets.getFirst(), request.getRank()),
            targets.getFirst().getPatient().isEmpty() ? holds.ofApps() : patients.of(0).holds(),
            answer)) {
      return;
    }
    requireRoom(request, patients);
    for (int i = 0; i < targets.size(); i++) {
      beforeItem.accept(i);
      holds.open(
          holds.timed(opened(event, i, targets.get(i), request.getRank()), accepted),
          patients.of(i));
      event.addItems(cells.update(targets.get(i), patients.of(i)));
      revokes.recent().endRevoke(accepted.getLatestMicros());
    }
    patients.distinct().stream().filter(Patient::hasGrown).forEach(costs::record);
    patients.write();
    answer.setFirstPosition(event.getFirst());
    answer.setTally(Revokes.tally(event.getItemsList(), RevokedItem::getCovered));
    if (key != null) {
      KeyRow.Builder outcome = KeyRow.newBuilder().setFirstPosition(event.getFirst());
      revokes.keys().remember(key, outcome.setTally(answer.getTally()));
    }
    revokes.revoked().accept(event);
  }

  /** A connector asks this before it relies on holds, so it also says if there can be none. */
  void listOfPatient(HoldQuery query, Answer.Builder answer) {
    Target target = Target.newBuilder().setPatient(query.getPatient()).build();
    Patient patient = new Patients(rows, List.of(target)).of(0);
    if (patient.holdCount() == 0 && !holds.mustBeKnown()) {
      answer.setRejection(
          Requests.rejection(
              Rejection.Kind.KIND_HOLDS_OFF,
              "no patient can be held until the fleet is declared upgraded"));
    }
    patient
        .holdIds()
        .filter(id -> id > query.getAfter())
        .sorted()
        .limit(query.getLimit())
        .forEach(id -> answer.addHolds(requireNonNull(holds.get(id))));
  }

  /** The hold that an item of this event opens. */
  static Hold opened(Revoked.Builder event, int item, Target target, int rank) {
    return Hold.newBuilder()
        .setId(event.getFirst() + item)
        .setTarget(target)
        .setCaseReference(event.getCaseReference())
        .setReason(event.getReason())
        .setRequester(event.getRequester())
        .setRank(rank)
        .setPlacedMicros(RequestTime.stampMicros(event.getAccepted()))
        .setBar(event.getBar())
        .build();
  }

  private void repeat(KeyRow first, int count, Answer.Builder answer) {
    answer.mergeFrom(RevokeRequests.repeated(first).build());
    for (int i = 0; i < count; i++) {
      ClosedHold closed = holds.closed(first.getFirstPosition() + i);
      if (closed != null) {
        answer.addClosed(closed.toBuilder().setEarlier(true));
      }
    }
  }

  private void requireHoldsOn() throws Rejected {
    if (!holds.mustBeKnown()) {
      throw new Rejected(
          Rejection.Kind.KIND_HOLDS_OFF,
          "nothing was held, since agents and guards from before release 0.5.0 may still be"
              + " running; upgrade them and declare the fleet upgraded, or revoke instead");
    }
    if (holds.stage() != HoldsStage.HOLDS_STAGE_ON) {
      throw new Rejected(
          Rejection.Kind.KIND_OVERLOADED,
          "holds begin in a few seconds, once the leases of older agents and guards have run out");
    }
  }

  private void requireEpoch(HoldRequest request, Patients patients) throws Rejected {
    for (int i = 0; request.hasEpoch() && i < request.getTargetsCount(); i++) {
      int epoch = revokes.revokes().epochOf(request.getTargets(i), patients.of(i));
      if (epoch != request.getEpoch()) {
        throw new Rejected(
            Rejection.Kind.KIND_ENDS_ANOTHER,
            "nothing was held, since the grant is in epoch " + epoch);
      }
    }
  }

  private void requireRoom(HoldRequest request, Patients patients) throws Rejected {
    List<Target> targets = request.getTargetsList();
    Multiset<String> added = HashMultiset.create(Lists.transform(targets, Target::getPatient));
    if (request.getConfined() && !hasKeptPlace(request, patients.of(0))) {
      AppShares.requireRoomForHolds(
          cells.epochs().head(),
          targets,
          i -> targets.get(i).getPatient().isEmpty() ? holds.ofApps() : patients.of(i).holds());
    }
    holds.requireRoomForApps(added.count(""));
    Map<Patient, Long> kept = new HashMap<>();
    for (int i = 0; i < targets.size(); i++) {
      String patient = targets.get(i).getPatient();
      int excess =
          patient.isEmpty()
              ? 0
              : patients.of(i).holdCount() + added.count(patient) - Limits.HOLDS_PER_PATIENT;
      if (excess > 0
          && !isOfDoubtedEnds(request)
          && !hasKeptPlace(request, patients.of(i))
          && !hasPlaceAsAWhole(request, patients.of(i))
          && excess > kept.computeIfAbsent(patients.of(i), this::inKeptPlaces)) {
        throw Grants.full(i, "a patient can have " + Limits.HOLDS_PER_PATIENT + " open holds");
      }
      boolean mustHold =
          isOfDoubtedEnds(request)
              || (takesLastHolds()
                  && HoldStep.OF_CONNECTORS.contains(request.getCaseReference())
                  && !targets.get(i).getScope().isEmpty());
      if (!cells.canHold(targets.get(i), patients.of(i), mustHold)) {
        throw Grants.full(
            i,
            "a grant or an app can be held %d times between two revokes, and only until it has been revoked %d times; revoke it instead"
                .formatted(CellValues.MAX_HOLDS, CellValues.MAX_COUNT_HELD));
      }
    }
  }

  /** No limit may turn a doubt into a revoke. */
  private boolean isOfDoubtedEnds(HoldRequest request) {
    return takesLastHolds() && request.getRequester().equals(EndDates.REQUESTER);
  }

  private boolean takesLastHolds() {
    return RowsVersion.entries(cells.epochs().head()) >= HeldCells.FIRST_VERSION_OF_LAST_HOLDS;
  }

  /** A connector that cannot hold must revoke or leave a grant live, so no others crowd it out. */
  private boolean hasKeptPlace(HoldRequest request, Patient patient) {
    Epochs epochs = cells.epochs();
    Target grant = request.getTargets(0);
    return RowsVersion.entries(epochs.head()) >= FIRST_VERSION_OF_KEPT_PLACES
        && HoldStep.OF_CONNECTORS.contains(request.getCaseReference())
        && request.getTargetsCount() == 1
        && !grant.getScope().isEmpty()
        && epochs.find(patient, grant).stream().map(patient::get).anyMatch(epochs::isLive)
        && patient.holds().ofConnectorsOn(grant.getApp(), grant.getScope())
            < Limits.CONNECTORS_HOLDS_PER_GRANT;
  }

  /** Those holds are outside a confined token's share, so they must take no room from others. */
  private long inKeptPlaces(Patient patient) {
    Epochs epochs = cells.epochs();
    if (RowsVersion.entries(epochs.head()) < FIRST_VERSION_OF_PLACES_APART) {
      return 0;
    }
    return IntStream.range(0, patient.size())
        .mapToObj(patient::get)
        .mapToLong(grant ->
            patient
                .holds()
                .ofConnectorsOn(
                    Texts.canonical(epochs.apps().get(grant.getApp()).name), grant.getScope()))
        .map(count -> Math.min(count, Limits.CONNECTORS_HOLDS_PER_GRANT))
        .sum();
  }

  /** No app's holds may keep an operator from stopping all of a patient's access. */
  private boolean hasPlaceAsAWhole(HoldRequest request, Patient patient) {
    return RowsVersion.entries(cells.epochs().head()) >= FIRST_VERSION_OF_WHOLE_PLACES
        && request.getTargetsCount() == 1
        && request.getTargets(0).getApp().isEmpty()
        && patient.holds().ofWhole("") < Limits.WHOLE_HOLDS_PER_PATIENT;
  }

  void lift(LiftRequest request, Moment accepted, Answer.Builder answer) throws Rejected {
    Map<Long, ClosedHold> outcomes = new HashMap<>();
    List<Hold> open = new ArrayList<>();
    for (long id : request.getHoldsList()) {
      ClosedHold closed = holds.closed(id);
      if (closed == null) {
        open.add(requireLiftable(id, request));
      } else {
        outcomes.put(id, closed.toBuilder().setEarlier(true).build());
      }
    }
    List<Target> targets = Lists.transform(open, Hold::getTarget);
    Rejection excess = RequestCosts.excess(costs.of(RevokeRequests.revoking(targets), Map.of()));
    if (excess != null) {
      throw new Rejected(excess.getKind(), excess.getReason());
    }

    if (request.getRevoke()) {
      ends.revokeAnnouncedBefore(targets, accepted);
    }
    Patients patients = new Patients(rows, targets);
    for (int i = 0; i < open.size() && !request.getRevoke(); i++) {
      if (cells.isHeldForGood(targets.get(i), patients.of(i))) {
        throw new Rejected(
            Rejection.Kind.KIND_INVALID,
            "nothing was lifted, since the grant of hold %d can take no further hold; turn it into a revoke, and grant anew"
                .formatted(open.get(i).getId()));
      }
      // The log takes an end out of doubt before it lifts that hold itself.
      if (!request.getRequester().equals(EndDates.REQUESTER)
          && DoubtedEnds.enforces(open.get(i), patients.of(i), cells.epochs(), rows)) {
        throw new Rejected(
            Rejection.Kind.KIND_INVALID,
            "nothing was lifted, since hold %d stands for an end date that may have come; end the doubt with 'fenceline time confirm', or extend the grant first"
                .formatted(open.get(i).getId()));
      }
    }
    for (int i = 0; i < open.size(); ) {
      String reference = open.get(i).getCaseReference();
      Revoked.Builder event = closing(request, accepted).setCaseReference(reference);
      for (; i < open.size() && open.get(i).getCaseReference().equals(reference); i++) {
        outcomes.put(open.get(i).getId(), close(open.get(i), patients.of(i), request, event));
      }
      revokes.revoked().accept(event);
    }
    patients.write();
    request.getHoldsList().forEach(id -> answer.addClosed(outcomes.get(id)));
  }

  private Hold requireLiftable(long id, LiftRequest request) throws Rejected {
    Hold hold = holds.get(id);
    if (id != 0 && id == cells.epochs().head().getRecoveryOrBuilder().getStatement().getId()) {
      throw new Rejected(
          Rejection.Kind.KIND_INVALID,
          "hold %d is a recovery's, and only 'fenceline recover confirm' or 'recover finish' closes it"
              .formatted(id));
    }
    if (hold == null) {
      throw new Rejected(Rejection.Kind.KIND_INVALID, "there has never been a hold " + id);
    }
    if (hold.getRank() > request.getRank()) {
      throw new Rejected(
          Rejection.Kind.KIND_OUTRANKED,
          "hold " + id + " can be closed only with at least the role that placed it");
    }
    if (request.getBar() && !hold.getTarget().getPatient().isEmpty()) {
      throw new Rejected(
          Rejection.Kind.KIND_INVALID,
          "only a whole app can be barred, and hold " + id + " names a patient");
    }
    return hold;
  }

  private Revoked.Builder closing(LiftRequest request, Moment accepted) {
    return revokes
        .next(request.getRequester(), request.getRequested(), accepted)
        .setAction(request.getRevoke() ? Revoked.Action.ACTION_REVOKE : Revoked.Action.ACTION_LIFT)
        .setReason(request.getReason())
        .setBar(request.getBar());
  }

  private ClosedHold close(Hold hold, Patient patient, LiftRequest request, Revoked.Builder event) {
    Target target = hold.getTarget();
    ClosedHold how =
        ClosedHold.newBuilder()
            .setId(hold.getId())
            .setPosition(event.getFirst() + event.getItemsCount())
            .setRevoked(request.getRevoke())
            .build();
    holds.close(hold, patient, how);
    if (request.getBar()) {
      holds.openOfApp(opened(event, event.getItemsCount(), target, request.getRank()));
    }
    RevokedItem.Builder item =
        request.getRevoke()
            ? revokes.revokes().revoke(target, patient)
            : cells.update(target, patient);
    // An app that was told of the hold must hear of its end, even if its grant has ended since.
    cells.epochs().noteApps(patient, GrantRow::hasGrantedIn, item);
    event.addItems(item.setCloses(hold.getId()));
    revokes.recent().endRevoke(event.getAccepted().getLatestMicros());
    if (!request.getRevoke()) {
      revokes.recent().markLastAsLift();
    }
    return how;
  }
}
