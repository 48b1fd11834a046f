package io.fenceline.raft.transport;

import com.google.protobuf.ByteString;
import io.fenceline.raft.transport.pb.Frame;
import io.fenceline.raft.transport.pb.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.Deflater;
import java.util.zip.InflaterInputStream;

/** Shrinks batches of entries, which a leader sends to every follower through one network card. */
final class FrameCompression {
  /** Smaller frames are sent as they are, so single revokes never wait for compression. */
  private static final int LEAST_BYTES = 64 << 10;

  /** On a slow path, every byte that queues up delays all that follows. */
  private static final int SLOW_LEAST_BYTES = 300;

  /** More would keep the connection's thread from its other work for too long. */
  private static final int MOST_BYTES = 1 << 20;

  private FrameCompression() {}

  /** The same frame, unless deflating it is worth while. A piece's frame has been through here. */
  static Frame deflate(Frame frame, boolean slowPath) {
    int usualBytes = frame.getKind() == Kind.KIND_APPEND ? LEAST_BYTES : Integer.MAX_VALUE;
    int leastBytes = slowPath && frame.getKind() != Kind.KIND_PIECE ? SLOW_LEAST_BYTES : usualBytes;
    int size = frame.getBody().size();
    if (size < leastBytes || size > MOST_BYTES) {
      return frame;
    }
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      ByteBuffer smaller = ByteBuffer.allocate(size);
      deflater.setInput(frame.getBody().asReadOnlyByteBuffer());
      deflater.finish();
      deflater.deflate(smaller);
      return deflater.finished()
          ? frame.toBuilder().setDeflated(true).setBody(ByteString.copyFrom(smaller.flip())).build()
          : frame;
    }
  }

  static Frame inflate(Frame frame) throws IOException {
    if (!frame.getDeflated()) {
      return frame;
    }
    try (InputStream in = new InflaterInputStream(frame.getBody().newInput())) {
      byte[] body = in.readNBytes(MOST_BYTES + 1);
      if (body.length > MOST_BYTES) {
        throw new IllegalArgumentException("a frame inflates to over " + MOST_BYTES + " bytes");
      }
      return frame.toBuilder().clearDeflated().setBody(ByteString.copyFrom(body)).build();
    }
  }
}
