package io.fenceline.log.ledger;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.fenceline.base.CarriedCells;
import io.fenceline.base.CellValues;
import io.fenceline.base.Texts;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.ConfirmItem;
import io.fenceline.protocol.pb.ConfirmOutcome;
import io.fenceline.protocol.pb.ConfirmRequest;
import io.fenceline.protocol.pb.EarlierKey;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.HoldStub;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.RecoveredApp;
import io.fenceline.protocol.pb.RecoveredGrant;
import io.fenceline.protocol.pb.RecoveredPage;
import io.fenceline.protocol.pb.RecoveredQuery;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Revoked;
import io.fenceline.protocol.pb.Target;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Frees recovered grants on the consent system's word, and lists those that are left. Nothing else
 * closes a recovery's hold, so a grant that an export leaves out stays stopped.
 */
record Confirmations(
    Rows rows,
    Epochs epochs,
    Recoveries recoveries,
    OpenHolds holds,
    EndDates ends,
    RevokeRequests revokes) {
  private static final int FIRST_VERSION_OF_CORRECTED_ENDS = 6;
  static final int PAGE_APPS = 5_000;
  private static final int PAGE_PATIENTS = 2_000;
  static final int PAGE_BYTES = 1 << 20;

  /** All that a request confirms shares one position, or a nation's grants would take hours. */
  void confirm(ConfirmRequest request, ReadAhead ahead, Moment ordered, Answer.Builder answer)
      throws Rejected {
    requireNewExport(request);
    if (recoveries.isClosed()) {
      throw new Rejected(Recoveries.STILL_CLOSED.getKind(), Recoveries.STILL_CLOSED.getReason());
    }
    if (request.getExportedMicros() > ordered.getLatestMicros()) {
      throw invalid("the export's time has not come yet");
    }
    Patients patients = patientsOf(request, ahead);
    ends.admit(
        IntStream.range(0, request.getItemsCount())
            .boxed()
            .flatMapToLong(i -> endsOf(request.getItems(i), patients.of(i))));
    // A grant that is not confirmed is revoked in the end, so a doubt must not refuse it.
    long endedMicros = RequestTime.surelyMicros(ordered, ordered.getLatestMicros());
    long nowMicros = RequestTime.surelyMicros(ordered, ordered.getEarliestMicros());
    int confirmed = 0;
    for (int i = 0; i < request.getItemsCount(); i++) {
      ConfirmItem item = request.getItems(i);
      ConfirmOutcome outcome =
          judge(item, patients.of(i), request.getExportedMicros(), endedMicros);
      answer.addConfirmed(outcome);
      if (outcome == ConfirmOutcome.CONFIRM_OUTCOME_CONFIRMED) {
        confirmed += free(item, patients.of(i), nowMicros);
      } else if (outcome == ConfirmOutcome.CONFIRM_OUTCOME_CONFIRMED_EARLIER) {
        correctEnd(item, patients.of(i), request.getExportedMicros(), nowMicros);
      }
    }
    patients.write();
    if (confirmed > 0) {
      answer.setFirstPosition(record(request, confirmed, ordered));
    }
  }

  /** What {@link #confirm} would say of each item. */
  List<ConfirmOutcome> preview(ConfirmRequest request, ReadAhead ahead) throws Rejected {
    requireNewExport(request);
    Patients patients = patientsOf(request, ahead);
    long exportedMicros = request.getExportedMicros();
    return IntStream.range(0, request.getItemsCount())
        .mapToObj(i -> judge(request.getItems(i), patients.of(i), exportedMicros, exportedMicros))
        .toList();
  }

  private void requireNewExport(ConfirmRequest request) throws Rejected {
    long offMicros = epochs.head().getRecovery().getStatement().getUntilMicros();
    if (request.getExportedMicros() < offMicros) {
      throw invalid(
          "the export is from before the old log stopped, so it may lack a withdrawal; make one after "
              + time(offMicros));
    }
  }

  private Patients patientsOf(ConfirmRequest request, ReadAhead ahead) {
    List<Target> targets = Lists.transform(request.getItemsList(), ConfirmItem::getTarget);
    return new Patients(rows, targets, ahead, Patient::read);
  }

  private LongStream endsOf(ConfirmItem item, Patient patient) {
    return LongStream.concat(
        LongStream.of(item.getEndsMicros()),
        epochs.find(patient, item.getTarget()).stream()
            .mapToLong(place -> patient.get(place).getEndsMicros()));
  }

  private ConfirmOutcome judge(
      ConfirmItem item, Patient patient, long exportedMicros, long nowMicros) {
    List<Integer> places = carried(patient, item.getTarget());
    if (places.isEmpty()) {
      return ConfirmOutcome.CONFIRM_OUTCOME_NOT_RECOVERED;
    } else if (!recoveries.isUnconfirmed(patient.get(places.getFirst()))) {
      return isInDoubt(item, patient, exportedMicros)
          ? ConfirmOutcome.CONFIRM_OUTCOME_END_IN_DOUBT
          : ConfirmOutcome.CONFIRM_OUTCOME_CONFIRMED_EARLIER;
    }
    long sinceMicros = item.getSinceMicros();
    if (sinceMicros == 0 || sinceMicros > gapMicros(patient.get(places.getFirst()))) {
      return ConfirmOutcome.CONFIRM_OUTCOME_TOO_RECENT;
    }
    return EndDates.hasPassed(item.getEndsMicros(), nowMicros)
        ? ConfirmOutcome.CONFIRM_OUTCOME_END_PASSED
        : ConfirmOutcome.CONFIRM_OUTCOME_CONFIRMED;
  }

  /** The start of the first gap that the grant's ticket has been carried over. */
  private long gapMicros(GrantRow grant) {
    int generation =
        epochs
            .stamps()
            .tags()
            .generationOfCells(
                epochs.cells().get(grant.getNumber()), epochs.apps().revokes(grant.getApp()));
    return epochs.head().getEarlierKeys(generation).getGapMicros();
  }

  private List<Integer> carried(Patient patient, Target target) {
    List<Integer> places = epochs.find(patient, target);
    places.removeIf(place -> !epochs.isCarried(patient.get(place)));
    return places;
  }

  /** Returns how many rows it freed, which is 1 unless the grant has several spellings. */
  private int free(ConfirmItem item, Patient patient, long nowMicros) {
    Target target = item.getTarget();
    List<Integer> places = carried(patient, target);
    for (int place : places) {
      int number = patient.get(place).getNumber();
      int cell = CellValues.freed(epochs.cells().get(number));
      if (patient.holdOver(target.getApp(), target.getScope()) != null) {
        cell = CarriedCells.held(cell, epochs.head().getEarlierKeysCount());
      }
      epochs.cells().raiseTo(number, cell);
      revokes.recent().change(number, cell);
      if (item.getEndsMicros() != 0) {
        end(item, patient, place, nowMicros);
      }
    }
    return places.size();
  }

  /**
   * Gives a confirmed grant an end that is earlier than any export has given it. A mere repeat
   * changes nothing, since the grant may have been renewed meanwhile. Nor does an end from before
   * the export, which may be that of an earlier period.
   */
  private void correctEnd(ConfirmItem item, Patient patient, long exportedMicros, long nowMicros) {
    for (int place : outlasting(item, patient, exportedMicros)) {
      long given = givenMicros(patient.get(place));
      if (given == 0 || item.getEndsMicros() < given) {
        end(item, patient, place, nowMicros);
      }
    }
  }

  /**
   * Whether nothing tells a corrected export from a repeat that would undo an extension. Only a
   * hold is safe in both cases, so the end stays and the caller is told.
   */
  private boolean isInDoubt(ConfirmItem item, Patient patient, long exportedMicros) {
    return recoveries.mayLackEnds()
        && outlasting(item, patient, exportedMicros).stream()
            .anyMatch(place -> givenMicros(patient.get(place)) == 0);
  }

  /** The grant's rows that would last beyond the item's end, if that end counts. */
  private List<Integer> outlasting(ConfirmItem item, Patient patient, long exportedMicros) {
    long asked = item.getEndsMicros();
    if (!correctsEnds() || asked == 0 || asked < exportedMicros) {
      return List.of();
    }
    return carried(patient, item.getTarget()).stream()
        .filter(place -> !EndDates.hasPassed(patient.get(place).getEndsMicros(), asked))
        .toList();
  }

  /** The earliest end that an export is known to have given the grant, or 0. */
  private long givenMicros(GrantRow grant) {
    byte[] given = rows.get(Rows.key(Rows.CONFIRMED_END, grant.getNumber()));
    return given == null ? 0 : Rows.parse(ConfirmItem.parser(), given).getEndsMicros();
  }

  private void end(ConfirmItem item, Patient patient, int place, long nowMicros) {
    long asked = item.getEndsMicros();
    GrantItem ending =
        GrantItem.newBuilder().setTarget(item.getTarget()).setEndsMicros(asked).build();
    ends.set(patient, place, ending, false, nowMicros);
    if (correctsEnds()) {
      rows.put(
          Rows.key(Rows.CONFIRMED_END, patient.get(place).getNumber()),
          ConfirmItem.newBuilder().setEndsMicros(asked).build());
    }
  }

  private boolean correctsEnds() {
    return RowsVersion.entries(epochs.head()) >= FIRST_VERSION_OF_CORRECTED_ENDS;
  }

  private long record(ConfirmRequest request, int confirmed, Moment ordered) {
    HoldStub hold = recoveries.stub();
    Revoked.Builder event =
        revokes
            .next(request.getRequester(), ordered, ordered)
            .setAction(Revoked.Action.ACTION_LIFT)
            .setCaseReference(hold.getCaseReference())
            .setReason("confirmed by the export of " + time(request.getExportedMicros()));
    event
        .addItemsBuilder()
        .setEnded(0)
        .setKnown(true)
        .setCovered(confirmed)
        .setCloses(hold.getId());
    revokes.recent().endRevoke(ordered.getLatestMicros());
    revokes.revoked().accept(event);
    return event.getFirst();
  }

  static void touch(Rows rows, RecoveredQuery page) {
    var _ = rows.patientsAfter(page.getAfterPatient(), PAGE_PATIENTS);
  }

  /** A page may be empty and still have a next one. */
  RecoveredPage list(RecoveredQuery query) {
    RecoveredPage.Builder page = RecoveredPage.newBuilder();
    int apps = query.getUnconfirmed() ? 0 : epochs.apps().count();
    int firstApp = Math.clamp(query.getFromApp(), 0, apps);
    RecoveredQuery.Builder next =
        query.toBuilder().setFromApp(Math.min(apps, firstApp + PAGE_APPS));
    IntStream.range(firstApp, next.getFromApp()).forEach(app -> add(epochs.apps().get(app), page));
    List<Patient> patients = recoveries.patientsAfter(query.getAfterPatient(), PAGE_PATIENTS);
    for (int i = 0, bytes = 0; i < patients.size() && bytes < PAGE_BYTES; i++) {
      bytes += add(patients.get(i), query.getUnconfirmed(), page);
      next.setAfterPatient(patients.get(i).name());
    }
    return (patients.isEmpty() && next.getFromApp() == apps ? page : page.setNext(next)).build();
  }

  /** Lists a recovered app as it was found, whatever has become of it since. */
  private void add(App app, RecoveredPage.Builder page) {
    List<EarlierKey> lost = epochs.head().getEarlierKeysList();
    int generation = Iterables.indexOf(lost, key -> app.number < key.getAppCount());
    if (generation >= 0) {
      String name = Texts.canonical(app.name);
      int found = Objects.requireNonNullElse(app.recoveredCell, app.cell);
      page.addApps(
          RecoveredApp.newBuilder()
              .setName(name)
              .setNumber(app.number)
              .setRevokes(CellValues.count(found))
              .setCell(found)
              .setGeneration(generation)
              .setHeld(holds.ofApps().over(name, "") != null));
    }
  }

  /** Returns the bytes that it added. */
  private int add(Patient patient, boolean unconfirmed, RecoveredPage.Builder page) {
    int bytes = 0;
    for (int place = 0; place < patient.size(); place++) {
      GrantRow grant = patient.get(place);
      if (unconfirmed ? recoveries.isUnconfirmed(grant) : epochs.isCarried(grant)) {
        Target target = recoveries.targetOf(patient, grant);
        RecoveredGrant listed =
            RecoveredGrant.newBuilder()
                .setTarget(target)
                .setTicket(epochs.isLive(grant) ? epochs.ticket(grant) : "")
                .setHeld(patient.holdOver(target.getApp(), target.getScope()) != null)
                .build();
        page.addGrants(listed);
        bytes += listed.getSerializedSize();
      } else if (!unconfirmed && recoveredNumber(grant) != Epochs.NO_NUMBER) {
        Target target = recoveries.targetOf(patient, grant);
        page.addEndedBuilder()
            .setTarget(target)
            .setNumber(recoveredNumber(grant))
            .setRevokes(CellValues.count(epochs.cells().get(recoveredNumber(grant))));
        bytes += target.getSerializedSize();
      }
    }
    return bytes;
  }

  /** The number that the last recovery found it with, even if it has been given anew since. */
  private int recoveredNumber(GrantRow grant) {
    int pinned = epochs.head().getRecoveryOrBuilder().getPinnedNumbers();
    int number =
        grant.getNumber() >= pinned && grant.hasFormerNumber()
            ? grant.getFormerNumber()
            : grant.getNumber();
    return number < pinned ? number : Epochs.NO_NUMBER;
  }

  private static Instant time(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  private static Rejected invalid(String reason) {
    return new Rejected(Rejection.Kind.KIND_INVALID, "nothing was confirmed: " + reason);
  }
}
