package io.fenceline.api.http;

import static io.fenceline.client.Problem.Kind.TOO_SLOW;

import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineException;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;

/** A call that is an HTTP request of its own. */
record HttpTransport(HttpServerRequest request, ApiConnection connection) implements CallTransport {
  private static final int HEADER_BYTES = 128;

  Context loop() {
    return connection.loop();
  }

  @Override
  public boolean isMultiplexed() {
    return request.version() == HttpVersion.HTTP_2;
  }

  @Override
  public int overheadBytes() {
    int bytes = ApiLimits.REQUEST_BYTES + String.valueOf(request.uri()).length();
    for (Map.Entry<String, String> header : request.headers()) {
      bytes += HEADER_BYTES + header.getKey().length() + header.getValue().length();
    }
    return bytes;
  }

  @Override
  public String path() {
    return request.path();
  }

  @Override
  public Optional<String> header(String name) {
    return Optional.ofNullable(request.getHeader(name));
  }

  @Override
  public Future<byte[]> body(RequestKind kind, IntConsumer reserve) {
    int limit = kind.maxBodyBytes;
    long declared = header("content-length").map(Long::parseLong).orElse(0L);
    if (declared > limit) {
      throw kind.tooLarge();
    }
    reserve.accept((int) declared);
    Promise<byte[]> whole = Promise.promise();
    Buffer body = Buffer.buffer((int) declared);
    Upload upload = new Upload(connection, kind, whole);
    request.handler(chunk -> {
      if (kind.isBatch()) {
        connection.uploads(isMultiplexed());
      }
      if (body.length() + chunk.length() > limit) {
        whole.tryFail(kind.tooLarge());
      } else if (!whole.future().isComplete()) {
        try {
          reserve.accept(declared > 0 ? 0 : chunk.length());
          body.appendBuffer(chunk);
        } catch (FencelineException noRoom) {
          whole.fail(noRoom);
        }
      }
    });
    request.exceptionHandler(_ -> whole.tryFail(TOO_SLOW.because("the body broke off")));
    request.endHandler(_ -> whole.tryComplete(body.getBytes()));
    if (header("expect").filter("100-continue"::equalsIgnoreCase).isPresent()) {
      var _ = request.response().writeContinue();
    }
    return whole
        .future()
        .andThen(_ -> {
          upload.end();
          // The request outlives its share of memory if the rest of a refused body is still coming.
          if (!request.isEnded()) {
            request.handler(_ -> {}).endHandler(null);
          }
        });
  }

  @Override
  public void setReplyHeader(String name, String value) {
    request.response().putHeader(name, value);
  }

  /** Starts a streamed reply. The handler's result becomes its last line. */
  @Override
  public void sendAhead(String kind, Object value) {
    if (header("accept").filter(accept -> accept.contains(ApiProtocol.JSON_LINES)).isPresent()) {
      var _ =
          request
              .response()
              .setChunked(true)
              .putHeader("content-type", ApiProtocol.JSON_LINES)
              .write(Reply.json(value).body());
    }
  }

  void cutOff() {
    if (isMultiplexed() && connection.isWritable()) {
      var _ = request.response().reset();
    } else {
      connection.cutOff();
    }
  }
}
