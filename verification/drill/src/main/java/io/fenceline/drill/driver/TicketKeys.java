package io.fenceline.drill.driver;

import io.fenceline.base.TicketTags;
import io.fenceline.drill.part.Site;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Tls;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.TicketKey;
import io.fenceline.protocol.pb.ToAgent;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Hears the tickets' key from a log node, as an agent does. With it the driver can write out any
 * loaded grant's ticket, and need not fetch and hold a hundred million of them.
 */
final class TicketKeys extends SimpleChannelInboundHandler<ToAgent> {
  private static final int MAX_MESSAGE_BYTES = 1 << 16;

  private final CompletableFuture<TicketTags> heard = new CompletableFuture<>();

  private TicketKeys() {}

  static TicketTags fetch(Site site) {
    TicketKeys keys = new TicketKeys();
    EventLoopGroup thread = AgentLink.threads("ticket-key", 1);
    try {
      var tls = Tls.client(site.secrets().partCredential());
      AgentLink.client(thread)
          .handler(
              Framing.pipeline(tls, ToAgent.getDefaultInstance(), MAX_MESSAGE_BYTES, () -> keys))
          .connect(Site.socket(site.log(0, Site.Port.AGENT)))
          .syncUninterruptibly();
      return keys.heard.orTimeout(1, TimeUnit.MINUTES).join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      var _ = thread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Hello.Builder hello = Hello.newBuilder().setVersion(AgentLink.VERSION).setIncarnation(1);
    var _ = context.writeAndFlush(FromAgent.newBuilder().setHello(hello).build());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ToAgent message) {
    NodeState state = message.getNodeState();
    if (state.hasTicketKey()) {
      TicketKey key = state.getTicketKey();
      heard.complete(new TicketTags(state.getCluster(), key.getKey0(), key.getKey1(), 0, 0));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    heard.completeExceptionally(new IOException("the log hung up before it sent the tickets' key"));
  }
}
