package io.fenceline.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.protocol.pb.HostAnswers;
import io.fenceline.protocol.pb.HostList;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges the reports of one parent's hosts into a {@link Summary}. A feeder keeps one for the hosts
 * that it has been handed, and a log node for the others.
 *
 * <p>A summary gives the lowest positions of the hosts that it speaks for. So that no host hides
 * the others' progress for long, one that is late is excepted, as is one whose report lists an
 * exception or has another roster than the list. An excepted host's reports are passed on whole.
 *
 * <p>Invariant: the two positions never fall, and the latest report of each listed host that is not
 * excepted is clean, has the listed roster, and reaches both.
 */
public final class Tally {
  /** No host is late sooner, however quick a receipt usually is. */
  private static final long LEAST_LATE_NANOS = MILLISECONDS.toNanos(25);

  /**
   * Guards answer with each lease, up to 333 ms apart, and at a storm's end their agent waits 200
   * ms for a feed to carry that. A host that takes longer is excepted, so that a roll call need not
   * read the others one by one.
   */
  private static final long ANSWER_LATE_NANOS = MILLISECONDS.toNanos(600);

  /** A summary may be lost, so it is repeated this often while hosts report. */
  private static final long REPEAT_NANOS = MILLISECONDS.toNanos(100);

  /** A list costs the leader time for each host, so newcomers wait this long for company. */
  private static final long LIST_SPACING_NANOS = MILLISECONDS.toNanos(500);

  /** Or until their whole reports have cost about as much: a few, and one for so many places. */
  private static final int FEW_REPORTS = 4;

  private static final int PLACES_PER_REPORT = 16;

  /**
   * If more hosts than this are refused their leases, the fault is the log's. They then stay in the
   * summary, since a whole fleet's single reports would keep the leader from recovering.
   */
  private static final int MOST_UNLEASED = 4;

  /** What a parent knows of one of its hosts. */
  public interface Host {
    /** Takes a report that no summary speaks for. */
    void pass(Report report);

    default boolean isWithdrawn() {
      return false;
    }
  }

  /** A host whose primary parent this is. */
  public static final class Seat {
    public final Tally tally;

    /** What the list calls it. */
    public final int name;

    private final int incarnation;
    private final Host host;
    private Report report = Report.getDefaultInstance();

    // Copied from the report, since a merge reads these for every seat.
    private long through;
    private long acknowledged;
    private long roster;
    private boolean clean = true;
    private boolean unleased;

    /** The roster under which it is in the list, or -1. */
    private long listedRoster = -1;

    /** It was late with its last revoke, so the next one's summary does not wait for it. */
    private boolean slow;

    private boolean gone;
    private boolean merged;
    private boolean passed;

    /** The leader's copy of its report has an exception or another roster, and must be replaced. */
    private boolean turned;

    private Seat(Tally tally, int name, int incarnation, Host host) {
      this.tally = tally;
      this.name = name;
      this.incarnation = incarnation;
      this.host = host;
    }
  }

  private final LongSupplier position;
  private final Summary.Builder summary = Summary.newBuilder();
  private final DelayedPosition due = new DelayedPosition();
  private final DelayedPosition answerDue = new DelayedPosition();

  /** The first ones are the list, in its order. */
  private final List<Seat> seats = new ArrayList<>();

  private HostList list = HostList.getDefaultInstance();
  private Summary sent = Summary.getDefaultInstance();
  private int present;
  private int unleased;
  private long furthest;
  private boolean heard;
  private boolean outdated;
  private int unlistedReports;
  private boolean listWanted;
  private long listedNanos;
  private long sentNanos;

  /** All seats but the late had reached this at the last merge. So many of them are still there. */
  private long answered;

  private int atAnswered;

  /** Some host has acknowledged more than the leader has been told, if only by a lost summary. */
  private boolean answersHidden;

  private long answersNanos;

  /** The position is how far the parent knows the log to go. */
  public Tally(long parent, LongSupplier position, long nowNanos) {
    this.position = position;
    summary.setParent(parent);
    listedNanos = nowNanos - LIST_SPACING_NANOS;
    sentNanos = nowNanos;
    answersNanos = nowNanos;
  }

  public long parent() {
    return summary.getParent();
  }

  public boolean isEmpty() {
    return present == 0;
  }

  /** A report must follow at once. */
  public Seat seat(int name, int incarnation, Host host) {
    present++;
    Seat seat = new Seat(this, name, incarnation, host);
    seats.add(seat);
    return seat;
  }

  public void reported(Seat seat, Report said) {
    setUnleased(seat, said.getUnleased());
    Report report =
        seat.unleased && unleased > MOST_UNLEASED ? said.toBuilder().clearUnleased().build() : said;
    if (seat.through <= sent.getThrough() && report.getThrough() > sent.getThrough()) {
      summary.setLastTable(seat.name);
    }
    if (seat.through == answered && report.getThrough() > answered) {
      atAnswered--;
    }
    if (isListed(seat) && report.getThrough() > seat.through) {
      seat.slow = report.getThrough() <= due.get();
    }
    seat.turned |= !seat.clean || seat.roster != report.getRosterVersion();
    seat.report = report;
    seat.through = report.getThrough();
    seat.acknowledged = report.getAcknowledgedThrough();
    seat.roster = report.getRosterVersion();
    seat.clean = ReportSummary.isClean(report);
    outdated |= !isListed(seat);
    unlistedReports += isListed(seat) ? 0 : 1;
    seat.passed = false;
    furthest = Math.max(furthest, Math.min(report.getThrough(), position.getAsLong()));
    heard = true;
  }

  private void setUnleased(Seat seat, boolean value) {
    unleased += Boolean.compare(value, seat.unleased);
    seat.unleased = value;
  }

  /** Whether the last of the hosts that were furthest behind has now moved on. */
  public boolean isRoundOver() {
    return atAnswered <= 0;
  }

  /** Every host but the late had reported this much at the last {@link #take}, cleanly or not. */
  public long answeredThrough() {
    return answered;
  }

  /** Whether {@link #isOverdue} may soon turn true by itself. */
  public boolean isWaiting() {
    return answersHidden || furthest > summary.getThrough();
  }

  /** No later summary speaks for this host. */
  public void leave(Seat seat) {
    seat.gone = true;
    setUnleased(seat, false);
    present--;
    outdated = true;
    heard = true;
    passWhole(seat);
  }

  /** Has the leader hear all that this host has said, which may be more than a summary does. */
  public void passWhole(Seat seat) {
    if (!seat.passed && !seat.host.isWithdrawn()) {
      seat.passed = true;
      seat.turned = false;
      seat.host.pass(seat.report);
    }
  }

  /** The leader is new, or has lost the list. */
  public void sendList() {
    listWanted = true;
  }

  /**
   * Whether a summary should leave although no host has spoken.
   *
   * @param lateNanos a host is late if it lacks what another reported so long ago
   */
  public boolean isOverdue(long lateNanos, long nowNanos) {
    due.advance(furthest, Math.max(lateNanos, LEAST_LATE_NANOS), nowNanos);
    // An answer takes a feed to the host, a lease, and the next feed's report.
    answerDue.advance(position.getAsLong(), Math.max(ANSWER_LATE_NANOS, 3 * lateNanos), nowNanos);
    return isDue(nowNanos);
  }

  private boolean isDue(long nowNanos) {
    return listWanted
        || (answersHidden && nowNanos - answersNanos >= REPEAT_NANOS)
        || due.get() > summary.getThrough()
        || answerDue.get() > summary.getAcknowledgedThrough();
  }

  /** Passes on the excepted hosts' reports, and returns a summary unless it would tell nothing. */
  public @Nullable Summary take(long nowNanos) {
    if (!isDue(nowNanos) && !heard) {
      return null;
    }
    boolean hadNews = heard;
    heard = false;
    if ((outdated && nowNanos - listedNanos >= LIST_SPACING_NANOS)
        || unlistedReports >= FEW_REPORTS + list.getTablesCount() / PLACES_PER_REPORT) {
      listedNanos = nowNanos;
      relist();
    }
    boolean uneven = merge();
    answersHidden = uneven && (answersHidden || hadNews || listWanted);
    long hiddenNanos = answersHidden ? nowNanos - answersNanos : 0;
    if (!listWanted
        && hiddenNanos < REPEAT_NANOS
        && nowNanos - sentNanos < REPEAT_NANOS
        && summary.getThrough() == sent.getThrough()
        && summary.getExceptedList().equals(sent.getExceptedList())
        && summary.getAcknowledgedThrough() == sent.getAcknowledgedThrough()) {
      return null;
    }
    sentNanos = nowNanos;
    sent = summary.setSequence(sent.getSequence() + 1).build();
    summary.clearLastTable();
    Summary.Builder result = sent.toBuilder();
    if (hiddenNanos >= REPEAT_NANOS / 2) {
      answersHidden = false;
      answersNanos = nowNanos;
      result.setAnswers(answers());
    }
    if (listWanted) {
      result.setList(list);
    }
    listWanted = false;
    return result.build();
  }

  private HostAnswers.Builder answers() {
    long least = summary.getAcknowledgedThrough();
    HostAnswers.Builder answers = HostAnswers.newBuilder().setLeast(least);
    for (Seat seat : seats.subList(0, list.getTablesCount())) {
      answers.addBeyond(seat.merged ? seat.acknowledged - least : 0);
    }
    return answers;
  }

  private static boolean isListed(Seat seat) {
    return !seat.gone && seat.listedRoster == seat.roster;
  }

  private void relist() {
    seats.removeIf(seat -> seat.gone);
    HostList.Builder next = HostList.newBuilder();
    for (Seat seat : seats) {
      seat.listedRoster = seat.roster;
      next.addTables(seat.name)
          .addIncarnations(seat.incarnation)
          .addRosterVersions(seat.listedRoster);
    }
    list = next.build();
    outdated = false;
    unlistedReports = 0;
    summary.setListVersion(sent.getSequence() + 1);
    listWanted = true;
  }

  /** Returns whether some hosts have acknowledged more than the summary says. */
  private boolean merge() {
    long least = Math.max(summary.getThrough(), due.get());
    long leastAnswer = Math.max(summary.getAcknowledgedThrough(), answerDue.get());
    long through = position.getAsLong();
    long acknowledged = through;
    long mostAcknowledged = 0;
    summary.clearExcepted();
    answered = furthest;
    atAnswered = 0;
    for (int i = 0; i < seats.size(); i++) {
      Seat seat = seats.get(i);
      if (!seat.gone && seat.through >= least && seat.through <= answered) {
        atAnswered = seat.through == answered ? atAnswered + 1 : 1;
        answered = seat.through;
      }
      seat.merged = i < list.getTablesCount() && merges(seat, least, leastAnswer);
      if (seat.merged) {
        mostAcknowledged = Math.max(mostAcknowledged, seat.acknowledged);
        through = Math.min(through, seat.through);
        acknowledged = Math.min(acknowledged, seat.acknowledged);
      } else if (i < list.getTablesCount()) {
        summary.addExcepted(i);
      }
      if (!seat.merged || seat.turned) {
        passWhole(seat);
      }
    }
    // If it speaks for nobody, it must not run ahead of those that could return.
    boolean forNobody = summary.getExceptedCount() == list.getTablesCount();
    summary.setThrough(forNobody ? least : through);
    summary.setAcknowledgedThrough(forNobody ? leastAnswer : acknowledged);
    return mostAcknowledged > acknowledged;
  }

  /** A host that is ahead of this parent has that from its backup, and is excepted as well. */
  private boolean merges(Seat seat, long least, long leastAnswer) {
    return isListed(seat)
        && seat.clean
        && !seat.slow
        && seat.through >= least
        && seat.acknowledged >= leastAnswer
        && Math.max(seat.through, seat.acknowledged) <= position.getAsLong()
        && !seat.host.isWithdrawn();
  }
}
