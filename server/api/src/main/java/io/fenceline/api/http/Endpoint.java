package io.fenceline.api.http;

import io.fenceline.api.Role;
import io.vertx.core.Future;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * One operation of the API, and who may ask for it.
 *
 * @param path may end in one variable, such as {@code /v1/receipts/{id}}
 * @param roles a token needs one of these; none means that no token is needed
 * @param parameters the query parameters that it takes
 * @param handler runs on an event loop. It may throw, or fail with, a refusal.
 */
public record Endpoint(
    String method,
    String path,
    Set<Role> roles,
    RequestKind kind,
    List<String> parameters,
    Function<ApiCall, Future<Reply>> handler) {

  /** Makes an endpoint from a line such as {@code "GET /v1/consistency?from&to"}. */
  public static Endpoint of(
      String line, Set<Role> roles, RequestKind kind, Function<ApiCall, Future<Reply>> handler) {
    List<String> words = List.of(line.split("[ ?&]"));
    return new Endpoint(
        words.get(0), words.get(1), roles, kind, words.subList(2, words.size()), handler);
  }

  /** Something that anyone may fetch, and that never changes. */
  public static Endpoint constant(String path, Reply reply) {
    return of("GET " + path, Set.of(), RequestKind.PUBLIC, _ -> Future.succeededFuture(reply));
  }

  public boolean matches(String requestPath) {
    int variable = path.indexOf('{');
    return variable < 0
        ? path.equals(requestPath)
        : requestPath.length() > variable
            && requestPath.regionMatches(0, path, 0, variable)
            && requestPath.indexOf('/', variable) < 0;
  }

  /** Names it in logs and metrics, which never hold a request's own path. */
  public String label() {
    return method + " " + path;
  }
}
