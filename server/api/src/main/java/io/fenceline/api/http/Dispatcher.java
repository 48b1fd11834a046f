package io.fenceline.api.http;

import static com.google.common.base.Preconditions.checkArgument;
import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.METHOD_NOT_ALLOWED;
import static io.fenceline.client.Problem.Kind.NOT_FOUND;
import static io.fenceline.client.Problem.Kind.OVERLOADED;
import static io.fenceline.client.Problem.Kind.TOO_LARGE;
import static io.fenceline.client.Problem.Kind.UNAVAILABLE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import io.fenceline.api.Token;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Problem;
import io.netty.handler.codec.TooLongFrameException;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.net.URLDecoder;
import java.util.List;

/** Takes a request through routing, access and admission to its endpoint, and sends the reply. */
public record Dispatcher(
    List<Endpoint> endpoints, Access access, Admission admission, ApiMeters meters) {
  private static final String NO_ENDPOINT = "none";
  public static final long SEND_MILLIS = 10_000;
  private static final int PIECE_BYTES = 256 << 10;
  private static final long DRAIN_MILLIS = 1_000;
  private static final int NO_MEMORY_RETRY_MILLIS = 100;

  /** A receipt's page brings its own styles; no page may load or run anything from elsewhere. */
  private static final String PAGE_POLICY =
      "default-src 'self'; style-src 'self' 'unsafe-inline'; base-uri 'none'; form-action 'none';"
          + " frame-ancestors 'none'";

  void dispatch(HttpTransport http) {
    HttpServerRequest request = http.request();
    request
        .response()
        .putHeader(ApiProtocol.LEADS, Boolean.toString(access.service().leads()))
        .putHeader(ApiProtocol.MORE_CALLS, StreamEndpoint.MORE_CALLS)
        .putHeader("cache-control", "no-store");
    String label = NO_ENDPOINT;
    try {
      Endpoint endpoint = route(request);
      label = endpoint.label();
      run(endpoint, admit(http, endpoint), http);
    } catch (RuntimeException e) {
      sendUncharged(http, label, refusal(request, label, e))
          .onComplete(_ -> http.connection().closeIfPlaceless());
    }
  }

  private ApiCall admit(HttpTransport http, Endpoint endpoint) {
    Token token = null;
    try {
      token = access.identify(endpoint, http.request().getHeader("authorization"));
      if (token != null) {
        access.check(endpoint, token);
        if (!http.connection().admits(token.id())) {
          throw OVERLOADED.retryAfter(
              endpoint.kind().retryMillis,
              "this token has its share of this node's connections; send several requests on each");
        }
      }
      return new ApiCall(
          http, token, parameters(http.request(), endpoint), admission, endpoint.kind());
    } catch (RuntimeException e) {
      access.log().failed(endpoint, token, e);
      throw e;
    }
  }

  /** Answers what the HTTP/1.1 decoder could not read. */
  void dispatchMalformed(HttpTransport http) {
    HttpServerRequest request = http.request();
    FencelineException why =
        request.decoderResult().cause() instanceof TooLongFrameException
            ? TOO_LARGE.because("the request line or the headers are too long")
            : INVALID.because("that is not valid HTTP");
    sendUncharged(http, NO_ENDPOINT, Reply.of(why.problem()))
        .onComplete(_ -> request.connection().close());
  }

  private void run(Endpoint endpoint, ApiCall call, HttpTransport http) {
    String label = endpoint.label();
    access
        .serve(endpoint, call)
        .onFailure(
            cause -> access.log().failed(endpoint, call.hasToken() ? call.token() : null, cause))
        .map(reply -> chargedToToken(call, reply))
        .otherwise(cause -> refusal(http.request(), label, cause))
        .compose(
            reply -> call.hasToken() ? send(http, label, reply) : sendUncharged(http, label, reply))
        .onComplete(_ -> call.leave());
  }

  /** The request may have taken effect by now, so this is not a refusal for overload. */
  private static Reply chargedToToken(ApiCall call, Reply reply) {
    if (call.hasToken() && reply.isLarge() && !call.tryToHold(reply)) {
      throw UNAVAILABLE.retryAfter(
          NO_MEMORY_RETRY_MILLIS,
          "this token's unread replies fill its share of the node's memory");
    }
    return reply;
  }

  /** For a reply that no token's share of memory covers. */
  private Future<Void> sendUncharged(HttpTransport http, String label, Reply reply) {
    Future<Void> sent = send(http, label, reply);
    if (!sent.isComplete()) {
      ApiConnection connection = http.connection();
      connection.unsent().add(connection, http.overheadBytes() + reply.heldBytes(), sent);
    }
    return sent;
  }

  private Endpoint route(HttpServerRequest request) {
    String path = request.path() == null ? "" : request.path();
    for (Endpoint endpoint : endpoints) {
      if (endpoint.matches(path) && endpoint.method().equals(request.method().name())) {
        return endpoint;
      }
    }
    String allowed =
        endpoints.stream()
            .filter(e -> e.matches(path))
            .map(Endpoint::method)
            .collect(joining(", "));
    if (allowed.isEmpty()) {
      throw NOT_FOUND.because("no such path; /openapi.yaml lists those of API version 1");
    }
    request.response().putHeader("allow", allowed);
    throw METHOD_NOT_ALLOWED.because("this path takes " + allowed);
  }

  private static RequestFields parameters(HttpServerRequest request, Endpoint endpoint) {
    try {
      requireUtf8(Strings.nullToEmpty(request.query()));
      return RequestFields.ofQuery(request.params(), endpoint.parameters());
    } catch (IllegalArgumentException _) {
      throw INVALID.because("the query string is not properly percent-encoded UTF-8");
    }
  }

  /** Vert.x would read anything else as other characters, which the log would then sign. */
  private static void requireUtf8(String query) {
    checkArgument(
        CharMatcher.ascii().matchesAllOf(query)
            && Utf8.isWellFormed(URLDecoder.decode(query, ISO_8859_1).getBytes(ISO_8859_1)));
  }

  private static Reply refusal(HttpServerRequest request, String label, Throwable failure) {
    Problem problem = Problems.of(label, failure);
    HttpServerResponse response = request.response();
    if (!response.headWritten() && problem.retryAfterMillis() != null) {
      response.putHeader("retry-after", "" + Math.ceilDiv(problem.retryAfterMillis(), 1_000));
    }
    if (!response.headWritten() && problem.status() == 401) {
      response.putHeader("www-authenticate", "Bearer");
    }
    return Reply.of(problem);
  }

  /** Completes when the reply has left, so that a slow reader still counts against the limits. */
  private Future<Void> send(HttpTransport http, String label, Reply reply) {
    HttpServerRequest request = http.request();
    meters.answered(label, reply.status());
    HttpServerResponse response = request.response();
    if (response.closed()) {
      return Future.succeededFuture();
    }
    if (response.headWritten() && reply.status() >= 300) {
      // A streamed reply has only its acceptance then, and its reader asks for the receipt.
      return withinTime(response.end(), http);
    }
    if (!response.headWritten()) {
      response
          .setStatusCode(reply.status())
          .putHeader("content-type", reply.contentType())
          .putHeader("x-content-type-options", "nosniff");
      if (reply.contentType().equals(Reply.HTML)) {
        response.putHeader("content-security-policy", PAGE_POLICY);
      }
    }
    if (!response.headWritten() && reply.body().length() > PIECE_BYTES) {
      response.putHeader("content-length", "" + reply.body().length());
    }
    Future<Void> sent = sendFrom(0, reply.body(), http);
    if (!request.isEnded()) {
      http.loop().owner().setTimer(DRAIN_MILLIS, _ -> cutOffUnlessEnded(http));
    }
    return sent;
  }

  /** Each piece has its own time, so a large reply lasts while its reader makes progress. */
  private static Future<Void> sendFrom(int start, Buffer body, HttpTransport http) {
    HttpServerResponse response = http.request().response();
    if (body.length() - start <= PIECE_BYTES) {
      return withinTime(response.end(start == 0 ? body : body.slice(start, body.length())), http);
    }
    Promise<Void> rest = Promise.promise();
    withinTime(response.write(body.slice(start, start + PIECE_BYTES)), http)
        .onFailure(rest::fail)
        // A turn of the loop keeps the stack flat, and lets other callers in.
        .onSuccess(_ ->
            http.loop()
                .runOnContext(_ ->
                    Future.succeededFuture(start + PIECE_BYTES)
                        .compose(next -> sendFrom(next, body, http))
                        .onComplete(rest)));
    return rest.future();
  }

  private static Future<Void> withinTime(Future<Void> sent, HttpTransport http) {
    return sent.isComplete()
        ? sent
        : sent.timeout(SEND_MILLIS, MILLISECONDS).onFailure(_ -> http.cutOff());
  }

  private static void cutOffUnlessEnded(HttpTransport http) {
    if (!http.request().isEnded()) {
      http.cutOff();
    }
  }
}
