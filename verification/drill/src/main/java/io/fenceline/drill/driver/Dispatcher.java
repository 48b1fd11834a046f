package io.fenceline.drill.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.client.Address;
import io.fenceline.drill.part.DriverLink;
import io.fenceline.drill.part.Part;
import io.fenceline.drill.part.PartContext;
import io.fenceline.drill.pb.FromDriver;
import io.fenceline.drill.pb.ToDriver;
import io.fenceline.drill.workload.Names;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries the jobs and tallies of all hosts over one link to the driver. A hundred packets a second
 * to and from each host would otherwise queue in front of the driver's revokes. The link's thread
 * owns it.
 */
@SuppressWarnings({
  "BadInstanceof", // It names a value that may be null.
  "FutureReturnValueIgnored" // A failed write closes the channel, which is seen.
})
public final class Dispatcher implements Part {
  /** How long messages gather, at both ends of that link, before they are sent. */
  static final int FLUSH_MILLIS = 5;

  private final PartContext stage;
  private final DriverLink link;
  private final Address address;
  private final Map<Integer, Channel> hosts = new HashMap<>();

  public Dispatcher(PartContext stage, DriverLink link, Address address) {
    this.stage = stage;
    this.link = link;
    this.address = address;
  }

  @Override
  public void setUp() throws IOException {
    stage.site().serve(link.loop(), address, HostEnd::new);
    link.open(this::toHosts);
    link.loop().scheduleAtFixedRate(this::flush, 0, FLUSH_MILLIS, MILLISECONDS);
    link.sayReady();
  }

  @Override
  public void begin() {}

  /** The hosts' last tallies are still to come. */
  @Override
  public void tearDown() {}

  private void toHosts(FromDriver message) {
    if (!message.hasJobs()) {
      hosts.values().stream().filter(Channel::isWritable).forEach(host -> host.write(message));
    } else if (hosts.get(message.getHost()) instanceof Channel host) {
      host.write(message);
    }
  }

  private void toDriver(int host, ToDriver.Builder message) {
    if (link.uplink().channel() instanceof Channel driver) {
      driver.write(message.setHost(host).build());
    }
  }

  private void flush() {
    if (link.uplink().channel() instanceof Channel driver) {
      driver.flush();
    }
    List.copyOf(hosts.values()).forEach(Channel::flush);
  }

  private void drop(int host) {
    if (hosts.remove(host) instanceof Channel old) {
      old.close();
      toDriver(host, ToDriver.newBuilder().setGone(true));
    }
  }

  private final class HostEnd extends SimpleChannelInboundHandler<ToDriver> {
    private int host = -1;

    @Override
    protected void channelRead0(ChannelHandlerContext context, ToDriver message) {
      if (isCurrent(context)) {
        toDriver(host, message.toBuilder());
      } else if (message.getHello().getWorkloadSha256().equals(stage.site().workloadSha256())) {
        host = Names.hostIndex(message.getHello().getPart());
        drop(host);
        hosts.put(host, context.channel());
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (isCurrent(context)) {
        drop(host);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      stage.say("lost " + context.channel().remoteAddress() + ": " + cause);
      context.close();
    }

    private boolean isCurrent(ChannelHandlerContext context) {
      return context.channel().equals(hosts.get(host));
    }
  }
}
