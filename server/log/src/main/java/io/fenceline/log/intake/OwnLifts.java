package io.fenceline.log.intake;

import io.fenceline.protocol.pb.Request;
import java.util.Collection;

/** The requests by which a request to grant closes connectors' holds, in the log's own name. */
public final class OwnLifts {
  /** Any token that may revoke can close a connector's hold. */
  public static final int RANK = 1;

  /** No token can have this name. */
  private static final String REQUESTER = "(end of hold)";

  private OwnLifts() {}

  public static Request.Builder closing(Collection<Long> holds, boolean revoke, String reason) {
    Request.Builder request = Request.newBuilder();
    request
        .getLiftBuilder()
        .addAllHolds(holds)
        .setRequester(REQUESTER)
        .setReason(reason)
        .setRank(RANK)
        .setRevoke(revoke);
    return request;
  }
}
