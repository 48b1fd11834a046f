package io.fenceline.log.ledger;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.fenceline.base.CarriedCells;
import io.fenceline.base.CellValues;
import io.fenceline.base.Texts;
import io.fenceline.base.TicketTags;
import io.fenceline.protocol.pb.EarlierKey;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.HoldStub;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.RecoveryState;
import io.fenceline.protocol.pb.RecoveryStateOrBuilder;
import io.fenceline.protocol.pb.RecoveryStatement;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Revoked;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries a state through the loss of its log's majority, with every grant held and none ended.
 *
 * <p>A recovery goes through three stages. It is <em>prepared</em> on a copy of the state, with no
 * log running. It is <em>closed</em> from the founding of the new log, which then takes revokes and
 * holds, and grants nothing, since a bar may have been lost. It is <em>open</em> once the operator
 * has applied what is known of the gap, and {@link Confirmations} then frees its grants.
 *
 * <p>Invariant: the state's count of unconfirmed grants is that of the cells for which {@link
 * CarriedCells#isUnconfirmed}. Such a cell's grant cannot become live.
 */
public final class Recoveries {
  public static final Rejection STILL_CLOSED =
      Requests.rejection(
          Rejection.Kind.KIND_INVALID,
          "nothing was confirmed: first apply what is known of the gap, with 'fenceline recover apply'");

  /** Who holds the recovered grants. No token can have this name. */
  private static final String REQUESTER = "(recovery)";

  /** Earlier states do not say when they were last changed, so their gap has no known start. */
  private static final int FIRST_ENTRY_VERSION = 4;

  private static final int FIRST_VERSION_OF_RESTORES_DEBTS = 6;
  private static final int FIRST_VERSION_OF_DOUBTED_ENDS = 7;
  private static final int FIRST_VERSION_OF_CLOSED_HOLDS = 9;
  private static final int PATIENTS_AT_ONCE = 20_000;

  private final Rows rows;
  private final Epochs epochs;
  private final HeadRow.Builder head;
  private final Runnable commit;
  private int gapsForgotten;

  Recoveries(Rows rows, Epochs epochs, Runnable commit) {
    this.rows = rows;
    this.epochs = epochs;
    this.head = epochs.head();
    this.commit = commit;
  }

  /** The last recovery, unless a restore has followed it. */
  public Optional<RecoveryState> last() {
    return head.hasRecovery() ? Optional.of(head.getRecovery()) : Optional.empty();
  }

  /** Whether every live grant is held, since a recovery has yet to be opened. */
  public boolean isClosed() {
    return head.hasRecovery() && !head.getRecoveryOrBuilder().getOpen();
  }

  boolean isPrepared() {
    return head.hasRecovery() && head.getRecovery().getStatement().getId() == 0;
  }

  /** Whether the recovery's own receipt is incomplete, given the first position that is. */
  public boolean isUnsealed(long firstOpen) {
    return head.hasRecovery()
        && (isPrepared() || firstOpen <= head.getRecovery().getStatement().getId());
  }

  /**
   * Holds every live grant, and retires the ticket key. It reads every patient's row.
   *
   * @param offMicros the operator's word that the lost log was off by then
   * @param unsettled the requests that a survivor has, and does not know to be committed
   * @throws IllegalArgumentException if this state cannot be recovered
   */
  public void prepare(long offMicros, List<Request> unsettled) {
    requireRecoverable(offMicros);
    int present = head.getEarlierKeysCount();
    if (head.getRecoveries() > present) {
      // A restore has begun the generations anew, and has left the cells in their old bands.
      epochs
          .cells()
          .lowerAll(head.getGrantCount(), cell -> CarriedCells.backInBand(cell, present), commit);
    }
    List<Target> unfit = new ArrayList<>();
    BitSet carried = findLive(unfit);
    epochs
        .cells()
        .raiseAll(
            head.getGrantCount(),
            (grant, cell) ->
                carried.get(grant)
                    ? CarriedCells.unconfirmed(cell, present)
                    : CarriedCells.leftBehind(cell, present),
            commit);
    carryApps(present);
    rows.deleteRange(new byte[] {Rows.CONFIRMED_END}, new byte[] {Rows.CONFIRMED_END + 1});

    List<Request> owed =
        new ArrayList<>(unsettled.stream().filter(Recoveries::onlyTakesAway).toList());
    if (!unfit.isEmpty()) {
      Request.Builder revoke = RevokeRequests.revoking(unfit).toBuilder();
      revoke
          .getRevokeBuilder()
          .setRequester(REQUESTER)
          .getRequestedBuilder()
          .setEarliestMicros(offMicros)
          .setLatestMicros(offMicros);
      owed.addFirst(revoke.build());
    }
    for (int i = 0; i < owed.size(); i++) {
      rows.put(Rows.key(Rows.OWED, i), owed.get(i));
    }
    RecoveryStatement statement =
        RecoveryStatement.newBuilder()
            .setFromMicros(head.getLastOrderedMicros())
            .setUntilMicros(offMicros)
            .build();
    head.setRecovery(
        RecoveryState.newBuilder()
            .setStatement(statement)
            .setKeptThrough(head.getPosition())
            .setRecovered(carried.cardinality())
            .setUnconfirmed(carried.cardinality())
            .setPinnedNumbers(head.getGrantCount())
            .setOwed(owed.size()));
    retireKey();
    head.getEarlierKeysList()
        .forEach(key -> head.getRecoveryBuilder().addLostClusters(key.getCluster()));
    commit.run();
  }

  /** For a restore: keeps those of a survivor's unsettled requests that only take access away. */
  public void oweToRestore(List<Request> unsettled) {
    int next = head.getRecovery().getOwed();
    for (Request request : unsettled) {
      if (onlyTakesAway(request)) {
        rows.put(Rows.key(Rows.OWED, next++), request);
      }
    }
    commit.run();
  }

  /**
   * Applies all that a restored log owes, as it has no closed stage. Each request must see the rows
   * of the one before, so a copy of the state may hold only some. The founding entry is then
   * applied to that copy again, and goes on from there.
   */
  void payAfterRestore(Consumer<Request> apply) {
    if (head.hasRecovery()
        || head.getEpochFloor() == 0
        || RowsVersion.entries(head) < FIRST_VERSION_OF_RESTORES_DEBTS) {
      return;
    }
    byte[] end = {Rows.OWED + 1};
    for (Store.Put owed : rows.range(new byte[] {Rows.OWED}, end, Integer.MAX_VALUE)) {
      commit.run();
      rows.delete(owed.key());
      apply.accept(Rows.parse(Request.parser(), owed.value()));
    }
  }

  /** The id of the cluster before any of its recoveries. Only once one is prepared. */
  public long firstCluster() {
    return head.getEarlierKeys(0).getCluster();
  }

  /** Completes {@link #prepare}. */
  public void sign(ByteString signature) {
    head.getRecoveryBuilder().getStatementBuilder().setSignature(signature);
    commit.run();
  }

  private void requireRecoverable(long offMicros) {
    String restore = "; use 'fenceline restore'";
    checkArgument(head.hasFounded() && !head.getRestoring(), "it holds no founded cluster");
    checkArgument(
        RowsVersion.entries(head) >= FIRST_ENTRY_VERSION && epochs.stamps().isTagging(),
        "it is from before release 0.4.0, or still served agents of 0.1.0%s",
        restore);
    checkArgument(
        head.getEarlierKeysCount() < CarriedCells.MAX_RECOVERIES,
        "it has been recovered %s times, which is the limit%s",
        CarriedCells.MAX_RECOVERIES,
        restore);
    checkArgument(
        !head.hasRecovery() || head.getRecovery().getOpen(),
        "its own recovery was never opened; recover again from the same source as then");
    checkArgument(
        head.getLastOrderedMicros() <= offMicros,
        "it took a request at a later time than this machine's clock shows; set the clock");
  }

  /**
   * The numbers of the live grants. One whose cell cannot be held is named for a revoke instead.
   */
  private BitSet findLive(List<Target> unfit) {
    BitSet live = new BitSet();
    for (List<Patient> page = patientsAfter("", PATIENTS_AT_ONCE);
        !page.isEmpty();
        page = patientsAfter(page.getLast().name(), PATIENTS_AT_ONCE)) {
      for (Patient patient : page) {
        for (int place = 0; place < patient.size(); place++) {
          GrantRow grant = patient.get(place);
          if (!epochs.isLive(grant)) {
            continue;
          }
          if (CarriedCells.canBeCarried(cellOf(grant), head.getEarlierKeysCount())) {
            live.set(grant.getNumber());
          } else {
            unfit.add(targetOf(patient, grant));
          }
        }
      }
    }
    return live;
  }

  private void carryApps(int present) {
    for (int number = 0; number < epochs.apps().count(); number++) {
      App app = epochs.apps().get(number);
      epochs.apps().noteRecovered(app);
      epochs.apps().setCell(app, CarriedCells.backInBand(app.cell, present));
      if (CellValues.turns(app.cell) == 0 && CellValues.canBeHeld(app.cell)) {
        epochs.apps().setCell(app, CellValues.freed(CarriedCells.held(app.cell, present)));
      }
    }
  }

  private void retireKey() {
    TicketTags tags = epochs.stamps().tags();
    head.setRecoveries(head.getRecoveries() + 1)
        .addEarlierKeys(
            EarlierKey.newBuilder()
                .setCluster(tags.cluster())
                .setKey0(tags.key0())
                .setKey1(tags.key1())
                .setUntaggedBelow(tags.untaggedBelow())
                .setGrantCount(head.getGrantCount())
                .setAppCount(epochs.apps().count())
                .setPosition(head.getPosition())
                .setGapMicros(head.getLastOrderedMicros()));
  }

  /** Such a request was asked for, so it is right to apply it whether or not it was accepted. */
  public static boolean onlyTakesAway(Request request) {
    return Requests.revokes(request)
        || request.hasHold()
        || request.getLift().getRevoke()
        || request.getSetting().getKey().startsWith(Ledger.WITHDRAWN);
  }

  /** Gives a prepared recovery the next position as its id, and returns its statement. */
  RecoveryStatement found() {
    return head.getRecoveryBuilder().getStatementBuilder().setId(head.getPosition() + 1).build();
  }

  /** Takes that position. Every host fetches a whole table, so it feeds no cell. */
  void recordHold(RevokeRequests requests, Moment at) {
    int count = head.getRecovery().getRecovered();
    Revoked.Builder event =
        requests
            .next(REQUESTER, at, at)
            .setAction(Revoked.Action.ACTION_HOLD)
            .setCaseReference(stub().getCaseReference())
            .setReason("the log lost its majority");
    event.addItemsBuilder().setEnded(0).setCovered(count).setKnown(true);
    requests.recent().endRevoke(at.getLatestMicros());
    requests.revoked().accept(event);
  }

  /**
   * Once an open recovery holds no grant, a confirmation that frees none says so at the next
   * position. Readers of the stream stop whole apps until some confirmation comes.
   */
  void closeHoldIfEmpty(RevokeRequests requests, Moment at) {
    RecoveryStateOrBuilder state = head.getRecoveryOrBuilder();
    if (!state.getOpen()
        || state.getEmptied()
        || state.getUnconfirmed() > 0
        || RowsVersion.entries(head) < FIRST_VERSION_OF_CLOSED_HOLDS) {
      return;
    }
    head.getRecoveryBuilder().setEmptied(true);
    Revoked.Builder event =
        requests
            .next(REQUESTER, at, at)
            .setAction(Revoked.Action.ACTION_LIFT)
            .setCaseReference(stub().getCaseReference())
            .setReason("no grant is left to confirm");
    event.addItemsBuilder().setEnded(0).setKnown(true).setCloses(stub().getId());
    requests.recent().endRevoke(at.getLatestMicros());
    requests.revoked().accept(event);
  }

  /** The next request that the recovery must apply before it opens, or null. */
  @Nullable Request takeOwed() {
    int paid = head.getRecovery().getPaid();
    if (paid == head.getRecovery().getOwed()) {
      return null;
    }
    head.getRecoveryBuilder().setPaid(paid + 1);
    byte[] key = Rows.key(Rows.OWED, paid);
    rows.delete(key);
    return Rows.parse(Request.parser(), requireNonNull(rows.get(key)));
  }

  /** Opens the recovery, if there is one and it owes nothing. */
  void open() {
    if (head.hasRecovery() && head.getRecovery().getPaid() == head.getRecovery().getOwed()) {
      boolean keepsEnds =
          head.getRecovery().getKeepsEnds() || (!head.getRecovery().getOpen() && doubtsEnds());
      head.getRecoveryBuilder().setOpen(true).setKeepsEnds(keepsEnds);
    }
  }

  /** Whether an earlier release may have confirmed a grant with an end that it did not keep. */
  boolean mayLackEnds() {
    return doubtsEnds() && !head.getRecoveryOrBuilder().getKeepsEnds();
  }

  private boolean doubtsEnds() {
    return RowsVersion.entries(head) >= FIRST_VERSION_OF_DOUBTED_ENDS;
  }

  /** Lets {@link GrantNumbers} use the recovered numbers again. */
  void forgetGap() {
    if (head.hasRecovery()) {
      head.getRecoveryBuilder().clearPinnedNumbers();
      gapsForgotten++;
    }
  }

  /** Rises whenever numbers stop being pinned. It is not stored. */
  int gapsForgotten() {
    return gapsForgotten;
  }

  /** A restore ends every grant and ticket, so nothing is left to confirm. */
  void forgetUnlessPrepared() {
    if (head.hasRecovery() && !isPrepared()) {
      int present = head.getEarlierKeysCount();
      epochs
          .cells()
          .raiseAll(
              head.getGrantCount(),
              (_, cell) ->
                  CarriedCells.isUnconfirmed(cell, present) ? CellValues.freed(cell) : cell,
              commit);
      head.clearRecovery().clearEarlierKeys();
    }
  }

  /** The recovery's hold, if it covers this grant of the patient. */
  @Nullable HoldStub over(Patient patient, Target grant) {
    if (!head.hasRecovery()) {
      return null;
    }
    RecoveryStateOrBuilder state = head.getRecoveryOrBuilder();
    boolean covers =
        !state.getOpen()
            || (state.getUnconfirmed() > 0
                && epochs.find(patient, grant).stream()
                    .map(patient::get)
                    .anyMatch(this::isUnconfirmed));
    return covers ? stub() : null;
  }

  HoldStub stub() {
    long id = head.getRecoveryOrBuilder().getStatement().getId();
    return HoldStub.newBuilder().setId(id).setCaseReference("recovery-" + id).build();
  }

  boolean isUnconfirmed(GrantRow grant) {
    return CarriedCells.isUnconfirmed(cellOf(grant), head.getEarlierKeysCount());
  }

  private int cellOf(GrantRow grant) {
    return grant.getNumber() < 0 ? 0 : epochs.cells().get(grant.getNumber());
  }

  List<Patient> patientsAfter(String name, int most) {
    List<Target> named =
        rows.patientsAfter(name, most).stream()
            .map(each -> Target.newBuilder().setPatient(each).build())
            .toList();
    return new Patients(rows, named).distinct();
  }

  Target targetOf(Patient patient, GrantRow grant) {
    return Target.newBuilder()
        .setPatient(patient.name())
        .setApp(Texts.canonical(epochs.apps().get(grant.getApp()).name))
        .setScope(grant.getScope())
        .build();
  }
}
