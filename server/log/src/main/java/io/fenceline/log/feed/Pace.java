package io.fenceline.log.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.log.pacing.RunningMedian;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Says when a node may begin its next round. That is as soon as the last has been answered, and
 * otherwise after half of the time that a link usually needs to answer.
 *
 * <p>A feeder answers with its slowest host, and the others are idle for most of it. So two can be
 * under way at once, and one slow host does not keep the feed from the rest. If the rounds fill a
 * queue, they take longer and grow further apart.
 *
 * <p>All of the node's feeders get a round at one moment. A receipt waits for the last of them, so
 * with a pace of their own it would wait for nearly a whole interval, and not for half of one.
 */
final class Pace {
  /** A feed costs a host about 0.4 ms of CPU, so this keeps an agent under 0.03 cores. */
  private static final long SHORTEST_NANOS = MILLISECONDS.toNanos(20);

  /** Heartbeats and leases wait for the next round, and this is well within their slack. */
  private static final long LONGEST_NANOS = MILLISECONDS.toNanos(100);

  /**
   * In a storm the log commits every 10 ms. A round that is due waits this long for the next
   * commit, which would otherwise miss it narrowly.
   */
  private static final long NEXT_COMMIT_NANOS = MILLISECONDS.toNanos(15);

  private static final int ROUNDS_UNDER_WAY = 2;

  private static final int INTERVALS_OF_PATIENCE = 4;

  /** A parent pays for each link's packet and answer, so many links keep the rounds apart. */
  private static final long PER_LINK_NANOS = 250_000;

  /** So many rounds can still be timed. That is over two seconds of a storm. */
  private static final int REMEMBERED = 256;

  private record Round(long position, long expectedNanos) {}

  private final Deque<Round> unanswered = new ArrayDeque<>();
  private final RunningMedian usual = new RunningMedian(ROUNDS_UNDER_WAY * SHORTEST_NANOS);

  /** When each position could first have been answered. */
  private final SequencedMap<Long, Long> expectedNanos = new LinkedHashMap<>();

  private long leastNanos = SHORTEST_NANOS;
  private long position;
  private long begunNanos;

  /**
   * Notes a round. One of new grants alone moves no position, and so is never answered.
   *
   * @param links the most that this node or one of its feeders has to feed
   * @param distanceNanos the least time that an answer takes, apart from any queue
   */
  void begun(long through, int links, long distanceNanos, long nowNanos) {
    leastNanos = Math.clamp(links * PER_LINK_NANOS, SHORTEST_NANOS, LONGEST_NANOS);
    begunNanos = nowNanos;
    if (through > position) {
      position = through;
      unanswered.addLast(new Round(through, nowNanos + distanceNanos));
      expectedNanos.put(through, nowNanos + distanceNanos);
    }
    if (expectedNanos.size() > REMEMBERED) {
      expectedNanos.pollFirstEntry();
    }
  }

  /** One link has just answered. That counts also if the round no longer waited for it. */
  void timed(long through, long nowNanos) {
    Long expected = expectedNanos.get(through);
    if (expected != null) {
      usual.add(nowNanos - expected);
    }
  }

  /** The rounds up to here wait for no more answers. */
  void answered(long through) {
    while (!unanswered.isEmpty() && unanswered.getFirst().position <= through) {
      unanswered.removeFirst();
    }
  }

  /**
   * Zero or less if a round may begin now. An answer may allow it sooner.
   *
   * @param atCommit whether the ledger has changed at this moment
   */
  long nanosUntilOpen(boolean atCommit, long nowNanos) {
    if (unanswered.isEmpty() || nowNanos - unanswered.getFirst().expectedNanos < 0) {
      return 0;
    }
    return begunNanos + intervalNanos() + (atCommit ? 0 : NEXT_COMMIT_NANOS) - nowNanos;
  }

  /** No round waits for a link whose answer is so much overdue. */
  long patienceNanos() {
    return INTERVALS_OF_PATIENCE * intervalNanos();
  }

  long intervalNanos() {
    return Math.clamp(usual.nanos() / ROUNDS_UNDER_WAY, leastNanos, LONGEST_NANOS);
  }
}
