package io.fenceline.api.endpoint;

import static io.fenceline.client.Problem.Kind.FORBIDDEN;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.fenceline.api.Role;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestFields;
import io.fenceline.api.http.RequestKind;
import io.fenceline.client.ConsentRecord;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.ConsentRow;
import io.fenceline.protocol.pb.ConsentRows;
import io.fenceline.protocol.pb.Request;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Reading and replacing what {@code fenceline-fhir} remembers of Consents, and {@code revoke
 * --file} of its batches.
 */
public record ConsentRecordEndpoints(LogClient log, Executor workers) {
  public List<Endpoint> all() {
    Set<Role> roles = Set.of(Role.GRANT, Role.REVOKE);

    return List.of(
        Endpoint.of(
            "POST /v1/consent-records/read",
            Set.of(Role.GRANT, Role.REVOKE, Role.ADMIN),
            RequestKind.RECORDS,
            this::read),
        Endpoint.of("POST /v1/consent-records/write", roles, RequestKind.RECORDS, this::write));
  }

  private Future<Reply> read(ApiCall call) {
    return call.body()
        .compose(body -> call.offload(workers, () -> RequestReader.texts(body, "keys")))
        .compose(keys ->
            log.submit(call, workers, () -> reading(call, keys))
                .compose(answer -> call.offload(workers, () -> records(keys, answer))));
  }

  private Future<Reply> write(ApiCall call) {
    return call.body()
        .compose(body -> log.submit(call, workers, () -> writing(call, body)))
        .map(answer -> Lists.transform(answer.getConsentsList(), row -> row.getRevision() > 0))
        .map(written -> Reply.json(Map.of("written", written)));
  }

  private static Request.Builder reading(ApiCall call, List<String> keys) {
    keys.stream()
        .filter(key -> !key.equals(ConsentRecord.ZONE))
        .forEach(key -> checkReach(call, key));
    ConsentRows.Builder rows = ConsentRows.newBuilder();
    keys.forEach(key -> rows.addRowsBuilder().setKey(key));
    return Request.newBuilder().setReadConsents(rows);
  }

  private static Request.Builder writing(ApiCall call, byte[] body) {
    ConsentRows.Builder rows = ConsentRows.newBuilder();
    for (RequestFields fields :
        RequestReader.objects(body, "records", List.of("key", "revision", "value"))) {
      checkReach(call, fields.requiredText("key"));
      // Any other record decides what its next reader revokes.
      if (!fields.requiredText("key").startsWith(ConsentRecord.OF_BULK_GRANTS)
          && !call.token().roles().contains(Role.REVOKE)) {
        throw FORBIDDEN.because("writing this record needs the role revoke");
      }
      if (fields.requiredText("key").equals(ConsentRecord.ACCEPTED_GAP)
          && !call.token().roles().contains(Role.ADMIN)) {
        throw FORBIDDEN.because("accepting a restore's gap needs the role admin as well");
      }
      rows.addRowsBuilder()
          .setKey(fields.requiredText("key"))
          .setRevision(fields.number("revision", 0, Long.MAX_VALUE))
          .setValue(fields.requiredText("value"));
    }
    return Request.newBuilder().setWriteConsents(rows);
  }

  private static void checkReach(ApiCall call, String key) {
    if (!(key.startsWith(ConsentRecord.OF_BULK_REVOKES)
            && call.token().roles().contains(Role.REVOKE))
        && !call.token().roles().contains(Role.GRANT)) {
      throw FORBIDDEN.because("the records of Consents need the role grant");
    }
  }

  private static Reply records(List<String> keys, Answer answer) {
    var rows = answer.getConsentsList().stream();
    return Reply.json(
        Map.of(
            "records", Streams.zip(keys.stream(), rows, ConsentRecordEndpoints::record).toList()));
  }

  private static ConsentRecord record(String key, ConsentRow row) {
    return new ConsentRecord(key, row.getRevision(), row.getValue(), row.getRestored());
  }
}
