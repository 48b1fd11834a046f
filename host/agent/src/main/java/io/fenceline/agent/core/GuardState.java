package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.LONG_AGO;
import static io.fenceline.agent.core.Times.MILLIS;
import static io.fenceline.agent.core.Times.NEVER;

import io.fenceline.agent.shm.AgentSlot;
import io.fenceline.agent.shm.TableWriter;
import io.fenceline.base.Clock;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.LinkTimings;
import io.fenceline.guard.internal.shm.SlotLayout;
import io.fenceline.guard.internal.shm.TableLayout;
import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.ComponentInfo;
import io.fenceline.protocol.pb.Departure;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.Member;
import io.fenceline.protocol.pb.Silence;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One guard, as its agent sees it. */
final class GuardState {
  private static final long EXIT_CHECK_NANOS = 3 * MILLIS;

  private static final long NOT_OFFERED = Long.MAX_VALUE;

  private final long id;
  private final String name;
  private final WorkRecord work = new WorkRecord();
  private final Holds holds = new Holds();
  private final OpenGrants openGrants = new OpenGrants();
  private final Wakeups wakeups = new Wakeups();
  private final KillDeadline killDeadline = new KillDeadline();

  /**
   * Null once the slot is lost: missing or damaged. Receipts then wait until the guard's lease has
   * expired.
   */
  private Slots.@Nullable Found found;

  private @Nullable Member member;
  private long acknowledged;
  private long asked;
  private long answered;

  /** Up to here, {@link #holds} lacks none of its effects. */
  private long scannedThrough;

  private long firstSerialOffered = NOT_OFFERED;

  /** Released or exited: it starts nothing more. */
  private Cause gone = Cause.CAUSE_UNSPECIFIED;

  private boolean anyOpen = true;

  /** Whether leases have been recalled, and it has not been seen with nothing open since. */
  private boolean draining;

  private long exitCheckedNanos = LONG_AGO;

  /** Every lease that it may hold comes from one that the agent asked for by this time. */
  private long leaseAskedNanos;

  private long leaseEndNanos = LONG_AGO;

  /** The roster version that the last request to enrol it named. */
  private long enrolledAtVersion = -1;

  /** An earlier agent may have leased to it, up to that moment. */
  GuardState(long id, Slots.@Nullable Found found, long leasedByNanos) {
    this.id = id;
    this.found = found;
    name = found == null ? "" : found.slot().name();
    leaseAskedNanos = leasedByNanos;
  }

  void setMember(@Nullable Member value) {
    if (!Objects.equals(member, value)) {
      member = value;
      firstSerialOffered = NOT_OFFERED;
    }
  }

  /** For {@code assert}, after each poll. */
  boolean invariantsHold(TableWriter table, AgentLease lease) {
    assert scannedThrough <= table.position() : "scanned for revokes that the table lacks";
    assert acknowledged <= table.position() : "acknowledged revokes that the table lacks";
    assert answered <= asked : "answered a request that was not made";
    assert asked <= table.leaseSerial() : "asked for a lease that was not offered";
    assert leaseEndNanos <= leaseAskedNanos + lease.terms().leaseNanos()
        : "the guard's lease outlasts the agent's lease that it came from";
    assert member != null || firstSerialOffered == NOT_OFFERED
        : "offered a lease outside the registry";
    return true;
  }

  boolean isLive() {
    return found != null && gone == Cause.CAUSE_UNSPECIFIED;
  }

  void announceScan(long position) {
    if (found != null) {
      found.slot().announceScan(position);
    }
  }

  /** Returns whether the guard has something to abort. */
  boolean scan(TableWriter table, Changes changes) {
    return withSlot(slot ->
        openGrants.mayMeet(slot, changes)
            && holds.scan(slot, table.table(), leaseAskedNanos, changes));
  }

  boolean scanBlind(TableWriter table, long after) {
    return withSlot(slot -> holds.scanBlind(slot, table.table(), leaseAskedNanos, after));
  }

  /**
   * Reads the slot, which has been scanned for all that the table holds.
   *
   * @return the table cell that the guard suspects
   */
  OptionalInt poll(TableWriter table, Limits limits) {
    Slots.Found file = found;
    if (file == null) {
      return OptionalInt.empty();
    }
    try {
      AgentSlot slot = file.slot();
      // In this order: what it shows after it has gone is all that it will ever show.
      if (gone == Cause.CAUSE_UNSPECIFIED) {
        boolean exited = checkForExit(file, limits.nowNanos());
        gone = slot.released() ? Cause.CAUSE_RELEASED : exited ? Cause.CAUSE_EXITED : gone;
      }
      anyOpen = slot.isAnyOpen();
      holds.dropEnded(slot);
      killDeadline.read(slot);
      readAnswers(slot, table);
      slot.shown();
      if (scannedThrough < table.position() || !isLive()) {
        confirmScans(slot, table.position(), limits);
      }
      draining = draining && (anyOpen || !slot.isComplete());
      planWakeup(slot, table.position(), limits);
      return slot.suspect();
    } catch (DamagedFileException e) {
      remove();
      return OptionalInt.empty();
    }
  }

  /**
   * A slot whose length is inexact may have lost an effect without a trace, so only the guard's
   * answer or the end of its lease clears it.
   */
  private void confirmScans(AgentSlot slot, long position, Limits limits)
      throws DamagedFileException {
    boolean complete = slot.isComplete();
    if (!complete && !isLive()) {
      throw new DamagedFileException("the guard has gone, and left its count inexact");
    }
    scannedThrough =
        complete || isLeaseOut(limits) ? position : Math.max(scannedThrough, acknowledged);
  }

  private void planWakeup(AgentSlot slot, long position, Limits limits) {
    if (scannedThrough < position) {
      wakeups.dueForNews(position, 0);
    } else if (slot.isListening()) {
      wakeups.dueForNews(position, limits.listenerSpacingNanos());
    } else if (acknowledged < position) {
      wakeups.dueForNews(position, LinkTimings.ROLL_CALL_NANOS);
    }
  }

  private boolean checkForExit(Slots.Found file, long nowNanos) {
    long doubtedNanos = killDeadline.isNear(nowNanos) ? LONG_AGO : wakeups.silentSinceNanos();
    if (nowNanos - Math.max(doubtedNanos, exitCheckedNanos) < EXIT_CHECK_NANOS) {
      return false;
    }
    exitCheckedNanos = nowNanos;
    return file.hasExited();
  }

  private void readAnswers(AgentSlot slot, TableWriter table) throws DamagedFileException {
    long nowAcknowledged = slot.acknowledged(table.position());
    long nowAsked = slot.asked(table.leaseSerial());
    if (nowAcknowledged < acknowledged || nowAsked < asked) {
      throw new DamagedFileException("the slot has gone back in time");
    }
    acknowledged = nowAcknowledged;
    asked = nowAsked;
    wakeups.heard(acknowledged, asked);
  }

  void wakeBy(long nanos) {
    wakeups.dueBy(nanos);
  }

  /** The same at its own moment within a span, so that a host's guards do not all run at once. */
  void wakeWithin(long nowNanos, long spanNanos) {
    wakeups.dueBy(nowNanos + Math.floorMod(id, spanNanos));
  }

  long wakeDueNanos() {
    return found == null || hasExited() ? NEVER : wakeups.dueNanos();
  }

  void wake(TableWriter table, Clock clock) {
    if (found != null) {
      found.wake();
      wakeups.woken(table.position(), table.leaseSerial(), clock.bootNanos());
    }
  }

  boolean hasExited() {
    return gone == Cause.CAUSE_EXITED;
  }

  String name() {
    return name;
  }

  WorkRecord work() {
    return work;
  }

  /** Call after each poll. */
  void recordStoppedWork(long position, Limits limits) {
    if (found == null ? !isLeaseOut(limits) : scannedThrough < position) {
      return; // It may have other effects open than those that the holds know of.
    }
    if (member == null) {
      return; // A restarted agent finds open work before it hears whose it is.
    }
    for (Holds.Stopped stopped : holds.takeStopped(position, limits.lapsedNanos())) {
      work.stopped(member.getComponent(), stopped, limits.nowNanos());
    }
  }

  /** The clock must have been read after {@link #poll}. */
  void compareClocks(long nowNanos) {
    killDeadline.compareClocks(nowNanos);
  }

  /** Whether an exit by now is put down to its timer. */
  boolean isAtDeadline(long nowNanos, long leaseNanos) {
    if (found != null && found.slot().showsTimes()) {
      return killDeadline.hasCome(nowNanos);
    }
    // Its deadline trails the agent's own by an unknown time.
    return anyOpen && holds.oldestLeaseAskedNanos(leaseAskedNanos) <= nowNanos - leaseNanos * 4 / 5;
  }

  /** Whether it has just become fit for a lease, and so should be told to ask under that serial. */
  boolean offerLease(long position, long nextSerial) {
    if (firstSerialOffered != NOT_OFFERED
        || member == null
        || position < member.getJoinedAt()
        || !isLive()) {
      return false;
    }
    firstSerialOffered = nextSerial;
    return true;
  }

  /**
   * Answers its request, if it has one. The clock must have been read after {@link #poll}.
   *
   * @return whether its old lease was so short that someone may be waiting for this one
   */
  boolean grantLease(AgentLease lease, long position, long nowNanos) {
    if (found == null || !isLive() || asked <= answered || asked < firstSerialOffered) {
      return false;
    }
    if (isOutdated(lease)) {
      return false;
    }
    boolean wasShort = leaseEndNanos - nowNanos < lease.terms().leaseNanos() / 2;
    long leftNanos = lease.leftNanos(nowNanos);
    answered = asked;
    leaseAskedNanos = Math.max(leaseAskedNanos, lease.askedNanos());
    leaseEndNanos = nowNanos + leftNanos;
    found.slot().answer(asked, position, leftNanos);
    return wasShort;
  }

  /** Whether it is of a release that can have no lease in this cluster. */
  boolean isOutdated(AgentLease lease) {
    return lease.needsHolds() && found != null && isLive() && !found.slot().knowsHolds();
  }

  /** Whether a receipt may be waiting for it. */
  boolean isAwaited(long position) {
    return found != null && (!holds.isEmpty() || scannedThrough < position);
  }

  /** Whether it has been woken, and is still expected to answer. */
  boolean isAnswering(Limits limits) {
    return wakeups.silentSinceNanos() != NEVER && !isSilent(limits);
  }

  /** How far a report can go. One whose slot is lost is listed in it instead. */
  long reportableThrough() {
    return found == null ? Long.MAX_VALUE : scannedThrough;
  }

  /** Its line in a report, or null if it is simply blocked for every revoke in it. */
  @Nullable Laggard laggard(long through, Limits limits, int room, StaleCells.Room cellRoom) {
    if (member == null || (found != null && holds.isEmpty())) {
      return null;
    }
    Holds.Held held = holds.held(limits.lapsedNanos(), room);
    long blocked = Math.min(scannedThrough, Math.min(held.allAfter(), held.lapsedAfter()));
    boolean pending = held.holdsAll() || (found == null && !isLeaseOut(limits));
    Cause otherwise = blocked >= through ? Cause.CAUSE_BLOCKED_AT_HOST : cause(limits);
    Laggard.Builder laggard = Laggard.newBuilder();
    if (held.holdsAll()) {
      laggard.setHoldsAllAfter(held.allAfter());
      StaleCells.Listing stale = holds.staleCells();
      if (stale.omitted() || !cellRoom.takes(stale.cells().size())) {
        laggard.setCellsOmitted(true);
      } else {
        laggard.addAllCells(stale.cells());
      }
    }
    return laggard
        .setComponent(member.getComponent())
        .setBlockedThrough(blocked)
        .setCause(pending ? Cause.CAUSE_UNSPECIFIED : otherwise)
        .addAllHeld(held.listed())
        .build();
  }

  /** How far a report can say that all have acknowledged, apart from the silent. */
  long acknowledgedThrough(Limits limits) {
    return member == null || isSilent(limits)
        ? Long.MAX_VALUE
        : Math.max(acknowledged, member.getJoinedAt());
  }

  /** Its line among a report's silent members, or null. */
  @Nullable Silence silence(Limits limits) {
    if (member == null || !isSilent(limits)) {
      return null;
    }
    return Silence.newBuilder()
        .setComponent(member.getComponent())
        .setAcknowledgedThrough(acknowledged)
        .setCause(cause(limits))
        .build();
  }

  private boolean isSilent(Limits limits) {
    return !isLive() || wakeups.silentSinceNanos() <= limits.silentNanos();
  }

  private boolean isLeaseOut(Limits limits) {
    return leaseAskedNanos <= limits.lapsedNanos();
  }

  /** Why it does not answer. */
  private Cause cause(Limits limits) {
    if (found != null && gone != Cause.CAUSE_UNSPECIFIED) {
      return gone;
    }
    return isLeaseOut(limits) ? Cause.CAUSE_LEASE_EXPIRED : Cause.CAUSE_BARRED;
  }

  /** Whether nothing that it did can still land, and it will do nothing more. */
  boolean isFinished(Limits limits) {
    return !isLive() && (isLeaseOut(limits) || (found != null && !anyOpen));
  }

  @Nullable Departure departure(Limits limits, StaleCells.Room room) {
    return isFinished(limits) ? departure(cause(limits), room) : null;
  }

  /** Call after the table says that leases are recalled. */
  void recalled(long nowNanos) {
    draining = true;
    // It answers the roll call before it leaves.
    wakeups.dueBy(nowNanos);
  }

  /** Whether, at some moment since the last recall, nothing that it did could still land. */
  boolean isDrained(Limits limits) {
    return member == null || isLeaseOut(limits) || (found != null && !draining);
  }

  /**
   * Adds the cells of its open effects.
   *
   * @return false if a final recall would not keep it to those
   */
  boolean addOpenCells(Set<Integer> cells) {
    return withSlot(slot -> {
      for (int i = slot.lastUsed(); i >= 0; i = slot.previous(i)) {
        AgentSlot.Entry entry = slot.entry(i);
        if (entry != null) {
          cells.add(entry.grant());
          cells.add(TableLayout.appCell(entry.app()));
        }
      }
      return slot.isComplete()
          && slot.heedsFinalRecalls()
          && !cells.contains(SlotLayout.EVERY_GRANT);
    });
  }

  /** Only while leases are recalled. One that lives, or is not drained, stays a member. */
  @Nullable Departure departureOnRecall(Limits limits, StaleCells.Room room) {
    if (isLive() || !isDrained(limits)) {
      return null;
    }
    return departure(isFinished(limits) ? cause(limits) : Cause.CAUSE_LEASE_EXPIRED, room);
  }

  private @Nullable Departure departure(Cause cause, StaleCells.Room room) {
    if (member == null) {
      return null;
    }
    // An effect that ran into its deadline was stopped by the fence, not by its guard.
    long vouched = Math.min(acknowledged, holds.held(NEVER, 0).lapsedAfter());
    return Departure.newBuilder()
        .setComponent(member.getComponent())
        .setAcknowledgedThrough(vouched)
        .addAllOpenWork(work.forDeparture(room))
        .setCause(cause)
        .build();
  }

  @Nullable Enrolment enrolment(long rosterVersion) {
    if (member != null || found == null || !isLive()) {
      return null;
    }
    enrolledAtVersion = rosterVersion;
    AgentSlot slot = found.slot();
    return Enrolment.newBuilder()
        .setSlot(id)
        .setInfo(
            ComponentInfo.newBuilder()
                .setName(slot.name())
                .setKind(slot.kind())
                .setOwner(slot.owner())
                .setEnforcement(slot.enforcement()))
        .build();
  }

  /** Whether no request of this agent's can put it into a later roster than this one. */
  boolean canBeForgotten(long rosterVersion, Limits limits) {
    return member == null
        && enrolledAtVersion < rosterVersion
        && isFinished(limits)
        && work.isEmpty();
  }

  void remove() {
    Slots.Found file = found;
    found = null;
    if (file != null) {
      file.remove();
    }
  }

  private boolean withSlot(Scan scan) {
    try {
      return found != null && scan.test(found.slot());
    } catch (DamagedFileException e) {
      remove();
      return false;
    }
  }

  private interface Scan {
    boolean test(AgentSlot slot) throws DamagedFileException;
  }

  /**
   * The present moment, and the cut-offs that follow from it.
   *
   * @param silentNanos a guard that has been silent since then holds up no roll call
   * @param lapsedNanos a lease that was asked for by then has run out on any permitted clock
   */
  record Limits(long nowNanos, long silentNanos, long lapsedNanos, long listenerSpacingNanos) {}
}
