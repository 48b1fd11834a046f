package io.fenceline.raft.transport;

import com.google.protobuf.ByteString;
import io.fenceline.raft.transport.pb.Frame;
import io.fenceline.raft.transport.pb.Kind;
import io.fenceline.raft.transport.pb.Piece;
import java.util.List;

/**
 * Cuts one connection's frames into pieces, and deals them out over the {@link SpareLinks}. A
 * {@link PieceJoiner} puts them in order again. Only that connection's thread may call.
 */
final class PieceSender {
  /** With its headers, a piece fits one packet of an ordinary network. */
  private static final int PIECE_BYTES = 1_300;

  private static final int MOST_PIECES = 64;
  private static final int DEFLATED_FROM_BYTES = Integer.getInteger("deflate", 300);

  /** One lost packet holds up every later frame, so frames up to this size go by two ways. */
  private static final int DOUBLED_UP_TO_BYTES = Integer.getInteger("doubled", 16 << 10);

  private final Connection own;
  private final long name;
  private final SpareLinks spares;
  private long next;
  private int turn;

  PieceSender(Connection own, long name, SpareLinks spares) {
    this.own = own;
    this.name = name;
    this.spares = spares;
  }

  /** Returns false, and sends nothing, until a frame first has spare links to go by. */
  boolean send(Frame frame) {
    List<? extends Connection> ways = spares.forFrame(frame.getBody().size());
    if (ways.isEmpty()) {
      if (next > 0) {
        cut(FrameCompression.deflate(frame), List.of(own));
      }
      return next > 0;
    }
    if (next == 0) {
      // This keeps every later piece behind the whole frames that are still on their way.
      sendPiece(ByteString.EMPTY, false, List.of(own), 1);
    }
    cut(FrameCompression.deflate(frame, DEFLATED_FROM_BYTES), ways);
    return true;
  }

  private void cut(Frame frame, List<? extends Connection> ways) {
    ByteString bytes = frame.toByteString();
    int copies = bytes.size() <= DOUBLED_UP_TO_BYTES ? Math.min(2, ways.size()) : 1;
    int size = Math.max(PIECE_BYTES, Math.ceilDiv(bytes.size(), MOST_PIECES));
    for (int from = 0; from < bytes.size(); from += size) {
      int to = Math.min(from + size, bytes.size());
      sendPiece(bytes.substring(from, to), to == bytes.size(), ways, copies);
    }
  }

  private void sendPiece(
      ByteString part, boolean last, List<? extends Connection> ways, int copies) {
    Piece piece =
        Piece.newBuilder().setConnection(name).setNumber(next++).setPart(part).setLast(last).build();
    boolean sent = false;
    for (int copy = 0; copy < copies; copy++) {
      turn = (turn + 1) % ways.size();
      sent |= ways.get(turn).write(0, Kind.KIND_PIECE, piece.toByteString());
    }
    if (!sent) {
      own.close();
    }
  }
}
