package io.fenceline.drill.part;

import io.fenceline.client.Address;
import io.fenceline.drill.fault.Network;
import io.fenceline.drill.fault.Place;
import io.fenceline.drill.part.Site.Port;
import io.fenceline.drill.workload.Fault.Target;
import io.fenceline.drill.workload.ScheduledFault;
import io.fenceline.harness.TcpProxy;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** Says what a process should dial: a proxy if the workload touches that link, else the node. */
public final class Routes implements AutoCloseable {
  private final PartContext stage;
  private final Network network;
  private final EventLoopGroup threads = TcpProxy.threads("drill-proxy", 1);

  public Routes(PartContext stage) {
    this.stage = stage;
    this.network = new Network(stage.workload().roundTripMillis());
  }

  public Network network() {
    return network;
  }

  public Address to(int node, Port port, Place from) {
    Address target = stage.site().log(node, port);
    boolean slowed = stage.workload().roundTripMillis() > 0 && port != Port.API;
    if (!slowed && stage.plan().strikes().stream().noneMatch(strike -> touches(strike, port))) {
      return target;
    }
    InetSocketAddress proxy =
        network.proxy(threads, from, Place.logNode(node), Site.socket(target));
    return new Address(proxy.getAddress().getHostAddress(), proxy.getPort());
  }

  /** Whether a strike cuts or delays some link to this port of the log nodes. */
  public static boolean touches(ScheduledFault strike, Port port) {
    Target target = strike.fault().target();
    boolean ofTheProduct = target != Target.COMPONENT && target != Target.SINK;
    return strike.fault().action().hitsNetwork()
        && (port == Port.AGENT ? ofTheProduct : strike.logVictims().dependOnLeader());
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
