package io.fenceline.export;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;

/**
 * Counts one connection's requests against the heap as they arrive. The body of one that does not
 * fit is read and dropped, so that its sender gets to read the refusal.
 */
final class RequestRoom extends ChannelInboundHandlerAdapter {
  /** A handler may keep a few copies of each. */
  private static final Room BODIES = new Room(8);

  private Room.Share arriving = BODIES.share();
  private long headerBytes;
  private long bytes;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest request) {
      take().close();
      headerBytes = 0;
      request
          .headers()
          .iteratorCharSequence()
          .forEachRemaining(
              header -> headerBytes += header.getKey().length() + header.getValue().length());
    }
    if (message instanceof HttpContent part) {
      bytes += part.content().readableBytes();
      // The next handler keeps nothing of one that is too long.
      long kept = bytes > ExportServer.MAX_REQUEST_BYTES ? 0 : bytes;
      if (arriving.wasRefused() || !arriving.resize(headerBytes + kept)) {
        part.release();
        if (part instanceof LastHttpContent) {
          context.fireChannelRead(LastHttpContent.EMPTY_LAST_CONTENT);
        }
        return;
      }
    }
    context.fireChannelRead(message);
  }

  /** The share of the request that has just arrived, which the caller then closes. */
  Room.Share take() {
    Room.Share taken = arriving;
    arriving = BODIES.share();
    bytes = 0;
    return taken;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    arriving.close();
    context.fireChannelInactive();
  }
}
