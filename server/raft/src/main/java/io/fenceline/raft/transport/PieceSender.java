package io.fenceline.raft.transport;

import com.google.protobuf.ByteString;
import io.fenceline.raft.transport.pb.Frame;
import io.fenceline.raft.transport.pb.Kind;
import io.fenceline.raft.transport.pb.Piece;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Cuts one connection's frames into pieces, and gives each to the least busy of the {@link
 * SpareLinks}. A {@link PieceJoiner} puts them in order again. Only that connection's thread may
 * call.
 */
final class PieceSender {
  /** With its headers, a piece fits one packet of an ordinary network. */
  private static final int PIECE_BYTES = 1_300;

  private static final int MOST_PIECES = 64;

  /** One lost packet holds up every later frame, so frames up to this size go by two ways. */
  private static final int DOUBLED_UP_TO_BYTES = 64 << 10;

  private final Connection own;
  private final long name;
  private final SpareLinks spares;
  private long next;

  PieceSender(Connection own, long name, SpareLinks spares) {
    this.own = own;
    this.name = name;
    this.spares = spares;
  }

  /** Returns false, and sends nothing, until a frame first gains by being cut. */
  boolean send(Frame frame) {
    List<ClientConnection> ways = spares.forFrame(frame.getBody().size());
    if (next == 0) {
      if (ways.isEmpty()) {
        return false;
      }
      // This keeps every later piece behind the whole frames that are still on their way.
      sendByOwn(piece(ByteString.EMPTY, false));
    }
    ByteString bytes = frame.toByteString();
    int copies = bytes.size() <= DOUBLED_UP_TO_BYTES ? 2 : 1;
    int size =
        ways.isEmpty()
            ? bytes.size()
            : Math.max(PIECE_BYTES, Math.ceilDiv(bytes.size(), MOST_PIECES));
    for (int from = 0; from < bytes.size(); from += size) {
      int to = Math.min(from + size, bytes.size());
      ByteString piece = piece(bytes.substring(from, to), to == bytes.size());
      if (ways.isEmpty()) {
        sendByOwn(piece);
      } else {
        sendBySpares(piece, ways, copies);
      }
    }
    return true;
  }

  private ByteString piece(ByteString part, boolean last) {
    return Piece.newBuilder()
        .setConnection(name)
        .setNumber(next++)
        .setPart(part)
        .setLast(last)
        .build()
        .toByteString();
  }

  /** A connection that has lost a packet has many calls open, and so is passed over. */
  private void sendBySpares(ByteString piece, List<ClientConnection> ways, int copies) {
    List<ClientConnection> unused = new ArrayList<>(ways);
    Collections.rotate(unused, (int) (next % unused.size()));
    for (int copy = 0; copy < copies && !unused.isEmpty(); copy++) {
      ClientConnection way =
          Collections.min(unused, Comparator.comparingInt(ClientConnection::openCalls));
      unused.remove(way);
      way.call(
          Kind.KIND_PIECE,
          piece,
          PeerTimings.CALL_TIMEOUT,
          new ReplyHandler(_ -> {}, _ -> sendByOwn(piece)));
    }
  }

  /** So every piece arrives, or its own connection ends. Any thread may call. */
  private void sendByOwn(ByteString piece) {
    if (!own.write(0, Kind.KIND_PIECE, piece)) {
      own.close();
    }
  }
}
