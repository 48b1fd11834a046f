package io.fenceline.api;

import static io.fenceline.client.Problem.Kind.TOO_LARGE;
import static io.fenceline.client.Problem.Kind.TOO_SLOW;
import static java.util.Objects.requireNonNull;

import io.fenceline.client.FencelineException;
import io.fenceline.client.Wire;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One admitted request. Its futures complete on the event loop of its connection. */
final class Call {
  static final long BODY_MILLIS = 5_000;

  private final HttpServerRequest request;
  private final Context loop;
  private final @Nullable Token token;
  private final Fields parameters;
  private final Admission admission;
  private final long arrivedNanos = System.nanoTime();
  private Traffic traffic;

  /** Takes a place among {@code traffic}, which {@link #leave} gives back. */
  Call(
      HttpServerRequest request,
      Context loop,
      @Nullable Token token,
      Fields parameters,
      Admission admission,
      Traffic traffic) {
    admission.enter(traffic);
    this.request = request;
    this.loop = loop;
    this.token = token;
    this.parameters = parameters;
    this.admission = admission;
    this.traffic = traffic;
  }

  Token token() {
    return requireNonNull(token);
  }

  Fields parameters() {
    return parameters;
  }

  /** The last part of the path. */
  String variable() {
    return request.path().substring(request.path().lastIndexOf('/') + 1);
  }

  Optional<String> header(String name) {
    return Optional.ofNullable(request.getHeader(name));
  }

  void setReplyHeader(String name, String value) {
    request.response().putHeader(name, value);
  }

  long elapsedNanos() {
    return System.nanoTime() - arrivedNanos;
  }

  /** Reads the body, within the limits on size and time. Call it before the handler returns. */
  Future<byte[]> body() {
    int limit = traffic.maxBodyBytes;
    long declared = header("content-length").map(Long::parseLong).orElse(0L);
    if (declared > limit) {
      throw tooLarge(limit);
    }
    Promise<byte[]> whole = Promise.promise();
    Buffer body = Buffer.buffer((int) declared);
    long timer =
        loop.owner()
            .setTimer(
                BODY_MILLIS,
                _ ->
                    whole.tryFail(
                        TOO_SLOW.retryAfter(
                            traffic.retryMillis, "the body took over " + BODY_MILLIS + " ms")));
    request.handler(chunk -> {
      if (body.length() + chunk.length() > limit) {
        whole.tryFail(tooLarge(limit));
      } else if (!whole.future().isComplete()) {
        body.appendBuffer(chunk);
      }
    });
    request.exceptionHandler(_ -> whole.tryFail(TOO_SLOW.because("the body broke off")));
    request.endHandler(_ -> whole.tryComplete(body.getBytes()));
    if (header("expect").filter("100-continue"::equalsIgnoreCase).isPresent()) {
      var _ = request.response().writeContinue();
    }
    return whole.future().andThen(_ -> loop.owner().cancelTimer(timer));
  }

  /** Brings a result from another thread. */
  <T> Future<T> await(CompletableFuture<T> result) {
    return Future.fromCompletionStage(result, loop);
  }

  /** Does heavy work off the event loops. */
  <T> Future<T> offload(Executor workers, Supplier<T> work) {
    return await(CompletableFuture.supplyAsync(work, workers));
  }

  /** Gives up this request's place for one among {@code other}, or throws if there is none. */
  void become(Traffic other) {
    admission.enter(other);
    admission.leave(traffic);
    traffic = other;
  }

  /** Gives up this request's place for one among those that wait, if there is one. */
  boolean tryToWait() {
    boolean room = admission.tryEnter(Traffic.WAIT);
    if (room) {
      admission.leave(traffic);
      traffic = Traffic.WAIT;
    }
    return room;
  }

  void leave() {
    admission.leave(traffic);
  }

  boolean wantsLines() {
    return header("accept").filter(accept -> accept.contains(Wire.JSON_LINES)).isPresent();
  }

  /** Starts a streamed reply. The handler's result becomes its last line. */
  void sendFirstLine(Object value) {
    var _ =
        request
            .response()
            .setChunked(true)
            .putHeader("content-type", Wire.JSON_LINES)
            .write(Reply.json(value).body());
  }

  private static FencelineException tooLarge(int limit) {
    return TOO_LARGE.because("the body is over this path's limit of " + limit + " bytes");
  }
}
