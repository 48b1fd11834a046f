package io.fenceline.raft.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * The time since a connection's last byte. It counts the connection's own periodic checks, so a
 * pause of this process is not held against the other end.
 */
final class ReadIdleTimer extends ChannelInboundHandlerAdapter {
  private volatile int checks;

  /** Any thread may call. The first check may have come right after the last byte. */
  long millis() {
    return Math.max(0, checks - 1L) * PeerTimings.KEEPALIVE;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the connection's thread writes.
  void countCheck() {
    checks++;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    checks = 0;
    context.fireChannelRead(bytes);
  }
}
