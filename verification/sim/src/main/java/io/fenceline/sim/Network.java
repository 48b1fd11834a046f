package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MICROS;
import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** Splits, delays and replays between machines. */
final class Network {
  static final long CUT = Long.MAX_VALUE;
  private static final long RETRANSMIT_NANOS = 200 * MILLIS;

  /** Until then, traffic from one machine to another that it covers takes this much longer. */
  private record Trouble(BiPredicate<Machine, Machine> covers, long extraNanos, long untilNanos) {}

  /** A machine's link, which takes one packet at a time, in or out. */
  private static final class Bottleneck {
    final long packetNanos;
    long freeAtNanos;

    Bottleneck(long packetNanos) {
      this.packetNanos = packetNanos;
    }
  }

  /** The share of messages that are delivered a second time, up to a minute later. */
  double replayShare;

  private final Timeline time;
  private final List<Trouble> troubles = new ArrayList<>();
  private final Map<Machine, Bottleneck> bottlenecks = new HashMap<>();

  /** A hop takes any time up to this. */
  long slowestNanos;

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

  void limitPackets(Machine machine, int perSecond) {
    bottlenecks.put(machine, new Bottleneck(SECONDS / perSecond));
  }

  /** How long a packet would now wait for that machine's link. */
  long queueNanos(Machine machine) {
    Bottleneck link = bottlenecks.get(machine);
    return link == null ? 0 : Math.max(0, link.freeAtNanos - time.now());
  }

  /** Queues a packet at that machine's link, and returns how long it waits. */
  private long enqueue(Machine machine) {
    Bottleneck link = bottlenecks.get(machine);
    if (link != null) {
      link.freeAtNanos = Math.max(link.freeAtNanos, time.now()) + link.packetNanos;
    }
    return queueNanos(machine);
  }

  long hopNanos() {
    return time.random.nextLong(50 * MICROS, slowestNanos);
  }

  /** A message that a split loses, and that may overtake others or come twice. */
  void post(Machine from, Machine to, Runnable arrival) {
    long extra = extraNanos(from, to);
    if (extra != CUT) {
      time.after(extra + hopNanos() + enqueue(from) + enqueue(to), arrival);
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
    private long wroteNanos = -1;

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
      // What is written at one moment shares a packet.
      delayNanos += time.now() == wroteNanos ? 0 : enqueue(from) + enqueue(to);
      wroteNanos = time.now();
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
