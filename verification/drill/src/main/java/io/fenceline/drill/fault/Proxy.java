package io.fenceline.drill.fault;

import io.fenceline.protocol.Framing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * A TCP proxy on the dialling side of a link. It is silent about a split: bytes and closes are
 * held, nothing is reset, and a new connection hangs until both directions are open.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel, which is seen.
public final class Proxy {
  /** Reading stops while this much is on its way, as when a TCP window is full. */
  private static final int WINDOW_BYTES = 4 << 20;

  private final Network network;
  private final Place near;
  private final Place far;
  private final InetSocketAddress target;

  private Proxy(Network network, Place near, Place far, InetSocketAddress target) {
    this.network = network;
    this.near = near;
    this.far = far;
    this.target = target;
  }

  /** Listens on a loopback port until the threads end, and returns that address. */
  public static InetSocketAddress open(
      EventLoopGroup threads, Network network, Place near, Place far, InetSocketAddress target) {
    Proxy proxy = new Proxy(network, near, far, target);
    return (InetSocketAddress)
        Framing.server(threads)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel caller) {
                    proxy.accept(caller);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel()
            .localAddress();
  }

  private void accept(Channel caller) {
    Lane out = new Lane(caller.eventLoop(), network, near, far);
    Lane back = new Lane(caller.eventLoop(), network, far, near);
    out.send(() -> back.send(() -> dial(caller, out, back)));
  }

  private void dial(Channel caller, Lane out, Lane back) {
    ChannelFutureListener join =
        dialled -> {
          if (!dialled.isSuccess()) {
            caller.close();
            return;
          }
          dialled.channel().pipeline().addLast(new Pipe(back, caller));
          caller.pipeline().addLast(new Pipe(out, dialled.channel()));
          caller.config().setAutoRead(true);
        };
    Framing.client(caller.eventLoop())
        .handler(new ChannelInboundHandlerAdapter())
        .connect(target)
        .addListener(join);
  }

  /** Passes what one channel reads, and its end, down a lane to the other. */
  private static final class Pipe extends ChannelInboundHandlerAdapter {
    private final Lane lane;
    private final Channel other;
    private int bytesOnTheWay;

    Pipe(Lane lane, Channel other) {
      this.lane = lane;
      this.other = other;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      int size = ((ByteBuf) message).readableBytes();
      count(context, size);
      lane.send(() -> other.writeAndFlush(message).addListener(done -> count(context, -size)));
    }

    private void count(ChannelHandlerContext context, int bytes) {
      bytesOnTheWay += bytes;
      context.channel().config().setAutoRead(bytesOnTheWay < WINDOW_BYTES);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      lane.send(() ->
          other.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
