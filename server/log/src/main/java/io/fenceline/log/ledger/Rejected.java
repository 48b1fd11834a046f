package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.Rejection;

/** A request that the ledger's state rules out. It is thrown before anything has changed. */
final class Rejected extends Exception {
  private final Rejection rejection;

  Rejected(Rejection.Kind kind, String reason) {
    super(reason, null, false, false);
    rejection = Requests.rejection(kind, reason);
  }

  Rejection rejection() {
    return rejection;
  }
}
