package io.fenceline.drill.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fenceline.drill.workload.Fault;
import io.fenceline.drill.workload.Fault.Direction;
import io.fenceline.drill.workload.Fault.Target;
import io.fenceline.drill.workload.ScheduledFault;
import io.fenceline.harness.Latency;
import io.fenceline.harness.NetworkPath;
import io.fenceline.harness.TcpProxy;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;

/** The splits and delays in force. One thread changes it, and any may ask. */
public final class Network {
  /** With the usual congestion control, a connection carries about 1.22 / √loss of these a trip. */
  private static final int PACKET_BYTES = 1_448;

  private record Rule(
      Set<Place> victims, Direction direction, boolean cuts, long delayNanos, double loss) {
    boolean covers(Place from, Place to) {
      if (loss > 0) {
        return from.type() == Place.Type.LOG_NODE && to.type() == Place.Type.LOG_NODE;
      }
      boolean leaves = victims.contains(from);
      return leaves != victims.contains(to) && direction != (leaves ? Direction.IN : Direction.OUT);
    }

    long drawDelayNanos() {
      if (loss == 0) {
        return delayNanos;
      }
      int millis = (int) NANOSECONDS.toMillis(delayNanos);
      Latency latency = new Latency(millis / 2, millis * 3 / 2, loss);
      return MILLISECONDS.toNanos(latency.drawMillis(ThreadLocalRandom.current()));
    }

    /** The formula of Mathis and others, for a round trip in which each way takes its longest. */
    long nanosPerByte() {
      return (long) (3 * delayNanos * Math.sqrt(loss) / 1.22 / PACKET_BYTES);
    }
  }

  private final List<Rule> rules = new CopyOnWriteArrayList<>();
  private final long oneWayNanos;

  public Network(double roundTripMillis) {
    oneWayNanos = (long) (roundTripMillis * 1e6 / 2);
  }

  /** Puts a split or a delay in force, and returns what lifts it. */
  public Runnable impose(ScheduledFault strike, List<Integer> logNodes) {
    Fault fault = strike.fault();
    Rule rule =
        new Rule(
            victims(strike, logNodes),
            fault.direction(),
            fault.action() != Fault.Action.DELAY,
            (long) (fault.amount() * 1e6),
            fault.loss());
    rules.add(rule);
    return () -> rules.remove(rule);
  }

  /** The faults from one place to another, as they change. */
  public NetworkPath path(Place from, Place to) {
    return new NetworkPath() {
      @Override
      public boolean isCut() {
        return Network.this.isCut(from, to);
      }

      @Override
      public long delayNanos() {
        return Network.this.delayNanos(from, to);
      }

      @Override
      public long nanosPerByte() {
        return rules.stream().filter(r -> r.covers(from, to)).mapToLong(Rule::nanosPerByte).sum();
      }
    };
  }

  /** Opens a proxy on the link between two places, and returns the address to dial. */
  public InetSocketAddress proxy(
      EventLoopGroup threads, Place near, Place far, InetSocketAddress target) {
    return new TcpProxy(threads, path(near, far), path(far, near), target).address();
  }

  public boolean isCut(Place from, Place to) {
    for (Rule rule : rules) {
      if (rule.cuts() && rule.covers(from, to)) {
        return true;
      }
    }
    return false;
  }

  public long delayNanos(Place from, Place to) {
    long nanos = isMachine(from) && isMachine(to) ? oneWayNanos : 0;
    for (Rule rule : rules) {
      nanos += rule.covers(from, to) ? rule.drawDelayNanos() : 0;
    }
    return nanos;
  }

  private static boolean isMachine(Place place) {
    return switch (place.type()) {
      case LOG_NODE, FEEDER, AGENT -> true;
      case MEMBER, CLIENT, QUEUE, SINK -> false;
    };
  }

  private static Set<Place> victims(ScheduledFault strike, List<Integer> logNodes) {
    Set<Place> victims = new HashSet<>();
    logNodes.forEach(node -> victims.add(Place.logNode(node)));
    strike.feeders().forEach(feeder -> victims.add(Place.feeder(feeder)));
    strike.hosts().forEach(host -> victims.add(Place.agent(host)));
    Target target = strike.fault().target();
    if (target == Target.HOST || target == Target.COMPONENT) {
      strike.members().forEach(member -> victims.add(Place.member(member)));
    } else if (target == Target.SINK) {
      victims.add(Place.SINK);
    } else if (!strike.logVictims().dependOnLeader() && target.isLog()) {
      victims.add(Place.CLIENT);
    }
    return victims;
  }
}
