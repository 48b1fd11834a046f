package io.fenceline.protocol;

import io.fenceline.base.CarriedCells;
import io.fenceline.base.TicketTags;
import io.fenceline.protocol.pb.EarlierKey;
import io.fenceline.protocol.pb.TicketKey;
import java.util.List;

/** Reads {@link TicketTags} from the form in which the log stores and sends them. */
public final class TicketKeys {
  private TicketKeys() {}

  /** Throws {@link IllegalArgumentException} if it has more earlier keys than a cluster can. */
  public static TicketTags tags(long cluster, TicketKey key) {
    if (key.getEarlierCount() > CarriedCells.MAX_RECOVERIES) {
      throw new IllegalArgumentException("it has too many ticket keys");
    }
    return new TicketTags(
        cluster,
        key.getKey0(),
        key.getKey1(),
        key.getUntaggedBelow(),
        key.getUntaggedThrough(),
        earlier(key.getEarlierList()));
  }

  public static List<TicketTags.Earlier> earlier(List<EarlierKey> keys) {
    return keys.stream().map(TicketKeys::earlier).toList();
  }

  private static TicketTags.Earlier earlier(EarlierKey key) {
    return new TicketTags.Earlier(
        new TicketTags(key.getCluster(), key.getKey0(), key.getKey1(), key.getUntaggedBelow(), 0),
        key.getGrantCount(),
        key.getAppCount(),
        key.getPosition());
  }
}
