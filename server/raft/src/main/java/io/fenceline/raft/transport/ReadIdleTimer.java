package io.fenceline.raft.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * The time since a connection's last byte. It counts the connection's own periodic checks, so a
 * pause of this process is not held against the other end.
 */
final class ReadIdleTimer extends ChannelInboundHandlerAdapter {
  /** Negative until the first check, which may come right after the last byte. */
  private volatile long millis = -1;

  /** Any thread may call. */
  long millis() {
    return Math.max(0, millis);
  }

  /** Only the connection's thread may call. */
  void countCheck(int periodMillis) {
    long before = millis;
    millis = before < 0 ? 0 : before + periodMillis;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    millis = -1;
    context.fireChannelRead(bytes);
  }
}
