package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.LONG_AGO;
import static io.fenceline.agent.core.Times.MILLIS;
import static io.fenceline.agent.core.Times.NEVER;

import io.fenceline.guard.host.AgentSlot;
import io.fenceline.guard.host.DamagedFileException;
import io.fenceline.guard.host.TableWriter;
import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.ComponentInfo;
import io.fenceline.protocol.pb.Departure;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.Member;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** One guard, as its agent sees it. */
final class Tenant {
  private static final long EXIT_CHECK_NANOS = 3 * MILLIS;
  private static final long NOT_OFFERED = Long.MAX_VALUE;

  private final long id;
  private final Holds holds = new Holds();

  /**
   * Null once the slot is lost: missing or damaged. Nothing is vouched for until the lease is out.
   */
  private Slots.@Nullable Found found;

  private @Nullable Member member;
  private long acknowledged;
  private long asked;
  private long shown;
  private long answered;
  private long firstSerialOffered = NOT_OFFERED;

  /** Released or exited: it starts nothing more. */
  private Cause gone = Cause.CAUSE_UNSPECIFIED;

  private boolean anyOpen = true;
  private long silentSinceNanos = NEVER;
  private long exitCheckedNanos = LONG_AGO;

  /** Every lease that it may hold comes from one that the agent asked for by this time. */
  private long leaseAskedNanos;

  private long leaseEndNanos = LONG_AGO;

  /** The roster version that the last request to enrol it named. */
  private long enrolledAtVersion = -1;

  /** An earlier agent may have leased to it, up to the moment when this one started. */
  Tenant(long id, Slots.@Nullable Found found, long agentStartNanos) {
    this.id = id;
    this.found = found;
    leaseAskedNanos = agentStartNanos;
  }

  void setMember(@Nullable Member value) {
    if (!Objects.equals(member, value)) {
      member = value;
      firstSerialOffered = NOT_OFFERED;
    }
  }

  boolean isMember() {
    return member != null;
  }

  private boolean isLive() {
    return found != null && gone == Cause.CAUSE_UNSPECIFIED;
  }

  void scan(TableWriter table, Changes changes) {
    withSlot(slot -> holds.scan(slot, table.table(), leaseAskedNanos, changes));
  }

  void scanBlind(TableWriter table, long after) {
    withSlot(slot -> holds.scanBlind(slot, table.table(), leaseAskedNanos, after));
  }

  /** Reads the slot, and returns the table cell that the guard suspects. */
  OptionalInt poll(TableWriter table, Round round, long nowNanos) {
    Slots.Found file = found;
    if (file == null) {
      return OptionalInt.empty();
    }
    try {
      // In this order: what it shows after it has gone is all that it will ever show.
      if (gone == Cause.CAUSE_UNSPECIFIED) {
        boolean exited = checkForExit(file, nowNanos);
        gone = file.slot().released() ? Cause.CAUSE_RELEASED : exited ? Cause.CAUSE_EXITED : gone;
      }
      AgentSlot slot = file.slot();
      checkShown(slot);
      readAnswers(slot, table, round, nowNanos);
      anyOpen = slot.entriesUsed() > 0;
      holds.dropEnded(slot);
      return slot.suspect();
    } catch (DamagedFileException e) {
      remove();
      return OptionalInt.empty();
    }
  }

  private void checkShown(AgentSlot slot) throws DamagedFileException {
    long nowShown = slot.shown();
    if (nowShown < shown) {
      throw new DamagedFileException("the slot has lost an effect that it showed");
    }
    shown = nowShown;
  }

  private boolean checkForExit(Slots.Found file, long nowNanos) {
    if (nowNanos - Math.max(silentSinceNanos, exitCheckedNanos) < EXIT_CHECK_NANOS) {
      return false;
    }
    exitCheckedNanos = nowNanos;
    return file.hasExited();
  }

  private void readAnswers(AgentSlot slot, TableWriter table, Round round, long nowNanos)
      throws DamagedFileException {
    long nowAcknowledged = slot.acknowledged(table.position());
    long nowAsked = slot.asked(table.leaseSerial());
    if (nowAcknowledged < acknowledged || nowAsked < asked) {
      throw new DamagedFileException("the slot has gone back in time");
    }
    boolean spoke = nowAcknowledged > acknowledged || nowAsked > asked;
    acknowledged = nowAcknowledged;
    asked = nowAsked;
    // The latest offer of a lease is not owed an answer yet, since guards stagger theirs.
    if (acknowledged >= round.position() && asked >= round.leaseSerial() - 1) {
      silentSinceNanos = NEVER;
    } else if (spoke || silentSinceNanos == NEVER) {
      silentSinceNanos = nowNanos;
    }
  }

  boolean hasExited() {
    return gone == Cause.CAUSE_EXITED;
  }

  /** Whether it has an effect open under a lease that was asked for by then. */
  boolean hasEffectOlderThan(long askedNanos) {
    return anyOpen && holds.oldestLeaseAskedNanos(leaseAskedNanos) <= askedNanos;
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
    boolean wasShort = leaseEndNanos - nowNanos < lease.terms().leaseNanos() / 2;
    long leftNanos = lease.leftNanos(nowNanos);
    answered = asked;
    leaseAskedNanos = Math.max(leaseAskedNanos, lease.askedNanos());
    leaseEndNanos = nowNanos + leftNanos;
    found.slot().answer(asked, position, leftNanos);
    return wasShort;
  }

  /** Whether its answer to a round is worth waiting for. */
  boolean isAwaited(Limits limits) {
    return silentSinceNanos != NEVER && holdsUpReports(limits);
  }

  private boolean holdsUpReports(Limits limits) {
    return member != null && isLive() && silentSinceNanos > limits.barredNanos();
  }

  /** How far a report can go without listing it as pending. */
  long reportableThrough(Limits limits) {
    return member != null && holdsUpReports(limits)
        ? Math.max(acknowledged, member.getJoinedAt())
        : Long.MAX_VALUE;
  }

  /** Its line in a report, or null if it has acknowledged every revoke in it. */
  @Nullable Laggard laggard(long through, Limits limits, int room) {
    if (member == null) {
      return null;
    }
    Holds.Held held = holds.held(limits.lapsedNanos(), room);
    Cause cause = held.holdsAll() ? Cause.CAUSE_UNSPECIFIED : cause(limits);
    long vouched = vouched(held, cause);
    if (vouched >= through && held.listed().isEmpty()) {
      return null;
    }
    return Laggard.newBuilder()
        .setComponent(member.getComponent())
        .setAcknowledgedThrough(vouched)
        .setCause(cause)
        .addAllHeld(held.listed())
        .build();
  }

  /** An effect that ran into its deadline was stopped by the fence, not by its guard. */
  private long vouched(Holds.Held held, Cause cause) {
    long vouched = Math.min(acknowledged, held.allAfter());
    return cause == Cause.CAUSE_UNSPECIFIED ? vouched : Math.min(vouched, held.lapsedAfter());
  }

  private Cause cause(Limits limits) {
    boolean leaseIsOut = leaseAskedNanos <= limits.lapsedNanos();
    if (found == null) {
      return leaseIsOut ? Cause.CAUSE_LEASE_EXPIRED : Cause.CAUSE_UNSPECIFIED;
    }
    if (gone != Cause.CAUSE_UNSPECIFIED || silentSinceNanos > limits.barredNanos()) {
      return gone;
    }
    return leaseIsOut ? Cause.CAUSE_LEASE_EXPIRED : Cause.CAUSE_BARRED;
  }

  /** Whether nothing that it did can still land, and it will do nothing more. */
  boolean isFinished(Limits limits) {
    return !isLive() && (leaseAskedNanos <= limits.lapsedNanos() || (found != null && !anyOpen));
  }

  @Nullable Departure departure(Limits limits) {
    if (member == null || !isFinished(limits)) {
      return null;
    }
    Cause cause = cause(limits);
    return Departure.newBuilder()
        .setComponent(member.getComponent())
        .setAcknowledgedThrough(vouched(holds.held(NEVER, 0), cause))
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
    return member == null && enrolledAtVersion < rosterVersion && isFinished(limits);
  }

  void remove() {
    Slots.Found file = found;
    found = null;
    if (file != null) {
      file.remove();
    }
  }

  private void withSlot(SlotAction action) {
    try {
      if (found != null) {
        AgentSlot slot = found.slot();
        checkShown(slot);
        if (action.findsStale(slot)) {
          slot.poke();
        }
      }
    } catch (DamagedFileException e) {
      remove();
    }
  }

  private interface SlotAction {
    boolean findsStale(AgentSlot slot) throws DamagedFileException;
  }

  /**
   * The present moment, as two cut-offs.
   *
   * @param barredNanos a guard that has been silent since then has had its grace
   * @param lapsedNanos a lease that was asked for by then has run out on any permitted clock
   */
  record Limits(long barredNanos, long lapsedNanos) {}

  /** What the guards were last woken for. */
  record Round(long position, long leaseSerial, long startNanos) {}
}
