package io.fenceline.harness;

import io.fenceline.base.OwnThreads;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Supplier;

/**
 * A TCP proxy on the dialling side of a link. It is silent about a split: bytes and closes are
 * held, nothing is reset, and a new connection hangs until both directions are open.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel, which is seen.
public final class TcpProxy implements AutoCloseable {
  /** Reading stops while this much is on its way, as when a TCP window is full. */
  private static final int WINDOW_BYTES = 4 << 20;

  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

  private final NetworkPath outward;
  private final NetworkPath inward;
  private final InetSocketAddress target;
  private final Supplier<ChannelHandler> filters;
  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
  private final InetSocketAddress address;

  /** Listens on a loopback port until it is closed or the threads end. */
  public TcpProxy(
      EventLoopGroup threads, NetworkPath outward, NetworkPath inward, InetSocketAddress target) {
    this(threads, 0, outward, inward, target);
  }

  /** The same on a given port. */
  public TcpProxy(
      EventLoopGroup threads,
      int port,
      NetworkPath outward,
      NetworkPath inward,
      InetSocketAddress target) {
    this(threads, port, outward, inward, target, ChannelInboundHandlerAdapter::new);
  }

  /** Each end of each connection gets a filter of its own, which sees what that end sends. */
  TcpProxy(
      EventLoopGroup threads,
      int port,
      NetworkPath outward,
      NetworkPath inward,
      InetSocketAddress target,
      Supplier<ChannelHandler> filters) {
    this.outward = outward;
    this.inward = inward;
    this.target = target;
    this.filters = filters;
    Channel listener =
        new ServerBootstrap()
            .group(threads)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel caller) {
                    accept(caller);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), port)
            .syncUninterruptibly()
            .channel();
    channels.add(listener);
    address = (InetSocketAddress) listener.localAddress();
  }

  /** Daemon threads for proxies. */
  public static EventLoopGroup threads(String name, int count) {
    return new MultiThreadIoEventLoopGroup(
        count, OwnThreads.of(new DefaultThreadFactory(name, true)), NioIoHandler.newFactory());
  }

  public InetSocketAddress address() {
    return address;
  }

  @Override
  public void close() {
    channels.close().awaitUninterruptibly();
  }

  private void accept(Channel caller) {
    channels.add(caller);
    DelayLine out = new DelayLine(caller.eventLoop(), outward);
    DelayLine back = new DelayLine(caller.eventLoop(), inward);
    out.send(() -> back.send(() -> dial(caller, out, back)));
  }

  private void dial(Channel caller, DelayLine out, DelayLine back) {
    ChannelFutureListener join =
        dialled -> {
          if (!dialled.isSuccess()) {
            caller.close();
            return;
          }
          channels.add(dialled.channel());
          dialled.channel().pipeline().addLast(filters.get(), new Pipe(back, caller));
          caller.pipeline().addLast(filters.get(), new Pipe(out, dialled.channel()));
          caller.config().setAutoRead(true);
        };
    new Bootstrap()
        .group(caller.eventLoop())
        .channel(NioSocketChannel.class)
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(new ChannelInboundHandlerAdapter())
        .connect(target)
        .addListener(join);
  }

  /** Passes what one channel reads, and its end, down a line to the other. */
  private static final class Pipe extends ChannelInboundHandlerAdapter {
    private final DelayLine line;
    private final Channel other;
    private int bytesOnTheWay;

    Pipe(DelayLine line, Channel other) {
      this.line = line;
      this.other = other;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      int size = ((ByteBuf) message).readableBytes();
      count(context, size);
      line.send(
          size, () -> other.writeAndFlush(message).addListener(done -> count(context, -size)));
    }

    private void count(ChannelHandlerContext context, int bytes) {
      bytesOnTheWay += bytes;
      context.channel().config().setAutoRead(bytesOnTheWay < WINDOW_BYTES);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      line.send(() ->
          other.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
