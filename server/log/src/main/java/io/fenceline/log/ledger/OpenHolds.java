package io.fenceline.log.ledger;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.fenceline.log.Limits;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.ClosedHold;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.Hold;
import io.fenceline.protocol.pb.HoldQuery;
import io.fenceline.protocol.pb.HoldStub;
import io.fenceline.protocol.pb.HoldsStage;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Target;
import io.fenceline.receipt.HoldStep;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records which holds are open, and how each of the others was closed.
 *
 * <p>An open hold is stored under its id. It also has a mark where a grant request looks anyway: in
 * its patient's row, or in memory if it covers a whole app.
 */
public final class OpenHolds {
  private static final int FIRST_VERSION_OF_PLACED_BY = 6;

  private static final int FIRST_VERSION_OF_TWINS = 6;

  private static final int LOOKED_AT_ONCE = 200;

  private final Rows rows;
  private final HeadRow.Builder head;
  private final HoldIndex ofApps = new HoldIndex();

  /** No open hold has a lower id. Starting here spares the store a walk over deleted rows. */
  private long leastId;

  private @Nullable Hold oldest;

  /** No open hold of a connector has a lower id. */
  private long leastOfConnectors;

  /** The bytes of the largest hold that was placed or listed since none was open. Not stored. */
  private int largestBytes;

  OpenHolds(Rows rows, HeadRow.Builder head) {
    this.rows = rows;
    this.head = head;
    rows.scan(Rows.APP_HOLD, HoldStub.parser(), ofApps::add);
  }

  public HoldsStage stage() {
    return head.getHoldsStage();
  }

  /** Whether agents and guards that know nothing of holds are to be turned away. */
  public boolean mustBeKnown() {
    return stage() != HoldsStage.HOLDS_STAGE_OFF;
  }

  public long count() {
    return head.getOpenHolds();
  }

  /** When the oldest was placed, or 0. */
  public long oldestMicros() {
    if (count() == 0) {
      return 0;
    }
    if (oldest == null) {
      oldest = from(leastId, 1).getFirst();
      leastId = oldest.getId();
    }
    return oldest.getPlacedMicros();
  }

  /**
   * When the oldest hold of a connector was placed, or 0. One call reads past a page of other holds
   * at most, and the next goes on from there.
   */
  public long oldestOfConnectorsMicros() {
    for (int read = 0; count() > 0 && read < LOOKED_AT_ONCE; read++) {
      List<Hold> next = from(leastOfConnectors, 1);
      if (next.isEmpty()) {
        break;
      }
      Hold hold = next.getFirst();
      leastOfConnectors = hold.getId();
      if (HoldStep.OF_CONNECTORS.contains(hold.getCaseReference()) && !hold.getBar()) {
        return hold.getPlacedMicros();
      }
      leastOfConnectors++;
    }
    return 0;
  }

  /** The stage never goes back. */
  void reach(HoldsStage stage) {
    head.setHoldsStageValue(Math.max(head.getHoldsStageValue(), stage.getNumber()));
  }

  List<Hold> from(long id, int most) {
    byte[] first = key(Rows.OPEN_HOLD, Math.max(id, leastId));
    List<Store.Put> found = rows.range(first, key(Rows.OPEN_HOLD, Long.MAX_VALUE), most);
    found.forEach(row -> largestBytes = Math.max(largestBytes, row.value().length));
    return found.stream().map(row -> Rows.parse(Hold.parser(), row.value())).toList();
  }

  /** The most holds that a page of all holds can have. */
  int mostIn(HoldQuery page) {
    long later = head.getPosition() - Math.clamp(page.getAfter(), 0, head.getPosition());
    return (int) Math.min(page.getLimit(), Math.min(count(), later));
  }

  int largestBytes() {
    return largestBytes;
  }

  @Nullable ClosedHold closed(long id) {
    byte[] row = rows.get(key(Rows.CLOSED_HOLD, id));
    return row == null ? null : Rows.parse(ClosedHold.parser(), row);
  }

  List<ClosedHold> closedOf(HoldQuery query) {
    return asked(query).map(this::closed).filter(Objects::nonNull).toList();
  }

  private static Stream<Long> asked(HoldQuery query) {
    return query.getClosedOfList().stream().limit(query.getLimit());
  }

  /** Only for an id that is not {@link #closed}. */
  @Nullable Hold get(long id) {
    byte[] row = rows.get(key(Rows.OPEN_HOLD, id));
    return row == null ? null : Rows.parse(Hold.parser(), row);
  }

  /** Reads a hold's rows, and returns it unless it is closed. Any thread may call. */
  static @Nullable Hold touch(Rows rows, long id) {
    byte[] row =
        rows.get(key(Rows.CLOSED_HOLD, id)) == null ? rows.get(key(Rows.OPEN_HOLD, id)) : null;
    return row == null ? null : Rows.parse(Hold.parser(), row);
  }

  static void touch(Rows rows, HoldQuery page) {
    for (long id : asked(page).toList()) {
      var _ = rows.get(key(Rows.CLOSED_HOLD, id));
    }
    byte[] first = key(Rows.OPEN_HOLD, Math.max(0, page.getAfter()));
    var _ = rows.range(first, key(Rows.OPEN_HOLD, Long.MAX_VALUE), page.getLimit() + 1);
  }

  /**
   * Only a leader of an earlier release reads this time, but every node must store the same row.
   */
  Hold timed(Hold hold, Moment accepted) {
    return RowsVersion.entries(head) >= FIRST_VERSION_OF_PLACED_BY
            && HoldIndex.isWithdrawal(HoldIndex.of(hold))
        ? hold.toBuilder()
            .setPlacedByMicros(
                Math.max(
                    accepted.getLatestMicros(),
                    RequestTime.possiblyMicros(
                        accepted, accepted.getEarliestMicros() + LoggedTime.behindMicros(head))))
            .build()
        : hold;
  }

  /** The targets of those of these holds that are open on whole apps. It reads no row. */
  public List<Target> appsOf(Set<Long> ids) {
    return ofApps.all().stream()
        .filter(mark -> ids.contains(mark.getId()))
        .map(mark -> Target.newBuilder().setApp(mark.getApp()).build())
        .toList();
  }

  HoldIndex ofApps() {
    return ofApps;
  }

  /** An open hold that covers this grant of the patient, or null. */
  @Nullable HoldStub over(Patient patient, Target grant) {
    HoldStub ofApp = ofApps.over(grant.getApp(), "");
    HoldStub ofPatient = patient.holdOver(grant.getApp(), grant.getScope());
    return ofApp == null || HoldIndex.isWithdrawal(ofPatient) ? ofPatient : ofApp;
  }

  /** Answers with an open hold among these that differs from this one only in its id and time. */
  boolean answersWithTwin(Hold wanted, HoldIndex among, Answer.Builder answer) {
    if (RowsVersion.entries(head) < FIRST_VERSION_OF_TWINS) {
      return false;
    }
    OptionalLong twin =
        among
            .idsLike(HoldIndex.of(wanted))
            .limit(Limits.HOLDS_PER_PATIENT)
            .filter(id -> asAsked(requireNonNull(get(id))).equals(asAsked(wanted)))
            .findFirst();
    twin.ifPresent(id -> answer.setFirstPosition(id).setRepeated(true));
    return twin.isPresent();
  }

  private static Hold asAsked(Hold hold) {
    return hold.toBuilder().clearId().clearPlacedMicros().clearPlacedByMicros().build();
  }

  void requireRoomForApps(int more) throws Rejected {
    if (ofApps.size() + more > Limits.APP_HOLDS) {
      throw new Rejected(
          Rejection.Kind.KIND_INVALID,
          "nothing was done, since whole apps can have only %d open holds and bars"
              .formatted(Limits.APP_HOLDS));
    }
  }

  void openOfApp(Hold hold) {
    ofApps.add(HoldIndex.of(hold));
    rows.put(key(Rows.APP_HOLD, hold.getId()), HoldIndex.of(hold));
    store(hold);
  }

  void open(Hold hold, Patient patient) {
    if (hold.getTarget().getPatient().isEmpty()) {
      openOfApp(hold);
    } else {
      patient.addHold(HoldIndex.of(hold));
      store(hold);
    }
  }

  void close(Hold hold, Patient patient, ClosedHold how) {
    if (hold.getTarget().getPatient().isEmpty()) {
      ofApps.remove(HoldIndex.of(hold));
      rows.delete(key(Rows.APP_HOLD, hold.getId()));
    } else {
      patient.removeHold(HoldIndex.of(hold));
    }
    rows.delete(key(Rows.OPEN_HOLD, hold.getId()));
    rows.put(key(Rows.CLOSED_HOLD, hold.getId()), how);
    checkState(count() > 0, "a hold was closed twice");
    head.setOpenHolds(count() - 1);
    largestBytes = count() == 0 ? 0 : largestBytes;
    oldest = hold.getId() == leastId ? null : oldest;
  }

  private void store(Hold hold) {
    rows.put(key(Rows.OPEN_HOLD, hold.getId()), hold);
    head.setOpenHolds(count() + 1);
    largestBytes = Math.max(largestBytes, hold.getSerializedSize());
  }

  private static byte[] key(byte family, long id) {
    return ByteBuffer.allocate(9).put(family).putLong(id).array();
  }
}
