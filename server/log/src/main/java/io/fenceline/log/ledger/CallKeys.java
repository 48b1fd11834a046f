package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.KeyRow;
import io.fenceline.protocol.pb.Request;

/**
 * Keeps a late copy of a call from undoing a later call. A caller that fails over leaves its first
 * try running, and that may arrive long after the second has been answered. These keys are counted
 * apart from those of revokes, so that they do not age them.
 */
record CallKeys(KeyGenerations generations, HeadRow.Builder head) {
  boolean hasApplied(Request request) {
    return !request.getCallKey().isEmpty()
        && generations.get(request.getCallKey().toByteArray(), head.getKeyedCalls()) != null;
  }

  void remember(Request request) {
    if (!request.getCallKey().isEmpty()) {
      byte[] key = request.getCallKey().toByteArray();
      head.setKeyedCalls(generations.put(key, KeyRow.getDefaultInstance(), head.getKeyedCalls()));
    }
  }
}
