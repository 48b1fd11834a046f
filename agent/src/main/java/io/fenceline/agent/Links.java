package io.fenceline.agent;

import io.fenceline.agent.core.Outbox;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.ToAgent;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The connections to the log's nodes. Its event loop's thread owns it. */
final class Links implements Outbox, Redial.Dialler, AutoCloseable {
  private static final int MAX_MESSAGE_BYTES = 16 << 20;
  private static final int MAX_UNSENT_BYTES = 1 << 20;

  /** Who hears from the connections. */
  interface Listener {
    FromAgent hello();

    void received(int node, ToAgent message);

    /** The messages that arrived together have all been passed on. */
    void receivedAll();

    void disconnected(int node);
  }

  private final List<InetSocketAddress> addresses;
  private final SslContext tls;
  private final Bootstrap bootstrap;
  private final Listener listener;
  private final Redial redial;
  private final @Nullable Link[] links;
  private String lastFailure = "";

  Links(List<InetSocketAddress> addresses, SslContext tls, EventLoop loop, Listener listener) {
    this.addresses = addresses;
    this.tls = tls;
    this.listener = listener;
    links = new Link[addresses.size()];
    redial = new Redial(addresses.size(), this, RandomGenerator.getDefault());
    bootstrap = AgentLink.client(loop);
  }

  /** Closes silent connections and opens new ones. Call it every few tens of milliseconds. */
  void tend() {
    redial.tend(System.nanoTime());
  }

  /** Why a connection last failed, or empty. */
  String lastFailure() {
    return lastFailure;
  }

  @Override
  public void dial(int node) {
    Link link = new Link(node);
    links[node] = link;
    ChannelFuture connected =
        bootstrap
            .handler(
                Framing.pipeline(tls, ToAgent.getDefaultInstance(), MAX_MESSAGE_BYTES, () -> link))
            .connect(addresses.get(node));
    link.channel = connected.channel();
    var _ =
        connected.addListener(result -> {
          if (!result.isSuccess()) {
            link.fail(String.valueOf(result.cause().getMessage()));
          }
        });
  }

  @Override
  public void hangUp(int node) {
    Link link = links[node];
    if (link != null) {
      link.fail("no answer");
    }
  }

  @Override
  public void send(int node, FromAgent message) {
    Link link = links[node];
    if (link == null || link.channel == null || !link.greeted) {
      return;
    }
    if (link.channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      link.fail("it takes no more messages");
    } else {
      link.unflushed = true;
      var _ = link.channel.write(message);
    }
  }

  /** Sends off what {@link #send} was given, in one packet for each node. */
  void flush() {
    for (Link link : links) {
      if (link != null && link.channel != null && link.unflushed) {
        link.unflushed = false;
        link.channel.flush();
      }
    }
  }

  @Override
  public void close() {
    for (Link link : links) {
      if (link != null) {
        link.end();
      }
    }
  }

  private final class Link extends SimpleChannelInboundHandler<ToAgent> {
    private final int node;
    private @Nullable Channel channel;
    private boolean greeted;
    private boolean unflushed;
    private boolean ended;
    private boolean anyReceived;

    Link(int node) {
      this.node = node;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      greeted = true;
      var _ = context.writeAndFlush(listener.hello());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ToAgent message) {
      if (!ended) {
        anyReceived = true;
        redial.heard(node, System.nanoTime());
        if (message.hasNodeState()) {
          redial.toldInTouch(node, message.getNodeState().getInTouch());
        }
        listener.received(node, message);
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (!ended) {
        redial.stirred(node, System.nanoTime());
      }
      if (!ended && anyReceived) {
        anyReceived = false;
        listener.receivedAll();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fail("it closed the connection");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(String.valueOf(cause.getMessage()));
    }

    void fail(String why) {
      if (!ended) {
        end();
        lastFailure =
            addresses.get(node).getHostString() + ":" + addresses.get(node).getPort() + ": " + why;
        redial.ended(node);
        listener.disconnected(node);
      }
    }

    void end() {
      ended = true;
      links[node] = null;
      if (channel != null) {
        // From below TLS, whose goodbye would wait for a peer that may be gone.
        ChannelHandlerContext belowTls = channel.pipeline().context(SslHandler.class);
        var _ = belowTls == null ? channel.close() : belowTls.close();
      }
    }
  }
}
