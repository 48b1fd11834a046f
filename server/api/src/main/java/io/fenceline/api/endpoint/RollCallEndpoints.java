package io.fenceline.api.endpoint;

import static io.fenceline.api.http.Problems.unavailable;
import static io.fenceline.client.Problem.Kind.NOT_FOUND;

import io.fenceline.api.Role;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestKind;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.ReceiptJson;
import io.fenceline.receipt.RollCall;
import io.vertx.core.Future;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A receipt's roll call, for those who may read the receipt. */
public record RollCallEndpoints(HistoryReader receipts, Cosigning cosigning, Executor workers) {
  /** One normally comes within a second of the revoke, so every request waits for it. */
  private static final int WAIT_MILLIS = 2_000;

  public List<Endpoint> all() {
    Set<Role> roles = Set.of(Role.AUDIT, Role.REVOKE);
    return List.of(Endpoint.of("GET /v1/roll-calls/{id}", roles, RequestKind.WAIT, this::rollCall));
  }

  private Future<Reply> rollCall(ApiCall call) {
    long id = call.receiptId();
    return receipts
        .exists(call, id)
        .compose(_ -> {
          CompletableFuture<Void> called = receipts.history().called(id);
          return HistoryReader.within(call, WAIT_MILLIS, called).andThen(_ -> called.cancel(false));
        })
        .compose(called -> {
          if (!called) {
            throw unavailable("receipt " + id + " has had no roll call yet");
          }
          call.become(RequestKind.QUERY);
          return receipts.compact(call, id);
        })
        .compose(receipt -> {
          ReceiptEndpoints.checkReader(call.token(), receipt);
          return cosigning.checkpoint(call);
        })
        .compose(signed ->
            call.offload(workers, () -> Reply.json(200, ReceiptJson.write(read(id, signed)))));
  }

  private RollCall read(long id, Checkpoint.Signed signed) {
    return receipts
        .history()
        .rollCall(id, signed)
        .orElseThrow(() ->
            NOT_FOUND.because(
                "receipt %d has no roll call: it is from before an upgrade or a restore"
                    .formatted(id)));
  }
}
