package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MICROS;
import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiPredicate;

/** Splits, delays and replays between machines. */
final class Network {
  static final long CUT = Long.MAX_VALUE;
  private static final long RETRANSMIT_NANOS = 200 * MILLIS;

  /** Until then, traffic from one machine to another that it covers takes this much longer. */
  private record Trouble(BiPredicate<Machine, Machine> covers, long extraNanos, long untilNanos) {}

  /** The share of messages that are delivered a second time, up to a minute later. */
  double replayShare;

  private final Timeline time;
  private final List<Trouble> troubles = new ArrayList<>();
  private final long slowestNanos;

  Network(Timeline time) {
    this.time = time;
    slowestNanos = time.span(100 * MICROS, 3 * MILLIS);
  }

  /** Delays the traffic from the first machine to the second, or with {@link #CUT} stops it. */
  void disturb(BiPredicate<Machine, Machine> covers, long extraNanos, long forNanos) {
    troubles.removeIf(trouble -> trouble.untilNanos <= time.now());
    troubles.add(new Trouble(covers, extraNanos, time.now() + forNanos));
  }

  /** Cuts these machines, together, off from all others. */
  void isolate(List<Machine> side, long forNanos) {
    time.trace(() -> side + " cut off for " + Timeline.format(forNanos));
    disturb((from, to) -> side.contains(from) != side.contains(to), CUT, forNanos);
  }

  long extraNanos(Machine from, Machine to) {
    long extra = 0;
    for (Trouble trouble : troubles) {
      if (trouble.untilNanos > time.now() && !from.equals(to) && trouble.covers.test(from, to)) {
        extra = Math.max(extra, trouble.extraNanos);
      }
    }
    return extra;
  }

  boolean joins(Machine one, Machine other) {
    return extraNanos(one, other) != CUT && extraNanos(other, one) != CUT;
  }

  long hopNanos() {
    return time.random.nextLong(50 * MICROS, slowestNanos);
  }

  /** A message that a split loses, and that may overtake others or come twice. */
  void post(Machine from, Machine to, Runnable arrival) {
    long extra = extraNanos(from, to);
    if (extra != CUT) {
      time.after(extra + hopNanos(), arrival);
      mayReplay(arrival);
    }
  }

  void mayReplay(Runnable arrival) {
    if (replayShare > 0 && time.chance(replayShare)) {
      time.after(time.span(5 * MILLIS, 60 * SECONDS), arrival);
    }
  }

  /** One direction of a TCP connection: in order, and held back for as long as a split lasts. */
  final class Stream {
    private record Sent(long dueNanos, Runnable arrival) {}

    private final Machine from;
    private final Machine to;
    private final Deque<Sent> onTheWay = new ArrayDeque<>();

    Stream(Machine from, Machine to) {
      this.from = from;
      this.to = to;
    }

    int backlog() {
      return onTheWay.size();
    }

    void send(Runnable arrival) {
      long extra = extraNanos(from, to);
      long delayNanos = hopNanos() + (extra == CUT ? 0 : extra);
      onTheWay.add(new Sent(time.now() + delayNanos, arrival));
      if (onTheWay.size() == 1) {
        time.after(delayNanos, this::deliver);
      }
    }

    private void deliver() {
      if (extraNanos(from, to) == CUT) {
        time.after(time.random.nextLong(RETRANSMIT_NANOS), this::deliver);
        return;
      }
      Sent sent = onTheWay.remove();
      if (!onTheWay.isEmpty()) {
        time.after(onTheWay.element().dueNanos - time.now(), this::deliver);
      }
      sent.arrival.run();
    }
  }
}
