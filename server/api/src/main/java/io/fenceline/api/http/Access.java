package io.fenceline.api.http;

import static io.fenceline.api.http.Problems.unavailable;
import static io.fenceline.client.Problem.Kind.FORBIDDEN;
import static io.fenceline.client.Problem.Kind.UNAUTHENTICATED;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Throwables;
import io.fenceline.api.Role;
import io.fenceline.api.Token;
import io.fenceline.api.Tokens;
import io.fenceline.api.endpoint.Confinement;
import io.fenceline.api.signin.TrustedIssuers;
import io.fenceline.log.LogNode;
import io.fenceline.log.Service;
import io.fenceline.log.time.LogClock;
import io.vertx.core.Future;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides who may use an endpoint. */
public record Access(Tokens tokens, Service service, CredentialReport report, AccessLog log) {

  private static final String BEARER = "Bearer ";

  /** How long after a withdrawal a call that was already open may still be answered. */
  private static final long CONFIRMED_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Returns the caller's token, or null if the endpoint needs none. Throws unless it is genuine.
   */
  @Nullable Token identify(Endpoint endpoint, @Nullable String authorization) {
    if (endpoint.roles().isEmpty()) {
      return null;
    }
    if (authorization == null
        || !authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw UNAUTHENTICATED.because("send a token in the header 'Authorization: Bearer TOKEN'");
    }
    return tokens.check(authorization.substring(BEARER.length()));
  }

  /** As {@link #allow}, and notes that the token is in use. */
  void check(Endpoint endpoint, Token token) {
    allow(endpoint, token);
    service.agreedTime().ifPresent(now -> report.sawInUse(token, now));
    // Nothing else tells the log of a token whose id does not prove that it was issued.
    if (!tokens.mayHaveIssued(token.id())) {
      report.records().keepTokenEnd(token.id(), token.ends());
    }
  }

  /** Throws a refusal unless a genuine token may use the endpoint now. */
  void allow(Endpoint endpoint, Token token) {
    refuseIfEnded(token);
    if (Collections.disjoint(token.roles(), endpoint.roles())) {
      throw FORBIDDEN.because(
          "this needs the role %s, which the %s lacks"
              .formatted(
                  endpoint.roles().stream().sorted().map(Role::toString).collect(joining(" or ")),
                  token));
    }
    Confinement.admit(token, endpoint.label());
    // A node that is out of touch may have missed a withdrawal, so it shows nothing of any patient.
    if (endpoint.kind() != RequestKind.MONITOR && !service.inTouch()) {
      throw unavailable("this node is not in touch with a leader; try another");
    }
  }

  /**
   * Runs an endpoint, and holds its reply until the majority has shown that the token is good. A
   * node that was paused or cut off cannot tell by itself what it has missed.
   */
  Future<Reply> serve(Endpoint endpoint, ApiCall call) {
    if (call.hasToken()) {
      call.checkAfterBody(() -> refuseIfEnded(call.token()));
    }
    Future<Reply> reply = Future.succeededFuture(call).compose(endpoint.handler());
    return endpoint.kind().needsMajority()
        ? reply.compose(ready -> confirm(call).map(ready))
        : reply;
  }

  /** Completes once a part of a reply may be sent ahead of the rest. */
  public Future<Void> confirm(ApiCall call) {
    if (call.isConfirmedWithin(CONFIRMED_NANOS)) {
      return Future.succeededFuture();
    }
    return call.await(service.catchUp())
        .transform(caughtUp -> {
          refuseIfEnded(call.token());
          if (caughtUp.failed()) {
            throw unavailable(
                "no majority confirms that the token is good: "
                    + Throwables.getRootCause(caughtUp.cause()).getMessage());
          }
          return Future.succeededFuture();
        });
  }

  /** For a call whose node has caught up with all that was committed before this moment. */
  public void confirmedAt(ApiCall call, long bootNanos) {
    refuseIfEnded(call.token());
    call.wasConfirmed(bootNanos);
  }

  /**
   * Only the majority's time counts, so one wrong clock ends no token. If the log has not measured
   * up to a token's start, its issuer went by the clocks' new time, and so must its end.
   */
  public static Optional<Instant> timeFor(Service service, Token token) {
    return service
        .agreedTime()
        .filter(agreed ->
            agreed.plus(LogClock.TOLERANCE_MICROS, ChronoUnit.MICROS).isAfter(token.starts()))
        .or(service::wallTime);
  }

  private void refuseIfEnded(Token token) {
    if (timeFor(service, token).filter(token.ends()::isBefore).isPresent()) {
      throw UNAUTHENTICATED.because(
          "the %s expired at %s; %s"
              .formatted(
                  token,
                  token.ends(),
                  token.session() == null
                      ? "an administrator can issue another"
                      : "sign in again"));
    }
    if (service.settings().containsKey(LogNode.WITHDRAWN + token.id())) {
      throw UNAUTHENTICATED.because("the " + token + " has been withdrawn");
    }
    TrustedIssuers.refuseIfSignedOut(service, token);
  }
}
