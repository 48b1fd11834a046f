package io.fenceline.log;

import static java.util.Objects.requireNonNull;

import io.fenceline.log.core.Link;
import io.fenceline.protocol.Addresses;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Identity;
import io.fenceline.protocol.Tls;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Refusal;
import io.fenceline.protocol.pb.ToAgent;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens for agents, and admits those with a host's credential that has not been withdrawn. */
final class AgentServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AgentServer.class);
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final int MAX_CONNECTIONS = 20_000;

  /** A link is not read while this many of its messages wait for the core. */
  private static final int MAX_WAITING = 16;

  /** Where the links' traffic goes. No method blocks. */
  interface Listener {
    /** Runs {@code handled} once the message has been dealt with. */
    void received(Link link, FromAgent message, Runnable handled);

    void closed(Link link);
  }

  private final EventLoopGroup threads =
      AgentLink.threads(
          "log-agents", Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4));
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final Predicate<String> withdrawn;
  private final Listener listener;
  private final Map<FromAgent.KindCase, Counter> messages = new EnumMap<>(FromAgent.KindCase.class);

  AgentServer(
      String address,
      Credential credential,
      Predicate<String> withdrawn,
      Listener listener,
      MeterRegistry meters)
      throws IOException {
    this.withdrawn = withdrawn;
    this.listener = listener;
    Gauge.builder("fenceline.agent.connections", connections::size).register(meters);
    for (FromAgent.KindCase kind : FromAgent.KindCase.values()) {
      String name = kind.name().toLowerCase(Locale.ROOT);
      messages.put(kind, meters.counter("fenceline.agent.messages", "kind", name));
    }
    ChannelFuture bound =
        AgentLink.server(threads)
            .childOption(
                ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(1 << 19, 1 << 20))
            .childHandler(
                Framing.pipeline(
                    Tls.server(credential),
                    FromAgent.getDefaultInstance(),
                    MAX_MESSAGE_BYTES,
                    Connection::new))
            .bind(Addresses.resolve(address))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen for agents on " + address + ": " + bound.cause().getMessage(),
          bound.cause());
    }
  }

  /** Ends the links of credentials that have been withdrawn since they connected. */
  void dropWithdrawn() {
    connections.forEach(Connection::refuseIfWithdrawn);
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private final class Connection extends SimpleChannelInboundHandler<FromAgent> {
    private final AtomicInteger waiting = new AtomicInteger();
    private volatile @Nullable HostLink link;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      connections.add(this);
      if (connections.size() > MAX_CONNECTIONS) {
        var _ = context.close();
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        HostLink admitted = new HostLink(context.channel(), Tls.peer(context.channel()));
        if (admitted.identity().role() == Credential.Role.HOST) {
          link = admitted;
          refuseIfWithdrawn();
        } else {
          admitted.refuse("an agent needs a host's credential");
        }
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FromAgent message) {
      HostLink from = link;
      if (from == null || refuseIfWithdrawn()) {
        return;
      }
      requireNonNull(messages.get(message.getKindCase())).increment();
      if (waiting.incrementAndGet() == MAX_WAITING) {
        throttle(context);
      }
      listener.received(
          from,
          message,
          () -> {
            if (waiting.getAndDecrement() == MAX_WAITING) {
              context.executor().execute(() -> throttle(context));
            }
          });
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      connections.remove(this);
      HostLink closed = link;
      if (closed != null) {
        listener.closed(closed);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.debug("closing the link from {}", context.channel().remoteAddress(), cause);
      var _ = context.close();
    }

    private void throttle(ChannelHandlerContext context) {
      context.channel().config().setAutoRead(waiting.get() < MAX_WAITING);
    }

    boolean refuseIfWithdrawn() {
      HostLink checked = link;
      if (checked == null || !withdrawn.test(checked.identity().id())) {
        return false;
      }
      checked.refuse("this host's credential has been withdrawn");
      return true;
    }
  }

  private record HostLink(Channel channel, Identity identity) implements Link {
    @Override
    public String host() {
      return identity.name();
    }

    @Override
    public String credential() {
      return identity.id();
    }

    @Override
    public void send(byte[] frames) {
      var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(frames));
    }

    @Override
    public boolean writable() {
      return channel.isWritable();
    }

    @Override
    public void close() {
      var _ = channel.close();
    }

    void refuse(String reason) {
      send(ToAgent.newBuilder().setRefusal(Refusal.newBuilder().setReason(reason)).build());
      close();
    }
  }
}
