package io.fenceline.api.endpoint;

import io.fenceline.api.Role;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestKind;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.HistoryGap;
import io.fenceline.history.History;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Gap;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SyncRequest;
import io.fenceline.receipt.Recovery;
import io.vertx.core.Future;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Says between which times restores and recoveries have dropped the history. */
public record RestoreEndpoints(HistoryReader receipts) {
  public List<Endpoint> all() {
    return List.of(
        Endpoint.of("GET /v1/restores", Role.ORDINARY, RequestKind.RECEIPT, this::restores));
  }

  private Future<Reply> restores(ApiCall call) {
    return receipts
        .log()
        .submit(call, Request.newBuilder().setSync(SyncRequest.getDefaultInstance()))
        .compose(answer ->
            answer.getGapsCount() == 0
                ? Future.succeededFuture(answer)
                : receipts.held(call, answer.getEvent()).map(answer))
        .map(answer -> Reply.json(Map.of("restores", gaps(answer, receipts.history()))));
  }

  /** From the answer to a sync or a listing, whose event the history holds. */
  static List<HistoryGap> gaps(Answer answer, History history) {
    List<Recovery> recoveries = history.recoveries();
    return answer.getGapsList().stream().map(gap -> gap(gap, recoveries)).toList();
  }

  /** A recovery and its gap both begin at the lost log's last request. */
  private static HistoryGap gap(Gap gap, List<Recovery> recoveries) {
    Instant from = ApiProtocol.end(gap.getFromMicros());
    return new HistoryGap(
        from,
        Objects.requireNonNullElseGet(ApiProtocol.end(gap.getUntilMicros()), Instant::now),
        recoveries.stream().filter(each -> each.from().equals(from)).findAny().orElse(null));
  }
}
