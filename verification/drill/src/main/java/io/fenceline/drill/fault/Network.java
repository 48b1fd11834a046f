package io.fenceline.drill.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fenceline.drill.workload.Fault;
import io.fenceline.drill.workload.Fault.Direction;
import io.fenceline.drill.workload.Fault.Links;
import io.fenceline.drill.workload.Fault.Target;
import io.fenceline.drill.workload.ScheduledFault;
import io.fenceline.drill.workload.Sites;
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
      Set<Place> victims,
      Direction direction,
      Links links,
      boolean cuts,
      long delayNanos,
      double loss) {
    boolean covers(Place from, Place to, Place dialler) {
      if (loss > 0) {
        return from.type() == Place.Type.LOG_NODE && to.type() == Place.Type.LOG_NODE;
      }
      boolean leaves = victims.contains(from);
      return leaves != victims.contains(to)
          && (links == Links.ALL || links == linksTo(leaves ? to : from))
          && switch (direction) {
            case BOTH -> true;
            case IN -> !leaves;
            case OUT -> leaves;
            case DIALLED -> !victims.contains(dialler);
            case DIALLING -> victims.contains(dialler);
          };
    }

    private static Links linksTo(Place other) {
      return switch (other.type()) {
        case LOG_NODE -> Links.LOG;
        case CLIENT -> Links.CLIENT;
        default -> Links.FLEET;
      };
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
  private final Sites sites;

  public Network(double roundTripMillis, Sites sites) {
    this.sites = sites;
    oneWayNanos = (long) (roundTripMillis * 1e6 / 2);
  }

  /** Puts a split or a delay in force, and returns what lifts it. */
  public Runnable impose(ScheduledFault strike, List<Integer> logNodes) {
    Fault fault = strike.fault();
    Rule rule =
        new Rule(
            victims(strike, logNodes),
            fault.direction(),
            fault.links(),
            fault.action() != Fault.Action.DELAY,
            (long) (fault.amount() * 1e6),
            fault.loss());
    rules.add(rule);
    return () -> rules.remove(rule);
  }

  /** The faults from one place to another, as they change. */
  public NetworkPath path(Place from, Place to) {
    return path(from, to, from);
  }

  private NetworkPath path(Place from, Place to, Place dialler) {
    long distanceNanos = distanceNanos(from, to);
    return new NetworkPath() {
      @Override
      public boolean isCut() {
        for (Rule rule : rules) {
          if (rule.cuts() && rule.covers(from, to, dialler)) {
            return true;
          }
        }
        return false;
      }

      @Override
      public long delayNanos() {
        long nanos = distanceNanos;
        for (Rule rule : rules) {
          nanos += rule.covers(from, to, dialler) ? rule.drawDelayNanos() : 0;
        }
        return nanos;
      }

      @Override
      public long nanosPerByte() {
        return rules.stream()
            .filter(r -> r.covers(from, to, dialler))
            .mapToLong(Rule::nanosPerByte)
            .sum();
      }
    };
  }

  /** Opens a proxy on the link between two places, and returns the address to dial. */
  public InetSocketAddress proxy(
      EventLoopGroup threads, Place near, Place far, InetSocketAddress target) {
    return new TcpProxy(threads, path(near, far), path(far, near, near), target).address();
  }

  /** The time one way without any fault. A component's queue and sinks are always beside it. */
  public long distanceNanos(Place from, Place to) {
    long betweenSites =
        (long) (sites.roundTripMillis(sites.of(from.index()), sites.of(to.index())) * 1e6 / 2);
    if (from.equals(Place.CLIENT) || to.equals(Place.CLIENT)) {
      return betweenSites;
    }
    return isMachine(from) && isMachine(to) ? oneWayNanos + betweenSites : 0;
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
    if (target.hasComponents()) {
      strike.members().forEach(member -> victims.add(Place.member(member)));
    } else if (target == Target.SINK) {
      victims.add(Place.SINK);
    } else if (!strike.logVictims().dependOnLeader() && target.isLog()) {
      victims.add(Place.CLIENT);
    }
    return victims;
  }
}
