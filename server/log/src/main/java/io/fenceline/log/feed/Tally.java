package io.fenceline.log.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.pacing.DelayedPosition;
import io.fenceline.protocol.ReportSummary;
import io.fenceline.protocol.pb.HostList;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Summary;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the reports of one parent's hosts into a {@link Summary}.
 *
 * <p>A summary gives the lowest positions of the hosts that it speaks for. So that no host hides
 * the others' progress for long, one that is late is excepted, as is one whose report lists an
 * exception or has another roster than the list. An excepted host's reports are passed on whole.
 *
 * <p>Invariant: the two positions never fall, and the latest report of each listed host that is not
 * excepted is clean, has the listed roster, and reaches both.
 */
final class Tally {
  /**
   * A host is late if it lacks what another reported as long ago as a receipt usually takes, within
   * these limits. Its backup feeds it about then, and that report must not wait for this parent.
   */
  private static final long LEAST_LATE_NANOS = MILLISECONDS.toNanos(25);

  private static final long MOST_LATE_NANOS = MILLISECONDS.toNanos(150);

  /**
   * Guards answer with each lease, every 250 ms. A roll call names the silent after 700 ms, and by
   * then the leader must know that the others of this summary are not among them.
   */
  private static final long ANSWER_LATE_NANOS = MILLISECONDS.toNanos(500);

  /** A summary may be lost, so it is repeated this often while hosts report. */
  private static final long REPEAT_NANOS = MILLISECONDS.toNanos(100);

  /** A list costs the leader time for each host, so newcomers wait this long for company. */
  private static final long LIST_SPACING_NANOS = MILLISECONDS.toNanos(500);

  /** Takes the reports that no summary speaks for. */
  interface Whole {
    void pass(Session from, int table, Report report);
  }

  /** A host whose primary parent this is. */
  static final class Seat {
    final Tally tally;
    private final Session session;
    private final int table;
    private Report report = Report.getDefaultInstance();

    // Copied from the report, since a merge reads these for every seat.
    private long through;
    private long acknowledged;
    private long roster;
    private boolean clean = true;

    /** The roster under which it is in the list, or -1. */
    private long listedRoster = -1;

    private boolean gone;
    private boolean passed;

    /** The leader's copy of its report has an exception or another roster, and must be replaced. */
    private boolean turned;

    private Seat(Tally tally, Session session, int table) {
      this.tally = tally;
      this.session = session;
      this.table = table;
    }

    int table() {
      return table;
    }
  }

  private final Ledger ledger;
  private final Whole whole;
  private final Summary.Builder summary = Summary.newBuilder();
  private final DelayedPosition due = new DelayedPosition();
  private final DelayedPosition answerDue = new DelayedPosition();

  /** The first ones are the list, in its order. */
  private final List<Seat> seats = new ArrayList<>();

  private HostList list = HostList.getDefaultInstance();
  private Summary sent = Summary.getDefaultInstance();
  private int present;
  private long furthest;
  private boolean heard;
  private boolean outdated;
  private boolean listWanted;
  private long listedNanos;
  private long sentNanos;

  Tally(long parent, Ledger ledger, Whole whole, long nowNanos) {
    this.ledger = ledger;
    this.whole = whole;
    summary.setParent(parent);
    listedNanos = nowNanos - LIST_SPACING_NANOS;
    sentNanos = nowNanos;
  }

  long parent() {
    return summary.getParent();
  }

  boolean isEmpty() {
    return present == 0;
  }

  /** A report must follow at once. */
  Seat seat(Session session, int table) {
    present++;
    seats.add(new Seat(this, session, table));
    return seats.getLast();
  }

  void reported(Seat seat, Report report) {
    if (seat.through <= sent.getThrough() && report.getThrough() > sent.getThrough()) {
      summary.setLastTable(seat.table);
    }
    seat.turned |= !seat.clean || seat.roster != report.getRosterVersion();
    seat.report = report;
    seat.through = report.getThrough();
    seat.acknowledged = report.getAcknowledgedThrough();
    seat.roster = report.getRosterVersion();
    seat.clean = ReportSummary.isClean(report);
    outdated |= !isListed(seat);
    seat.passed = false;
    furthest = Math.max(furthest, Math.min(report.getThrough(), ledger.position()));
    heard = true;
  }

  /** No later summary speaks for this host. */
  void leave(Seat seat) {
    seat.gone = true;
    present--;
    outdated = true;
    heard = true;
    passWhole(seat);
  }

  /** Has the leader hear all that this host has said, which may be more than a summary does. */
  void passWhole(Seat seat) {
    if (!seat.passed && !seat.session.isWithdrawn(ledger)) {
      seat.passed = true;
      seat.turned = false;
      whole.pass(seat.session, seat.table, seat.report);
    }
  }

  /** The leader is new, or has lost the list. */
  void sendList() {
    listWanted = true;
  }

  /** Whether a summary should leave although no host has spoken. */
  boolean isOverdue(long usualNanos, long nowNanos) {
    due.advance(furthest, Math.clamp(usualNanos, LEAST_LATE_NANOS, MOST_LATE_NANOS), nowNanos);
    answerDue.advance(ledger.position(), ANSWER_LATE_NANOS, nowNanos);
    return isOverdue();
  }

  private boolean isOverdue() {
    return listWanted
        || due.get() > summary.getThrough()
        || answerDue.get() > summary.getAcknowledgedThrough();
  }

  /** Passes on the excepted hosts' reports, and returns a summary unless it would tell nothing. */
  @Nullable Summary take(long nowNanos) {
    if (!isOverdue() && !heard) {
      return null;
    }
    heard = false;
    if (nowNanos - listedNanos >= LIST_SPACING_NANOS && outdated) {
      listedNanos = nowNanos;
      relist();
    }
    merge();
    if (!listWanted
        && nowNanos - sentNanos < REPEAT_NANOS
        && summary.getThrough() == sent.getThrough()
        && summary.getExceptedList().equals(sent.getExceptedList())
        && summary.getAcknowledgedThrough() == sent.getAcknowledgedThrough()) {
      return null;
    }
    sentNanos = nowNanos;
    sent = summary.setSequence(sent.getSequence() + 1).build();
    summary.clearLastTable();
    Summary result = listWanted ? sent.toBuilder().setList(list).build() : sent;
    listWanted = false;
    return result;
  }

  private static boolean isListed(Seat seat) {
    return !seat.gone && seat.listedRoster == seat.roster;
  }

  private void relist() {
    seats.removeIf(seat -> seat.gone);
    HostList.Builder next = HostList.newBuilder();
    for (Seat seat : seats) {
      seat.listedRoster = seat.roster;
      next.addTables(seat.table)
          .addIncarnations(seat.session.incarnation)
          .addRosterVersions(seat.listedRoster);
    }
    list = next.build();
    outdated = false;
    summary.setListVersion(sent.getSequence() + 1);
    listWanted = true;
  }

  private void merge() {
    long least = Math.max(summary.getThrough(), due.get());
    long leastAnswer = Math.max(summary.getAcknowledgedThrough(), answerDue.get());
    long through = ledger.position();
    long acknowledged = through;
    summary.clearExcepted();
    for (int i = 0; i < seats.size(); i++) {
      Seat seat = seats.get(i);
      boolean merges = i < list.getTablesCount() && merges(seat, least, leastAnswer);
      if (merges) {
        through = Math.min(through, seat.through);
        acknowledged = Math.min(acknowledged, seat.acknowledged);
      } else if (i < list.getTablesCount()) {
        summary.addExcepted(i);
      }
      if (!merges || seat.turned) {
        passWhole(seat);
      }
    }
    // If it speaks for nobody, it must not run ahead of those that could return.
    boolean forNobody = summary.getExceptedCount() == list.getTablesCount();
    summary.setThrough(forNobody ? least : through);
    summary.setAcknowledgedThrough(forNobody ? leastAnswer : acknowledged);
  }

  /** A host that is ahead of this node has that from its backup, and is excepted as well. */
  private boolean merges(Seat seat, long least, long leastAnswer) {
    return isListed(seat)
        && seat.clean
        && seat.through >= least
        && seat.acknowledged >= leastAnswer
        && Math.max(seat.through, seat.acknowledged) <= ledger.position()
        && !(ledger.withdrawals() > 0 && seat.session.isWithdrawn(ledger));
  }
}
