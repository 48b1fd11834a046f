package io.fenceline.client;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.parsetools.RecordParser;
import java.util.function.Consumer;

/** Reads HTTP replies. */
final class Replies {
  private Replies() {}

  /** Completes at the reply's end, and fails if it is a refusal. */
  static Future<Void> read(HttpClientResponse response, Consumer<Document> reader) {
    if (response.statusCode() >= 300) {
      return response.body().compose(body -> Future.failedFuture(refusal(body.getBytes())));
    }
    Consumer<Buffer> documents = json -> reader.accept(new Document(json.getBytes()));
    if (Wire.JSON_LINES.equals(response.getHeader("content-type"))) {
      response.handler(RecordParser.newDelimited("\n", documents::accept));
      return response.end();
    }
    return response.body().onSuccess(documents::accept).mapEmpty();
  }

  static FencelineException refusal(byte[] problem) {
    return new FencelineException(Wire.decode(problem, Problem.class));
  }
}
