package io.fenceline.client;

import static io.fenceline.client.Problem.Kind.TOO_LARGE;

import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.parsetools.RecordParser;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Reads HTTP replies. */
final class Replies {
  /** A full receipt of 100,000 components is about a quarter of this. */
  private static final int MAX_BYTES = 128 << 20;

  private Replies() {}

  /**
   * Completes at the reply's end, and fails if it is a refusal.
   *
   * @param heard runs for each piece that arrives
   */
  static Future<Void> read(HttpClientResponse response, Runnable heard, Consumer<byte[]> reader) {
    if (response.statusCode() >= 300) {
      return body(response, heard).compose(body -> Future.failedFuture(refusal(body.getBytes())));
    }
    Consumer<Buffer> documents = json -> reader.accept(json.getBytes());
    if (ApiProtocol.JSON_LINES.equals(response.getHeader("content-type"))) {
      return feed(response, heard, RecordParser.newDelimited("\n", documents::accept));
    }
    return body(response, heard).onSuccess(documents::accept).mapEmpty();
  }

  static Future<Buffer> body(HttpClientResponse response, Runnable heard) {
    Buffer body = Buffer.buffer();
    return feed(response, heard, body::appendBuffer).map(body);
  }

  private static Future<Void> feed(
      HttpClientResponse response, Runnable heard, Handler<Buffer> sink) {
    Promise<Void> ended = Promise.promise();
    AtomicLong bytes = new AtomicLong();
    response.handler(chunk -> {
      heard.run();
      if (bytes.addAndGet(chunk.length()) <= MAX_BYTES) {
        sink.handle(chunk);
      } else if (ended.tryFail(TOO_LARGE.because("the reply is over " + MAX_BYTES + " bytes"))) {
        response.request().reset().otherwiseEmpty();
      }
    });
    response.end().onComplete(ended::tryComplete, ended::tryFail);
    return ended.future();
  }

  static FencelineException refusal(byte[] problem) {
    return new FencelineException(ApiProtocol.decode(problem, Problem.class));
  }
}
