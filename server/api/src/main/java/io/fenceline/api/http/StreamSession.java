package io.fenceline.api.http;

import static io.fenceline.client.Problem.Kind.INVALID;

import io.fenceline.client.ApiProtocol;
import io.fenceline.client.Lines;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Timer;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One open call stream. Its connection's event loop owns it. */
final class StreamSession {
  /** A body, and the words before it. */
  private static final int MAX_LINE_BYTES = ApiProtocol.MAX_SMALL_BODY_BYTES + 256;

  /** A call's objects, from its line to its answer. */
  private static final int CALL_BYTES = 2 << 10;

  /** With more than this waiting to leave, no further calls are read. */
  private static final int PAUSE_BYTES = 128 << 10;

  private final StreamEndpoint endpoints;
  private final ApiCall opening;
  private final HttpTransport http;
  private final HttpServerResponse response;
  private final Lines.Reader in = new Lines.Reader(MAX_LINE_BYTES, this::received);
  private final Lines.Writer out;
  private final ReceiptQueue receipts;
  private final Promise<Reply> ended = Promise.promise();
  private int open;
  private long unsentBytes;
  private boolean dropped;
  private boolean reading = true;

  /** Runs while the caller is not taking its replies. */
  private @Nullable Timer blocked;

  StreamSession(StreamEndpoint endpoints, ApiCall opening) {
    this.endpoints = endpoints;
    this.opening = opening;
    http = (HttpTransport) opening.transport();
    response = http.request().response();
    out = new Lines.Writer(http.loop(), this::write);
    receipts = new ReceiptQueue(http.loop(), this::isWritable, Dispatcher.SEND_MILLIS, this::drop);
  }

  /** Completes once the caller has no more to say, and every call has had its answer. */
  Future<Reply> serve() {
    // A bad parameter is refused once, and not on each line.
    var _ = opening.parameters().waitMillis();
    if (!opening.tryToHold(2L * MAX_LINE_BYTES)) {
      throw opening.noMemory();
    }
    http.request().handler(this::read).exceptionHandler(_ -> stopReading());
    http.request().endHandler(_ -> endOfInput());
    response.closeHandler(_ -> stopReading());
    var _ = response.setChunked(true).putHeader("content-type", Reply.TEXT).writeHead();
    return ended.future();
  }

  private void read(Buffer chunk) {
    try {
      if (reading) {
        in.read(chunk);
      }
    } catch (IllegalArgumentException e) {
      refuseRest(String.valueOf(e.getMessage()));
    }
  }

  private void endOfInput() {
    if (reading && !in.isBetweenLines()) {
      refuseRest("the last line has no line feed, so it may have been cut short");
    }
    stopReading();
  }

  private void refuseRest(String why) {
    out.write(0, ApiProtocol.LINE_PROBLEM, ApiProtocol.encode(INVALID.because(why).problem()));
    stopReading();
  }

  private void received(Lines.Line line) {
    if (!reading) {
      return;
    }
    long number = line.number();
    String word = line.word();
    Endpoint endpoint = endpoints.named(word);
    String key = StreamEndpoint.KEYED.contains(word) ? line.word() : null;
    open++;
    endpoints
        .run(opening, endpoint, new Streamed(number, endpoint.path(), key, line.rest()))
        .onSuccess(reply -> answer(number, reply));
  }

  private void answer(long number, Reply reply) {
    String kind = reply.status() < 300 ? ApiProtocol.LINE_DONE : ApiProtocol.LINE_PROBLEM;
    out.write(number, kind, reply.body().getBytes());
    open--;
    endIfIdle();
  }

  private void stopReading() {
    reading = false;
    endIfIdle();
  }

  private void endIfIdle() {
    if (!reading && open == 0) {
      out.flush();
      unblock();
      ended.tryComplete(Reply.of(Reply.TEXT, ""));
    }
  }

  /**
   * A caller that does not read can add no more calls. It is cut off if that lasts, or if its
   * replies outgrow its share of memory.
   */
  private void write(Buffer lines) {
    if (dropped || response.closed() || response.ended()) {
      return;
    }
    long bytes = 2L * lines.length();
    if (!opening.account().tryTakeForReply(bytes)) {
      drop();
      return;
    }
    unsentBytes += lines.length();
    response
        .write(lines)
        .onComplete(_ -> {
          opening.account().giveBack(bytes);
          unsentBytes -= lines.length();
          if (isWritable()) {
            unblock();
            receipts.advance();
          }
        });
    if (blocked == null && unsentBytes > PAUSE_BYTES) {
      block();
    }
  }

  private boolean isWritable() {
    return unsentBytes <= PAUSE_BYTES / 2;
  }

  /** The library goes on receiving for a paused stream, until its window is full. */
  private void block() {
    if (!opening.account().tryTakeForReply(ApiLimits.STREAM_WINDOW_BYTES)) {
      drop();
      return;
    }
    if (!http.request().isEnded()) {
      http.request().pause();
    }
    blocked = http.loop().owner().timer(Dispatcher.SEND_MILLIS);
    blocked.onSuccess(_ -> drop());
  }

  private void unblock() {
    if (blocked != null) {
      blocked.cancel();
      blocked = null;
      opening.account().giveBack(ApiLimits.STREAM_WINDOW_BYTES);
      if (!http.request().isEnded()) {
        http.request().resume();
      }
    }
  }

  private void drop() {
    dropped = true;
    reading = false;
    http.cutOff();
  }

  /** A call that is a line. */
  final class Streamed implements CallTransport {
    private final long number;
    private final String path;
    private final @Nullable String key;
    private final byte[] body;

    Streamed(long number, String path, @Nullable String key, byte[] body) {
      this.number = number;
      this.path = path;
      this.key = key;
      this.body = body;
    }

    @Override
    public String path() {
      return path;
    }

    @Override
    public Optional<String> header(String name) {
      return switch (name) {
        case ApiProtocol.IDEMPOTENCY_KEY -> Optional.ofNullable(key);
        case ApiProtocol.PREFER, ApiProtocol.CLOSES -> http.header(name);
        default -> Optional.empty();
      };
    }

    @Override
    public ApiConnection connection() {
      return http.connection();
    }

    @Override
    public boolean isMultiplexed() {
      return http.isMultiplexed();
    }

    @Override
    public int overheadBytes() {
      return CALL_BYTES;
    }

    @Override
    public Future<byte[]> body(RequestKind kind, IntConsumer reserve) {
      if (body.length > kind.maxBodyBytes) {
        throw kind.tooLarge();
      }
      reserve.accept(body.length);
      return Future.succeededFuture(body);
    }

    @Override
    public void setReplyHeader(String name, String value) {
      // A line has none.
    }

    @Override
    public void sendAhead(String kind, Object value) {
      out.write(number, kind, ApiProtocol.encode(value));
    }

    @Override
    public Executor receiptTurns() {
      return receipts;
    }
  }
}
