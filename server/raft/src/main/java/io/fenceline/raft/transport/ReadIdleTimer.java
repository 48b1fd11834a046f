package io.fenceline.raft.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** The time since a connection's last byte. Netty's IdleStateHandler has only a fixed limit. */
final class ReadIdleTimer extends ChannelInboundHandlerAdapter {
  private long heardNanos = System.nanoTime();

  long millis() {
    return NANOSECONDS.toMillis(System.nanoTime() - heardNanos);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    heardNanos = System.nanoTime();
    context.fireChannelActive();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    heardNanos = System.nanoTime();
    context.fireChannelRead(bytes);
  }
}
