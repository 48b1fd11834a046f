package io.fenceline.api.endpoint;

import static io.fenceline.api.http.Problems.unavailable;
import static io.fenceline.api.http.Problems.valid;
import static io.fenceline.client.Problem.Kind.FORBIDDEN;
import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.NOT_FOUND;
import static io.fenceline.client.Problem.Kind.UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparing;

import com.google.common.hash.Hashing;
import io.fenceline.api.NodeKeys;
import io.fenceline.api.Role;
import io.fenceline.api.Token;
import io.fenceline.api.http.Access;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestFields;
import io.fenceline.api.http.RequestKind;
import io.fenceline.api.signin.TrustedIssuers;
import io.fenceline.client.Enrolment;
import io.fenceline.client.IssuedToken;
import io.fenceline.client.KnownHost;
import io.fenceline.log.CredentialRecord;
import io.fenceline.log.CredentialRecords;
import io.fenceline.log.LogNode;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.CertificateTerms;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.HostCertificates;
import io.fenceline.protocol.Identity;
import io.fenceline.protocol.pb.ClusterStatus;
import io.fenceline.protocol.pb.NodeStatus;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SettingRequest;
import io.vertx.core.Future;
import java.security.PublicKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renewing a token, enrolling a host, and withdrawing either. None needs the authority's key. */
public record CredentialEndpoints(
    LogClient log,
    NodeKeys keys,
    CredentialRecords records,
    TrustedIssuers issuers,
    Executor workers) {
  private static final Logger LOG = LoggerFactory.getLogger(CredentialEndpoints.class);
  private static final long JOIN_SECONDS = Duration.ofHours(1).toSeconds();
  private static final long MAX_JOIN_SECONDS = Duration.ofDays(1).toSeconds();

  private static final long MAX_POOL_SECONDS = Duration.ofDays(90).toSeconds();

  /** A pool's host is named after its key, so that it cannot take another's name. */
  private static final int POOL_DIGITS = 16;

  /** With a join token's id after it, a credential's id. So one token enrols one key. */
  private static final String ENROLLED = "40000000";

  public List<Endpoint> all() {
    return List.of(
        Endpoint.of("POST /v1/tokens/renewal", Role.ORDINARY, RequestKind.QUERY, this::renewToken),
        Endpoint.of("GET /v1/tokens", Set.of(Role.ADMIN), RequestKind.QUERY, this::tokenEnds),
        Endpoint.of(
            "PUT /v1/withdrawals/{id}", Set.of(Role.ADMIN), RequestKind.ADMIN, this::withdraw),
        Endpoint.of(
            "GET /v1/withdrawals", Set.of(Role.ADMIN), RequestKind.ADMIN, this::withdrawals),
        Endpoint.of("POST /v1/join-tokens", Set.of(Role.ADMIN), RequestKind.QUERY, this::invite),
        Endpoint.of("GET /v1/credentials", Set.of(Role.ADMIN), RequestKind.QUERY, this::hosts),
        Endpoint.of("POST /v1/enrolments", Set.of(Role.JOIN), RequestKind.QUERY, this::enrol));
  }

  /** The new end is recorded first, so that no list calls a token expired that still works. */
  private Future<Reply> renewToken(ApiCall call) {
    if (call.token().session() != null) {
      throw FORBIDDEN.because("a sign-in is not renewed; run 'fenceline login' again");
    }
    Instant now = Access.timeFor(log.service(), call.token()).orElseGet(this::now);
    Token token = keys.tokens().renew(call.token(), now);
    Reply reply = describe(token);
    return token.equals(call.token())
        ? Future.succeededFuture(reply)
        : log.submit(call, records.extendToken(token.id(), token.ends())).map(reply);
  }

  private Future<Reply> tokenEnds(ApiCall call) {
    return log.catchUp(call)
        .compose(_ -> call.offload(workers, () -> Reply.json(Map.of("ends", records.tokenEnds()))));
  }

  /** An unknown id is barred too, since it may be an old one that was never used. */
  private Future<Reply> withdraw(ApiCall call) {
    String id = call.variable();
    if (!id.matches("([0-9a-f]{8}){2,5}")) {
      throw INVALID.because(
          "a token's id is 32 lower-case hex digits, and a credential's is 40; those from before release 0.5.0 have 16 and 24");
    }
    SettingRequest.Builder setting =
        SettingRequest.newBuilder().setKey(LogNode.WITHDRAWN + id).setValue(call.token().name());
    return log.submit(call, Request.newBuilder().setSetting(setting))
        .compose(_ -> isIssued(id) ? Future.succeededFuture() : log.catchUp(call))
        .compose(_ -> call.offload(workers, () -> isIssued(id) || issuers.hasPool(id)))
        .map(known -> {
          if (known) {
            return AdminEndpoints.done(call, "withdrew " + id);
          }
          LOG.atWarn().addKeyValue("by", call.token()).log("Barred the unknown id {}", id);
          throw NOT_FOUND.because(
              "the cluster has no record of that id. If it is mistyped, the one that you meant"
                  + " still works. It is barred all the same, in case release 0.4.0 or an earlier"
                  + " one issued it");
        });
  }

  private boolean isIssued(String id) {
    boolean isChecked =
        id.length() == 32
            ? keys.tokens().ids().includes(id)
            : Authority.ids(keys.credential().authority()).includes(id);
    return isChecked || records.find(id).isPresent() || records.tokenEnd(id).isPresent();
  }

  private Future<Reply> withdrawals(ApiCall call) {
    return log.catchUp(call)
        .map(_ -> CredentialRecords.withdrawnIds(log.service()).sorted().toList())
        .map(ids -> Reply.json(Map.of("withdrawn", ids)));
  }

  private Future<Reply> hosts(ApiCall call) {
    Supplier<List<KnownHost>> known =
        () ->
            records.all().stream()
                .filter(each -> each.kind().equals(CredentialRecord.HOST))
                .map(each -> new KnownHost(each.id(), each.name()))
                .sorted(comparing(KnownHost::name))
                .toList();
    return log.catchUp(call)
        .compose(_ -> call.offload(workers, () -> Reply.json(Map.of("hosts", known.get()))));
  }

  private Future<Reply> invite(ApiCall call) {
    return call.body()
        .map(body -> {
          RequestFields fields = RequestReader.fields(body, List.of("host", "pool", "seconds"));
          Token token = fields.text("pool").isPresent() ? invitePool(fields) : inviteHost(fields);
          LOG.atInfo().addKeyValue("by", call.token()).log("Issued the join {}", token);
          return describe(token);
        });
  }

  private Token inviteHost(RequestFields fields) {
    String host = valid(() -> Identity.checkName(fields.requiredText("host")));
    return keys.tokens().issue(host, Set.of(Role.JOIN), now(), lifetime(fields, MAX_JOIN_SECONDS));
  }

  private Token invitePool(RequestFields fields) {
    if (fields.text("host").isPresent()) {
      throw INVALID.because("give either a host, or a pool");
    }
    Duration lifetime = lifetime(fields, MAX_POOL_SECONDS);
    return valid(() -> keys.tokens().issueForPool(fields.requiredText("pool"), now(), lifetime));
  }

  private static Duration lifetime(RequestFields fields, long mostSeconds) {
    return Duration.ofSeconds(fields.number("seconds", 1, mostSeconds, JOIN_SECONDS));
  }

  /** The same token and key always give the same one, so a second try changes nothing. */
  private static Identity identity(Token token, PublicKey key) {
    if (!token.name().endsWith("*")) {
      return new Identity(Credential.Role.HOST, token.name(), ENROLLED + token.id());
    }
    String digits =
        Hashing.sha256().hashString(token.id() + CertificateTerms.digest(key), UTF_8).toString();
    return new Identity(
        Credential.Role.HOST,
        token.name().replace("*", digits.substring(0, POOL_DIGITS)),
        ENROLLED + digits.substring(0, token.id().length()));
  }

  private Future<Reply> enrol(ApiCall call) {
    return call.body()
        .map(body -> RequestReader.fields(body, List.of("public_key")).requiredText("public_key"))
        .map(text -> valid(() -> HostCertificates.readKey(Base64.getDecoder().decode(text))))
        .compose(key -> makeRoom(call).compose(_ -> enrol(call, key)));
  }

  private Future<Void> makeRoom(ApiCall call) {
    return call.await(records.makeRoom())
        .recover(_ -> Future.failedFuture(unavailable("the log could not drop its old records")));
  }

  /** The first key is recorded. Only that one gets a certificate, however often it is sent. */
  private Future<Reply> enrol(ApiCall call, PublicKey key) {
    Identity host = identity(call.token(), key);
    Instant now = now();
    String digest = CertificateTerms.digest(key);
    CredentialRecord record =
        new CredentialRecord(
            host.id(),
            CredentialRecord.HOST,
            host.name(),
            now.plus(Authority.HOST_LIFETIME),
            0,
            digest);
    return log.submit(call, records.claim(record))
        .compose(_ -> log.catchUp(call))
        .compose(_ -> call.await(log.service().status()))
        .compose(status -> call.offload(workers, () -> certify(host, key, now, status)));
  }

  private Reply certify(Identity host, PublicKey key, Instant now, ClusterStatus status) {
    String digest = CertificateTerms.digest(key);
    if (records.find(host.id()).filter(first -> first.detail().equals(digest)).isEmpty()) {
      throw FORBIDDEN.because(
          "this join token has been used. If not by you, withdraw the credential " + host.id());
    }
    var chain =
        HostCertificates.issue(keys.credential(), host, 0, key, now, Authority.HOST_LIFETIME);
    LOG.info("Enrolled the host {} with the credential {}", host.name(), host.id());
    return Reply.json(
        new Enrolment(Base64.getEncoder().encodeToString(chain.toByteArray()), logs(status)));
  }

  /** Where agents reach the members. Each records its own address once it has started. */
  private List<String> logs(ClusterStatus status) {
    List<CredentialRecord> all =
        records.all().stream().filter(each -> each.kind().equals(CredentialRecord.NODE)).toList();
    List<CredentialRecord> nodes =
        all.stream().filter(each -> !records.isWithdrawn(each.id())).toList();
    return status.getNodesList().stream()
        .map(NodeStatus::getName)
        // A member that has been withdrawn, and not yet removed, is left out.
        .filter(name ->
            nodes.stream().anyMatch(node -> node.name().equals(name))
                || all.stream().noneMatch(node -> node.name().equals(name)))
        .map(name ->
            nodes.stream()
                .filter(node -> node.name().equals(name))
                .max(
                    comparing(CredentialRecord::isEndless)
                        .reversed()
                        .thenComparing(CredentialRecord::ends))
                .orElseThrow(() ->
                    UNAVAILABLE.retryAfter(
                        500, "the log node " + name + " has not said where agents reach it"))
                .detail())
        .toList();
  }

  private Instant now() {
    return log.service()
        .agreedTime()
        .orElseThrow(() -> unavailable("no majority says what time it is"));
  }

  private static Reply describe(Token token) {
    return Reply.json(new IssuedToken(token.id(), token.text(), token.ends().toString()));
  }
}
