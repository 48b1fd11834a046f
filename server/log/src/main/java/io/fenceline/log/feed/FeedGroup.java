package io.fenceline.log.feed;

import io.fenceline.protocol.FeedWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The subscribers that share a connection, and so a packet and a window: one host, or those of a
 * feeder. Any member's report answers for the connection, since a feeder paces each host itself.
 */
final class FeedGroup implements Comparable<FeedGroup> {
  final AgentConnection connection;
  final List<Subscriber> members = new ArrayList<>(1);
  final FeedWindow window = new FeedWindow();

  /** When {@link Rounds} next looks at it. These order it, so they stand while it is queued. */
  long dueNanos;

  long turn;

  FeedGroup(AgentConnection connection) {
    this.connection = connection;
  }

  /** The shortest round trip to a member, and a quarter more, if any has been timed. */
  OptionalLong distanceNanos() {
    long nearestNanos = Long.MAX_VALUE;
    for (Subscriber member : members) {
      nearestNanos = Math.min(nearestNanos, member.roundTripNanos);
    }
    return nearestNanos == Long.MAX_VALUE
        ? OptionalLong.empty()
        : OptionalLong.of(nearestNanos + nearestNanos / 4);
  }

  @Override
  public int compareTo(FeedGroup other) {
    int byTime = Long.signum(dueNanos - other.dueNanos);
    return byTime != 0 ? byTime : Long.compare(turn, other.turn);
  }
}
