package io.fenceline.api;

import static io.fenceline.client.Problem.Kind.TOO_SLOW;

import io.fenceline.client.Wire;
import io.fenceline.receipt.Receipt;
import io.netty.channel.ChannelHandlerContext;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.Optional;

/** A call that is an HTTP request of its own. */
record HttpIncoming(HttpServerRequest request, Context loop) implements Incoming {
  static final long BODY_MILLIS = 5_000;

  @Override
  public String path() {
    return request.path();
  }

  @Override
  public Optional<String> header(String name) {
    return Optional.ofNullable(request.getHeader(name));
  }

  @Override
  public Future<byte[]> body(Traffic traffic) {
    int limit = traffic.maxBodyBytes;
    long declared = header("content-length").map(Long::parseLong).orElse(0L);
    if (declared > limit) {
      throw traffic.tooLarge();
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
        whole.tryFail(traffic.tooLarge());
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

  @Override
  public void setReplyHeader(String name, String value) {
    request.response().putHeader(name, value);
  }

  /** Starts a streamed reply. The handler's result becomes its last line. */
  @Override
  public void announce(Object acceptance) {
    if (header("accept").filter(accept -> accept.contains(Wire.JSON_LINES)).isPresent()) {
      var _ =
          request
              .response()
              .setChunked(true)
              .putHeader("content-type", Wire.JSON_LINES)
              .write(Reply.json(acceptance).body());
    }
  }

  @Override
  public Receipt abridge(Receipt receipt) {
    return receipt;
  }

  void cutOff() {
    if (request.version() == HttpVersion.HTTP_2) {
      var _ = request.response().reset();
    } else if (request.connection() instanceof ConnectionBase connection) {
      // Below HTTP and TLS, which would first wait for the caller to read what is queued.
      var _ =
          Optional.ofNullable(connection.channelHandlerContext().pipeline().firstContext())
              .map(ChannelHandlerContext::close);
    }
  }
}
