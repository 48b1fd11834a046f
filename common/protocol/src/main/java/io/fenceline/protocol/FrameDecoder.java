package io.fenceline.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;

/** Splits a stream at varint lengths, and refuses a frame as soon as its length is seen too big. */
final class FrameDecoder extends ByteToMessageDecoder {
  private static final int MAX_VARINT_BYTES = 5;

  private final int maxBytes;
  private boolean refused;

  FrameDecoder(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  int unfinishedBytes() {
    return actualReadableBytes();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (refused) {
      in.skipBytes(in.readableBytes());
      return;
    }
    long length = 0;
    for (int read = 1; read <= in.readableBytes(); read++) {
      byte next = in.getByte(in.readerIndex() + read - 1);
      length |= (next & 0x7fL) << (7 * (read - 1));
      if (length > maxBytes || (next < 0 && read == MAX_VARINT_BYTES)) {
        refused = true;
        throw new TooLongFrameException("a message is over the limit of " + maxBytes + " bytes");
      }
      if (next >= 0) {
        if (in.readableBytes() - read >= length) {
          out.add(in.skipBytes(read).readRetainedSlice((int) length));
        }
        return;
      }
    }
  }
}
