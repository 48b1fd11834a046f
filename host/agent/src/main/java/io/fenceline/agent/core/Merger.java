package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.MILLIS;
import static io.fenceline.agent.core.Times.NEVER;

import io.fenceline.agent.core.FeederCore.Link;
import io.fenceline.protocol.GatheredRenewals;
import io.fenceline.protocol.Tally;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.FromChildren;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Summary;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers one node for the children that it has handed over: with one summary for their reports,
 * and with columns for their requests for leases. It lasts as long as the connection, which loses
 * and reorders nothing, so each list crosses once.
 */
final class Merger {
  /** Reports that end no round are looked at this long after the first of them. */
  private static final long MERGE_NANOS = 2 * MILLIS;

  /** While some hosts are behind the others, it looks this often for those that are late. */
  private static final long LOOK_NANOS = 5 * MILLIS;

  private final BiConsumer<Link, Report> whole;
  private final Tally tally;
  private final GatheredRenewals renewals = new GatheredRenewals();
  private @Nullable Summary summary;
  private long position;
  private long lateNanos;
  private long toldAnswered;
  private long mergeAtNanos = NEVER;

  /** The consumer takes the reports that no summary speaks for. */
  Merger(BiConsumer<Link, Report> whole, long nowNanos) {
    this.whole = whole;
    tally = new Tally(0, () -> position, nowNanos);
  }

  /** The node has said that its log goes at least so far. */
  void reached(long through) {
    position = Math.max(position, through);
  }

  void callLateAfter(long nanos) {
    lateNanos = nanos;
  }

  void reported(Link link, Report report, long nowNanos) {
    if (link.seat == null) {
      link.seat = tally.seat(link.number, 0, each -> whole.accept(link, each));
    }
    boolean wasOver = tally.isRoundOver();
    tally.reported(link.seat, report);
    mergeBy(tally.isRoundOver() && !wasOver ? nowNanos : nowNanos + MERGE_NANOS);
  }

  /** Takes the message if it is a request that can be packed, and says whether it was. */
  boolean takesRequest(Link link, FromAgent message) {
    if (message.hasAmend() && link.seat != null) {
      // An agent that leaves is judged by its last report.
      tally.passWhole(link.seat);
    }
    boolean takes = message.hasRenew() && GatheredRenewals.isPlain(message.getRenew());
    if (takes) {
      renewals.add(link.number, 0, message.getRenew().getRequest(), message.getRenew(), "");
    }
    return takes;
  }

  /** No later summary speaks for this child. */
  void leave(Link link, long nowNanos) {
    Tally.Seat seat = link.seat;
    if (seat != null) {
      link.seat = null;
      tally.leave(seat);
      mergeBy(nowNanos + MERGE_NANOS);
    }
  }

  void mergeBy(long dueNanos) {
    mergeAtNanos = Math.min(mergeAtNanos, dueNanos);
  }

  /** Merges if that is due. Returns whether it did. */
  boolean step(long nowNanos) {
    if ((!tally.isEmpty() && tally.isOverdue(lateNanos, nowNanos)) || nowNanos >= mergeAtNanos) {
      mergeAtNanos = NEVER;
      summary = tally.take(nowNanos);
      return true;
    }
    return false;
  }

  /** If so, a message must leave before the next step. */
  boolean hasNews() {
    return summary != null || tally.answeredThrough() > toldAnswered;
  }

  long dueNanos(long nowNanos) {
    return Math.min(
        mergeAtNanos, !tally.isEmpty() && tally.isWaiting() ? nowNanos + LOOK_NANOS : NEVER);
  }

  /** Returns whether it had anything to add. */
  boolean moveTo(FromChildren.Builder message) {
    boolean hadNews = hasNews();
    if (summary != null) {
      message.setSummary(summary);
      summary = null;
    }
    toldAnswered = Math.max(toldAnswered, tally.answeredThrough());
    message.setAnsweredThrough(toldAnswered).addAllRenewals(renewals.take());
    return hadNews || message.getRenewalsCount() > 0;
  }
}
