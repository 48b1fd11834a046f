package io.fenceline.log.feed;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.Chunk;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.ToAgent;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One message of a catch-up, ready for any number of subscribers. */
final class CatchUpMessage {
  private final byte[] whole;
  private final byte[] brief;
  private final @Nullable Chunk chunk;

  /**
   * The chunk holds only the cells, so it is the same whichever node made it, and when.
   *
   * @param minChunkBytes fewer bytes are sent whole, as asking the relay would cost more
   */
  CatchUpMessage(ToAgent message, int minChunkBytes) {
    ToAgent.Builder head = message.toBuilder();
    ToAgent.Builder rest = ToAgent.newBuilder();
    if (message.getFeed().hasPacked()) {
      head.getFeedBuilder().clearPacked();
      rest.setFeed(Feed.newBuilder().setPacked(message.getFeed().getPacked()));
    } else if (message.getTablePart().hasPacked()) {
      head.getTablePartBuilder().clearPacked();
      rest.setTablePart(TablePart.newBuilder().setPacked(message.getTablePart().getPacked()));
    }
    ByteString content = rest.build().toByteString();
    whole = Framing.frame(message);
    chunk = content.size() < minChunkBytes ? null : new Chunk(content);
    brief = chunk == null ? whole : Framing.frame(head.setRest(chunk.name()).build());
  }

  int bytes() {
    return whole.length;
  }

  byte[] whole() {
    return whole;
  }

  /** For an agent with a relay. It may name a chunk, which is then put among the others. */
  byte[] brief(Map<ByteString, ByteString> chunks) {
    if (chunk != null) {
      chunks.put(chunk.name(), chunk.content());
    }
    return brief;
  }
}
