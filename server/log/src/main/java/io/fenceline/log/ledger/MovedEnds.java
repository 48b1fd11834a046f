package io.fenceline.log.ledger;

import com.google.common.hash.Hashing;
import io.fenceline.protocol.pb.CallRow;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.HeadRow;
import java.util.Arrays;

/**
 * Remembers which ways a grant's end has been moved in its epoch, for as long as a key would be
 * remembered. A request that has no key may be the late copy of one from before such a move.
 */
record MovedEnds(KeyGenerations generations, HeadRow.Builder head) {
  void note(GrantItem item, boolean later) {
    head.setMovedEnds(
        generations.put(key(item, later), CallRow.getDefaultInstance(), head.getMovedEnds()));
  }

  /** An item that names the present end can be that old only if the end has come back to it. */
  boolean mayBeUndoneBy(GrantItem item, boolean namesPresentEnd) {
    return hasMoved(item, true) && (!namesPresentEnd || hasMoved(item, false));
  }

  private boolean hasMoved(GrantItem item, boolean later) {
    return head.getMovedEnds() > 0
        && generations.get(key(item, later), head.getMovedEnds()) != null;
  }

  private static byte[] key(GrantItem item, boolean later) {
    return Arrays.copyOf(
        Hashing.sha256()
            .newHasher()
            .putBoolean(later)
            .putInt(item.getEpoch())
            .putBytes(item.getTarget().toByteArray())
            .hash()
            .asBytes(),
        16);
  }
}
