package io.fenceline.log.intake;

import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import java.util.function.Consumer;

/**
 * A call's request on its way into the log, and where its one reply goes.
 *
 * @param weight from the {@link RequestWeigher}
 */
public record PendingRequest(Call call, int weight, Consumer<Reply> reply, long sinceNanos) {
  /** A request that weighs more is a batch. */
  private static final int LARGE_ABOVE = 500;

  /** Kinds wait apart, and are timed apart. */
  enum Kind {
    /** Whatever the hosts must hear of. */
    REVOKE,
    GRANT,
    READ,
    OTHER
  }

  public Request request() {
    return call.getRequest();
  }

  boolean isLarge() {
    return weight > LARGE_ABOVE;
  }

  Kind kind() {
    Request request = request();
    if (Requests.isFed(request)) {
      return Kind.REVOKE;
    }
    if (request.hasGrant()) {
      return Kind.GRANT;
    }
    // Receipts wait for a sync, and bulk revokes for records.
    boolean yields = Requests.isRead(request) && !request.hasSync() && !request.hasReadConsents();
    return yields ? Kind.READ : Kind.OTHER;
  }

  /** Names one caller's requests of one kind and size, which keep their order. */
  String line() {
    return kind() + (isLarge() ? "+" : "-") + call.getToken();
  }
}
