package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.LONG_AGO;
import static io.fenceline.agent.core.Times.MILLIS;
import static io.fenceline.agent.core.Times.NEVER;

import io.fenceline.agent.Pace;
import io.fenceline.agent.core.Tenant.Limits;
import io.fenceline.agent.core.Tenant.Round;
import io.fenceline.base.Clock;
import io.fenceline.guard.host.DamagedFileException;
import io.fenceline.guard.host.Doze;
import io.fenceline.guard.host.TableWriter;
import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.Departure;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.Member;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Roster;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalInt;

/** All the guards of a host: it wakes them in rounds, leases to them, and gathers their answers. */
final class Tenants {
  private static final long MIN_POLL_NANOS = 100_000;
  private static final long MAX_POLL_NANOS = MILLIS;
  private static final long ASK_POLL_NANOS = 4 * MILLIS;
  private static final int MAX_ENROLMENTS = 64;

  /** Keeps a report small, however many guards hold revokes back. */
  private static final int MAX_HELD_LISTED = 4_096;

  private final TableWriter table;
  private final Slots slots;
  private final AgentLease lease;
  private final Clock clock;
  private final long spacingNanos;
  private final Grace grace;
  private final long startNanos;
  private final Map<Long, Tenant> byId = new LinkedHashMap<>();

  private Round round = new Round(0, 0, LONG_AGO);
  private boolean ringWanted;
  private long offeredNanos = LONG_AGO;
  private long ringAllowedNanos = LONG_AGO;
  private Limits limits = new Limits(LONG_AGO, LONG_AGO);
  private long through;
  private boolean awaiting;
  private int deadlineKills;

  Tenants(TableWriter table, Slots slots, AgentLease lease, Clock clock, Pace pace) {
    this.table = table;
    this.slots = slots;
    this.lease = lease;
    this.clock = clock;
    spacingNanos = pace.roundSpacing().toNanos();
    grace = new Grace(pace.grace().toNanos());
    startNanos = clock.bootNanos();
  }

  void discover() {
    for (Slots.Found found : slots.discover()) {
      if (byId.containsKey(found.id())) {
        // It was given up as lost, and may already have been reported so.
        found.remove();
      } else {
        Tenant tenant = new Tenant(found.id(), found, startNanos);
        tenant.scanBlind(table, 0);
        byId.put(found.id(), tenant);
      }
    }
  }

  void setRoster(Roster roster) {
    Map<Long, Member> members = new HashMap<>();
    for (Member member : roster.getMembersList()) {
      members.put(member.getSlot(), member);
      byId.computeIfAbsent(member.getSlot(), id -> new Tenant(id, null, startNanos));
    }
    byId.forEach((id, tenant) -> tenant.setMember(members.get(id)));
  }

  void scan(Feed feed) {
    Changes changes = new Changes(feed);
    byId.values().forEach(tenant -> tenant.scan(table, changes));
  }

  void scanBlind(long after) {
    byId.values().forEach(tenant -> tenant.scanBlind(table, after));
    ringWanted = true;
  }

  /**
   * Has the guards ask for a lease, if the agent's own is new or some guard has become fit for one.
   */
  void offerLeases(boolean renewed, long nowNanos) throws DamagedFileException {
    boolean newcomer = false;
    for (Tenant tenant : byId.values()) {
      newcomer |= tenant.offerLease(table.position(), table.leaseSerial() + 1);
    }
    if (renewed || newcomer) {
      // Guards may take their time over a routine offer, if they have had it for the last one.
      long sinceLast = nowNanos - offeredNanos;
      ringWanted |=
          newcomer
              || sinceLast < 2 * Doze.STAGGER_NANOS
              || sinceLast > lease.terms().leaseNanos() / 7;
      offeredNanos = nowNanos;
      table.raiseLeaseSerial();
    }
  }

  void ringSoon() {
    ringWanted = true;
  }

  /** Sets the earliest start of the next round. */
  void ringFrom(long nanos) {
    ringAllowedNanos = nanos;
  }

  /** Whether a round is due while the last one is still owed answers. */
  boolean roundsOverlap(long nowNanos) {
    return through < round.position() && nowNanos >= nextRingNanos();
  }

  /** Starts a round if one is due. Guards that still owe an answer to the last do not delay it. */
  void ringIfDue(long nowNanos) {
    if (nowNanos >= nextRingNanos()) {
      boolean full = ringWanted;
      ringWanted = false;
      round = new Round(table.position(), table.leaseSerial(), nowNanos);
      if (full) {
        slots.ring();
      } else {
        slots.nudge();
      }
      // On a busy host, waking the guards can take the whole spacing. Leave time for other work.
      ringAllowedNanos = Math.max(nowNanos + spacingNanos, clock.bootNanos() + spacingNanos / 4);
    }
  }

  private long nextRingNanos() {
    boolean news = table.position() > round.position() || table.leaseSerial() > round.leaseSerial();
    return news || ringWanted ? ringAllowedNanos : NEVER;
  }

  /** Reads every slot, and answers the requests for leases. */
  void poll() throws DamagedFileException {
    // Read first, so that a pause of the agent's own cannot make a guard look silent.
    long before = clock.bootNanos();
    long lapsedNanos = before - lease.terms().fenceWaitNanos();
    Limits patient = new Limits(before - grace.fullNanos, lapsedNanos);
    Limits quick = new Limits(before - grace.shortNanos, lapsedNanos);
    int members = 0;
    int late = 0;
    for (Tenant tenant : byId.values()) {
      poll(tenant, before);
      members += tenant.isMember() ? 1 : 0;
      late += tenant.isAwaited(patient) && !tenant.isAwaited(quick) ? 1 : 0;
    }
    boolean hurry = grace.affords(late, table.position() - through);
    limits = hurry ? quick : patient;
    long reportable = answerAll();
    if (reportable > through) {
      grace.reported(reportable - through, members, hurry ? late : 0);
      through = reportable;
    }
  }

  /** Grants the leases that were asked for, and returns how far a report can go. */
  private long answerAll() throws DamagedFileException {
    // Read again, since a guard counts its lease from before its request and we from after.
    long now = clock.bootNanos();
    boolean leased = lease.leftNanos(now) > 0;
    long reportable = table.position();
    awaiting = false;
    for (Tenant tenant : byId.values()) {
      ringWanted |= leased && tenant.grantLease(lease, table.position(), now);
      reportable = Math.min(reportable, tenant.reportableThrough(limits));
      awaiting |= tenant.isAwaited(limits);
    }
    return reportable;
  }

  private void poll(Tenant tenant, long nowNanos) throws DamagedFileException {
    boolean hadExited = tenant.hasExited();
    OptionalInt suspect = tenant.poll(table, round, nowNanos);
    if (suspect.isPresent()) {
      table.verify(suspect.getAsInt());
    }
    // The agent cannot see why a process ended, and a guard's deadline trails its own a little.
    if (!hadExited
        && tenant.hasExited()
        && tenant.hasEffectOlderThan(nowNanos - lease.terms().leaseNanos() * 4 / 5)) {
      deadlineKills++;
    }
  }

  /** How many guards have ended at about the deadline of an open effect. */
  int deadlineKills() {
    return deadlineKills;
  }

  /** The state of things at the last poll, without a sequence number. */
  Report report(long rosterVersion) {
    Report.Builder report = Report.newBuilder().setThrough(through).setRosterVersion(rosterVersion);
    int room = MAX_HELD_LISTED;
    for (Tenant tenant : byId.values()) {
      Laggard laggard = tenant.laggard(through, limits, room);
      if (laggard != null) {
        room -= laggard.getHeldCount();
        report.addLaggards(laggard);
        awaiting |= laggard.getHeldCount() > 0 || laggard.getCauseValue() == 0;
      }
    }
    return report.build();
  }

  /** Who should leave the roster and, if {@code enrol} is set, who should enter it. */
  Amend amendment(long rosterVersion, boolean enrol) {
    Amend.Builder amend = Amend.newBuilder().setRosterVersion(rosterVersion);
    for (var tenants = byId.values().iterator(); tenants.hasNext(); ) {
      Tenant tenant = tenants.next();
      Departure departure = tenant.departure(limits);
      Enrolment enrolment =
          enrol && amend.getEnrolCount() < MAX_ENROLMENTS ? tenant.enrolment(rosterVersion) : null;
      if (departure != null) {
        amend.addDepart(departure);
      } else if (enrolment != null) {
        amend.addEnrol(enrolment);
      } else if (tenant.canBeForgotten(rosterVersion, limits)) {
        tenant.remove();
        tenants.remove();
      }
    }
    return amend.build();
  }

  /** Whether some guard has stopped for good and is still in the roster. */
  boolean anyDeparting() {
    return byId.values().stream()
        .anyMatch(tenant -> tenant.isMember() && tenant.isFinished(limits));
  }

  /**
   * When to ring or poll next. Answers come within a millisecond or much later, so it backs off.
   */
  long nextDueNanos(long nowNanos) {
    long pause = Math.clamp((nowNanos - round.startNanos()) / 4, MIN_POLL_NANOS, MAX_POLL_NANOS);
    // The time that a request for a lease lies unanswered comes off the guard's lease.
    boolean asking = nowNanos - offeredNanos < Doze.STAGGER_NANOS + ASK_POLL_NANOS;
    long poll = awaiting ? nowNanos + pause : asking ? nowNanos + ASK_POLL_NANOS : NEVER;
    return Math.min(nextRingNanos(), poll);
  }
}
