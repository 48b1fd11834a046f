package io.fenceline.api.endpoint;

import static io.fenceline.api.http.Problems.valid;
import static io.fenceline.client.Problem.Kind.NOT_FOUND;

import io.fenceline.api.Role;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestKind;
import io.fenceline.log.CredentialRecord;
import io.fenceline.log.CredentialRecords;
import io.fenceline.log.LogNode;
import io.fenceline.protocol.Identity;
import io.fenceline.protocol.pb.ClusterStatus;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SettingRequest;
import io.vertx.core.Future;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/** Stopping one host's leases, and resuming them. */
public record SetAsideEndpoints(
    LogClient log, HistoryReader receipts, CredentialRecords records, Executor workers) {
  public List<Endpoint> all() {
    Set<Role> roles = Set.of(Role.ADMIN);
    return List.of(
        Endpoint.of("PUT /v1/set-aside/{name}", roles, RequestKind.ADMIN, this::setAside),
        Endpoint.of("DELETE /v1/set-aside/{name}", roles, RequestKind.ADMIN, this::readmit));
  }

  /** A mistyped name must not pass for done. */
  private Future<Reply> setAside(ApiCall call) {
    String host = name(call);
    return receipts
        .upToDate(call)
        .compose(_ -> call.await(log.service().status()))
        .compose(status -> call.offload(workers, () -> isKnown(host, status)))
        .compose(known -> {
          if (!known) {
            throw NOT_FOUND.because("the cluster knows no host named " + host);
          }
          return set(call, host, call.token().name(), "set aside ");
        });
  }

  private Future<Reply> readmit(ApiCall call) {
    return set(call, name(call), "", "readmitted ");
  }

  private boolean isKnown(String host, ClusterStatus status) {
    return log.service().settings().containsKey(LogNode.SET_ASIDE + host)
        || status.getHostsList().stream().anyMatch(each -> each.getHost().equals(host))
        || records.all().stream()
            .anyMatch(
                each -> each.kind().equals(CredentialRecord.HOST) && each.name().equals(host));
  }

  private Future<Reply> set(ApiCall call, String host, String value, String verb) {
    var setting = SettingRequest.newBuilder().setKey(LogNode.SET_ASIDE + host).setValue(value);
    return log.submit(call, LogClient.once(call).apply(Request.newBuilder().setSetting(setting)))
        .map(_ -> AdminEndpoints.done(call, verb + host));
  }

  private static String name(ApiCall call) {
    return valid(() -> Identity.checkName(call.variable()));
  }
}
