package io.fenceline.log.core;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Parcel;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.ToAgent;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One message of a catch-up, ready for any number of subscribers. */
final class Encoded {
  /** A shorter message is not worth the detour. */
  private static final int LEAST_PARCEL_BYTES = 2 << 10;

  private final byte[] whole;
  private final byte[] brief;
  private final @Nullable Parcel parcel;

  /** The parcel holds only the cells, so it is the same whichever node made it, and when. */
  Encoded(ToAgent message) {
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
    parcel = content.size() < LEAST_PARCEL_BYTES ? null : new Parcel(content);
    brief = parcel == null ? whole : Framing.frame(head.setRest(parcel.name()).build());
  }

  int bytes() {
    return whole.length;
  }

  byte[] whole() {
    return whole;
  }

  /** For an agent with a relay. It may name a parcel, which is then put among the others. */
  byte[] brief(Map<ByteString, ByteString> parcels) {
    if (parcel != null) {
      parcels.put(parcel.name(), parcel.content());
    }
    return brief;
  }
}
