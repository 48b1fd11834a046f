package io.fenceline.export;

import static io.netty.handler.codec.http.HttpHeaderNames.CACHE_CONTROL;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpHeaderNames.RETRY_AFTER;
import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The response to one request. Its head goes out with the first write, under that write's tickets.
 * A byte counts as exported once it has left this machine's socket.
 *
 * <p>A revoke of anything still in the socket resets the connection. The body is chunked, so the
 * reader can tell that it was cut short.
 */
public final class HttpExport extends Export {
  private final GuardedSocket socket;
  private final HttpResponse head = new DefaultHttpResponse(HTTP_1_1, HttpResponseStatus.OK);
  private boolean started;
  private boolean ended;

  HttpExport(Guard guard, GuardedSocket socket) {
    super(guard);
    this.socket = socket;
  }

  /** Sets the status, which is otherwise 200. Call it before the first write. */
  public HttpExport status(int code) {
    head.setStatus(HttpResponseStatus.valueOf(code));
    return this;
  }

  /** Adds a header. Call it before the first write. */
  public HttpExport header(String name, String value) {
    head.headers().add(name, value);
    return this;
  }

  /** Sends the whole response with no check. The body must hold nothing that a grant covers. */
  public void sendUnguarded(byte[] body) {
    if (started) {
      throw new IllegalStateException("the response has begun");
    }
    var response =
        new DefaultFullHttpResponse(HTTP_1_1, head.status(), Unpooled.wrappedBuffer(body));
    response.headers().set(head.headers()).set(CONTENT_LENGTH, body.length);
    response.headers().set(CACHE_CONTROL, "no-store");
    started = true;
    ended = true;
    socket.send(response);
  }

  /** Answers with an RFC 9457 problem in place of the response, or cuts off one that has begun. */
  public void fail(int status, String type, String detail) {
    if (started) {
      socket.reset();
      return;
    }
    head.headers().clear().set(CONTENT_TYPE, "application/problem+json");
    if (status == HttpResponseStatus.SERVICE_UNAVAILABLE.code()) {
      head.headers().set(RETRY_AFTER, 1);
    }
    status(status).sendUnguarded(new Problem(status, type, detail).toJson().getBytes(UTF_8));
  }

  @Override
  void writeChunk(List<Ticket> tickets, ByteBuffer chunk) throws Refused, IOException {
    if (ended) {
      throw new IllegalStateException("the response has ended");
    }
    socket.cover(tickets);
    if (!started) {
      started = true;
      // A cache downstream would serve the data after a revoke.
      head.headers().set(CACHE_CONTROL, "no-store");
      HttpUtil.setTransferEncodingChunked(head, true);
      socket.send(head);
    }
    var copy = ByteBufAllocator.DEFAULT.directBuffer(chunk.remaining()).writeBytes(chunk);
    socket.send(new DefaultHttpContent(copy));
  }

  /** Ends the response, and waits until it has left. */
  void finish() throws Refused, IOException {
    if (!started) {
      sendUnguarded(new byte[0]);
    } else if (!ended) {
      ended = true;
      socket.send(LastHttpContent.EMPTY_LAST_CONTENT);
    }
    socket.drain();
  }
}
