package io.fenceline.agent.relay;

import io.fenceline.base.Addresses;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.Chunk;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Tls;
import io.fenceline.protocol.pb.FromRelay;
import io.fenceline.protocol.pb.ToRelay;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets agents that are near each other share one copy of what they missed. It never speaks to the
 * log, stores nothing, and cannot change a table, a lease or a receipt: without it, agents only
 * catch up more slowly.
 */
public final class Relay implements AutoCloseable {
  public static final int VERSION = 1;
  public static final int MAX_MESSAGE_BYTES = 4 << 20;
  static final int MAX_CONNECTIONS = 1_024;

  private static final Logger LOG = LoggerFactory.getLogger(Relay.class);
  private static final int MAX_UNSENT_BYTES = 4 << 20;
  private static final int NAME_BYTES = 32;
  private static final long TEND_MILLIS = 50;

  private final EventLoopGroup threads =
      AgentLink.threads("fenceline-relay", Math.min(4, Runtime.getRuntime().availableProcessors()));
  private final ChunkCache cache = new ChunkCache();
  private final AtomicInteger connections = new AtomicInteger();
  private final LongAdder wanted = new LongAdder();
  private final LongAdder fetched = new LongAdder();
  private final InetSocketAddress address;

  /**
   * Agents that are connected, and the chunks that they have asked for and fetched from the log.
   */
  public record Counts(int agents, long wanted, long fetched) {}

  /** Serves any holder of a credential from the same authority, until it is closed. */
  public Relay(InetSocketAddress listen, Credential credential) throws IOException {
    ChannelFuture bound =
        AgentLink.server(threads)
            .childOption(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(MAX_UNSENT_BYTES, MAX_UNSENT_BYTES))
            .childHandler(
                Framing.pipeline(
                    Tls.server(credential),
                    ToRelay.getDefaultInstance(),
                    MAX_MESSAGE_BYTES,
                    Connection::new))
            .bind(listen)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on " + Addresses.format(listen) + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    address = (InetSocketAddress) bound.channel().localAddress();
    var _ =
        threads.scheduleWithFixedDelay(
            () -> cache.tend(System.nanoTime()), TEND_MILLIS, TEND_MILLIS, TimeUnit.MILLISECONDS);
  }

  public Counts counts() {
    return new Counts(connections.get(), wanted.sum(), fetched.sum());
  }

  public InetSocketAddress address() {
    return address;
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private record Agent(Channel channel) implements ChunkCache.Requester {
    @Override
    public void send(byte[] frame) {
      var _ =
          channel.isWritable()
              ? channel.writeAndFlush(Unpooled.wrappedBuffer(frame))
              : channel.close();
    }
  }

  private final class Connection extends SimpleChannelInboundHandler<ToRelay> {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      var _ =
          connections.incrementAndGet() > MAX_CONNECTIONS
              ? context.close()
              : context.writeAndFlush(FromRelay.newBuilder().setVersion(VERSION).build());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ToRelay message) {
      if (message.hasChunk()) {
        fetched.increment();
        cache.add(new Chunk(message.getChunk()));
      } else if (message.getWant().size() == NAME_BYTES) {
        wanted.increment();
        cache.want(new Agent(context.channel()), message.getWant(), System.nanoTime());
      } else {
        var _ = context.close();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      connections.decrementAndGet();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.debug("closing the link from {}", context.channel().remoteAddress(), cause);
      var _ = context.close();
    }
  }
}
