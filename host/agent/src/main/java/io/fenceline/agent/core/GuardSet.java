package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.LONG_AGO;
import static io.fenceline.agent.core.Times.MILLIS;
import static io.fenceline.agent.core.Times.NEVER;

import io.fenceline.agent.Pace;
import io.fenceline.agent.core.GuardState.Limits;
import io.fenceline.agent.shm.TableWriter;
import io.fenceline.base.Clock;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.LinkTimings;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.Departure;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.Member;
import io.fenceline.protocol.pb.OpenWork;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Roster;
import io.fenceline.protocol.pb.Silence;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All the guards of a host: it scans their slots, leases to them, and wakes those that it must. */
final class GuardSet {
  private static final Logger LOG = LoggerFactory.getLogger(GuardSet.class);
  private static final long MIN_POLL_NANOS = 100_000;
  private static final long MAX_POLL_NANOS = MILLIS;
  private static final long ASK_POLL_NANOS = 4 * MILLIS;

  /** A wake-up takes the kernel 5 to 10 µs. After so many, the thread looks for a feed. */
  private static final int MAX_WAKEUPS = 8;

  /**
   * A turn may make one more wake-up for each so many guards. Every turn polls all guards, which on
   * a crowded host would otherwise cost more than the waking.
   */
  private static final int GUARDS_PER_WAKEUP = 64;

  /** The agent polls throughout an offer of leases, so a few guards get theirs close together. */
  private static final long SPREAD_PER_GUARD_NANOS = 250_000;

  /** So many are all woken at once, which spares the agent a wake-up of its own. */
  private static final int UNSPREAD_GUARDS = 32;

  private static final int MAX_ENROLMENTS = 64;

  /** Keeps a report small, however many guards hold revokes back. */
  private static final int MAX_HELD_LISTED = 4_096;

  /** More than a host can have guards, so that one revoke's work always fits. */
  private static final int MAX_WORK_LISTED = 20_000;

  /** Keeps the entry in which an agent leaves beside open effects under 500 KB. */
  private static final int MAX_CELLS_LEFT_OPEN = 80_000;

  private final TableWriter table;
  private final Slots slots;
  private final AgentLease lease;
  private final Clock clock;
  private final Pace pace;
  private final long startNanos;
  private final Map<Long, GuardState> byId = new LinkedHashMap<>();
  private final Deque<GuardState> toWake = new ArrayDeque<>();

  private Limits limits;
  private long renewedNanos = LONG_AGO;
  private long awaitedSinceNanos = LONG_AGO;
  private long pollAtNanos = NEVER;
  private long lastEndedNanos = LONG_AGO;
  private int deadlineKills;
  private long lastKillNanos;
  private boolean recalled;
  private boolean recallIsFinal;
  private boolean inService = true;

  GuardSet(TableWriter table, Slots slots, AgentLease lease, Clock clock, Pace pace) {
    this.table = table;
    this.slots = slots;
    this.lease = lease;
    this.clock = clock;
    this.pace = pace;
    startNanos = clock.bootNanos();
    limits = limitsAt(startNanos);
  }

  /** Returns whether there are any new slots. */
  boolean discover() {
    List<Slots.Found> fresh = slots.discover();
    for (Slots.Found found : fresh) {
      if (byId.containsKey(found.id())) {
        // It was given up as lost, and may already have been reported so.
        found.remove();
      } else {
        GuardState guard = new GuardState(found.id(), found, startNanos);
        guard.announceScan(table.position());
        VarHandle.fullFence();
        abortIf(guard.scanBlind(table, 0), guard);
        byId.put(found.id(), guard);
      }
    }
    return !fresh.isEmpty();
  }

  void setRoster(Roster roster) {
    Map<Long, Member> members = new HashMap<>();
    // Until this agent has joined, the roster is its predecessor's, which may have given leases.
    boolean followsRecall =
        roster.getFollowsRecall() && roster.getIncarnation() == table.incarnation();
    long leasedByNanos = followsRecall ? LONG_AGO : startNanos;
    for (Member member : roster.getMembersList()) {
      members.put(member.getSlot(), member);
      byId.computeIfAbsent(member.getSlot(), id -> new GuardState(id, null, leasedByNanos));
    }
    byId.forEach((id, guard) -> guard.setMember(members.get(id)));
  }

  void scan(Feed feed) throws DamagedFileException {
    Changes changes = new Changes(feed);
    announceScan();
    for (GuardState guard : byId.values()) {
      abortIf(guard.scan(table, changes), guard);
    }
    // The scans took the table's word for which tickets are stale.
    table.verifyHeader();
  }

  void scanBlind(long after) throws DamagedFileException {
    announceScan();
    for (GuardState guard : byId.values()) {
      abortIf(guard.scanBlind(table, after), guard);
    }
    table.verifyHeader();
  }

  /** An effect that the scan misses would otherwise pass on a table that has been rolled back. */
  private void announceScan() {
    long position = table.position();
    byId.values().forEach(guard -> guard.announceScan(position));
    VarHandle.fullFence();
  }

  /** A receipt waits for the abort, so this wake-up waits for nothing. */
  private void abortIf(boolean stale, GuardState guard) {
    if (stale) {
      guard.wake(table, clock);
      awaitedSinceNanos = clock.bootNanos();
    }
  }

  /**
   * Has all guards ask for a lease if the agent's own is new, and any that has become fit for one.
   */
  void offerLeases(boolean renewed, long nowNanos) throws DamagedFileException {
    // The offer is spread out only if the last one is over, and no renewal was missed since.
    long sinceLast = nowNanos - renewedNanos;
    long periodNanos = lease.terms().leaseNanos() / LinkTimings.RENEWALS_PER_LEASE;
    boolean routine =
        sinceLast >= 2 * LinkTimings.OFFER_SPREAD_NANOS && sinceLast <= 2 * periodNanos;
    long spreadNanos =
        byId.size() <= UNSPREAD_GUARDS
            ? 1
            : Math.min(byId.size() * SPREAD_PER_GUARD_NANOS, LinkTimings.OFFER_SPREAD_NANOS);
    boolean offered = renewed;
    for (GuardState guard : byId.values()) {
      if (guard.offerLease(table.position(), table.leaseSerial() + 1) || (renewed && !routine)) {
        offered = true;
        guard.wakeBy(nowNanos);
      } else if (renewed) {
        guard.wakeWithin(nowNanos, spreadNanos);
      }
    }
    if (offered && recalled) {
      table.recallLeases(recallIsFinal);
    } else if (offered) {
      table.raiseLeaseSerial();
    }
    renewedNanos = renewed ? nowNanos : renewedNanos;
  }

  /**
   * No effect starts from now until {@link #resumeLeases}. Those that are open are still renewed.
   *
   * @param isFinal not even inside an effect that is open
   */
  void recallLeases(boolean isFinal, long nowNanos) throws DamagedFileException {
    recalled = true;
    recallIsFinal = isFinal;
    table.recallLeases(isFinal);
    byId.values().forEach(guard -> guard.recalled(nowNanos));
  }

  /** Has the guards abort their effects and refuse new ones at once, and gives no further lease. */
  void endService(long nowNanos) {
    table.setState(Table.State.DRAINED);
    if (inService) {
      inService = false;
      wakeAll(nowNanos);
    }
  }

  void resumeLeases(long nowNanos) throws DamagedFileException {
    recalled = false;
    recallIsFinal = false;
    table.raiseLeaseSerial();
    wakeAll(nowNanos);
  }

  /** From this agent, or from the one before. */
  boolean mayHaveLeases(long nowNanos) {
    long askedNanos = Math.max(lease.askedNanos(), startNanos);
    return !byId.isEmpty() && nowNanos - askedNanos < lease.terms().leaseNanos();
  }

  /** Whether each member has been seen with nothing that could land, since the last recall. */
  boolean areDrained() {
    return byId.values().stream().allMatch(guard -> guard.isDrained(limits));
  }

  /**
   * The cells on which the members that are not drained have effects open, if those can be told.
   */
  Optional<Set<Integer>> openCells() {
    Set<Integer> cells = new TreeSet<>();
    for (GuardState guard : byId.values()) {
      if (!guard.isDrained(limits)
          && (!guard.addOpenCells(cells) || cells.size() > MAX_CELLS_LEFT_OPEN)) {
        return Optional.empty();
      }
    }
    return Optional.of(cells);
  }

  /** Gives the host's lease back, or asks for nothing if that is not safe. Only during a recall. */
  Amend lastAmendment(long rosterVersion) {
    assert recalled : "leaving while effects may start";
    Amend.Builder amend = Amend.newBuilder().setRosterVersion(rosterVersion);
    Optional<Set<Integer>> open = recallIsFinal || areDrained() ? openCells() : Optional.empty();
    if (open.isEmpty()) {
      return amend.build();
    }
    amend.setLeave(true).addAllStillOpen(open.get());
    StaleCells.Room room = new StaleCells.Room(StaleCells.MOST);
    for (GuardState guard : byId.values()) {
      Departure departure = guard.departureOnRecall(limits, room);
      if (departure != null) {
        amend.addDepart(departure);
      } else {
        amend.addAllOpenWork(guard.work().forDeparture(room));
      }
    }
    return amend.build();
  }

  void wakeAll(long nowNanos) {
    byId.values().forEach(guard -> guard.wakeBy(nowNanos));
  }

  /** Reads every slot, and answers the requests for leases. */
  void poll() throws DamagedFileException {
    // Read first, so that a pause of the agent's own cannot make a guard look silent.
    limits = limitsAt(clock.bootNanos());
    for (GuardState guard : byId.values()) {
      poll(guard);
    }
    // Read again, since a guard counts its lease from before its request and we from after.
    long now = clock.bootNanos();
    boolean leased = inService && lease.leftNanos(now) > 0;
    toWake.clear();
    pollAtNanos = NEVER;
    for (GuardState guard : byId.values()) {
      guard.compareClocks(now);
      if (leased && guard.grantLease(lease, table.position(), now)) {
        guard.wakeBy(now);
      }
      plan(guard, now);
      assert guard.invariantsHold(table, lease);
    }
  }

  private Limits limitsAt(long nowNanos) {
    return new Limits(
        nowNanos,
        nowNanos - LinkTimings.ANSWER_TIMEOUT_NANOS,
        nowNanos - lease.terms().fenceWaitNanos(),
        pace.roundSpacing().toNanos());
  }

  private void poll(GuardState guard) throws DamagedFileException {
    boolean hadExited = guard.hasExited();
    boolean wasLive = guard.isLive();
    OptionalInt suspect = guard.poll(table, limits);
    lastEndedNanos = wasLive && !guard.isLive() ? limits.nowNanos() : lastEndedNanos;
    if (suspect.isPresent()) {
      table.verify(suspect.getAsInt());
    }
    if (!hadExited && guard.hasExited()) {
      noteExit(guard);
    }
    guard.recordStoppedWork(table.position(), limits);
  }

  private void noteExit(GuardState guard) {
    // Read again, since the exit may have come after the poll began.
    long nowNanos = clock.bootNanos();
    if (guard.isAtDeadline(nowNanos, lease.terms().leaseNanos())) {
      deadlineKills++;
      lastKillNanos = nowNanos;
      guard.work().killed(nowNanos);
      LOG.warn("The component {} was killed at the deadline of an open effect", guard.name());
    }
  }

  private void plan(GuardState guard, long nowNanos) {
    boolean awaited = guard.isAwaited(table.position());
    long wakeNanos = guard.wakeDueNanos();
    if (wakeNanos <= nowNanos && awaited) {
      toWake.addFirst(guard);
      awaitedSinceNanos =
          guard.reportableThrough() < table.position() ? nowNanos : awaitedSinceNanos;
    } else if (wakeNanos <= nowNanos) {
      toWake.addLast(guard);
    }
    // The time that a request for a lease lies unanswered comes off the guard's lease.
    long soon = nowNanos + ASK_POLL_NANOS;
    long next = guard.isAnswering(limits) ? soon : Math.max(wakeNanos, soon);
    if (awaited) {
      // An effect ends within a millisecond of its abort or much later, so this backs off.
      long pause = (nowNanos - awaitedSinceNanos) / 4;
      next = nowNanos + Math.clamp(pause, MIN_POLL_NANOS, MAX_POLL_NANOS);
    }
    pollAtNanos = Math.min(pollAtNanos, next);
  }

  /** Wakes some of the guards that the last poll found due, and returns when to poll again. */
  long wakeDue() {
    for (int i = 0; i < MAX_WAKEUPS + byId.size() / GUARDS_PER_WAKEUP && !toWake.isEmpty(); i++) {
      toWake.removeFirst().wake(table, clock);
    }
    return toWake.isEmpty() ? pollAtNanos : LONG_AGO;
  }

  /** Names a guard that is too old to get a lease, or is empty. */
  String trouble() {
    return byId.values().stream()
        .filter(guard -> guard.isOutdated(lease))
        .findFirst()
        .map(guard ->
            "the component %s gets no lease, since this cluster uses holds; upgrade its guard to release 0.5.0 or later"
                .formatted(guard.name()))
        .orElse("");
  }

  /** When a guard was last seen to have closed, or its process to have ended. */
  long lastEndedNanos() {
    return lastEndedNanos;
  }

  /** Says how many guards have ended at about the deadline of an open effect, and when the last. */
  void addKills(Renew.Builder request, long nowNanos) {
    if (deadlineKills > 0) {
      request.setDeadlineKills(deadlineKills);
      request.setMillisSinceKill(Math.max(0, nowNanos - lastKillNanos) / MILLIS);
    }
  }

  /** The state of things at the last poll, without a sequence number. */
  Report report(long rosterVersion, long sealedThrough) {
    long through = table.position();
    long acknowledged = through;
    List<OpenWork> work = new ArrayList<>();
    StaleCells.Room cellRoom = new StaleCells.Room(StaleCells.MOST);
    StaleCells.Room roomForNews = new StaleCells.Room(StaleCells.MOST_OF_STOPPED_WORK);
    for (GuardState guard : byId.values()) {
      // If it ran into its deadline instead, its receipts have waited for the lease already.
      boolean isNews =
          guard.work().hasNews(limits.nowNanos()) && !guard.isAwaited(table.position());
      guard.work().addUnsealed(work, sealedThrough, isNews ? roomForNews : cellRoom);
      through = Math.min(through, guard.reportableThrough());
      acknowledged = Math.min(acknowledged, guard.acknowledgedThrough(limits));
    }
    if (work.size() > MAX_WORK_LISTED) {
      // The report stops short of the work that it leaves out, until earlier receipts are complete.
      work.sort(Comparator.comparingLong(OpenWork::getFirst));
      through = Math.min(through, work.get(MAX_WORK_LISTED).getFirst() - 1);
      work = work.subList(0, MAX_WORK_LISTED);
    }
    Report.Builder report = Report.newBuilder().setThrough(through).setRosterVersion(rosterVersion);
    work.forEach(report::addOpenWork);
    assert acknowledged <= table.position() && through <= table.position()
        : "reported beyond the table";
    int room = MAX_HELD_LISTED;
    for (GuardState guard : byId.values()) {
      Laggard laggard = guard.laggard(through, limits, room, cellRoom);
      if (laggard != null) {
        room -= laggard.getHeldCount();
        report.addLaggards(laggard);
      }
      Silence silence = guard.silence(limits);
      if (silence != null) {
        report.addSilent(silence);
      }
    }
    return report.setAcknowledgedThrough(acknowledged).build();
  }

  /** Who should leave the roster and, if {@code enrol} is set, who should enter it. */
  Amend amendment(long rosterVersion, boolean enrol) {
    Amend.Builder amend = Amend.newBuilder().setRosterVersion(rosterVersion);
    StaleCells.Room room = new StaleCells.Room(StaleCells.MOST);
    for (var guards = byId.values().iterator(); guards.hasNext(); ) {
      GuardState guard = guards.next();
      Departure departure = guard.departure(limits, room);
      Enrolment enrolment =
          enrol && amend.getEnrolCount() < MAX_ENROLMENTS ? guard.enrolment(rosterVersion) : null;
      if (departure != null) {
        amend.addDepart(departure);
      } else if (enrolment != null) {
        amend.addEnrol(enrolment);
      } else if (guard.canBeForgotten(rosterVersion, limits)) {
        guard.remove();
        guards.remove();
      }
    }
    return amend.build();
  }
}
