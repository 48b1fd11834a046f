package io.fenceline.drill.part;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import io.fenceline.client.Address;
import io.fenceline.drill.fault.Network;
import io.fenceline.drill.fault.Place;
import io.fenceline.drill.part.Site.Port;
import io.fenceline.drill.workload.Fault.Target;
import io.fenceline.drill.workload.ScheduledFault;
import io.fenceline.drill.workload.Sites;
import io.fenceline.harness.TcpProxy;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Says what a process should dial: a proxy if the workload touches that link, else the node. */
public final class Routes implements AutoCloseable {
  private final PartContext stage;
  private final Network network;
  private final EventLoopGroup threads = TcpProxy.threads("drill-proxy", 1);

  public Routes(PartContext stage) {
    this.stage = stage;
    this.network = new Network(stage.workload().roundTripMillis(), stage.workload().sites());
  }

  public Network network() {
    return network;
  }

  public Address to(int node, Port port, Place from) {
    return route(from, Place.logNode(node), stage.site().log(node, port), port);
  }

  /** The agent ports of all log nodes, with commas between them. */
  public String toLogs(Place from) {
    return join(stage.workload().logNodes(), node -> to(node, Port.AGENT, from));
  }

  /** The same for the feeders of its site. */
  public String toFeeders(Place from) {
    List<Address> feeders = stage.site().feeders();
    Sites sites = stage.workload().sites();
    List<Integer> own = sites.in(sites.of(from.index()), feeders.size());
    return join(
        own.size(),
        n -> route(from, Place.feeder(own.get(n)), feeders.get(own.get(n)), Port.AGENT));
  }

  /** Reads such a list. */
  public static List<InetSocketAddress> parse(String list) {
    return Splitter.on(',')
        .omitEmptyStrings()
        .splitToStream(list)
        .map(Address::parse)
        .map(Site::socket)
        .toList();
  }

  private static String join(int count, IntFunction<Address> address) {
    return IntStream.range(0, count).mapToObj(address).map(Address::toString).collect(joining(","));
  }

  private Address route(Place from, Place to, Address target, Port port) {
    boolean slowed = network.distanceNanos(from, to) > 0;
    if (!slowed && stage.plan().strikes().stream().noneMatch(strike -> touches(strike, port))) {
      return target;
    }
    InetSocketAddress proxy = network.proxy(threads, from, to, Site.socket(target));
    return new Address(proxy.getAddress().getHostAddress(), proxy.getPort());
  }

  /** Whether a strike cuts or delays some link to this port of the log nodes, or to a feeder. */
  public static boolean touches(ScheduledFault strike, Port port) {
    Target target = strike.fault().target();
    boolean ofTheProduct = target != Target.COMPONENT && target != Target.SINK;
    if (strike.fault().loss() > 0) {
      return port == Port.PEER;
    }
    return strike.fault().action().hitsNetwork()
        && (port == Port.AGENT
            ? ofTheProduct
            : strike.logVictims().dependOnLeader() || target == Target.SITE);
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
