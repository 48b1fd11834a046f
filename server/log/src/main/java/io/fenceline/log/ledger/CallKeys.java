package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.CallRow;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.Request;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a late copy of a call from undoing a later call. A caller that fails over leaves its first
 * try running, and that may arrive long after the second has been answered. These keys are counted
 * apart from those of revokes, so that they do not age them.
 */
record CallKeys(KeyGenerations generations, HeadRow.Builder head) {
  /** What came of the call's first copy, if there was one. */
  @Nullable CallRow earlier(Request request) {
    byte[] row =
        request.getCallKey().isEmpty()
            ? null
            : generations.get(request.getCallKey().toByteArray(), head.getKeyedCalls());
    return row == null ? null : Rows.parse(CallRow.parser(), row);
  }

  void remember(Request request, CallRow.Builder outcome) {
    if (!request.getCallKey().isEmpty()) {
      byte[] key = request.getCallKey().toByteArray();
      head.setKeyedCalls(generations.put(key, outcome.build(), head.getKeyedCalls()));
    }
  }
}
