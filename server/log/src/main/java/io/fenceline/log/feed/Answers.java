package io.fenceline.log.feed;

import io.fenceline.protocol.FeedWindow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Follows which rounds the hosts have answered, so that their reports go to the leader together. It
 * only times messages, and no receipt rests on it. Each feed costs it a constant amount of work.
 */
final class Answers {
  /** Whoever has been sent a position, and is not known to have answered. */
  private static final class Round {
    final long position;
    final List<Subscriber> awaited = new ArrayList<>();
    long silentAtNanos;

    Round(long position, long nowNanos) {
      this.position = position;
      silentAtNanos = nowNanos;
    }
  }

  private final Deque<Round> rounds = new ArrayDeque<>();
  private long through;

  /** The ledger has reached a position, and the feeds that follow bring it. */
  void begin(long position, long nowNanos) {
    if (rounds.isEmpty() || rounds.getLast().position < position) {
      rounds.addLast(new Round(position, nowNanos));
    }
  }

  /** A subscriber has been sent the newest round. */
  void await(Subscriber subscriber, long distanceNanos, long nowNanos) {
    if (!rounds.isEmpty() && !subscriber.silent) {
      Round newest = rounds.getLast();
      newest.awaited.add(subscriber);
      long waitNanos = distanceNanos + FeedWindow.SILENT_NANOS;
      newest.silentAtNanos = nowNanos + Math.max(waitNanos, newest.silentAtNanos - nowNanos);
    }
  }

  /**
   * Lets go of the rounds that are over.
   *
   * @param sending whether some links still await their turn in the newest one
   */
  void settle(boolean sending, long nowNanos) {
    while (rounds.size() > (sending ? 1 : 0) && isOver(rounds.getFirst(), nowNanos)) {
      through = rounds.removeFirst().position;
    }
  }

  private static boolean isOver(Round round, long nowNanos) {
    for (; !round.awaited.isEmpty(); round.awaited.removeLast()) {
      Subscriber last = round.awaited.getLast();
      if (last.group != null
          && !last.silent
          && last.reportedThrough < Math.min(round.position, last.position())) {
        if (nowNanos - round.silentAtNanos < 0) {
          return false;
        }
        last.silent = true;
      }
    }
    return true;
  }

  /** Every host but the silent has answered the rounds up to here. */
  long through() {
    return through;
  }
}
