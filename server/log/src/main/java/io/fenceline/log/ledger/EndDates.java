package io.fenceline.log.ledger;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fenceline.log.Limits;
import io.fenceline.protocol.pb.Ending;
import io.fenceline.protocol.pb.Expiry;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Target;
import io.fenceline.raft.time.Interval;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;

/**
 * Grants' end dates, in order of time, and their revokes. Each end is stored with enough of its
 * grant's row that revoking a mass of them reads no patient. A revoke leaves the stored end, which
 * is dropped when it comes due.
 *
 * <p>Leases wait until hosts know of every overdue end, and a revoke with its receipt costs far
 * more than telling them. So the ends that wait for a later batch are <em>announced</em>: the feed
 * raises their cells at once, to what their revokes will make them. Until those revokes, hosts are
 * ahead of the ledger, so such a grant must not be given a new end or ticket, and must not end in a
 * way that leaves its cell as it is. A whole table must have the announcement too: see {@link
 * FedCells}.
 */
public final class EndDates {
  /** Who revokes a grant at its end. No token can have this name. */
  public static final String REQUESTER = "(end date)";

  /** The most ends that one entry takes. It is part of the format of entries. */
  private static final int BATCH = 5_000;

  /** How many further batches one entry announces. With its own, they fit one message of a feed. */
  private static final int ANNOUNCED_BATCHES = 12;

  /** How many such messages one entry fills. Older entries fill one. */
  private static final int ANNOUNCING_ROUNDS = 3;

  /** The ends that are revoked with each further message, which needs a revoke to carry it. */
  private static final int CARRIERS = 100;

  /** The most that a gentle entry takes. Other receipts wait about a millisecond for them. */
  private static final int GENTLE_BATCH = 400;

  private static final int FIRST_VERSION_OF_ROUNDS = 5;

  /** From here on, moves are remembered, and an end that is in doubt can be extended. */
  private static final int FIRST_WARY_VERSION = 6;

  /** From here on, an announcement does not wait for the ends of ended grants to be dropped. */
  static final int FIRST_OVERTAKING_VERSION = 9;

  public static final Rejection STILL_ENDING =
      Requests.rejection(
          Rejection.Kind.KIND_OVERLOADED, "a grant has ended, and its revoke is still being made");

  private final Rows rows;
  private final Epochs epochs;
  private final RequestCosts costs;
  private final RevokeRequests revokes;

  private final StoredEnds stored;
  private final FedCells fed;
  private final MovedEnds moved;
  private final AnnouncedHolds held;

  EndDates(
      Rows rows,
      Epochs epochs,
      RequestCosts costs,
      RevokeRequests revokes,
      MovedEnds moved,
      Executor readers) {
    this.moved = moved;
    this.stored = new StoredEnds(rows, readers);
    this.rows = rows;
    this.epochs = epochs;
    this.costs = costs;
    this.revokes = revokes;
    fed = new FedCells(epochs.cells().cells());
    held = new AnnouncedHolds(stored, epochs, revokes.recent());
  }

  AnnouncedHolds announcedHolds() {
    return held;
  }

  /** Only while it {@link #knowsFedCells}. */
  public FedCells fedCells() {
    return fed;
  }

  /** Once this is true, it stays so. */
  public boolean knowsFedCells() {
    return fed.knowsAnnounced() || !hasAnnounced();
  }

  /** The earliest stored end, or the largest number if there is none. */
  public long nextMicros() {
    return stored.first().micros();
  }

  public int inMemory() {
    return stored.inMemory();
  }

  /** Has the ends that come soon read into memory. Call it often, between entries. */
  public void readAhead(long nowMicros) {
    stored.readAhead(nowMicros);
  }

  /** An announced end is due whatever the time is now said to be. */
  public boolean hasDue(long passedMicros) {
    return nextMicros() <= passedMicros || hasAnnounced() || held.exist();
  }

  /** The feed has told hosts of every end before this time. */
  public long fedBeforeMicros() {
    return Math.max(nextMicros(), announcedBelow().orLater(held.mark()).micros());
  }

  /** Whether some ends have been announced and not yet revoked. */
  public boolean hasAnnounced() {
    return stored.first().isBefore(announcedBelow());
  }

  /** Whether hosts have been told that this live grant has ended. */
  boolean isAnnounced(GrantRow grant) {
    return grant.getEndsMicros() != 0
        && End.place(grant.getEndsMicros(), grant.getNumber()).isBefore(announcedBelow());
  }

  /** Call before a grant request changes anything. It turns down one that meets announced ends. */
  void admit(LongStream presentAndAskedEnds) throws Rejected {
    if (!hasAnnounced()) {
      epochs.head().clearAnnouncedBelow();
    }
    long markMicros = announcedBelow().orLater(held.mark()).micros();
    if ((hasAnnounced() || held.exist())
        && presentAndAskedEnds.anyMatch(end -> hasPassed(end, markMicros))) {
      Rejection why = held.exist() ? AnnouncedHolds.STILL_HOLDING : STILL_ENDING;
      throw new Rejected(why.getKind(), why.getReason());
    }
  }

  static boolean hasPassed(long endsMicros, long nowMicros) {
    return endsMicros != 0 && endsMicros <= nowMicros;
  }

  /** What has passed even if the wall clocks are as far ahead as they may be. */
  long surelyMicros(Moment ordered) {
    long ahead = LoggedTime.aheadMicros(epochs.head());
    long byEdges =
        isWary()
            ? Math.min(
                ordered.getEarliestMicros(),
                ahead == 0 ? Long.MAX_VALUE : ordered.getLatestMicros() - ahead)
            : ordered.getEarliestMicros() - ahead;
    return RequestTime.surelyMicros(ordered, byEdges);
  }

  /**
   * The end that a grant has after an item. A request may have been delayed, so it moves an end
   * later only if it names that end, which must not have passed.
   */
  private long endAfter(long current, GrantItem item, boolean isNew, Moment ordered) {
    long surelyMicros = surelyMicros(ordered);
    long asked = item.getEndsMicros() == 0 ? 0 : Math.max(item.getEndsMicros(), surelyMicros);
    return isNew || isEarlier(asked, current) || isExtended(current, item, ordered)
        ? asked
        : current;
  }

  private static boolean isEarlier(long end, long than) {
    return end != 0 && (than == 0 || end < than);
  }

  private boolean isExtended(long current, GrantItem item, Moment ordered) {
    return item.getExtendsMicros() == current
        && current > (isWary() ? surelyMicros(ordered) : ordered.getEarliestMicros());
  }

  /** Whether an item would move a live grant's end, and may be older than an earlier move. */
  boolean mayUndoAMove(GrantRow grant, GrantItem item, Moment ordered) {
    long current = grant.getEndsMicros();
    return endAfter(current, item, false, ordered) != current
        && moved.mayBeUndoneBy(item, isExtended(current, item, ordered));
  }

  private boolean isWary() {
    return RowsVersion.entries(epochs.head()) >= FIRST_WARY_VERSION;
  }

  /** Gives a live grant the end that an item asks for, if it may. */
  void set(Patient patient, int place, GrantItem item, boolean isNew, Moment ordered) {
    GrantRow grant = patient.get(place);
    long current = grant.getEndsMicros();
    long asked = endAfter(current, item, isNew, ordered);
    // Older entries stored an end again that was extended to itself.
    if (!isNew && asked == current && (isWary() || !isExtended(current, item, ordered))) {
      return;
    }
    if (!isNew && isWary()) {
      moved.note(item, !isEarlier(asked, current));
    }
    if (isExact() && current != 0) {
      stored.delete(End.place(current, grant.getNumber()));
    }
    patient.endAt(place, asked);
    if (asked != 0) {
      store(patient, patient.get(place), item.getTarget());
    }
  }

  void set(Patient patient, int place, GrantItem item, boolean isNew, long nowMicros) {
    set(patient, place, item, isNew, new Interval(nowMicros, nowMicros).toMoment());
  }

  /** Stores the end that a live grant has. */
  void store(Patient patient, GrantRow grant, Target target) {
    Ending.Builder builder =
        Ending.newBuilder()
            .setTarget(target)
            .setGrant(grant.getNumber())
            .setEndsMicros(grant.getEndsMicros());
    if (isExact() && epochs.find(patient, target).size() == 1) {
      builder.setRow(grant.toBuilder().clearScope().clearGrantedRuns());
    }
    Ending ending = builder.build();
    boolean packed =
        rows.arePacked() && ending.hasRow() && appName(grant.getApp()).equals(target.getApp());
    stored.put(End.of(ending, packed ? PackedRows.ending(ending) : ending.toByteArray()));
  }

  /** Older entries must leave the rows that release 0.2.0 did, or nodes would differ. */
  private boolean isExact() {
    return RowsVersion.entries(epochs.head()) >= GrantedEpochs.FIRST_ENTRY_VERSION;
  }

  /** Leases wait for the announcement of a mass, so until that is done, few revokes are made. */
  void expire(Expiry expiry) {
    if (!hasAnnounced()) {
      fed.noneAreAhead();
    }
    if (expiry.getEndingsCount() > 0) {
      revoke(expiry.getEndingsList(), expiry.getOrdered(), End.FIRST);
    } else if (hasDue(expiry.getPassedMicros())) {
      End below = End.place(expiry.getPassedMicros() + 1, 0).orLater(announcedBelow());
      boolean inRounds = RowsVersion.entries(epochs.head()) >= FIRST_VERSION_OF_ROUNDS;
      int batch = expiry.getGently() && hasAnnounced() ? GENTLE_BATCH : BATCH;
      int most = inRounds && hasAnnounced() && canAnnounce(below, BATCH) ? CARRIERS : batch;
      revoke(takeBatch(below, most), expiry.getOrdered(), below);
      for (int round = 1; inRounds && round < ANNOUNCING_ROUNDS; round++) {
        if (canAnnounce(below, 1)) {
          revoke(takeBatch(below, CARRIERS), expiry.getOrdered(), below);
        } else if (RowsVersion.entries(epochs.head()) >= FIRST_OVERTAKING_VERSION) {
          overtake(below, expiry.getOrdered());
        }
      }
    }
  }

  /**
   * The earliest ends may all be of grants that have ended already, and so carry nothing. The first
   * live ones that wait for their announcement are then revoked out of turn, and carry the rest.
   */
  private void overtake(End below, Moment ordered) {
    if (!hasAnnounced()) {
      return;
    }
    announce(below, false);
    List<End> next = stored.between(announcedBelow(), below, CARRIERS);
    if (!next.isEmpty() && isLive(next.getFirst()) && next.stream().allMatch(End::hasRow)) {
      List<Ending> carriers = fitting(next);
      // Only the ends in memory show this entry's deletes, so nothing may read these again.
      setAnnouncedBelow(next.get(carriers.size() - 1).next());
      revoke(carriers, ordered, below);
    }
  }

  /** Whether so many ends wait for their announcement, and a few revokes could carry it. */
  private boolean canAnnounce(End below, int count) {
    if (!announcedBelow().isBefore(below)
        || stored.first(below, CARRIERS).stream().noneMatch(this::isLive)) {
      return false;
    }
    List<End> waiting = stored.between(announcedBelow(), below, count);
    return waiting.size() == count && waiting.stream().allMatch(End::hasRow);
  }

  /** A whole app's grants end without a change of their cells, so announced ends go first. */
  public boolean mustRevokeAnnouncedBefore(List<Target> targets) {
    return hasAnnounced() && targets.stream().anyMatch(target -> target.getPatient().isEmpty());
  }

  /** Call before a request to revoke. */
  void revokeAnnouncedBefore(List<Target> targets, Moment ordered) {
    while (mustRevokeAnnouncedBefore(targets)) {
      revoke(takeBatch(announcedBelow(), BATCH), ordered, End.FIRST);
    }
  }

  /** The earliest ends before that place, of which there must be one. They stay stored. */
  List<Ending> due(End below, int most) {
    return takeBatch(below, most);
  }

  /** The ends from one place to another, if there are any. They stay stored. */
  List<Ending> dueFrom(End from, End below, int most) {
    return fitting(stored.between(from, below, most));
  }

  void drop(Ending ending) {
    End place = End.place(ending.getEndsMicros(), ending.getGrant());
    stored.delete(place);
    held.dropped(place);
  }

  /** Drops the ends, and revokes the grants that are live and still have them. */
  private void revoke(List<Ending> taken, Moment ordered, End announceBelow) {
    List<Ending> endings = withRows(taken);
    List<Target> targets = Lists.transform(endings, Ending::getTarget);
    ReadAhead known = ReadAhead.of(endings);
    Patients patients = new Patients(rows, targets, known, Patient::read);
    Set<Integer> seen = new HashSet<>();
    List<Integer> due = new ArrayList<>();
    for (int i = 0; i < endings.size(); i++) {
      Ending ending = endings.get(i);
      drop(ending);
      List<GrantRow> grants =
          ending.hasRow()
              ? List.of(ending.getRow())
              : Lists.transform(epochs.find(patients.of(i), targets.get(i)), patients.of(i)::get);
      for (GrantRow grant : grants) {
        if (End.isOf(ending, grant)
            && epochs.isLive(grant)
            && (ending.hasRow() || seen.add(grant.getNumber()))) {
          due.add(i);
        }
      }
    }
    announce(announceBelow, !due.isEmpty());
    if (!due.isEmpty()) {
      Moment requested =
          Moment.newBuilder()
              .setEarliestMicros(endings.getFirst().getEndsMicros())
              .setLatestMicros(endings.getLast().getEndsMicros())
              .build();
      revokes.apply(
          Lists.transform(due, targets::get), known.only(due), REQUESTER, requested, ordered);
    }
  }

  /** Changes of cells are fed with the next revoke, so they are made only if one follows. */
  private void announce(End below, boolean revokeFollows) {
    End from = announcedBelow();
    for (int i = 0; i < ANNOUNCED_BATCHES && from.isBefore(below); i++) {
      List<End> ends = stored.between(from, below, BATCH);
      for (End end : withRowsIfCheap(ends)) {
        boolean live = isLive(end);
        if (!end.hasRow() || (live && !revokeFollows)) {
          setAnnouncedBelow(end);
          return;
        } else if (live) {
          int grant = end.grant();
          int cell = epochs.stamps().raised(epochs.cells().get(grant));
          revokes.recent().announce(grant, cell);
          fed.announce(grant, cell);
        }
      }
      from = ends.size() < BATCH ? below : ends.getLast().next();
      setAnnouncedBelow(from);
    }
  }

  private boolean isLive(End end) {
    return end.isLive(epochs);
  }

  private List<End> withRowsIfCheap(List<End> ends) {
    if (ends.stream().allMatch(End::hasRow)) {
      return ends;
    }
    List<Ending> endings = ends.stream().map(this::unpack).toList();
    return RequestCosts.excess(ANNOUNCED_BATCHES * loadOfReading(endings)) != null
        ? ends
        : withRows(endings).stream().map(ending -> End.of(ending, ending.toByteArray())).toList();
  }

  /** Reads the rows that release 0.2.0 did not store, but for grants with several spellings. */
  private List<Ending> withRows(List<Ending> taken) {
    List<Target> targets = Lists.transform(taken, Ending::getTarget);
    Patients patients = new Patients(rows, targets, ReadAhead.of(taken), Patient::read);
    List<Ending> endings = new ArrayList<>(taken);
    for (int i = 0; i < taken.size(); i++) {
      List<Integer> places =
          taken.get(i).hasRow() ? List.of() : epochs.find(patients.of(i), targets.get(i));
      if (places.size() == 1) {
        endings.set(
            i, taken.get(i).toBuilder().setRow(patients.of(i).get(places.getFirst())).build());
      }
    }
    return endings;
  }

  /**
   * The first ends before that place, and no more than one request could bear. There must be one.
   */
  private List<Ending> takeBatch(End below, int most) {
    return fitting(stored.first(below, most));
  }

  private List<Ending> fitting(List<End> ends) {
    List<Ending> fitting = new ArrayList<>();
    int bytes = 0;
    for (End end : ends) {
      Ending ending = unpack(end);
      bytes += ending.getSerializedSize();
      if (bytes > Limits.REQUEST_BYTES) {
        break;
      }
      fitting.add(ending);
    }
    // Halving is part of the format of entries.
    int count = ends.size();
    while (count > fitting.size()) {
      count /= 2;
    }
    List<Ending> batch = fitting.subList(0, count);
    while (batch.size() > 1 && RequestCosts.excess(loadOfReading(batch)) != null) {
      batch = batch.subList(0, batch.size() / 2);
    }
    return batch;
  }

  private long loadOfReading(List<Ending> batch) {
    RevokeRequest.Builder toRead = RevokeRequest.newBuilder();
    batch.stream().filter(end -> !end.hasRow()).map(Ending::getTarget).forEach(toRead::addTargets);
    return costs.of(Request.newBuilder().setRevoke(toRead).build(), Map.of());
  }

  private Ending unpack(End end) {
    return PackedRows.ending(end.micros(), end.grant(), stored.bytesOf(end), this::appName);
  }

  private String appName(int number) {
    return epochs.apps().get(number).name;
  }

  private End announcedBelow() {
    ByteString key = epochs.head().getAnnouncedBelow();
    return key.isEmpty() ? End.FIRST : End.place(ByteBuffer.wrap(key.toByteArray()));
  }

  private void setAnnouncedBelow(End place) {
    epochs.head().setAnnouncedBelow(ByteString.copyFrom(place.key()));
  }
}
