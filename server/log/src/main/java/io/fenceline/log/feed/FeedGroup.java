package io.fenceline.log.feed;

import static com.google.common.base.Verify.verify;

import io.fenceline.log.feed.Subscriber.Extent;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Subscribers that are fed together, in rounds: those of one feeder, or up to a hundred that are
 * connected directly. It says when its next round may start, and that is never sooner for anything
 * being late.
 *
 * <p>Invariant: {@link #owing} counts the members whose {@code owesReport} is set.
 */
final class FeedGroup {
  /** So many unanswered feeds fill no queue. They are only on their way. */
  private static final int ALWAYS_IN_FLIGHT = 16;

  /** A round waits for answers for at most this many times its spacing. */
  private static final int LONGEST_WAIT = 8;

  final @Nullable FeederLink feeder;
  final Set<Subscriber> members = new LinkedHashSet<>();

  /** What every member has been sent, or null if some have been sent less. */
  @Nullable Extent served;

  private int owing;
  private long startedNanos;
  private long spacingNanos;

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
    setOwing(subscriber, false);
    subscriber.group = null;
    members.remove(subscriber);
  }

  void setOwing(Subscriber subscriber, boolean owes) {
    owing += Boolean.compare(owes, subscriber.owesReport);
    subscriber.owesReport = owes;
    verify(owing >= 0, "a report was counted twice");
  }

  boolean isAnswered() {
    return owing == 0;
  }

  void roundStarted(long nowNanos, long spacing) {
    startedNanos = nowNanos;
    spacingNanos = spacing;
  }

  /** Zero or less if a round may start. */
  long nanosUntilReady(long nowNanos) {
    boolean mostAnswered = owing <= Math.max(ALWAYS_IN_FLIGHT, members.size() / 8);
    return startedNanos + spacingNanos * (mostAnswered ? 1 : LONGEST_WAIT) - nowNanos;
  }
}
