package io.fenceline.raft.transport;

import com.google.protobuf.ByteString;
import io.fenceline.raft.transport.pb.Frame;
import io.fenceline.raft.transport.pb.Piece;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Makes one connection's frames, in order and once each, from pieces that come in any order. */
final class PieceJoiner {
  private static final long MAX_HELD_BYTES = 4L * Connection.MAX_FRAME_BYTES;

  /** Roughly what a piece costs besides its bytes. */
  private static final int PIECE_OVERHEAD_BYTES = 128;

  private final Map<Long, Piece> early = new HashMap<>();
  private ByteString begun = ByteString.EMPTY;
  private long next;
  private long earlyBytes;

  /** Returns the frames that this piece completes. */
  List<Frame> add(Piece piece) throws IOException {
    if (piece.getNumber() >= next && early.putIfAbsent(piece.getNumber(), piece) == null) {
      earlyBytes += cost(piece);
    }
    List<Frame> frames = new ArrayList<>();
    for (Piece ready = early.remove(next); ready != null; ready = early.remove(++next)) {
      earlyBytes -= cost(ready);
      begun = begun.concat(ready.getPart());
      if (ready.getLast()) {
        frames.add(Frame.parseFrom(begun));
        begun = ByteString.EMPTY;
      }
    }
    if (earlyBytes + begun.size() > MAX_HELD_BYTES) {
      throw new IOException("over " + MAX_HELD_BYTES + " bytes of pieces make no frame");
    }
    return frames;
  }

  private static int cost(Piece piece) {
    return piece.getPart().size() + PIECE_OVERHEAD_BYTES;
  }
}
