package io.fenceline.log.feed;

import static com.google.common.base.Verify.verify;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.log.feed.Subscriber.Extent;
import io.fenceline.log.pacing.DelayedPosition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Subscribers that are fed together, in rounds: those of one feeder, or up to a hundred that are
 * connected directly. It says when its next round may start, and that is never sooner for anything
 * being late.
 *
 * <p>The answers clock the rounds, as acknowledgements clock TCP. A round waits until most members
 * have answered those before it, but for the rounds that distance alone keeps on their way.
 */
final class FeedGroup {
  /** So many unanswered feeds fill no queue. */
  private static final int ALWAYS_IN_FLIGHT = 16;

  /** No summary waits for a member that is this late. */
  private static final long SILENT_NANOS = MILLISECONDS.toNanos(50);

  final @Nullable FeederLink feeder;
  final List<Subscriber> members = new ArrayList<>();

  /** What every member has been sent, or null if some have been sent less. */
  @Nullable Extent served;

  /** What the members have had the time to answer, and what they should have answered long ago. */
  private final DelayedPosition expected = new DelayedPosition();

  private final DelayedPosition longExpected = new DelayedPosition();

  /** The shortest round trip to a member, and a quarter more. */
  private long distanceNanos;

  private long sentThrough;
  private long startedNanos;
  private long restNanos;
  private long longestWaitNanos;

  /** Whether the next two still follow from the members. */
  private boolean counted;

  private int owing;
  private long answeredThrough;

  FeedGroup(@Nullable FeederLink feeder, long nowNanos) {
    this.feeder = feeder;
    startedNanos = nowNanos;
  }

  void add(Subscriber subscriber) {
    verify(subscriber.group == null, "a subscriber is fed twice");
    subscriber.group = this;
    members.add(subscriber);
    served = null;
  }

  void remove(Subscriber subscriber) {
    subscriber.group = null;
    members.remove(subscriber);
    counted = false;
  }

  /** Takes a member's report, and returns whether the member was still waited for. */
  boolean reported(Subscriber member, long through) {
    boolean awaited = isAwaited(member);
    member.reportedThrough = Math.max(member.reportedThrough, through);
    counted = false;
    return awaited;
  }

  /** Every member but the silent has answered the rounds up to here. */
  long answeredThrough() {
    count();
    return answeredThrough;
  }

  void roundStarted(long through, long rest, long longestWait, long nowNanos) {
    long nearestNanos = Long.MAX_VALUE;
    for (Subscriber member : members) {
      nearestNanos = Math.min(nearestNanos, member.roundTripNanos);
    }
    distanceNanos = nearestNanos == Long.MAX_VALUE ? 0 : nearestNanos + nearestNanos / 4;
    sentThrough = through;
    startedNanos = nowNanos;
    restNanos = rest;
    longestWaitNanos = longestWait;
    expected.advance(through, distanceNanos, nowNanos);
    longExpected.advance(through, distanceNanos + SILENT_NANOS, nowNanos);
    counted = false;
  }

  /**
   * Zero or less if a round may start.
   *
   * @param whole what the round would bring
   */
  long nanosUntilReady(Extent whole, long nowNanos) {
    long before = expected.get();
    expected.advance(sentThrough, distanceNanos, nowNanos);
    counted &= before == expected.get();
    count();
    long waitNanos = restNanos;
    if (owing > Math.max(ALWAYS_IN_FLIGHT, members.size() / 8)) {
      waitNanos = longestWaitNanos;
    } else if (served != null && whole.position() == sentThrough) {
      // No report shows that new grants have arrived, so nothing would clock such rounds.
      waitNanos = longestWaitNanos / 8;
    }
    return startedNanos + Math.max(restNanos, waitNanos) - nowNanos;
  }

  private boolean isAwaited(Subscriber member) {
    return member.reportedThrough < member.position()
        && member.reportedThrough >= longExpected.get();
  }

  private void count() {
    if (counted) {
      return;
    }
    counted = true;
    owing = 0;
    answeredThrough = sentThrough;
    for (Subscriber member : members) {
      owing += member.reportedThrough < Math.min(member.position(), expected.get()) ? 1 : 0;
      if (isAwaited(member)) {
        answeredThrough = Math.min(answeredThrough, member.reportedThrough);
      }
    }
  }
}
