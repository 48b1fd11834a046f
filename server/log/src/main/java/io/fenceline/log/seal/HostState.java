package io.fenceline.log.seal;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.ReportSummary;
import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.Fenced;
import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.Member;
import io.fenceline.protocol.pb.MemberRow;
import io.fenceline.protocol.pb.Progress;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.RollCall;
import io.fenceline.protocol.pb.Seal;
import io.fenceline.protocol.pb.Silence;
import io.fenceline.protocol.pb.TableRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks how far one generation of a host is known to have stopped.
 *
 * <p>A receipt may complete only when no component of this host can still act under the revoked
 * epoch. There are two ways to know that. The host's agent reports it, which is a cumulative
 * acknowledgement, like a follower's match index in Raft. Or the host is silent until every lease
 * that it got before the revoke has run out, which is the rule of leases: the grantor waits out the
 * term on its own clock, with a margin for drift. Each way gives a position in the order of
 * revokes:
 *
 * <ul>
 *   <li>{@link #reportedThrough}: the agent has written these revokes, and scanned for them.
 *   <li>{@link #accountedThrough}: also, no member is pending, except on the single revokes that a
 *       laggard holds. It is at most the reported position, or the first member's joining if that
 *       is later.
 *   <li>{@link #answeredThrough}: each member has itself seen these, but for the silent. Only roll
 *       calls use it.
 *   <li>{@link #expiredThrough}: no lease is left that lacks these revokes. It does not depend on
 *       the other three.
 *   <li>{@link #recalledThrough}: the host had given its lease back, and got its next one after
 *       these. It is at most the expired position, unless effects were still open then.
 * </ul>
 *
 * <p>The {@link Sealer} may seal a revoke that is accounted for, recalled or expired on every host.
 * For one among a host's {@link Doubts}, only the last will do. None of this is in the ledger. A
 * node that loses it starts the wait again, which only delays receipts.
 *
 * <p>A host whose report {@link #isPlain} may follow a {@link Cohort}. The first three positions
 * then rise with its parent's summaries, and nothing here is touched.
 *
 * <p>Invariants: renewals are kept in the log's order. The report is the newest one of its
 * incarnation whose roster this node has applied, or what a summary has said beyond that.
 */
public final class HostState {
  private final long fenceWaitNanos;
  private final long firstSeenNanos;

  private final RunningLeases unexpired = new RunningLeases();

  private long lastRenewalNanos;
  private long recalledThrough;

  /** Those that this node has proposed as the leader, and whose fate it does not know yet. */
  private int renewalsInFlight;

  private final Doubts doubts = new Doubts();

  private TableRow row;

  // From the row, which changes far less often than the report.
  private final Map<Integer, MemberRow> members = new HashMap<>();
  private long firstJoinedAt;
  private long lastJoinedVersion;

  /** The earliest {@link #firstJoinedAt} that this node has seen, or -1. */
  private long listedAfter = -1;

  private Report report = Report.getDefaultInstance();
  private int reportIncarnation;
  private List<Laggard> laggards = List.of();
  private List<Silence> silent = List.of();
  private long accountedThrough;
  private long answeredThrough;
  private Cohort.@Nullable Place place;
  private String trouble = "";
  private String site = "";
  private int deadlineKills;

  /** Counts from now, as if the host had renewed just before every revoke that is still open. */
  public HostState(TableRow row, long fenceWaitNanos, long nowNanos) {
    this.row = row;
    this.fenceWaitNanos = fenceWaitNanos;
    this.firstSeenNanos = nowNanos;
    renewed(0, nowNanos);
    changed(row);
  }

  public TableRow row() {
    return row;
  }

  void changed(TableRow next) {
    verify(place == null, "a summary speaks for a roster that has changed");
    row = next;
    if (row.getRecalled()) {
      doubts.leftOpen(row.getStillOpenList());
      if (!doubts.hasWorkLeftOpen()) {
        unexpired.clear();
      }
      recalledThrough = Long.MAX_VALUE;
    }
    members.clear();
    firstJoinedAt = Long.MAX_VALUE;
    lastJoinedVersion = 0;
    for (MemberRow member : row.getMembersList()) {
      members.put(member.getMember().getComponent(), member);
      firstJoinedAt = Math.min(firstJoinedAt, member.getMember().getJoinedAt());
      lastJoinedVersion = Math.max(lastJoinedVersion, member.getJoinedVersion());
    }
    if (listedAfter < 0 && !members.isEmpty()) {
      listedAfter = firstJoinedAt;
    }
    derive();
  }

  /** A renewal has been applied, after the revoke at this position. */
  public void renewed(long position, long nowNanos) {
    verify(
        unexpired.isEmpty() || unexpired.lastPosition() <= position,
        "renewals are applied in the log's order");
    unexpired.add(position, nowNanos);
    lastRenewalNanos = nowNanos;
    recalledThrough = Math.min(recalledThrough, position);
    dropExpired(nowNanos);
  }

  public void renewalProposed() {
    renewalsInFlight++;
  }

  public void renewalSettled() {
    verify(--renewalsInFlight >= 0, "a renewal was settled twice");
  }

  /** Every lease that lacks a revoke up to here has run out. */
  public long expiredThrough(long nowNanos) {
    dropExpired(nowNanos);
    return unexpired.isEmpty() ? Long.MAX_VALUE : unexpired.firstPosition();
  }

  /** Up to here, its members are known to be stopped without a report or a wait, but for doubts. */
  long recalledThrough() {
    return recalledThrough;
  }

  /** A revoke from before the host had members must not wait for leases that began after it. */
  void cannotExplain(Range<Long> revokes) {
    if (revokes.upperEndpoint() > listedAfter + 1) {
      doubts.cannotExplain(revokes.intersection(Range.atLeast(listedAfter + 1)));
    }
  }

  Doubts doubts() {
    return doubts;
  }

  /** The open revokes for which it counts as silent. Call it before asking about any of them. */
  RangeSet<Long> reviewDoubts(Ledger ledger) {
    if (doubts.isEmpty()) {
      return ImmutableRangeSet.of();
    }
    doubts.update(ledger, recalledThrough);
    return doubts.revokes(Math.min(accountedThrough(), ledger.position()));
  }

  public long nanosSinceRenewal(long nowNanos) {
    return nowNanos - lastRenewalNanos;
  }

  /** Whether this node has seen it get a lease so lately. */
  public boolean hasRenewedWithin(long nanos, long nowNanos) {
    return lastRenewalNanos != firstSeenNanos
        && recalledThrough != Long.MAX_VALUE
        && nanosSinceRenewal(nowNanos) < nanos;
  }

  /** No lease of it is left, and this node has none on its way into the log. */
  boolean lapsed(long nowNanos) {
    return expiredThrough(nowNanos) == Long.MAX_VALUE && renewalsInFlight == 0;
  }

  /** Both have gone on renewing for longer than a message from before a reboot would take. */
  public boolean runsBeside(HostState other, long nowNanos) {
    long bothSeenNanos =
        firstSeenNanos - other.firstSeenNanos > 0 ? firstSeenNanos : other.firstSeenNanos;
    return !other.equals(this)
        && Stream.of(this, other)
            .allMatch(each ->
                !each.lapsed(nowNanos) && each.lastRenewalNanos - bothSeenNanos > fenceWaitNanos);
  }

  /**
   * Whether this is a newer generation that has taken the other's place. The other's last renewal
   * may have been delayed until after this one joined, so outliving that lease counts too.
   */
  boolean hasReplaced(HostState other) {
    return row.getNumber() > other.row.getNumber()
        && (firstSeenNanos - other.lastRenewalNanos > 0
            || lastRenewalNanos - other.lastRenewalNanos > fenceWaitNanos);
  }

  /**
   * Takes a report if it is the newest. One from a roster that this node has not applied yet is
   * dropped: it may be silent about a component that has departed without acknowledging.
   */
  boolean reported(int incarnation, Report next) {
    if (incarnation == row.getIncarnation()
        && next.getRosterVersion() <= row.getVersion()
        && (incarnation != reportIncarnation || next.getSequence() > report.getSequence())) {
      report = next;
      reportIncarnation = incarnation;
      derive();
      return true;
    }
    return false;
  }

  /** Its report is from the agent that serves now, speaks for every member, and excepts none. */
  boolean isPlain() {
    return ReportSummary.isClean(report)
        && reportIncarnation == row.getIncarnation()
        && lastJoinedVersion <= report.getRosterVersion();
  }

  /**
   * Takes a summary's word in place of a report that is not plain, if it says more. A summary has
   * no sequence of the host's, but the report behind it stays true even if it is the older one.
   * Returns whether the host can follow that summary's parent.
   */
  boolean summarised(Cohort.Place said) {
    if (said.incarnation() != row.getIncarnation() || said.rosterVersion() > row.getVersion()) {
      return false;
    }
    boolean isFirst = said.incarnation() != reportIncarnation;
    boolean saysMore =
        said.through() == report.getThrough()
            ? said.acknowledgedThrough() >= said.through()
            : said.through() > report.getThrough();
    if (!isPlain() && (isFirst || saysMore)) {
      report =
          Report.newBuilder()
              .setSequence(isFirst ? 0 : report.getSequence())
              .setRosterVersion(said.rosterVersion())
              .setThrough(said.through())
              .setAcknowledgedThrough(said.acknowledgedThrough())
              .build();
      reportIncarnation = said.incarnation();
      derive();
    }
    return isPlain() && lastJoinedVersion <= said.rosterVersion();
  }

  Cohort.@Nullable Place place() {
    return place;
  }

  /** Follows another place from now on, or none, and keeps what the last one has said. */
  void follow(Cohort.@Nullable Place next) {
    Cohort.Place last = place;
    place = next;
    if (last != null && isPlain()) {
      long acknowledged = Math.max(report.getAcknowledgedThrough(), last.acknowledgedThrough());
      report =
          report.toBuilder()
              .setThrough(Math.max(report.getThrough(), last.through()))
              .setAcknowledgedThrough(acknowledged)
              .build();
      derive();
    }
  }

  boolean hasMember(int component) {
    return members.containsKey(component);
  }

  public long reportedThrough() {
    return place == null ? report.getThrough() : Math.max(report.getThrough(), place.through());
  }

  /** Up to here every member is stopped, but for the laggards' held revokes. */
  long accountedThrough() {
    return place == null ? accountedThrough : Math.max(accountedThrough, place.through());
  }

  /** The members that are not simply blocked for all that the report covers. */
  public List<Laggard> laggards() {
    return laggards;
  }

  /** Up to here every member has acknowledged, but for the {@link #silent}. */
  public long answeredThrough() {
    return place == null ? answeredThrough : Math.max(answeredThrough, place.acknowledgedThrough());
  }

  public List<Silence> silent() {
    return silent;
  }

  /** Adds this host's exceptions to a roll call that does not straddle {@link #answeredThrough}. */
  void addToRollCall(RollCall.Builder call) {
    if (answeredThrough() < call.getLast()) {
      if (call.getLast() <= recalledThrough && !doubts.hasWorkLeftOpen()) {
        call.addAllSilent(recalledMembers());
      } else {
        call.addSilentTables(row.getNumber());
      }
      return;
    }
    for (Silence silence : silent) {
      if (silence.getAcknowledgedThrough() < call.getLast()) {
        call.addSilent(
            Fenced.newBuilder()
                .setComponent(silence.getComponent())
                .setAfter(after(call.getFirst(), silence.getAcknowledgedThrough()))
                .setCause(silence.getCause()));
      }
    }
  }

  /**
   * Adds this host's exceptions to a seal. Whatever is still pending is put down as lease expired,
   * so each of the seal's revokes must be accounted for or expired. The seal must not straddle
   * {@link #reportedThrough} or the edge of a doubt, and a held revoke must be alone in its seal.
   */
  void addToSeal(Seal.Builder seal) {
    if (doubts.contains(seal.getFirst(), accountedThrough())) {
      seal.addExpiredTables(row.getNumber());
      return;
    }
    if (seal.getLast() > reportedThrough()) {
      verify(seal.getFirst() > reportedThrough(), "a seal straddles a host's report");
      if (seal.getLast() > accountedThrough() && seal.getLast() <= recalledThrough) {
        seal.addAllFenced(recalledMembers());
      } else if (seal.getLast() > accountedThrough()) {
        seal.addExpiredTables(row.getNumber());
      }
      return;
    }
    for (Laggard laggard : laggards) {
      boolean held = laggard.getHeldList().contains(seal.getFirst());
      if (held) {
        seal.addOpenWorkBuilder().setComponent(laggard.getComponent());
      }
      if (held || laggard.getBlockedThrough() < seal.getLast()) {
        seal.addFenced(
            Fenced.newBuilder()
                .setComponent(laggard.getComponent())
                .setAfter(held ? 0 : after(seal.getFirst(), laggard.getBlockedThrough()))
                .setCause(cause(laggard, held, Cause.CAUSE_LEASE_EXPIRED)));
      }
    }
  }

  /** Adds where this host's members stand on one open revoke, and says whether any is pending. */
  boolean addToProgress(long position, boolean expired, Progress.Builder progress) {
    boolean doubted = doubts.contains(position, accountedThrough());
    if (doubted || position > reportedThrough()) {
      if (!doubted && position <= recalledThrough) {
        recalledMembers().forEach(f -> progress.putComponents(f.getComponent(), f.getCause()));
      } else if (expired) {
        progress.addExpiredTables(row.getNumber());
      } else {
        progress.addPendingTables(row.getNumber());
        return position > firstJoinedAt;
      }
      return false;
    }
    boolean anyPending = false;
    Cause otherwise = expired ? Cause.CAUSE_LEASE_EXPIRED : Cause.CAUSE_UNSPECIFIED;
    for (Laggard laggard : laggards) {
      boolean held = laggard.getHeldList().contains(position);
      if (held || laggard.getBlockedThrough() < position) {
        progress.putComponents(laggard.getComponent(), cause(laggard, held, otherwise));
        anyPending |= cause(laggard, held, otherwise) == Cause.CAUSE_UNSPECIFIED;
      }
    }
    return anyPending;
  }

  /** One by one, since a receipt takes an expired table for one whose open work is not known. */
  private List<Fenced> recalledMembers() {
    return row.getMembersList().stream()
        .map(member -> Fenced.newBuilder().setComponent(member.getMember().getComponent()))
        .map(fenced -> fenced.setCause(Cause.CAUSE_LEASE_EXPIRED).build())
        .toList();
  }

  private static Cause cause(Laggard laggard, boolean held, Cause ifPending) {
    return held || pending(laggard) ? ifPending : laggard.getCause();
  }

  /** Zero wherever it means the same, so that a long pause makes identical, compressible seals. */
  static long after(long first, long through) {
    return through < first ? 0 : through;
  }

  public String trouble() {
    return trouble;
  }

  public void trouble(String text) {
    trouble = text;
  }

  /** As its last renewal through this leader said, or empty. */
  public String site() {
    return site;
  }

  public void site(String name) {
    site = name;
  }

  public int deadlineKills() {
    return deadlineKills;
  }

  public void deadlineKills(int count) {
    deadlineKills = count;
  }

  private void dropExpired(long nowNanos) {
    unexpired.dropOlderThan(fenceWaitNanos, nowNanos);
  }

  /** An agent speaks only for its own members, and only for those that it knew of. */
  private void derive() {
    if (report.getLaggardsCount() + report.getSilentCount() == 0
        && lastJoinedVersion <= report.getRosterVersion()) {
      laggards = List.of();
      silent = List.of();
      accountedThrough = Math.max(report.getThrough(), firstJoinedAt);
      answeredThrough = Math.max(report.getAcknowledgedThrough(), firstJoinedAt);
      return;
    }
    laggards = new ArrayList<>();
    for (Laggard laggard : report.getLaggardsList()) {
      Member member = reportedOn(laggard.getComponent());
      if (member != null) {
        laggards.add(since(member.getJoinedAt(), laggard));
      }
    }
    silent = new ArrayList<>(report.getSilentList());
    silent.removeIf(silence -> reportedOn(silence.getComponent()) == null);
    long answered = report.getAcknowledgedThrough();
    for (Member member : joinedSinceReport()) {
      answered = Math.min(answered, member.getJoinedAt());
      laggards.add(
          Laggard.newBuilder()
              .setComponent(member.getComponent())
              .setBlockedThrough(member.getJoinedAt())
              .build());
    }
    long through = report.getThrough();
    for (Laggard laggard : laggards) {
      if (pending(laggard)) {
        through = Math.min(through, laggard.getBlockedThrough());
      }
    }
    // Revokes from before the first member joined list nobody from this host.
    accountedThrough = Math.max(through, firstJoinedAt);
    answeredThrough = Math.max(answered, firstJoinedAt);
    verify(
        accountedThrough <= Math.max(report.getThrough(), firstJoinedAt),
        "a host is accounted for beyond its report");
  }

  private @Nullable Member reportedOn(int component) {
    MemberRow member = members.get(component);
    return member != null && member.getJoinedVersion() <= report.getRosterVersion()
        ? member.getMember()
        : null;
  }

  private List<Member> joinedSinceReport() {
    if (lastJoinedVersion <= report.getRosterVersion()) {
      return List.of();
    }
    return row.getMembersList().stream()
        .filter(member -> member.getJoinedVersion() > report.getRosterVersion())
        .map(MemberRow::getMember)
        .toList();
  }

  /**
   * A member holds back no revoke from before it joined. A guard that is enrolled anew may still
   * show a stale effect, but that effect's lease ran out before its old membership ended.
   */
  private static Laggard since(long joinedAt, Laggard laggard) {
    return laggard.toBuilder()
        .setBlockedThrough(Math.max(joinedAt, laggard.getBlockedThrough()))
        .clearHeld()
        .addAllHeld(laggard.getHeldList().stream().filter(held -> held > joinedAt).toList())
        .build();
  }

  private static boolean pending(Laggard laggard) {
    return laggard.getCause() == Cause.CAUSE_UNSPECIFIED;
  }
}
