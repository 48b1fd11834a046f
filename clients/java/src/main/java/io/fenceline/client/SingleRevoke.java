package io.fenceline.client;

import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.util.Optional;

/**
 * A revoke of one target, and the futures that its caller holds.
 *
 * @param only empty, or as for {@link FencelineClient#revokeOnly}
 */
record SingleRevoke(Target target, String only, Revocation<Receipt> revocation) {
  /** The field names and punctuation around one revoke in a group's body. */
  private static final int FRAMING_BYTES = 48;

  SingleRevoke(Target target, Revocation<Receipt> revocation) {
    this(target, "", revocation);
  }

  String key() {
    return revocation.idempotencyKey();
  }

  boolean isAccepted() {
    return revocation.acceptance() != null;
  }

  /** What it takes in a body, unless its names need escapes or are not ASCII. */
  int usualBytes() {
    return FRAMING_BYTES
        + key().length()
        + only.length()
        + target.patient().length()
        + target.app().length()
        + target.scope().length();
  }

  /** The call that sends it by itself. */
  Call alone() {
    return new RevokeCall<>(
        Exchange.revoke(
            "/v1/revokes?" + Exchange.WAIT + Exchange.parameter("only", only),
            Bodies.of(target),
            key()),
        revocation,
        accepted -> Exchange.receiptWait(accepted.first()),
        (accepted, reply) ->
            Optional.of(ApiProtocol.decode(reply, Receipt.class)).filter(Receipt::isComplete));
  }
}
