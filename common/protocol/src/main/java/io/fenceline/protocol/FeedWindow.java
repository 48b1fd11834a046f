package io.fenceline.protocol;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Says when one link may be sent its next feed. Log nodes and feeders both pace their links so.
 *
 * <p>Answers clock the feeds, as acknowledgements clock TCP. The window closes while a feed is
 * unanswered that has had the time to come back. The next feed then brings everything since, so a
 * slow host costs fewer packets, and no other host waits for it.
 */
public final class FeedWindow {
  /** A link that leaves a feed unanswered still gets one this often, as an answer may be lost. */
  public static final long SILENT_NANOS = 50_000_000;

  /** So many unanswered feeds fill no queue, so a parent with no more hosts needs no windows. */
  public static final int FEW_HOSTS = 16;

  private record Sent(long through, long dueNanos) {}

  private final Deque<Sent> unanswered = new ArrayDeque<>();
  private long sentNanos;

  /**
   * Notes a feed.
   *
   * @param through a report of this position answers it
   * @param distanceNanos the least time that an answer takes, apart from any queue
   */
  public void sent(long through, long distanceNanos, long nowNanos) {
    sentNanos = nowNanos;
    if (!isOverdue(nowNanos)) {
      unanswered.addLast(new Sent(through, nowNanos + distanceNanos));
    }
  }

  /** Takes a report, and returns whether it answered any feed. */
  public boolean answered(long through) {
    int before = unanswered.size();
    while (!unanswered.isEmpty() && unanswered.getFirst().through <= through) {
      unanswered.removeFirst();
    }
    return unanswered.size() < before;
  }

  /**
   * Zero or less if a feed may go now. An answer may open it sooner.
   *
   * @param patienceNanos it opens by itself so long after the last feed
   */
  public long nanosUntilOpen(long patienceNanos, long nowNanos) {
    return isOverdue(nowNanos) ? sentNanos + patienceNanos - nowNanos : 0;
  }

  private boolean isOverdue(long nowNanos) {
    return !unanswered.isEmpty() && nowNanos - unanswered.getFirst().dueNanos >= 0;
  }
}
