package io.fenceline.api.endpoint;

import io.fenceline.api.Role;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestFields;
import io.fenceline.api.http.RequestKind;
import io.fenceline.protocol.pb.Declaration;
import io.fenceline.protocol.pb.Declared;
import io.fenceline.protocol.pb.Request;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;

/** Declaring which components must be registered. */
public record DeclarationEndpoints(LogClient log, Executor workers) {

  private static final List<String> FIELDS = List.of("name", "kind", "owner", "count");

  public List<Endpoint> all() {
    return List.of(
        Endpoint.of(
            "PUT /v1/declarations", Set.of(Role.ADMIN), RequestKind.GRANT_BATCH, this::declare));
  }

  private Future<Reply> declare(ApiCall call) {
    UnaryOperator<Request.Builder> once = LogClient.once(call);
    return call.body()
        .compose(body ->
            log.submit(
                call, workers, () -> once.apply(Request.newBuilder().setDeclare(read(body)))))
        .map(_ -> {
          AdminEndpoints.note(call, "replaced the declared components");
          return Reply.json(Map.of());
        });
  }

  private static Declared.Builder read(byte[] body) {
    Declared.Builder declared = Declared.newBuilder();
    for (RequestFields item : RequestReader.objects(body, "declared", FIELDS)) {
      declared.addDeclarations(
          Declaration.newBuilder()
              .setName(item.text("name").orElse(""))
              .setKind(item.text("kind").orElse(""))
              .setOwner(item.text("owner").orElse(""))
              .setCount(
                  (int) item.number("count", 1, io.fenceline.receipt.Declaration.MAX_COUNT, 1)));
    }
    return declared;
  }
}
