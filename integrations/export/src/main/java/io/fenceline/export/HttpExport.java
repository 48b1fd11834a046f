package io.fenceline.export;

import static io.netty.handler.codec.http.HttpHeaderNames.CACHE_CONTROL;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpHeaderNames.RETRY_AFTER;
import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Ticket;
import io.fenceline.data.ProxyLimit;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The response to one request. Its head goes out with the first write, under that write's tickets.
 * A byte counts as exported once it has left this machine's socket.
 *
 * <p>A revoke of anything that is stuck in the socket resets the connection, so the reader can tell
 * that the body was cut short. {@link #writeAll} avoids that by sending only what the reader has
 * room for, and the response says how many records were left out.
 */
public final class HttpExport extends Export {
  /** Says how many records were left out, as a trailer, or as a header if none was sent. */
  public static final String LEFT_OUT = "fenceline-left-out";

  /** Stands beside {@link #LEFT_OUT} if some of those records were only on hold. */
  public static final String HELD = "fenceline-held";

  /** With the value {@code held}, a reader asks for the others in place of a refusal. */
  static final String LEAVE_OUT = "fenceline-leave-out";

  /** Each would have a proxy keep the response in spite of {@code Cache-Control}. */
  private static final List<String> CACHING =
      List.of("x-accel-expires", "cdn-cache-control", "surrogate-control");

  private final GuardedSocket socket;
  private final boolean chunked;
  private final boolean headOnly;

  /** Java's own HTTP client fails on a trailer, so only a reader that asks gets one. */
  private final boolean takesTrailers;

  private final Resumption resumption;
  private final ProxyLimit proxyLimit;
  private final HttpResponse head = new DefaultHttpResponse(HTTP_1_1, HttpResponseStatus.OK);
  private boolean started;
  private boolean ended;
  private boolean last;
  private boolean lostPlace;
  private long sentBytes;
  private @Nullable LongFunction<String> closingLine;

  /** The reader could not be told that records were left out. */
  static final class Uncountable extends IOException {
    Uncountable() {
      super(
          "this response could not say that revoked records were left out; ask with 'TE: trailers' over HTTP/1.1, or have the service send an uncompressed body that is NDJSON or has a closing line");
    }
  }

  /** HTTP/1.0, which older versions of nginx speak by default, has no chunks. */
  HttpExport(
      Guard guard, GuardedSocket socket, Request request, boolean chunked, boolean isDirect) {
    super(guard);
    this.socket = socket;
    this.chunked = chunked;
    headOnly = request.method().equals("HEAD");
    takesTrailers = request.headers().takesTrailers();
    resumption = new Resumption(request.headers().get(Resumption.HEADER));
    proxyLimit =
        new ProxyLimit(
            request.headers()::get,
            isDirect,
            why -> LoggerFactory.getLogger(ExportServer.class).warn(why));
    leavesOutHeld = request.headers().get(LEAVE_OUT) != null;
  }

  void closesConnection() {
    last = true;
  }

  /** Sets the status, which is otherwise 200. Call it before the first write. */
  public HttpExport status(int code) {
    head.setStatus(HttpResponseStatus.valueOf(code));
    return this;
  }

  /** Adds a header. Call it before the first write. */
  public HttpExport header(String name, String value) {
    if (name.equalsIgnoreCase("x-accel-redirect") || name.equalsIgnoreCase("x-sendfile")) {
      throw new IllegalArgumentException(name + " would have a proxy send the data unguarded");
    }
    head.headers().add(name, value);
    return this;
  }

  /**
   * Says how the body ends if records were left out, given their count. {@link #writeAll} needs
   * this unless the body is uncompressed NDJSON, or the reader takes trailers.
   */
  public HttpExport closingLine(LongFunction<String> line) {
    closingLine = line;
    return this;
  }

  /** Says how long the body will be, so that one which a proxy may not have is refused at once. */
  public HttpExport expectBytes(long bytes) throws IOException {
    proxyLimit.require(headOnly ? 0 : bytes);
    return this;
  }

  /** Sends the whole response in one write, with its length. */
  public void sendWhole(Ticketed<byte[]> body) throws Refused, IOException {
    requireUnstarted();
    beforeTransfer();
    byte[] bytes = body.uncheckedValue();
    var unused = expectBytes(bytes.length);
    socket.send(Tickets.withCurrent(body.tickets()), () -> List.of(whole(bytes)));
  }

  /** Sends the whole response with no check. The body must hold nothing that a grant covers. */
  public void sendUnguarded(byte[] body) {
    requireUnstarted();
    socket.sendUnguarded(whole(body));
  }

  /** The same for a body of any length. */
  public void transferUnguarded(InputStream body) throws Refused, IOException {
    requireUnstarted();
    if (!chunked) {
      socket.resetUnlessClosed();
    }
    byte[] buffer = new byte[CHUNK_BYTES];
    for (int length = body.read(buffer); length >= 0; length = body.read(buffer)) {
      messages(ByteBuffer.wrap(buffer, 0, length)).forEach(socket::sendUnguarded);
      socket.drain();
    }
  }

  private void requireUnstarted() {
    if (started) {
      throw new IllegalStateException("the response has begun");
    }
  }

  private HttpResponse whole(byte[] body) {
    boolean isOfAnotherBody =
        head.status().equals(HttpResponseStatus.NOT_MODIFIED)
            || (headOnly && head.headers().contains(CONTENT_LENGTH));
    if (!isOfAnotherBody) {
      head.headers().set(CONTENT_LENGTH, body.length);
    }
    var response =
        new DefaultFullHttpResponse(HTTP_1_1, head.status(), Unpooled.wrappedBuffer(body));
    response.headers().set(begin());
    ended = true;
    return response;
  }

  /** Answers with an RFC 9457 problem in place of the response, or cuts off one that has begun. */
  public void fail(int status, String type, String detail) {
    fail(status, type, detail, Map.of());
  }

  /** The same, with these headers and none that were added before. */
  public void fail(int status, String type, String detail, Map<String, List<String>> headers) {
    if (started) {
      socket.reset();
      return;
    }
    head.headers().clear().set(CONTENT_TYPE, "application/problem+json");
    if (status == HttpResponseStatus.SERVICE_UNAVAILABLE.code()) {
      head.headers().set(RETRY_AFTER, 1);
    }
    headers.forEach((name, values) -> head.headers().set(name, values));
    status(status).sendUnguarded(new Problem(status, type, detail).toJson().getBytes(UTF_8));
  }

  /**
   * Runs the step if the connection ends before the scope is closed. Use it to close a source that
   * may stay quiet for ever. It runs on the server's event loop, so it must not wait.
   */
  public Permit.Scope onDisconnect(Runnable step) {
    return socket.onEnd(step);
  }

  @Override
  Runnable mark() {
    long sentBefore = sentBytes;
    boolean wasSeeking = resumption.isSeeking();
    return () -> {
      if (sentBytes != sentBefore) {
        socket.reset();
      }
      lostPlace |= wasSeeking && !resumption.isSeeking();
    };
  }

  @Override
  int wanted(List<Ticketed<byte[]>> records) throws Refused {
    if (!resumption.isSeeking()) {
      return 0;
    }
    // Hashing reads the records, so it needs a lease as sending does.
    guard.requireLease();
    return resumption.seek(records);
  }

  @Override
  long awaitRoom(int bytes) throws Refused, IOException {
    return socket.awaitRoom(bytes);
  }

  @Override
  void beforeWriteAll() throws Uncountable {
    if (!headOnly && !(takesTrailers && chunked) && !hasLastLine()) {
      throw new Uncountable();
    }
  }

  @Override
  void beforeTransfer() throws IOException {
    if (resumption.isSeeking()) {
      throw new Resumption.Impossible("this response is a stream, and not a series of records");
    }
  }

  @Override
  void writeRecords(List<Ticketed<byte[]>> records) throws Refused, IOException {
    List<Ticket> tickets = Tickets.of(records);
    ByteBuffer bytes = joined(records);
    int done = 0;
    do {
      int part = Math.min(CHUNK_BYTES, bytes.remaining() - done);
      try {
        writeChunk(tickets, bytes.slice(done, part));
      } catch (Refused refused) {
        if (done > 0) {
          // Whatever followed half a record would be misread.
          socket.reset();
        }
        throw refused;
      }
      done += part;
    } while (done < bytes.remaining());
  }

  @Override
  void writeChunk(List<Ticket> tickets, ByteBuffer chunk) throws Refused, IOException {
    if (ended) {
      throw new IllegalStateException("the response has ended");
    }
    if (lostPlace) {
      throw new IOException("a failed write has used up this response's place to resume from");
    }
    var unused = expectBytes(sentBytes + chunk.remaining());
    if (!started && !chunked) {
      socket.resetUnlessClosed();
    }
    socket.send(Tickets.withCurrent(tickets), () -> messages(chunk));
  }

  private List<Object> messages(ByteBuffer chunk) {
    List<Object> messages = new ArrayList<>();
    if (!started) {
      if (!headOnly) {
        head.headers().remove(CONTENT_LENGTH);
      }
      HttpUtil.setTransferEncodingChunked(head, chunked && !headOnly);
      begin();
      messages.add(head);
    }
    sentBytes += chunk.remaining();
    var copy = ByteBufAllocator.DEFAULT.directBuffer(chunk.remaining()).writeBytes(chunk);
    messages.add(new DefaultHttpContent(copy));
    return messages;
  }

  /** A proxy's cache or buffer would hand the data on after a revoke. */
  private HttpHeaders begin() {
    started = true;
    if (last) {
      HttpUtil.setKeepAlive(head, false);
    }
    CACHING.forEach(head.headers()::remove);
    return head.headers().set(CACHE_CONTROL, "no-store").set("x-accel-buffering", "no");
  }

  /** Ends the response, and waits until it has left. */
  void finish() throws Refused, IOException {
    if (!started && resumption.isSeeking()) {
      throw new Resumption.Impossible("that record is revoked or gone; name an earlier one");
    } else if (!started) {
      addCounts(head.headers());
      sendUnguarded(notice());
    } else if (!ended) {
      ended = true;
      LastHttpContent end = new DefaultLastHttpContent(Unpooled.wrappedBuffer(notice()));
      if (takesTrailers) {
        addCounts(end.trailingHeaders());
      }
      socket.sendUnguarded(end);
    }
    socket.drain();
  }

  private void addCounts(HttpHeaders headers) {
    if (leftOut > 0) {
      headers.set(LEFT_OUT, leftOut);
    }
    if (held > 0) {
      headers.set(HELD, held);
    }
  }

  private String type() {
    return head.headers().get(CONTENT_TYPE, "").toLowerCase(Locale.ROOT);
  }

  private boolean hasLastLine() {
    return !head.headers().contains(CONTENT_ENCODING)
        && (closingLine != null || type().contains("ndjson") || type().contains("jsonl"));
  }

  /** Proxies drop trailers and few clients show them, so a body of JSON lines says it as well. */
  private byte[] notice() {
    if (leftOut == 0 || !hasLastLine()) {
      return new byte[0];
    }
    if (closingLine != null) {
      return closingLine.apply(leftOut).getBytes(UTF_8);
    }
    if (!type().contains("fhir")) {
      String ofHeld = held == 0 ? "" : ",\"fenceline_held\":" + held;
      return ("{\"fenceline_left_out\":" + leftOut + ofHeld + "}\n").getBytes(UTF_8);
    }
    String counts = (leftOut - held) + (held == 0 ? "" : "; held records left out: " + held);
    return "{\"resourceType\":\"OperationOutcome\",\"issue\":[{\"severity\":\"warning\",\"code\":\"suppressed\",\"diagnostics\":\"revoked records left out: %s\"}]}\n"
        .formatted(counts)
        .getBytes(UTF_8);
  }
}
