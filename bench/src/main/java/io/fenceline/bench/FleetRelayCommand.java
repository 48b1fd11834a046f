package io.fenceline.bench;

import io.fenceline.api.ClusterFiles;
import io.fenceline.api.ServerConfig;
import io.fenceline.protocol.Addresses;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.Trunk;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A relay on trial: it stands in for each log node on a port of its own. */
@Command(
    name = "fleet-relay",
    description = "Carries a machine's links over one connection a node.")
final class FleetRelayCommand implements Callable<Integer> {
  @Option(names = "--cluster", required = true, description = "A copy of what init made.")
  Path cluster = Path.of("");

  @Option(names = "--port", required = true, description = "For the first node; the others follow.")
  int port;

  @Override
  public Integer call() throws Exception {
    for (ServerConfig config : ClusterFiles.open(cluster).configs()) {
      InetSocketAddress direct = Addresses.resolve(config.agentListen());
      var node = new InetSocketAddress(direct.getAddress(), direct.getPort() + Trunk.PORT_OFFSET);
      EventLoopGroup thread = AgentLink.threads("relay", 1);
      AgentLink.server(thread)
          .childOption(ChannelOption.AUTO_READ, false)
          .childHandler(new Route(node, thread))
          .bind("127.0.0.1", port++)
          .sync();
    }
    Thread.currentThread().join();
    return 0;
  }

  /** Everything for one node runs on one thread. */
  private static final class Route extends ChannelInitializer<Channel> {
    private final InetSocketAddress node;
    private final EventLoopGroup thread;
    private @Nullable ChannelFuture trunk;

    Route(InetSocketAddress node, EventLoopGroup thread) {
      this.node = node;
      this.thread = thread;
    }

    @Override
    protected void initChannel(Channel agent) {
      if (trunk == null || !trunk.channel().isOpen()) {
        trunk = AgentLink.client(thread).handler(Trunk.client()).connect(node);
      }
      Channel upstream = trunk.channel();
      // Later, since the trunk greets the node only after it has announced that it is connected.
      var _ = trunk.addListener(_ -> thread.execute(() -> join(agent, upstream)));
    }

    private static void join(Channel agent, Channel trunk) {
      var stream = new Http2StreamChannelBootstrap(trunk).handler(Trunk.stream(new Pipe(agent)));
      var _ =
          stream
              .open()
              .addListener(opened -> {
                if (opened.isSuccess()) {
                  agent.pipeline().addLast(new Pipe((Channel) opened.getNow()));
                  agent.config().setAutoRead(true);
                } else {
                  var _ = agent.close();
                }
              });
    }
  }

  private static final class Pipe extends ChannelInboundHandlerAdapter {
    private final Channel other;

    Pipe(Channel other) {
      this.other = other;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      var _ = other.writeAndFlush(bytes);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      other.config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      var _ = other.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}
