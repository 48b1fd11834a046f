package io.fenceline.client;

import static java.util.Objects.requireNonNull;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request that stays open, and carries single revokes, grants and lookups as lines. A line
 * costs both ends a fraction of what a request does, and a backlog of them shares one frame.
 */
final class CallStream {
  static final Exchange OPENING =
      new Exchange(
          HttpMethod.POST,
          "/v1/calls?" + Exchange.WAIT,
          Map.of(ApiProtocol.PREFER, ApiProtocol.MINIMAL),
          Buffer.buffer(0),
          1,
          null);

  private static final int MAX_LINE_BYTES = 1 << 20;

  private static final class Waiting {
    final Promise<Void> ended = Promise.promise();
    final Runnable answered;
    final Consumer<byte[]> reader;
    boolean begun;
    boolean accepted;

    Waiting(Runnable answered, Consumer<byte[]> reader) {
      this.answered = answered;
      this.reader = reader;
    }

    void begin() {
      if (!begun) {
        begun = true;
        answered.run();
      }
    }
  }

  private final Future<HttpClientRequest> request;
  private final Runnable heard;
  private final ReceiptPacer receipts;
  private final Lines.Writer out;
  private final Lines.Reader in = new Lines.Reader(MAX_LINE_BYTES, this::received);
  private final Map<Long, Waiting> waiting = new HashMap<>();
  private long lastCall;
  private @Nullable Throwable failure;

  /** Runs {@code heard} whenever the node says something. */
  CallStream(Context loop, Future<HttpClientRequest> unsent, Runnable heard) {
    this.heard = heard;
    receipts = ReceiptPacer.of(loop);
    request = unsent.map(opened -> opened.setChunked(true));
    out = new Lines.Writer(loop, this::write);
    request
        .compose(HttpClientRequest::response)
        .compose(this::listen)
        .onComplete(unused -> end(new IOException("the node ended the call stream")), this::end);
  }

  boolean hasEnded() {
    return failure != null;
  }

  /** Runs {@code answered} once, at the first reply or the failure. Fails if it is refused. */
  Future<Void> send(Exchange exchange, Runnable answered, Consumer<byte[]> reader) {
    if (failure != null) {
      answered.run();
      return Future.failedFuture(failure);
    }
    Waiting call = new Waiting(answered, reader);
    waiting.put(++lastCall, call);
    out.write(lastCall, requireNonNull(exchange.line()), exchange.body().getBytes());
    return call.ended.future();
  }

  /** Sends no more calls. Those that are open are still answered. */
  void finish() {
    out.flush();
    if (!hasEnded()) {
      request.compose(HttpClientRequest::end).onFailure(this::end);
    }
  }

  /** The lane's window bounds what is queued here. */
  private void write(Buffer lines) {
    if (!hasEnded()) {
      request.compose(opened -> opened.write(lines)).onFailure(this::end);
    }
  }

  private Future<Void> listen(HttpClientResponse response) {
    response.exceptionHandler(this::end);
    if (response.statusCode() != 200) {
      return Replies.read(response, heard, unused -> {});
    }
    return response.handler(this::read).end();
  }

  private void read(Buffer chunk) {
    heard.run();
    try {
      in.read(chunk);
    } catch (IllegalArgumentException | UncheckedIOException e) {
      end(e);
    }
  }

  private void received(Lines.Line line) {
    long number = line.number();
    Waiting call = waiting.get(number);
    if (call == null) {
      throw new IllegalArgumentException("the node answered a call that is not open");
    }
    call.begin();
    switch (line.word()) {
      case ApiProtocol.LINE_ACCEPTED, ApiProtocol.LINE_RECEIPTS -> {
        byte[] part = line.rest();
        inTurn(call, () -> call.reader.accept(part));
        call.accepted = true;
      }
      case ApiProtocol.LINE_DONE -> {
        waiting.remove(number);
        byte[] reply = line.rest();
        inTurn(
            call,
            () -> {
              call.reader.accept(reply);
              call.ended.complete();
            });
      }
      case ApiProtocol.LINE_PROBLEM -> {
        FencelineException refusal = Replies.refusal(line.rest());
        waiting.remove(number);
        inTurn(call, () -> call.ended.fail(refusal));
      }
      default -> {
        // A newer node may say more.
      }
    }
  }

  /** All that follows a call's acceptance is paced, which keeps its lines in order. */
  private void inTurn(Waiting call, Runnable step) {
    if (call.accepted) {
      receipts.execute(step);
    } else {
      step.run();
    }
  }

  private void end(Throwable cause) {
    if (hasEnded()) {
      return;
    }
    failure = cause;
    request.onSuccess(HttpClientRequest::reset);
    List<Waiting> stranded = List.copyOf(waiting.values());
    waiting.clear();
    for (Waiting call : stranded) {
      call.begin();
      inTurn(call, () -> call.ended.fail(cause));
    }
  }
}
