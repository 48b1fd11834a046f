package io.fenceline.api.endpoint;

import io.fenceline.api.Role;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestKind;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.HistoryGap;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Gap;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SyncRequest;
import io.vertx.core.Future;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Says between which times restores have dropped the history. */
public record RestoreEndpoints(LogClient log) {
  public List<Endpoint> all() {
    return List.of(
        Endpoint.of("GET /v1/restores", Role.ORDINARY, RequestKind.RECEIPT, this::restores));
  }

  private Future<Reply> restores(ApiCall call) {
    return log.submit(call, Request.newBuilder().setSync(SyncRequest.getDefaultInstance()))
        .map(answer -> Reply.json(Map.of("restores", gaps(answer))));
  }

  /** From the answer to a sync or a listing. */
  static List<HistoryGap> gaps(Answer answer) {
    return answer.getGapsList().stream().map(RestoreEndpoints::gap).toList();
  }

  private static HistoryGap gap(Gap gap) {
    return new HistoryGap(
        ApiProtocol.end(gap.getFromMicros()),
        Objects.requireNonNullElseGet(ApiProtocol.end(gap.getUntilMicros()), Instant::now));
  }
}
