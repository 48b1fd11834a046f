package io.fenceline.sidecar;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.export.Relay;
import io.fenceline.export.Request;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.QuickCheck;
import io.fenceline.oidc.IssuerTokens;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * Fronts a service that knows nothing of tickets. A request and its answer pass under those of the
 * request's access token.
 */
final class Gateway implements Relay {
  private static final String BEARER = "Bearer ";

  private final Guard guard;
  private final GuardingProxy proxy;
  private final AccessTokens tokens;
  private final Set<String> openPaths;

  Gateway(Guard guard, GuardingProxy proxy, AccessTokens tokens, Set<String> openPaths) {
    this.guard = guard;
    this.proxy = proxy;
    this.tokens = tokens;
    this.openPaths = openPaths;
  }

  @Override
  public CompletionStage<Reply> prepare(Request request) {
    // As it was sent, since the service may decode and shorten a path in ways of its own.
    if (request.method().equals("GET") && openPaths.contains(request.target().split("\\?", 2)[0])) {
      return proxy.prepare(request, GuardingProxy.NO_TICKETS);
    }
    List<String> given = request.headers().getAll("authorization");
    if (given.isEmpty() && request.method().equals("OPTIONS")) {
      // A browser's preflight, which gets the service's status and CORS headers.
      return proxy.prepare(request);
    }
    // Of two tokens, the service might go by the other.
    if (given.size() != 1 || !given.getFirst().regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      return challenge(401, "Bearer", "the request needs one access token");
    }
    String token = given.getFirst().substring(BEARER.length()).strip();
    List<Ticket> known = tokens.remembered(token);
    if (known != null && QuickCheck.passes(guard, known)) {
      return pass(request, known);
    }
    return CompletableFuture.completedFuture(token)
        .thenComposeAsync(own -> verifyAndPass(request, own), Thread::startVirtualThread);
  }

  private CompletionStage<Reply> verifyAndPass(Request request, String token) {
    try {
      List<Ticket> tickets = tokens.verify(token);
      guard.check(tickets);
      return pass(request, tickets);
    } catch (IssuerTokens.Invalid why) {
      return challenge(
          401,
          "Bearer error=\"invalid_token\"",
          "the access token is not valid: " + why.getMessage());
    } catch (IOException why) {
      return CompletableFuture.completedFuture(
          GuardingProxy.failure(
              503, "issuer", "the issuer's keys cannot be had: " + why.getMessage()));
    } catch (Refused why) {
      return why.ticket() != null
          ? challenge(
              401, "Bearer error=\"invalid_token\"", "the access token's grant has been revoked")
          : CompletableFuture.completedFuture(
              new Reply(
                  (_, _) -> {
                    throw why;
                  },
                  true));
    }
  }

  private CompletionStage<Reply> pass(Request request, List<Ticket> tickets) {
    return tickets.isEmpty()
        ? challenge(403, "Bearer error=\"insufficient_scope\"", "the access token has no tickets")
        : proxy.prepare(request, Tickets.format(tickets));
  }

  private static CompletionStage<Reply> challenge(int status, String challenge, String detail) {
    var headers = Map.of("www-authenticate", List.of(challenge));
    return CompletableFuture.completedFuture(
        new Reply(
            (_, response) -> response.fail(status, "unauthenticated", detail, headers), true));
  }
}
