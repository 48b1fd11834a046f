package io.fenceline.log.feed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Follows which rounds the hosts have answered. That clocks the next round, and lets their reports
 * go to the leader together. It only times messages, and no receipt rests on it.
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

    boolean awaits(Subscriber host) {
      return host.group != null
          && !host.silent
          && host.reportedThrough < Math.min(position, host.position());
    }
  }

  private final Deque<Round> rounds = new ArrayDeque<>();
  private long through;
  private long nearlyThrough;

  /** The ledger has reached a position, and the feeds that follow bring it. */
  void begin(long position, long nowNanos) {
    if (rounds.isEmpty() || rounds.getLast().position < position) {
      rounds.addLast(new Round(position, nowNanos));
    }
  }

  /**
   * A subscriber has been sent the newest round, and counts as silent after so long. A feed of new
   * grants alone moves no position, and so adds nothing to wait for.
   */
  void await(Subscriber subscriber, long waitNanos, long nowNanos) {
    if (!rounds.isEmpty()
        && !subscriber.silent
        && subscriber.awaitedThrough != subscriber.position()) {
      subscriber.awaitedThrough = subscriber.position();
      Round newest = rounds.getLast();
      newest.awaited.add(subscriber);
      newest.silentAtNanos = nowNanos + Math.max(waitNanos, newest.silentAtNanos - nowNanos);
    }
  }

  /**
   * Lets go of the rounds that are over.
   *
   * @param few so many may be missing from a round that is nearly answered
   * @param sending whether some links still await their turn in the newest one
   */
  void settle(int few, boolean sending, long nowNanos) {
    for (Round round : rounds) {
      if ((sending && round.position == rounds.getLast().position)
          || !isAnsweredBut(few, round, nowNanos)) {
        break;
      }
      nearlyThrough = round.position;
    }
    while (!rounds.isEmpty()
        && rounds.getFirst().position <= nearlyThrough
        && isAnsweredBut(0, rounds.getFirst(), nowNanos)) {
      through = rounds.removeFirst().position;
    }
  }

  /** Takes time for those that have answered since the last call, and for a few more. */
  private static boolean isAnsweredBut(int few, Round round, long nowNanos) {
    List<Subscriber> awaited = round.awaited;
    int missing = 0;
    int next = 0;
    while (next < awaited.size() && missing <= few) {
      Subscriber host = awaited.get(next);
      host.silent |= round.awaits(host) && nowNanos - round.silentAtNanos >= 0;
      if (round.awaits(host)) {
        missing += host.hosts;
        next++;
      } else {
        awaited.set(next, awaited.getLast());
        awaited.removeLast();
      }
    }
    return missing <= few;
  }

  /** Every host but the silent has answered the rounds up to here. */
  long through() {
    return through;
  }

  /** The same, but for a few more. */
  long nearlyThrough() {
    return nearlyThrough;
  }
}
